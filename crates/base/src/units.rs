//! Quantities that users write with a unit: sizes such as `"2GB"` and rates such as `"10Gbit/s"`.
//!
//! Both read a bare number as bytes, and are written back as one, so that nothing is rounded.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const BYTES_PER_UNIT: [(&str, f64); 15] = [
    ("", 1.0),
    ("b", 1.0),
    ("kb", 1e3),
    ("mb", 1e6),
    ("gb", 1e9),
    ("tb", 1e12),
    ("kib", (1u64 << 10) as f64),
    ("mib", (1u64 << 20) as f64),
    ("gib", (1u64 << 30) as f64),
    ("tib", (1u64 << 40) as f64),
    ("bit", 1.0 / 8.0),
    ("kbit", 1e3 / 8.0),
    ("mbit", 1e6 / 8.0),
    ("gbit", 1e9 / 8.0),
    ("tbit", 1e12 / 8.0),
];

/// A number of bytes. `GB` is 10^9 and `GiB` is 2^30.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "Written")]
pub struct ByteSize(pub u64);

/// Bytes a second, written as `"500MB/s"` or `"10Gbit/s"`.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(try_from = "Written")]
pub struct ByteRate(pub f64);

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a quantity with its unit, such as \"2GB\" or \"10Gbit/s\"")]
enum Written {
    Whole(u64),
    Fraction(f64),
    Text(String),
}

impl Written {
    fn parse<T: FromStr>(self) -> Result<T, T::Err> {
        match self {
            Self::Whole(number) => number.to_string().parse(),
            Self::Fraction(number) => number.to_string().parse(),
            Self::Text(text) => text.parse(),
        }
    }
}

fn parse_bytes(text: &str) -> Option<f64> {
    let (number, unit) = text.split_at(text.find(|c: char| c.is_ascii_alphabetic()).unwrap_or(text.len()));
    let (_, scale) = BYTES_PER_UNIT.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit.trim()))?;
    let bytes = number.trim().parse::<f64>().ok()? * scale;
    (0.0..=u64::MAX as f64).contains(&bytes).then_some(bytes)
}

impl FromStr for ByteSize {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bytes = parse_bytes(text).ok_or_else(|| {
            format!("\"{text}\" is not a size; write it like \"2GB\", \"512MB\" or \"1.5GiB\"")
        })?;
        Ok(Self(bytes.round() as u64))
    }
}

impl FromStr for ByteRate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        // "Gb/s" means bits to a network engineer, so it must not pass for "GB/s".
        let spelt_out = match text.strip_suffix("bps").or(text.strip_suffix("b/s")) {
            Some(start) => format!("{start}bit"),
            None => text.strip_suffix("/s").unwrap_or(text).to_owned(),
        };
        let rate = parse_bytes(&spelt_out).filter(|&rate| rate > 0.0);
        rate.map(Self).ok_or_else(|| {
            format!("\"{text}\" is not a rate above zero; write it like \"10Gbit/s\" or \"500MB/s\"")
        })
    }
}

impl TryFrom<Written> for ByteSize {
    type Error = String;

    fn try_from(written: Written) -> Result<Self, String> {
        written.parse()
    }
}

impl TryFrom<Written> for ByteRate {
    type Error = String;

    fn try_from(written: Written) -> Result<Self, String> {
        written.parse()
    }
}

/// Three significant digits, in decimal units: `1.93 GB`.
impl fmt::Display for ByteSize {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let units = [("PB", 1e15), ("TB", 1e12), ("GB", 1e9), ("MB", 1e6), ("kB", 1e3)];
        let Some((unit, scale)) = units.into_iter().find(|&(_, scale)| self.0 as f64 >= 0.9995 * scale)
        else {
            return f.pad(&format!("{} B", self.0));
        };
        let number = self.0 as f64 / scale;
        let decimals = usize::from(number < 99.95) + usize::from(number < 9.995);
        f.pad(&format!("{number:.decimals$} {unit}"))
    }
}

impl fmt::Display for ByteRate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}/s", ByteSize(self.0 as u64)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_tell_decimal_from_binary() {
        assert_eq!("2GB".parse(), Ok(ByteSize(2_000_000_000)));
        assert_eq!("1.5 GiB".parse(), Ok(ByteSize(3 << 29)));
        assert_eq!("0GB".parse(), Ok(ByteSize(0)));
        for bad in ["", "GB", "2G", "-1GB", "2 gigs", "NaN"] {
            assert!(bad.parse::<ByteSize>().is_err(), "{bad}");
        }
    }

    #[test]
    fn rates_tell_bits_from_bytes() {
        for text in ["1Gbit/s", "1Gbit", "1Gbps", "1Gb/s", "125MB/s"] {
            assert_eq!(text.parse(), Ok(ByteRate(125e6)), "{text}");
        }
        assert!("0MB/s".parse::<ByteRate>().is_err());
    }

    #[test]
    fn sizes_print_three_digits() {
        let printed =
            [999, 1_000, 999_999, 19_260_000, 1_934_000_000].map(|bytes| ByteSize(bytes).to_string());
        assert_eq!(printed, ["999 B", "1.00 kB", "1.00 MB", "19.3 MB", "1.93 GB"]);
    }
}
