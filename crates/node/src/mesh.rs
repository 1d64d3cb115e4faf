//! A node's links for one generation: to the other replicas of its stage, and to the stages on either side.
//!
//! Both ends of a link know the size and order of every frame in advance, so frames carry no addresses and
//! are read straight into place. TCP's window is the flow control: a slow reader stops its writer.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::{NodeId, Partition, Stage};
use stratum_plan::{Plan, STACK_BYTES, TLS_LINK_BYTES};
use stratum_wire::{FRAME_OVERHEAD_BYTES, Incoming, Link, Listener, Outgoing, Security, Tripwire};

use crate::control::Start;
use crate::generation::{Generation, HungUp, LinkFailed};

/// One try at calling a peer, after which the caller looks whether it is still wanted.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// After a vain try, how long the peer's kernel gets to take a connection. Both are within the 10 s for a stall.
const TRIPWIRE_TIMEOUT: Duration = Duration::from_secs(4);

/// How long a peer that has just taken a call may need to say so.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(7);

/// How long a peer that can be reached may take to join a generation. It may be starved of the processor.
const JOIN_TIMEOUT: Duration = Duration::from_secs(120);

const _: () = assert!(Link::memory_bytes(true) <= TLS_LINK_BYTES, "the budget must cover an encrypted link");

/// The link with one node.
pub(crate) struct Peer {
    node: NodeId,
    machine: u32,
    pub link: Link,
    bytes_sent: AtomicU64,
}

impl Peer {
    fn failed(&self, error: impl ToString) -> anyhow::Error {
        LinkFailed(self.node, error.to_string()).into()
    }

    fn broke(&self, error: std::io::Error) -> anyhow::Error {
        use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        match error.kind() {
            BrokenPipe | ConnectionReset | UnexpectedEof => HungUp(self.node).into(),
            _ => self.failed(error),
        }
    }

    /// Counts a frame that is about to be sent.
    pub fn count(&self, payload: &[u8]) {
        self.bytes_sent.fetch_add(payload.len() as u64 + FRAME_OVERHEAD_BYTES, Ordering::Relaxed);
    }

    pub fn send_counted(&self, tag: u64, payload: &[u8]) -> Result<()> {
        self.link.send(tag, payload).map_err(|error| self.broke(error))
    }

    pub fn send(&self, tag: u64, payload: &[u8]) -> Result<()> {
        self.count(payload);
        self.send_counted(tag, payload)
    }

    /// Receives the next frame, which must have this tag and fill `into`.
    pub fn receive(&self, tag: u64, into: &mut [u8]) -> Result<()> {
        self.expect(self.link.recv(into).map_err(|error| self.broke(error))?, (tag, into.len()))
    }

    /// Goes on sending a frame to a replica, and returns whether it has gone.
    pub fn try_send(&self, frame: &mut Outgoing, payload: &[u8]) -> Result<bool> {
        let gone = self.link.try_send(frame, payload).map_err(|error| self.broke(error))?;
        gone.then(|| self.count(payload));
        Ok(gone)
    }

    /// Goes on receiving a frame from a replica, and returns whether it has come.
    pub fn try_receive(&self, frame: &mut Incoming, tag: u64, into: &mut [u8]) -> Result<bool> {
        let found = self.link.try_recv(frame, into).map_err(|error| self.broke(error))?;
        found.map_or(Ok(false), |found| self.expect(found, (tag, into.len())).map(|()| true))
    }

    /// Like [`receive`](Self::receive), but the frame may be shorter than `into`. Returns its length.
    #[allow(dead_code)]
    pub fn receive_up_to(&self, tag: u64, into: &mut [u8]) -> Result<usize> {
        let found = self.link.recv(into).map_err(|error| self.broke(error))?;
        self.expect(found, (tag, found.1)).map(|()| found.1)
    }

    /// Like [`try_receive`](Self::try_receive), but the frame may be shorter than `into`. Returns its length.
    #[allow(dead_code)]
    pub fn try_receive_up_to(
        &self,
        frame: &mut Incoming,
        tag: u64,
        into: &mut [u8],
    ) -> Result<Option<usize>> {
        let found = self.link.try_recv(frame, into).map_err(|error| self.broke(error))?;
        found.map(|found| self.expect(found, (tag, found.1)).map(|()| found.1)).transpose()
    }

    fn expect(&self, found: (u64, usize), due: (u64, usize)) -> Result<()> {
        anyhow::ensure!(found == due, self.failed(format!("frame {found:?} came in place of {due:?}")));
        Ok(())
    }
}

/// All of a node's links.
pub(crate) struct Mesh {
    pub me: Partition,
    /// By partition. There is none for this node's own.
    pub replicas: Vec<Option<Peer>>,
    pub previous: Option<Peer>,
    pub next: Option<Peer>,
}

