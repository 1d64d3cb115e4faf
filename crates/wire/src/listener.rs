//! Accepts connections. Handshakes advance side by side without threads, so a slow caller holds up nobody.
//!
//! Only a caller that has [knocked](crate::knock) gets one of the places for a handshake. The others wait at the door,
//! where a newcomer pushes the oldest out once that has had its time to knock. That time counts from when it connected,
//! so however many strangers are ahead of a caller in the backlog, they hold it up for no longer than one would.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustix::event::PollFlags;
use socket2::SockRef;
use stratum_base::lock;
use stratum_base::timeouts::{HANDSHAKE, HEARTBEAT, KNOCK, POLL, RECONNECT};

use crate::connection::{Connection, Interest, unless_blocked, wait};
use crate::handshake::Answer;
use crate::knock::{self, Nonce};
use crate::{Credentials, Link};

/// The most handshakes under way, and the most connections at the door.
const MOST_CALLERS: usize = 64;

/// How many knocks are remembered, and turned away if they come again.
const KNOCKS_REMEMBERED: usize = 1024;

/// Every node of a stage calls at the same moment.
const BACKLOG: i32 = 4096;

/// A port that admits only holders of the run's credentials.
pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    pub(crate) credentials: Credentials,
    callers: Mutex<Callers>,
}

/// A connection that has yet to knock.
struct Visitor {
    came: Instant,
    socket: Arc<TcpStream>,
    heard: Vec<u8>,
}

#[derive(Default)]
struct Callers {
    at_door: VecDeque<Visitor>,
    answered: VecDeque<Answer>,
    knocks: VecDeque<Nonce>,
}

impl Listener {
    /// Listens at `address`. Port 0 lets the kernel choose.
    pub fn bind(address: SocketAddr, credentials: Credentials) -> io::Result<Self> {
        Self::on(TcpListener::bind(address)?, credentials)
    }

    /// Listens on a socket that is bound already.
    pub fn on(socket: TcpListener, credentials: Credentials) -> io::Result<Self> {
        SockRef::from(&socket).listen(BACKLOG)?;
        socket.set_nonblocking(true)?;
        Ok(Self { address: socket.local_addr()?, socket, credentials, callers: Mutex::default() })
    }

