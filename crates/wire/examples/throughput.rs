//! Measures an all-to-all over bare TCP, plain channels and encrypted ones, with no computing between frames.
//!
//! `throughput CREDENTIALS ME ADDRESS...` is run once for each address, with its place in the list as `ME` and the
//! same folder of credentials, which the first to find missing makes. Each prints what it sent a second, and the
//! processor time of its whole process for each GB that it both sent and received.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use stratum_base::NodeId;
use stratum_wire::{Channel, Credentials, Listener, keep_connected};

const FRAME_BYTES: usize = 256 << 10;
const WINDOW_BYTES: usize = 1 << 20;
const SENT_BYTES: usize = 2 << 30;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (credentials, me) = (Credentials::create(arguments[0].as_ref())?, arguments[1].parse::<usize>()?);
    let addresses = arguments[2..].iter().map(|it| it.parse()).collect::<Result<Vec<SocketAddr>, _>>()?;
    let peers = Vec::from_iter((0..addresses.len()).filter(|&peer| peer != me));

    let listener = TcpListener::bind(addresses[me])?;
    let dial = |&peer: &usize| loop {
        match TcpStream::connect(addresses[peer]) {
            Ok(socket) => break socket,
            Err(_) => thread::sleep(Duration::from_millis(10)),
        }
    };
    let outgoing = Vec::from_iter(peers.iter().map(dial));
    let sockets = Vec::from_iter(outgoing.into_iter().zip(listener.incoming().flatten()));
    drop(listener);
    measure(
        "bare TCP",
        &sockets,
        |(to, _), frame| (&*to).write_all(frame),
        |(_, from), room| (&*from).read_exact(room),
    );

    for (generation, name, tls) in [(1, "plain", false), (2, "encrypted", true)] {
        let listener = Listener::bind(addresses[me], credentials.clone())?;
        let channel =
            |&peer: &usize| Arc::new(Channel::new(NodeId(peer as u32), addresses[peer], WINDOW_BYTES, tls));
        let channels = Vec::from_iter(peers.iter().map(channel));
        thread::scope(|scope| {
            scope.spawn(|| keep_connected(&listener, generation, NodeId(me as u32), &channels));
            measure(name, &channels, |to, frame| to.send(0, frame), |from, room| from.recv(room).map(drop));
            thread::sleep(Duration::from_millis(500));
            channels.iter().for_each(|channel| channel.close());
        });
    }
    Ok(())
}

fn measure<L: Sync>(
    name: &str,
    links: &[L],
    send: impl Fn(&L, &[u8]) -> std::io::Result<()> + Sync,
    receive: impl Fn(&L, &mut [u8]) -> std::io::Result<()> + Sync,
) {
    let trade = |frames: usize| {
        thread::scope(|scope| {
            for link in links {
                let (send, receive, frame, mut room) =
                    (&send, &receive, vec![1; FRAME_BYTES], vec![0; FRAME_BYTES]);
                scope.spawn(move || (0..frames).for_each(|_| send(link, &frame).unwrap()));
                scope.spawn(move || (0..frames).for_each(|_| receive(link, &mut room).unwrap()));
            }
        });
    };
    trade(1);
    let (began, spent) = (Instant::now(), processor_seconds());
    trade(SENT_BYTES / FRAME_BYTES / links.len());
    let gigabytes = SENT_BYTES as f64 / 1e9;
    let (rate, cost) = (gigabytes / began.elapsed().as_secs_f64(), (processor_seconds() - spent) / gigabytes);
    println!("{name:>9}: {:.0} MB/s, {cost:.2} core-seconds a GB", 1e3 * rate);
    trade(1);
}

fn processor_seconds() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the kernel writes one `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &raw mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