impl Mesh {
    /// Adds to `bytes` what has been sent to each machine since the last call.
    pub fn move_bytes_sent(&self, bytes: &mut BTreeMap<u32, u64>) {
        for peer in self.replicas.iter().chain([&self.previous, &self.next]).flatten() {
            *bytes.entry(peer.machine).or_default() += peer.bytes_sent.swap(0, Ordering::Relaxed);
        }
    }
}

/// What a caller says. All nodes hold the same credentials, so only `to` keeps a call from being led to another.
#[derive(Serialize, Deserialize)]
struct Greeting {
    generation: u64,
    from: NodeId,
    to: NodeId,
}

/// Where a node makes and takes calls.
pub(crate) struct Door {
    pub listener: Listener,
    pub security: Security,
    /// Links by generation and caller. A caller may hear of a generation first.
    pub answered: BTreeMap<(u64, NodeId), Link>,
}

impl Door {
    /// Calls the peers that have higher numbers, while answering those that have lower ones.
    pub fn connect(
        &mut self,
        plan: &Plan,
        me: NodeId,
        start: &Start,
        generation: &Generation,
    ) -> Result<Mesh> {
        let (partition, stage) = plan.cell_of(me);
        let beside =
            |stage: Option<u32>| Some(plan.node(partition, Stage(stage.filter(|&s| s < plan.stages())?)));
        let (previous, next) = (beside(stage.0.checked_sub(1)), beside(Some(stage.0 + 1)));
        let replicas = (0..plan.partitions()).map(|other| plan.node(Partition(other), stage));
        let peers = replicas.clone().chain(previous).chain(next).filter(|&peer| peer != me);
        let (lower, higher): (Vec<_>, Vec<_>) = peers.partition(|&peer| peer < me);

        let security = self.security.clone();
        let mut links = std::thread::scope(|scope| -> Result<BTreeMap<_, _>> {
            let calls = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, || {
                let called =
                    higher.iter().map(|&peer| Ok((peer, call(me, peer, start, &security, generation)?)));
                called.collect::<Result<BTreeMap<_, _>>>().inspect_err(|error| generation.fail(error))
            })?;
            let answered = self.answer(me, &lower, generation).inspect_err(|error| generation.fail(error));
            Ok(calls.join().expect("a panic ends the process")?.into_iter().chain(answered?).collect())
        })?;
        lower.iter().try_for_each(|peer| generation.watch(*peer, links[peer].watch()))?;

        let mut peer = |node: NodeId| {
            let machine = plan.cells[node.index()].machine;
            links.remove(&node).map(|link| Peer { node, machine, link, bytes_sent: AtomicU64::new(0) })
        };
        let (previous, next) = (previous.and_then(&mut peer), next.and_then(&mut peer));
        let replicas = Vec::from_iter(replicas.map(peer));
        replicas.iter().flatten().try_for_each(|peer| peer.link.stop_blocking())?;
        Ok(Mesh { me: partition, replicas, previous, next })
    }

    fn answer(
        &mut self,
        me: NodeId,
        callers: &[NodeId],
        generation: &Generation,
    ) -> Result<BTreeMap<NodeId, Link>> {
        let (number, began) = (generation.number, Instant::now());
        // Generations that failed while joining would otherwise each leave their links behind.
        self.answered.retain(|&(theirs, _), _| theirs >= number);
        while let Some(&absent) =
            callers.iter().find(|&&caller| !self.answered.contains_key(&(number, caller)))
        {
            generation.check()?;
            anyhow::ensure!(began.elapsed() < JOIN_TIMEOUT, LinkFailed(absent, "it never called".into()));
            if let Some((link, greeting)) = self.listener.accept(Duration::from_millis(50))?
                && let Ok(Greeting { generation, from, to }) = serde_json::from_slice(&greeting)
                && to == me
                && link.send(generation, &[]).is_ok()
            {
                self.answered.insert((generation, from), link);
            }
        }
        let links =
            callers.iter().filter_map(|&caller| Some((caller, self.answered.remove(&(number, caller))?)));
        let links = links.collect();
        self.answered.retain(|&(theirs, _), _| theirs > number);
        Ok(links)
    }
}

/// Calls until the peer answers. A peer that is only slow is waited for, but one that packets do not reach is not.
fn call(
    me: NodeId,
    peer: NodeId,
    start: &Start,
    security: &Security,
    generation: &Generation,
) -> Result<Link> {
    let greeting = serde_json::to_vec(&Greeting { generation: generation.number, from: me, to: peer })?;
    let (address, mut tripwire, began) = (start.peers[peer.index()], None, Instant::now());
    loop {
        generation.check()?;
        match Link::connect(address, security, &greeting, CALL_TIMEOUT) {
            Ok(link) => {
                generation.watch(peer, link.watch())?;
                let lost = |error| LinkFailed(peer, format!("it did not take the call: {error}"));
                return Ok(await_receipt(link).map_err(lost)?);
            }
            Err(error) if is_timeout(&error) && began.elapsed() < JOIN_TIMEOUT => {}
            Err(error) => return Err(LinkFailed(peer, error.to_string()).into()),
        }
        // One is enough, and more would only fill a queue that every node of the stage is calling at.
        if tripwire.is_none() {
            let laid = Tripwire::lay(address, TRIPWIRE_TIMEOUT)
                .map_err(|error| LinkFailed(peer, format!("{address} cannot be reached: {error}")))?;
            generation.watch(peer, tripwire.insert(laid).watch())?;
        }
    }
}

