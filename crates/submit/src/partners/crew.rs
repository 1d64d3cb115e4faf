//! The machines that hold a pass's embeddings: asking them all, and making the embeddings again when one fails.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_base::{ByteSize, Diverged, NodeId, Refused, TileId, lock};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::net::{Client, Query, SearchTask};
use stratum_control::partners::{Parcel, Request, Share};
use stratum_model::links::Scorer;
use stratum_plan::Searching;
use stratum_protocol::{AssignmentId, Cause, Machine, Stall, listed};

use super::Inquiry;
use crate::session::{Offer, Session};
use crate::watched::Watched;

/// One batch is tried so often, each time after a new pass. A fault that stays is then no accident.
const MOST_ATTEMPTS: usize = 6;

pub(super) struct Crew<'s, 'a> {
    pub session: &'s mut Session<'a>,
    searchers: Arc<Searchers>,
}

/// Where the embeddings of one pass lie.
pub(super) struct Searchers {
    pass: Assignment,
    at_rest: AssignmentId,
    hosts: Vec<(Machine, SocketAddr, Share)>,
    client: Arc<Client>,
    offer: Arc<Mutex<Offer>>,
    /// The positions in `hosts` of those that owe a reply.
    awaited: Mutex<BTreeSet<usize>>,
}

impl<'s, 'a> Crew<'s, 'a> {
    /// The session's pass has just ended.
    pub fn new(session: &'s mut Session<'a>) -> Result<Self> {
        Ok(Self { searchers: Searchers::take_over(session)?.into(), session })
    }

    /// Does `work` while the session goes on. If it fails, the pass is made again, which waits for machines, replaces them
    /// or plans without them as any pass does.
    pub fn work<T: Send + 'static>(
        &mut self,
        work: impl Fn(&Searchers) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let mut attempts = 1;
        loop {
            let (searchers, work) = (self.searchers.clone(), work.clone());
            let culprit = || self.searchers.stall();
            let error = match self.session.meanwhile_waiting(move || Ok(work(&searchers)), culprit)? {
                Ok(done) => return Ok(done),
                Err(error) if error.is::<Refused>() || error.is::<Diverged>() => return Err(error),
                Err(error) if attempts == MOST_ATTEMPTS => {
                    return Err(error.context(format!("the search has failed {attempts} times in a row")));
                }
                Err(error) => error,
            };
            attempts += 1;
            self.session
                .user
                .note(format!("{error:#}. The embeddings are made again, and the search goes on"));
            self.session.run_pass(&self.searchers.pass)?;
            self.searchers = Searchers::take_over(self.session)?.into();
        }
    }
}

/// The nodes that make a pass's embeddings, each with its part in a request.
fn shares(Assignment { plan, subject, .. }: &Assignment) -> Vec<Share> {
    let predicted = subject.model.predicted(false);
    let stage = plan.layers.iter().position(|it| it.contains(&predicted.layer));
    let mut tiles = vec![Vec::new(); plan.partitions() as usize];
    plan.owners.iter().zip(0..).for_each(|(owner, tile)| tiles[owner.index()].push(TileId(tile)));
    let nodes =
        (0..plan.cells.len() as u32).map(NodeId).filter(|&it| Some(plan.cell_of(it).1.index()) == stage);
    let share = |node: NodeId| Share {
        node,
        tiles: std::mem::take(&mut tiles[plan.cell_of(node).0.index()]),
        width: predicted.width,
        threads: plan.cells[node.index()].threads,
    };
    nodes.map(share).collect()
}

/// Refuses an `inquiry` for which the searchers of this assignment have no room.
pub(crate) fn check_memory(assignment: &Assignment, inquiry: &Inquiry) -> Result<()> {
    room(assignment, inquiry, 1).map(drop)
}

