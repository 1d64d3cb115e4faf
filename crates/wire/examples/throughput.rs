//! Measures one link over loopback, plain and encrypted: `cargo run --release -p stratum-wire --example throughput`.

use std::net::Ipv4Addr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use stratum_wire::{Credentials, Link, Listener, Security};

const TOTAL_BYTES: usize = 2 << 30;
const TIMEOUT: Duration = Duration::from_secs(10);

fn main() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let credentials = Credentials::create(&dir.path().join("credentials"))?;
    for frame_bytes in [16 << 10, 256 << 10, 4 << 20] {
        for tls in [false, true] {
            let seconds = transfer(Security { credentials: credentials.clone(), tls }, frame_bytes)?;
            let rate = TOTAL_BYTES as f64 / seconds / 1e9;
            println!("frames of {:>4} KiB, tls {tls:<5}: {rate:.2} GB/s", frame_bytes >> 10);
        }
    }
    Ok(())
}

fn transfer(security: Security, frame_bytes: usize) -> Result<f64> {
    let listener = Listener::bind((Ipv4Addr::LOCALHOST, 0).into(), security.clone())?;
    let (address, frames) = (listener.local_addr(), TOTAL_BYTES / frame_bytes);
    thread::spawn(move || {
        let (link, payload) = (Link::connect(address, &security, b"", TIMEOUT)?, vec![1; frame_bytes]);
        (0..frames).try_for_each(|_| link.send(0, &payload))
    });
    let (link, _) = listener.accept(TIMEOUT)?.context("nobody called")?;
    let (started, mut buffer) = (Instant::now(), vec![0; frame_bytes]);
    (0..frames).try_for_each(|_| link.recv(&mut buffer).map(drop))?;
    Ok(started.elapsed().as_secs_f64())
}
