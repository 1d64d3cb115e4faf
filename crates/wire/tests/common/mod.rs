//! Links and channels over loopback.
#![allow(dead_code, reason = "each test file uses a part")]

pub mod firewall;

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Deref;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use stratum_base::NodeId;
use stratum_wire::{Channel, Credentials, Link, Listener, keep_connected};

pub const WINDOW_BYTES: usize = 256 << 10;

pub const PATIENCE: Duration = Duration::from_secs(20);

pub fn credentials() -> Credentials {
    let dir = tempfile::tempdir().unwrap();
    Credentials::create(&dir.path().join("credentials")).unwrap()
}

pub fn listen(credentials: &Credentials) -> Listener {
    Listener::bind((Ipv4Addr::LOCALHOST, 0).into(), credentials.clone()).unwrap()
}

pub fn join(listener: &Listener, credentials: &Credentials) -> (Link, Link) {
    thread::scope(|scope| {
        let caller =
            scope.spawn(|| Link::connect(listener.local_addr(), credentials, b"it is I", PATIENCE).unwrap());
        let (accepted, greeting) = listener.accept(PATIENCE).unwrap().unwrap();
        assert_eq!(greeting, b"it is I");
        (caller.join().unwrap(), accepted)
    })
}

/// One node with one channel, and the thread that keeps it connected.
pub struct End {
    channel: Arc<Channel>,
    thread: Option<JoinHandle<()>>,
}

impl End {
    /// Node `me`, which takes whatever listens at `address` for node `peer`.
    pub fn open(
        listener: Listener,
        generation: u64,
        [me, peer]: [u32; 2],
        address: SocketAddr,
        tls: bool,
    ) -> Self {
        let channel = Arc::new(Channel::new(NodeId(peer), address, WINDOW_BYTES, tls));
        let channels = [channel.clone()];
        let thread =
            thread::spawn(move || keep_connected(&listener, generation, NodeId(me), &channels).unwrap());
        Self { channel, thread: Some(thread) }
    }
}

impl Deref for End {
    type Target = Channel;

    fn deref(&self) -> &Channel {
        &self.channel
    }
}

impl Drop for End {
    fn drop(&mut self) {
        self.channel.close();
        self.thread.take().map(JoinHandle::join);
    }
}

/// Two nodes' ends of a channel, once it is connected.
pub fn channel(tls: bool) -> [End; 2] {
    let credentials = credentials();
    let [left, right] = [(); 2].map(|()| listen(&credentials));
    let addresses = [left.local_addr(), right.local_addr()];
    let ends =
        [End::open(left, 1, [0, 1], addresses[1], tls), End::open(right, 1, [1, 0], addresses[0], tls)];
    wait_until("the channel is connected", || ends.iter().all(|end| end.is_connected()));
    ends
}

/// Returns how long that took.
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) -> Duration {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never came about that {what}");
        thread::sleep(Duration::from_millis(5));
    }
    began.elapsed()
}