/// The most questions in a batch, if they have so many `sorts` of candidates, and the most threads of a searcher.
fn room(
    Assignment { plan, subject, resources, .. }: &Assignment,
    inquiry: &Inquiry,
    sorts: usize,
) -> Result<(usize, usize)> {
    let (header, cap_bytes) = (&inquiry.header, resources.cap_bytes);
    let scorer = header.scoring.own.as_ref().and_then(Scorer::of);
    let searching = Searching {
        meta: &subject.dataset,
        largest_tile_edges: plan.largest_tile_edges,
        tiles: plan.counts.iter().map(|it| it.tiles).max().unwrap_or(0),
        width: header.width,
        top: header.top,
        sorts,
        decoder_bytes: (4 * inquiry.weights.len()
            + 2 * serde_json::to_vec(&header.scoring)?.len()
            + 256 * sorts) as u64,
        scratch_bytes: scorer.map_or(0, |it| it.scratch_bytes() as u64),
    };
    let refusal = || {
        Refused(format!(
            "to list {} partners of a vertex takes {} on a node, whose cap is {}. Lower --top",
            header.top,
            ByteSize(searching.bytes(1, 1)),
            ByteSize(cap_bytes)
        ))
    };
    let threads = plan.cells.iter().map(|it| it.threads).max().unwrap_or(1);
    Ok(searching.within(cap_bytes, threads).ok_or_else(refusal)?)
}

impl Searchers {
    /// Notes where the session's pass has left its embeddings, and ends the nodes, whose memory the searchers need.
    fn take_over(session: &mut Session) -> Result<Self> {
        let pass = session.as_placed();
        let host = |share: Share| {
            let machine =
                pass.spec.host_of(&pass.spec.machines, share.node).context("a node has no machine")?;
            anyhow::Ok((machine.clone(), session.address_of(machine)?, share))
        };
        let hosts = shares(&pass).into_iter().map(host).collect::<Result<_>>()?;
        session.end_errand()?;
        let (client, offer) = (session.client.clone(), session.offer.clone());
        Ok(Self {
            at_rest: session.assignment().spec.id,
            pass,
            hosts,
            client,
            offer,
            awaited: Mutex::default(),
        })
    }

    /// Why nothing moves, if any machine owes a reply.
    fn stall(&self) -> Option<Stall> {
        let late = BTreeSet::from_iter(lock(&self.awaited).iter().map(|&it| &self.hosts[it].0));
        let reason =
            || format!("no work moves in the search for partners on {}", listed(late.iter().copied()));
        (!late.is_empty()).then(|| Stall::new(Cause::Process, reason()).blaming(late.iter().copied()))
    }

    /// See [`room`].
    pub fn room(&self, inquiry: &Inquiry, sorts: usize) -> Result<(usize, usize)> {
        room(&self.pass, inquiry, sorts)
    }

    /// Every partition's reply, which it makes with at most so many `threads`.
    pub fn ask<H: Serialize + DeserializeOwned + Send>(
        &self,
        request: &Parcel<Request>,
        threads: usize,
    ) -> Result<Vec<Parcel<H>>> {
        let bytes = Arc::from(request.to_bytes());
        let request = lock(&self.offer).add(&bytes);
        lock(&self.awaited).extend(0..self.hosts.len());
        let ask = |host: usize| {
            let (machine, address, share) = &self.hosts[host];
            let share = Share { threads: share.threads.min(threads), ..share.clone() };
            let task = SearchTask {
                at_rest: self.at_rest,
                request,
                share,
                cap_bytes: self.pass.resources.cap_bytes,
            };
            let reply =
                self.client.bytes(*address, &Query::Search(task).to(machine)).map_err(anyhow::Error::from);
            lock(&self.awaited).remove(&host);
            reply
                .and_then(|it| Parcel::from_bytes(&it))
                .with_context(|| format!("the search on {machine} has failed"))
        };
        std::thread::scope(|scope| {
            let all = Vec::from_iter((0..self.hosts.len()).map(|host| scope.spawn(move || ask(host))));
            all.into_iter().map(|it| it.join().expect("a query has panicked")).collect()
        })
    }
}
