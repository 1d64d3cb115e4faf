//! Writing an output to two disks, and reading it from whichever answers.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use stratum_base::lock;
use stratum_base::timeouts::{HEARTBEAT, RECONNECT, REPLACE_AFTER};
use stratum_graph::Draft;
use stratum_wire::Link;

use crate::disk::{PIECE_BYTES, is_within, split};
use crate::member::Member;
use crate::messages::{Answer, MISSING, MemberId, PIECE, Peer, Request, unexpected};

/// A read asks so many holders before it takes the first answer.
const HOLDERS_AT_ONCE: usize = 4;
/// A read fails after so many rounds in which a holder was silent. Every second one has twice the patience.
const MOST_SILENCES: u32 = 10;
/// A writer tries so many others. If none takes the second copy, the leader sees to it later.
const MOST_NEIGHBOURS: usize = 3;

/// A file's name, an offset in it, and the buffer to fill from there.
type Read<'a> = (&'a str, u64, &'a mut [u8]);
type Holders = HashMap<u32, Vec<MemberId>>;

/// What the leader has last said of each folder's holders.
#[derive(Default)]
pub(crate) struct Located(Mutex<HashMap<String, Arc<Holders>>>);

impl Located {
    pub fn forget(&self, folder: &str) {
        lock(&self.0).retain(|name, _| !is_within(name, folder));
    }
}

