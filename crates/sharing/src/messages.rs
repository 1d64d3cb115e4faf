//! What the processes of an import say to each other. Each request has one answer, and outputs follow in frames of their own.

use std::io::{self, ErrorKind};
use std::net::IpAddr;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stratum_graph::{Dealt, TaskRequest};
use stratum_wire::Link;

/// A process's random name. One that is started again has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct MemberId(pub u32);

/// A process that the leader hears.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Peer {
    pub id: MemberId,
    /// None on the leader's host, which each process reaches in its own way.
    pub ip: Option<IpAddr>,
    pub port: u16,
    /// It has failed, and stays only until others have its outputs.
    pub is_leaving: bool,
}

/// All those processes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// It rises with each change.
    pub version: u64,
    pub leader: Option<MemberId>,
    /// By rising id.
    pub peers: Vec<Peer>,
}

impl Roster {
    pub fn find(&self, id: MemberId) -> Option<Peer> {
        self.peers.binary_search_by_key(&id, |it| it.id).ok().map(|at| self.peers[at])
    }
}

/// Why a process's part in an attempt ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum End {
    /// The import has ended, or this worker is no longer needed.
    Ended,
    BegunAnew,
    /// Nobody has this output any more.
    Lost(String),
    Failed(String),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Opens a worker's session. From then on the link carries its heartbeats.
    Join {
        id: MemberId,
        port: u16,
        outputs: Vec<String>,
    },
    /// Says which roster it has, how many removals it knows of, and why it has failed if so.
    Heartbeat {
        version: u64,
        removals: usize,
        failure: Option<String>,
    },
    Take(MemberId, TaskRequest),
    HandIn {
        record: String,
        task: u32,
        receipt: Vec<u8>,
    },
    /// Asks the leader for a record. If the caller is named, it may be sent to another worker, and be asked in turn.
    Record(String, Option<MemberId>),
    Holds(String, Vec<MemberId>),
    Lacks(String, MemberId),
    /// Asks who holds the outputs in a folder.
    Locate(String),
    Lost(String),

    /// Asks a worker for the record that it has just got, or is getting.
    Relay(String),
    /// Asks for ranges of outputs: a name, an offset and a length. Each comes as pieces, or ends in [`MISSING`].
    Read(Vec<(String, u64, u64)>),
    /// The pieces of this output follow, up to an empty one.
    Keep(String),
    /// Has a holder give this output to one more.
    Copy(String),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Done,
    Refused(String),
    /// This may answer any request to the leader.
    End(End),
    News {
        roster: Option<Roster>,
        removals: Vec<String>,
    },
    Dealt(Dealt),
    /// It travels as a [`PIECE`].
    Record(Vec<u8>),
    NoRecord,
    RelayedBy(Peer),
    Located(Roster, Vec<(u32, Vec<MemberId>)>),
    Removed,
}

const MESSAGE: u64 = 0;
/// The tag of a frame that is plain bytes.
pub(crate) const PIECE: u64 = 1;
/// The tag of an empty frame that says that the holder has no sound copy.
pub(crate) const MISSING: u64 = 2;

impl Request {
    pub fn send(&self, link: &Link) -> io::Result<()> {
        link.send(MESSAGE, &postcard::to_stdvec(self).map_err(io::Error::other)?)
    }

    pub fn receive(link: &Link) -> io::Result<Self> {
        parse(&link.recv(usize::MAX)?.1)
    }

    pub fn ask(&self, link: &Link) -> io::Result<Answer> {
        self.send(link).and_then(|()| Answer::receive(link))
    }
}

impl Answer {
    pub fn send(&self, link: &Link) -> io::Result<()> {
        match self {
            Self::Record(bytes) => link.send(PIECE, bytes),
            _ => link.send(MESSAGE, &postcard::to_stdvec(self).map_err(io::Error::other)?),
        }
    }

    pub fn receive(link: &Link) -> io::Result<Self> {
        match link.recv(usize::MAX)? {
            (PIECE, bytes) => Ok(Self::Record(bytes)),
            (_, bytes) => parse(&bytes),
        }
    }
}

fn parse<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|_| unexpected())
}

pub(crate) fn unexpected() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "another process of the import has sent something unexpected")
}
