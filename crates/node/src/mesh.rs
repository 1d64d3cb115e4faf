//! A node's links for one generation: to the other replicas of its stage, and to the stages on either side.
//!
//! Both ends of a link know what it is to carry, so frames have no addresses but a tag.
//! TCP's window is the flow control: a slow reader stops its writer. A link outlasts a cut, so its users
//! only ever wait for it. It fails if a frame is damaged or the peer hangs up.

use std::cmp;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::Result;
use stratum_base::timeouts::POLL;
use stratum_base::{NodeId, Partition, Stage};
use stratum_control::Start;
use stratum_plan::{LINK_BYTES, PACKED_COLUMN_BYTES, Racks, STACK_BYTES, TLS_LINK_BYTES};
use stratum_wire::{
    Channel, FRAME_OVERHEAD_BYTES, Incoming, Listener, Outgoing, is_this_host, keep_connected,
};

use crate::cell::Cell;
use crate::generation::{Generation, HungUp, LinkFailed};
use crate::routes::Routes;

const _: () = assert!(
    Channel::memory_bytes(false) <= LINK_BYTES && Channel::memory_bytes(true) <= TLS_LINK_BYTES,
    "the budget must cover a link"
);

/// The link with one node.
pub(crate) struct Peer {
    machine: u32,
    /// Whether that is another machine than this node's.
    pub is_remote: bool,
    /// Whether the link leaves this computer, which that of an emulated machine does not.
    pub leaves_host: bool,
    pub link: Arc<Channel>,
    bytes_sent: AtomicU64,
    /// The microseconds from each flow's start until the peer's last partial sum or exponent, added up.
    pub late_us: AtomicU64,
}

impl Peer {
    pub fn failed(&self, error: impl ToString) -> anyhow::Error {
        LinkFailed(self.link.peer(), error.to_string()).into()
    }

    fn broke(&self, error: std::io::Error) -> anyhow::Error {
        match error.kind() {
            std::io::ErrorKind::UnexpectedEof => HungUp(self.link.peer()).into(),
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
        self.receive_vouched(tag, into).map(drop)
    }

    /// The same, and returns what can vouch for the frame later.
    pub fn receive_vouched(&self, tag: u64, into: &mut [u8]) -> Result<Incoming> {
        let mut frame = Incoming::default();
        let found = self.link.recv_frame(&mut frame, into).map_err(|error| self.broke(error))?;
        self.expect(found, (tag, into.len())).map(|()| frame)
    }

    /// Goes on sending a frame to a replica, and returns whether it has gone.
    pub fn try_send(&self, frame: &mut Outgoing, payload: &[u8]) -> Result<bool> {
        let gone = self.link.try_send(frame, payload).map_err(|error| self.broke(error))?;
        gone.then(|| self.count(payload));
        Ok(gone)
    }

    /// Like [`receive`](Self::receive), but the frame may be shorter than `into`. Returns its length.
    pub fn receive_up_to(&self, tag: u64, into: &mut [u8]) -> Result<usize> {
        let found = self.link.recv(into).map_err(|error| self.broke(error))?;
        self.expect(found, (tag, found.1)).map(|()| found.1)
    }

    /// Goes on receiving a frame from a replica, and returns its tag and length once it has come.
    pub fn try_receive(&self, frame: &mut Incoming, into: &mut [u8]) -> Result<Option<(u64, usize)>> {
        self.link.try_recv(frame, into).map_err(|error| self.broke(error))
    }

    fn expect(&self, found: (u64, usize), due: (u64, usize)) -> Result<()> {
        anyhow::ensure!(found == due, self.failed(format!("frame {found:?} came in place of {due:?}")));
        Ok(())
    }
}

/// Deals a node's spare window out to its links, which carry so many `rows` one way in an exchange, and have a `window`
/// each. Returns each partition's bytes.
///
/// A link carries a window in each round trip, and that takes long if a host pauses either machine. All others would
/// wait for the link that needs most round trips, so that number is made as small as it can be.
fn spare_windows(
    Cell { part, layout, .. }: &Cell,
    window: usize,
    rows: impl Fn(&Routes, Partition) -> usize,
) -> Vec<usize> {
    let loads = Vec::from_iter((0..part.first_ranks.len() as u32 - 1).map(Partition).map(|other| {
        let most = rows(part.routes(false), other).max(rows(part.routes(true), other));
        PACKED_COLUMN_BYTES * layout.exchanging.width * most
    }));
    let lacking =
        |trips: usize| Vec::from_iter(loads.iter().map(|load| (load / trips).saturating_sub(window)));
    let trips = std::iter::successors(Some(1), |trips| Some(trips + 1 + trips / 8));
    trips
        .map(lacking)
        .find(|more| more.iter().sum::<usize>() <= layout.spare_window_bytes)
        .expect("at last none lacks any")
}

/// All of a node's links.
pub(crate) struct Mesh {
    pub me: Partition,
    pub racks: Racks,
    /// By partition. There is none for this node's own.
    pub replicas: Vec<Option<Peer>>,
    pub previous: Option<Peer>,
    pub next: Option<Peer>,
}

impl Mesh {
    /// That of a plan's only node.
    #[cfg(test)]
    pub fn alone() -> Self {
        Self { me: Partition(0), racks: Racks::default(), replicas: vec![None], previous: None, next: None }
    }

