//! Finds quotes that are never closed in CSV text.
//!
//! The `csv` crate accepts any text, so such a quote makes one cell of all the rows up to the next quote.

use std::io::{self, Read};

#[derive(Clone, Copy, PartialEq)]
enum Place {
    CellStart,
    Plain,
    Quoted,
    /// After a quote that ends the cell, unless another follows.
    AfterQuote,
}

/// Passes text on, and fails at a quoted cell that runs over its line and is not closed properly.
pub(super) struct CheckedQuotes<R> {
    text: R,
    delimiter: u8,
    place: Place,
    line: u64,
    opening_line: u64,
}

impl<R> CheckedQuotes<R> {
    pub fn new(text: R, delimiter: u8) -> Self {
        Self { text, delimiter, place: Place::CellStart, line: 1, opening_line: 1 }
    }

    fn advance(&mut self, byte: u8) -> io::Result<()> {
        self.place = match (self.place, byte) {
            (Place::CellStart, b'"') => {
                self.opening_line = self.line;
                Place::Quoted
            }
            (Place::Quoted, b'"') => Place::AfterQuote,
            (Place::Quoted, _) | (Place::AfterQuote, b'"') => Place::Quoted,
            _ if [self.delimiter, b'\r', b'\n'].contains(&byte) => Place::CellStart,
            // What looked like the closing quote opens a later row's cell.
            (Place::AfterQuote, _) if self.line > self.opening_line => return Err(self.unclosed()),
            _ => Place::Plain,
        };
        self.line += u64::from(byte == b'\n');
        Ok(())
    }

    fn unclosed(&self) -> io::Error {
        io::Error::other(format!("the quote that opens a cell on line {} is not closed", self.opening_line))
    }
}

impl<R: Read> Read for CheckedQuotes<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.text.read(buffer)?;
        if count == 0 && self.place == Place::Quoted {
            return Err(self.unclosed());
        }
        buffer[..count].iter().try_for_each(|&byte| self.advance(byte))?;
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_that_swallow_no_rows_are_accepted() {
        for text in ["1,\"two\nlines\"\r\n2,\"\"", "\"a \"\"b\"\"\n\",1\n", "1,5\" disk\n2,\"so\" to speak\n"]
        {
            assert_eq!(io::read_to_string(CheckedQuotes::new(text.as_bytes(), b',')).unwrap(), text);
        }
    }
}