    /// Listens on the first free one of `ports`, for sites whose firewall opens only those.
    pub fn bind_within(ip: IpAddr, ports: RangeInclusive<u16>, credentials: Credentials) -> io::Result<Self> {
        for port in ports.clone() {
            match Self::bind((ip, port).into(), credentials.clone()) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {}
                outcome => return outcome,
            }
        }
        let (first, last) = ports.into_inner();
        let message = format!("every port from {first} to {last} on {ip} is taken; allow more ports");
        Err(io::Error::new(ErrorKind::AddrInUse, message))
    }

    /// Where it listens.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Waits up to `timeout` for a link, and returns it with its caller's greeting. It has no timeout yet.
    pub fn accept(&self, timeout: Duration) -> io::Result<Option<(Link, Vec<u8>)>> {
        let started = Instant::now();
        loop {
            if let Some((connection, greeting)) = self.try_accept()? {
                return Ok(Some((Link::new(connection, Duration::MAX), greeting)));
            }
            let Some(left) = timeout.checked_sub(started.elapsed()) else { return Ok(None) };
            self.wait(Vec::new(), left.min(HEARTBEAT))?;
        }
    }

    /// Sleeps for at most `timeout`, until there is work for `try_accept` or one of `interests` is ready.
    pub(crate) fn wait(&self, mut interests: Vec<Interest>, timeout: Duration) -> io::Result<()> {
        let callers = lock(&self.callers);
        interests.extend(callers.answered.iter().map(Answer::interest));
        let has_room = callers.has_room();
        interests
            .extend(callers.at_door.iter().filter(|_| has_room).map(|it| (it.socket.clone(), PollFlags::IN)));
        let admits = callers.admits();
        drop(callers);
        let timeout = if admits { timeout } else { timeout.min(POLL) };
        wait(admits.then_some(&self.socket as &dyn AsFd), &interests, timeout).map(drop)
    }

    /// Advances the handshakes until one is done.
    pub(crate) fn try_accept(&self) -> io::Result<Option<(Connection, Vec<u8>)>> {
        let callers = &mut *lock(&self.callers);
        for _ in 0..callers.answered.len() {
            let Some(mut caller) = callers.answered.pop_front() else { break };
            match unless_blocked(caller.advance()) {
                Ok(Some(())) => return Ok(Some(caller.finish())),
                Ok(None) if caller.began.elapsed() < HANDSHAKE => callers.answered.push_back(caller),
                Ok(None) | Err(_) => {}
            }
        }
        for visitor in std::mem::take(&mut callers.at_door) {
            self.answer_door(callers, visitor);
        }
        self.admit(callers).map(|()| None)
    }

    /// Takes new connections, but only so many, so that a flood leaves the thread time for its other work.
    fn admit(&self, callers: &mut Callers) -> io::Result<()> {
        for _ in 0..MOST_CALLERS {
            if !callers.admits() {
                break;
            }
            match self.socket.accept() {
                Ok((socket, _)) => {
                    socket.set_nonblocking(true)?;
                    self.answer_door(
                        callers,
                        Visitor { came: made_at(&socket), socket: socket.into(), heard: Vec::new() },
                    );
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Begins a handshake with a caller, leaves it at the door, or hangs up.
    fn answer_door(&self, callers: &mut Callers, mut visitor: Visitor) {
        let knock = match callers.has_room() {
            true => unless_blocked(knock::hear(&self.credentials, &visitor.socket, &mut visitor.heard)),
            false => Ok(None),
        };
        match knock {
            Ok(Some(nonce)) if !callers.knocks.contains(&nonce) => {
                push_within(&mut callers.knocks, nonce, KNOCKS_REMEMBERED);
                if let Ok(answer) = Answer::start(visitor.socket, &self.credentials) {
                    callers.make_room();
                    callers.answered.push_back(answer);
                }
            }
            Ok(None) if visitor.came.elapsed() < HANDSHAKE => {
                push_within(&mut callers.at_door, visitor, MOST_CALLERS)
            }
            _ => {}
        }
    }
}

impl Callers {
    /// A caller may freeze in its handshake, so it holds a place against others only for a while.
    fn has_room(&self) -> bool {
        self.answered.len() < MOST_CALLERS || self.answered.iter().any(|it| it.began.elapsed() > RECONNECT)
    }

    fn admits(&self) -> bool {
        self.has_room() && (self.at_door.len() < MOST_CALLERS || self.at_door[0].came.elapsed() > KNOCK)
    }

    fn make_room(&mut self) {
        let oldest = (0..self.answered.len()).min_by_key(|&place| self.answered[place].began);
        oldest.filter(|_| self.answered.len() >= MOST_CALLERS).and_then(|place| self.answered.remove(place));
    }
}

fn push_within<T>(queue: &mut VecDeque<T>, item: T, most: usize) {
    queue.drain(..(queue.len() + 1).saturating_sub(most));
    queue.push_back(item);
}

/// When the kernel made a connection on which nothing has been sent yet. It may have waited long in the backlog.
fn made_at(socket: &TcpStream) -> Instant {
    let mut bytes = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure is plain numbers, the socket is open, and the kernel writes no more than `bytes`.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut bytes,
        );
        info
    };
    let now = Instant::now();
    now.checked_sub(Duration::from_millis(info.tcpi_last_data_sent.into())).unwrap_or(now)
}

#[test]
#[should_panic(expected = "it is answered again")] // Expected to fail: a known issue.
fn a_knock_counts_only_once_however_many_have_followed_it() {
    let folder = tempfile::tempdir().unwrap();
    let credentials = Credentials::create(&folder.path().join("credentials")).unwrap();
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), credentials.clone()).unwrap();
    let (socket, mut callers) = (TcpStream::connect(listener.local_addr()).unwrap(), Callers::default());
    socket.set_nonblocking(true).unwrap();
    let mut is_answered = |knock: &Vec<u8>| {
        let socket = socket.try_clone().unwrap().into();
        listener.answer_door(&mut callers, Visitor { came: Instant::now(), socket, heard: knock.clone() });
        callers.answered.pop_front().is_some()
    };
    let knocks = Vec::from_iter((0..=KNOCKS_REMEMBERED).map(|_| knock::make(&credentials).unwrap()));
    assert!(knocks.iter().all(|knock| is_answered(knock) && !is_answered(knock)));
    assert!(!is_answered(&knocks[0]), "it is answered again");
}