impl Member {
    pub fn create(&self, name: &str) -> Result<Box<dyn Draft + '_>> {
        Ok(Box::new(Output {
            member: self,
            name: name.into(),
            draft: self.disk.create(name).map_err(no_room)?,
        }))
    }

    /// Gives an output to the next worker on the ring of ids that takes it, on another host if there is one. Then tells the leader.
    pub fn copy(&self, name: &str) -> Result<Answer> {
        let (roster, own) = (self.view.roster(), self.view.own);
        let mut others =
            Vec::from_iter(roster.peers.iter().copied().filter(|it| it.id != own && !it.is_leaving));
        let is_beside = |peer: &Peer| roster.find(own).is_some_and(|own| own.ip == peer.ip);
        others.sort_by_cached_key(|it| {
            (self.links.failure_of(it.id), is_beside(it), it.id.0.wrapping_sub(own.0))
        });
        others.truncate(if roster.leader == Some(own) { 0 } else { MOST_NEIGHBOURS });
        let takes_it = |&(peer, doublings): &(Peer, u32)| {
            let link = || self.links.open(peer, RECONNECT * (1 << doublings));
            self.disk.holds(name)
                && self.links.close(peer, link(), |link| self.send_whole(link, name)).is_ok()
        };
        let second = others.into_iter().zip(0..).find(takes_it).map(|(peer, _)| peer.id);
        self.ask_leader(match self.disk.holds(name) {
            true => Request::Holds(name.into(), [own].into_iter().chain(second).collect()),
            false => Request::Lacks(name.into(), own),
        })?;
        Ok(second.map_or(Answer::Refused("nobody takes it".into()), |_| Answer::Done))
    }

    fn send_whole(&self, link: &Link, name: &str) -> io::Result<()> {
        Request::Keep(name.into()).send(link)?;
        let bytes = self.disk.bytes_of(name).unwrap_or(1);
        self.send_ranges(link, &[(name.into(), 0, bytes)])?;
        link.send(PIECE, &[])?;
        Answer::receive(link).map(drop)
    }

    /// Takes a second copy. If that fails, the link is closed.
    pub fn keep(&self, link: &Link, name: &str) -> Result<()> {
        let mut draft = self.disk.create(name)?;
        loop {
            match link.recv(PIECE_BYTES)? {
                (PIECE, piece) if piece.is_empty() => break,
                (PIECE, piece) => draft.write_all(&piece)?,
                _ => bail!(unexpected()),
            }
        }
        self.disk.finish(name, draft)?;
        Ok(Answer::Done.send(link)?)
    }

    pub fn send_ranges(&self, link: &Link, ranges: &[(String, u64, u64)]) -> io::Result<()> {
        let mut buffer = vec![0; PIECE_BYTES.min(ranges.iter().map(|it| it.2).max().unwrap_or(0) as usize)];
        for (name, offset, bytes) in ranges {
            for done in (0..*bytes).step_by(PIECE_BYTES) {
                let piece = &mut buffer[..PIECE_BYTES.min((bytes - done) as usize)];
                if !self.disk.read(name, offset + done, piece)? {
                    link.send(MISSING, &[])?;
                    break;
                }
                link.send(PIECE, piece)?;
            }
        }
        Ok(())
    }

    pub fn read(&self, reads: Vec<Read>) -> Result<()> {
        let mut left = Vec::new();
        for (name, offset, into) in reads {
            if !self.disk.read(name, offset, into)? {
                left.push((name, offset, into));
            }
        }
        let (mut silences, mut waited) = (0, Duration::ZERO);
        while !left.is_empty() {
            self.view.check()?;
            let (mut by_holder, mut unheld) = (BTreeMap::<MemberId, (Peer, Vec<Read>)>::new(), Vec::new());
            for read in left.drain(..) {
                match self.holder_of(read.0)? {
                    Some(peer) => by_holder.entry(peer.id).or_insert((peer, Vec::new())).1.push(read),
                    None => unheld.push(read),
                }
            }
            // Where all processes read the same outputs, they would else all ask one holder at a time.
            let mut groups = Vec::from_iter(by_holder.into_values());
            fastrand::shuffle(&mut groups);
            let mut failure = None;
            for some in groups.chunks_mut(HOLDERS_AT_ONCE) {
                failure = self.read_from(some, RECONNECT * (1 << (silences / 2)))?.or(failure);
            }
            left.extend(groups.into_iter().flat_map(|(_, unread)| unread));
            if let Some(error) = failure {
                silences += 1;
                if silences == MOST_SILENCES {
                    return Err(error);
                }
                // A holder that refuses at once may be dead, which the leader is about to say.
                thread::sleep(HEARTBEAT * (silences - 1));
            }
            if let Some((name, ..)) = unheld.first() {
                // A holder may be paused, or about to be started again.
                if waited > REPLACE_AFTER {
                    self.ask_leader(Request::Lost((*name).into()))?;
                }
                let pause = waited.clamp(HEARTBEAT / 50, HEARTBEAT);
                thread::sleep(pause);
                waited += pause;
                unheld
                    .iter()
                    .filter_map(|read| split(read.0))
                    .for_each(|(folder, _)| self.located.forget(folder));
            }
            for (name, offset, into) in unheld {
                if !self.disk.read(name, offset, into)? {
                    left.push((name, offset, into));
                }
            }
        }
        Ok(())
    }

    /// One of the others that has an output. Those that have lately failed come last.
    fn holder_of(&self, name: &str) -> Result<Option<Peer>> {
        let (folder, task) = split(name).with_context(|| format!("{name} is no task's output"))?;
        let mut located = lock(&self.located.0);
        let holders = match located.get(folder) {
            Some(known) => known.clone(),
            None => {
                let Answer::Located(roster, holders) = self.ask_leader(Request::Locate(folder.into()))?
                else {
                    bail!("the others have gone on, and have removed {name}");
                };
                self.view.update(roster);
                located.entry(folder.into()).or_insert(Arc::new(holders.into_iter().collect())).clone()
            }
        };
        drop(located);
        let (holders, roster, own) =
            (holders.get(&task).map_or(&[][..], |it| it), self.view.roster(), self.view.own);
        if holders.contains(&own) && !self.disk.holds(name) {
            self.report_missing(name, own)?;
        }
        let others = holders.iter().filter(|&&id| id != own).filter_map(|&id| roster.find(id));
        Ok(others.min_by_key(|peer| (self.links.failure_of(peer.id), fastrand::u32(..))))
    }

    fn report_missing(&self, name: &str, holder: MemberId) -> Result<()> {
        self.ask_leader(Request::Lacks(name.into(), holder))?;
        split(name).into_iter().for_each(|(folder, _)| self.located.forget(folder));
        Ok(())
    }

    /// Asks each of some holders, and leaves it with the reads that are not done. Returns why, if one has failed.
    fn read_from(
        &self,
        groups: &mut [(Peer, Vec<Read>)],
        patience: Duration,
    ) -> Result<Option<anyhow::Error>> {
        let ask = |(peer, reads): &(Peer, Vec<Read>)| {
            let ranges =
                reads.iter().map(|(name, offset, into)| (name.to_string(), *offset, into.len() as u64));
            let link = self.links.open(*peer, patience)?;
            Request::Read(ranges.collect()).send(&link).map(|()| link)
        };
        let mut failure = None;
        for (link, (peer, reads)) in Vec::from_iter(groups.iter().map(ask)).into_iter().zip(groups) {
            let receive_all = |link: &Link| reads.iter_mut().map(|read| receive(link, read.2)).collect();
            match self.links.close::<Vec<bool>>(*peer, link, receive_all) {
                Ok(have_come) => {
                    let mut have_come = have_come.into_iter();
                    reads.retain(|_| have_come.next() == Some(false));
                    reads.iter().try_for_each(|read| self.report_missing(read.0, peer.id))?;
                }
                Err(error) => {
                    let address = self.view.address_of(*peer);
                    failure = Some(
                        anyhow::Error::new(error)
                            .context(format!("cannot read from the import's process at {address}")),
                    );
                }
            }
        }
        Ok(failure)
    }
}

/// Fills a buffer with a range, or says that the holder lacks it.
fn receive(link: &Link, into: &mut [u8]) -> io::Result<bool> {
    for piece in into.chunks_mut(PIECE_BYTES) {
        match link.recv(PIECE_BYTES)? {
            (PIECE, bytes) if bytes.len() == piece.len() => piece.copy_from_slice(&bytes),
            (MISSING, _) => return Ok(false),
            _ => return Err(unexpected()),
        }
    }
    Ok(true)
}

/// A task's output, which counts once the leader knows its holders.
struct Output<'a> {
    member: &'a Member,
    name: String,
    draft: Box<dyn Draft + 'a>,
}

fn no_room(error: impl Into<anyhow::Error>) -> anyhow::Error {
    anyhow::anyhow!(
        "cannot write a task's result: {:#}; make room, or name another folder with --scratch",
        error.into()
    )
}

impl Write for Output<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.draft.write(bytes).map_err(|error| io::Error::other(no_room(error)))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.draft.flush()
    }
}

impl Draft for Output<'_> {
    fn finish(self: Box<Self>) -> Result<()> {
        self.member.disk.finish(&self.name, self.draft).map_err(no_room)?;
        self.member.copy(&self.name).map(drop)
    }
}