/// The caller has a handshake's last word. If that is damaged, the peer goes on waiting for a call, and only the
/// lack of its receipt shows it.
fn await_receipt(link: Link) -> std::io::Result<Link> {
    link.set_timeout(Some(RECEIPT_TIMEOUT))?;
    link.recv(&mut [])?;
    link.set_timeout(None).map(|()| link)
}

fn is_timeout(error: &std::io::Error) -> bool {
    matches!(error.kind(), std::io::ErrorKind::TimedOut | std::io::ErrorKind::WouldBlock)
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, TcpListener, TcpStream};
    use std::os::fd::AsRawFd;
    use std::sync::{Arc, Mutex};

    use stratum_wire::Credentials;

    use super::*;
    use crate::control::Task;
    use crate::generation::Reporter;

    fn door() -> Result<Door> {
        let folder = tempfile::tempdir()?;
        let security =
            Security { credentials: Credentials::create(&folder.path().join("keys"))?, tls: false };
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), security.clone())?;
        Ok(Door { listener, security, answered: BTreeMap::new() })
    }

    fn generation(number: u64) -> Generation {
        Generation::new(number, Reporter(Arc::new(Mutex::new(std::io::sink()))))
    }

    /// Node 0 calls node 1 in generation 1.
    fn call_at(address: SocketAddr, security: &Security) -> Result<Link> {
        let start =
            Start { generation: 1, peers: vec![address; 2], epoch: 0, shards: Vec::new(), task: Task::Train };
        call(NodeId(0), NodeId(1), &start, security, &generation(1))
    }

    #[test]
    fn a_peer_whose_packets_are_dropped_is_given_up_on_after_one_try() -> Result<()> {
        // A full queue drops calls as a firewall does, and takes no privileges.
        let deaf = TcpListener::bind("127.0.0.1:0")?;
        // SAFETY: the socket is open.
        unsafe { libc::listen(deaf.as_raw_fd(), 0) };
        let _queued = TcpStream::connect(deaf.local_addr()?)?;
        let error = call_at(deaf.local_addr()?, &door()?.security).err().expect("nobody answers");
        assert!(error.to_string().contains("cannot be reached"), "{error}");
        assert!(CALL_TIMEOUT + TRIPWIRE_TIMEOUT < Duration::from_secs(10));
        Ok(())
    }

    #[test]
    fn a_call_that_was_meant_for_another_node_is_hung_up_on() -> Result<()> {
        let (mut door, generation) = (door()?, generation(1));
        let (address, security) = (door.listener.local_addr(), door.security.clone());
        std::thread::scope(|scope| {
            let answering = scope.spawn(|| door.answer(NodeId(2), &[NodeId(0)], &generation).is_ok());
            let error = call_at(address, &security).err().expect("the caller learns of it at once");
            assert!(error.to_string().contains("did not take the call"), "{error}");
            assert!(!error.to_string().contains("in time"), "{error}");
            generation.end();
            assert!(!answering.join().expect("it does not panic"));
            Ok(())
        })
    }

    #[test]
    fn a_caller_whose_last_word_goes_unheard_gives_up() -> Result<()> {
        let Door { listener, security, .. } = door()?;
        let address = listener.local_addr();
        let caller = std::thread::spawn(move || call_at(address, &security));
        // To the caller this is a peer that still waits for the end of the handshake.
        let _unanswered = listener.accept(JOIN_TIMEOUT)?;
        let error = caller.join().expect("it does not panic").err().expect("no receipt comes");
        assert!(error.to_string().contains("did not answer in time"), "{error}");
        Ok(())
    }

    #[test]
    fn a_peer_that_is_only_slow_is_waited_for_and_a_half_joined_generation_leaves_no_link() -> Result<()> {
        let mut door = door()?;
        let (address, security) = (door.listener.local_addr(), door.security.clone());
        let caller = std::thread::spawn(move || call_at(address, &security));
        std::thread::sleep(CALL_TIMEOUT + 2 * TRIPWIRE_TIMEOUT);
        let link = door.answer(NodeId(1), &[NodeId(0)], &generation(1))?.remove(&NodeId(0));
        caller.join().expect("it does not panic")?;

        door.answered.extend(link.map(|link| ((1, NodeId(0)), link)));
        let next = generation(2);
        next.end();
        assert!(door.answer(NodeId(1), &[NodeId(0)], &next).is_err() && door.answered.is_empty());
        Ok(())
    }
}