    /// Starts the thread that opens the links, and keeps them connected until the generation ends.
    pub fn open(
        cell: &Cell,
        listener: &Arc<Listener>,
        start: &Start,
        generation: &Arc<Generation>,
    ) -> Result<(Self, JoinHandle<()>)> {
        let (plan, me) = (&cell.setup.plan, cell.setup.node);
        let (partition, stage) = plan.cell_of(me);
        let more_unread = spare_windows(cell, cell.layout.unread_bytes, |routes, from| {
            routes.awaited(from, 0..cell.part.owned_rows()).len() + cell.part.mirrors_of(from).len()
        });
        let peer = |node: NodeId| {
            let (machine, address) = (plan.cells[node.index()].machine, start.peers[node.index()]);
            let is_remote = machine != plan.cells[me.index()].machine;
            (node != me).then(|| {
                let more = more_unread.get(plan.cell_of(node).0.index()).copied().unwrap_or(0);
                let mut link =
                    Channel::new(node, address, cell.layout.window_bytes, cell.setup.tls && is_remote);
                // A machine's stages join their replicas one after another. All at once, the handshakes of a large
                // grid would queue for so long that the network would look cut.
                let order = if is_remote { cmp::Ordering::Equal } else { plan.cell_of(node).1.cmp(&stage) };
                let leaves_host = !is_this_host(address.ip());
                (link.wave, link.pads_marks) = (order as i8, leaves_host);
                if leaves_host {
                    link.allow_unread(cell.layout.unread_bytes + more);
                }
                let (bytes_sent, late_us) = Default::default();
                Peer { machine, is_remote, leaves_host, link: Arc::new(link), bytes_sent, late_us }
            })
        };
        let beside =
            |stage: Option<u32>| peer(plan.node(partition, Stage(stage.filter(|&s| s < plan.stages())?)));
        let mesh = Self {
            me: partition,
            racks: plan.racks.clone(),
            replicas: (0..plan.partitions()).map(|other| peer(plan.node(Partition(other), stage))).collect(),
            previous: beside(stage.0.checked_sub(1)),
            next: beside(Some(stage.0 + 1)),
        };
        // Heartbeats on one link between two machines show a cut. As many on all would crowd out the data of a large grid.
        let stays = |partition| {
            let machine = |stage| plan.cells[plan.node(partition, Stage(stage)).index()].machine;
            stage.0 > 0 && machine(stage.0 - 1) == machine(stage.0)
        };
        for (other, replica) in (0..).map(Partition).zip(&mesh.replicas) {
            let Some(Peer { link, .. }) = replica else { continue };
            // Each of many links has so few packets that heartbeats would be a fifth of them.
            if plan.wider_window_bytes > 0 {
                link.rest_always();
            } else if stays(partition) && stays(other) {
                link.rest_when_idle();
            }
        }
        let channels = Vec::from_iter(mesh.peers().map(|peer| peer.link.clone()));
        generation.adopt(&channels)?;
        let (listener, generation) = (listener.clone(), generation.clone());
        let thread =
            std::thread::Builder::new().name("links".into()).stack_size(STACK_BYTES).spawn(move || {
                keep_connected(&listener, generation.number, me, &channels)
                    .unwrap_or_else(|error| generation.fail(&error.into()));
            })?;
        Ok((mesh, thread))
    }

    /// Widens the windows of the links that send most. That is known only once the replicas have swapped their edges.
    pub fn widen_windows(&self, cell: &Cell) {
        let more = spare_windows(cell, cell.layout.window_bytes, |routes, to| {
            routes.lists_for(cell.part.ranks_of(to)).len() + cell.part.totals_for(to).len()
        });
        for (replica, bytes) in self.replicas.iter().zip(more).filter(|&(_, bytes)| bytes > 0) {
            replica.iter().for_each(|peer| peer.link.widen_window(bytes));
        }
    }

    /// Waits for as long as it takes every peer to join. It does so even if one has hung up already, since a peer that
    /// was never answered would not learn that this node has left.
    pub fn wait_until_connected(&self) {
        let began = Instant::now();
        for peer in self.peers() {
            while !peer.link.has_joined() {
                std::thread::sleep(began.elapsed().min(POLL));
            }
        }
    }

    fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.replicas.iter().chain([&self.previous, &self.next]).flatten()
    }

    /// Each replica's [lateness](Peer::late_us) since the last call.
    pub fn take_lateness(&self) -> Vec<u64> {
        let take = |peer: &Peer| peer.late_us.swap(0, Ordering::Relaxed);
        self.replicas.iter().map(|replica| replica.as_ref().map_or(0, take)).collect()
    }

    /// Adds to `bytes` what has been sent to each machine since the last call.
    pub fn move_bytes_sent(&self, bytes: &mut BTreeMap<u32, u64>) {
        for peer in self.peers() {
            *bytes.entry(peer.machine).or_default() += peer.bytes_sent.swap(0, Ordering::Relaxed);
        }
    }
}
