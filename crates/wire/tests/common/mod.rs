//! Links over loopback.

use std::net::Ipv4Addr;
use std::thread;
use std::time::Duration;

use stratum_wire::{Credentials, Link, Listener, Security};

pub const PATIENCE: Duration = Duration::from_secs(20);

pub fn security(tls: bool) -> Security {
    let dir = tempfile::tempdir().unwrap();
    Security { credentials: Credentials::create(&dir.path().join("credentials")).unwrap(), tls }
}

pub fn listen(security: &Security) -> Listener {
    Listener::bind((Ipv4Addr::LOCALHOST, 0).into(), security.clone()).unwrap()
}

pub fn join(listener: &Listener, security: &Security) -> (Link, Link) {
    thread::scope(|scope| {
        let caller =
            scope.spawn(|| Link::connect(listener.local_addr(), security, b"it is I", PATIENCE).unwrap());
        let (accepted, greeting) = listener.accept(PATIENCE).unwrap().unwrap();
        assert_eq!(greeting, b"it is I");
        (caller.join().unwrap(), accepted)
    })
}

pub fn pairs() -> [(Link, Link); 2] {
    [false, true].map(security).map(|security| join(&listen(&security), &security))
}
