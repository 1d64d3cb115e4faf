//! The stall rule.
//!
//! Every machine, node, disk and connection gives a sign of life twice a second, and so do etcd and the coordinator.
//! One that gives none for [`LATE`] is *late*, and its silence counts from its last sign. **A run is stalled when
//! such silences cover [`SILENCE`] of the last [`STALL_DEADLINE`].** One silence of 5 s does that, and so do shorter
//! ones that follow one another, whichever parts they are of. The stall is over when nothing is late.
//! A node or machine that runs only in moments need never be late, so [its pauses](Heartbeat::crawling) count as one silence.
//!
//! Signs of life say nothing of work. So behind that rule stands a second, for every cause that nobody foresaw: **a run
//! is also stalled when no work has moved on any machine for [`STANDSTILL`](stratum_base::timeouts::STANDSTILL).**
//!
//! The rest of this file finds whom to blame. The coordinator and the submitter each run it on the heartbeats that
//! they get, so a stall is reported even when it is the coordinator that is lost.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use stratum_base::NodeId;
use stratum_base::timeouts::{LATE, SILENCE, STALL_DEADLINE};

use crate::{Cause, Heartbeat, Machine, NodesState, Part, Phase, RunSpec, Stall, Time, listed};

const CRAWLS: &str = "runs only in moments, and does not keep up";

/// The latest heartbeat of each machine, and the silences of the last seconds.
#[derive(Debug, Default)]
pub struct FailureDetector {
    /// A machine that was never heard is silent since then.
    started: Time,
    now: Time,
    heartbeats: BTreeMap<Machine, (Time, Heartbeat)>,
    /// The spans in which something was silent for long enough to be late. They are in order, and do not overlap.
    spans: Vec<(Time, Time)>,
    /// When epochs were saved outside those spans, in order. One that is saved inside a span may have been finished
    /// before it, and so does not show that the run was well.
    well_at: Vec<Time>,
    /// When each machine, or a node on it, was last late.
    process_late_at: BTreeMap<Machine, Time>,
    /// When etcd or the coordinator was last late for most of the machines that were heard.
    outage_at: Time,
    /// When machines were last heard of which none had found both.
    unled_at: Option<Time>,
    /// When any machine last told of a slow disk.
    slow_disk_at: Option<Time>,
    /// When anything was last late.
    late_at: Option<Time>,
    /// Since when nodes' ports have not answered the listener's own calls, if it makes any.
    pub(crate) unanswered: BTreeMap<SocketAddr, Time>,
    /// The machines for which etcd is late, also where the listener has put that down to their busy links.
    pub(crate) miss_etcd: BTreeSet<Machine>,
    /// The machines that only this listener does not hear. Their silence holds nothing up.
    pub(crate) heard_by_others: BTreeSet<Machine>,
}

/// A machine has not heard one of its parts, or with no part, has itself not been heard.
struct Silence<'a> {
    machine: &'a Machine,
    part: Option<&'a Part>,
    length: Duration,
}

impl FailureDetector {
    /// Starts to listen at `now`.
    pub fn new(now: Time) -> Self {
        Self { started: now, now, ..Self::default() }
    }

    /// Takes in a heartbeat.
    pub fn hear(&mut self, now: Time, machine: &Machine, heartbeat: Heartbeat) {
        self.now = now;
        if heartbeat.silence_of(&Part::Disk) >= LATE / 2 {
            self.slow_disk_at = Some(now);
        }
        self.heartbeats.insert(machine.clone(), (now, heartbeat));
    }

    /// Every machine's last heartbeat.
    pub fn heartbeats_mut(&mut self) -> impl Iterator<Item = &mut Heartbeat> {
        self.heartbeats.values_mut().map(|(_, heartbeat)| heartbeat)
    }

    /// Notes what is late now among the machines of `placement`. Call it several times a second.
    pub fn observe(&mut self, now: Time, placement: &[Machine]) {
        self.now = now;
        let is_late = |it: &Silence| it.length >= LATE && matches!(it.part, None | Some(Part::Node(_)));
        let late =
            Vec::from_iter(self.silences(placement).filter(is_late).map(|it| (it.machine.clone(), now)));
        self.process_late_at.extend(late);
        // Where most machines follow a coordinator it stays, so no wait would bring those with slots another.
        let placed = || placement.iter().filter_map(|machine| self.get(machine));
        if 2 * placed().filter(|it| it.is_led()).count() < placed().count()
            && 2 * self.present().filter(|(_, it)| it.is_led()).count() <= self.present().count()
        {
            self.outage_at = now;
        }
        if self.present().next().is_some() && !self.is_any_led() {
            self.unled_at = Some(now);
        }
        let longest = self.longest_silence(placement);
        if longest >= LATE {
            let mut began = now.saturating_sub(longest);
            while let Some((earlier, _)) = self.spans.pop_if(|(_, ended)| *ended >= began) {
                began = began.min(earlier);
            }
            self.spans.push((began, now));
            self.well_at.retain(|&at| at < began);
            self.late_at = Some(now);
        }
        self.spans.retain(|&(_, ended)| now < ended + STALL_DEADLINE);
        self.well_at.retain(|&at| now < at + STALL_DEADLINE);
    }

    /// A listener that has only just come goes by the machines' own word on whether an outage has only just ended.
    pub(crate) fn recall_outage(&mut self) {
        if self.present().all(|(_, it)| it.is_newly_led || it.run.is_none() || !it.is_led()) {
            self.unled_at = Some(self.now);
        }
    }

    /// The stall rule, as of the last [`observe`](Self::observe).
    pub fn is_stalled(&self) -> bool {
        let since = self.well_at.last().copied().unwrap_or(self.now.saturating_sub(STALL_DEADLINE));
        let covered: Duration =
            self.spans.iter().map(|&(began, ended)| ended.saturating_sub(began.max(since))).sum();
        covered >= SILENCE && self.spans.last().is_some_and(|&(_, ended)| ended == self.now)
    }

    /// Whether etcd and the coordinator have been back for `span`. Machines return from an outage one by one.
    pub fn is_calm_for(&self, span: Duration) -> bool {
        self.now >= self.outage_at + span
    }

    /// Whether a machine hears etcd and a coordinator. One that has just started misses neither, and shows nothing.
    fn is_any_led(&self) -> bool {
        self.present().any(|(_, it)| it.run.is_some() && it.is_led())
    }

    /// Whether nothing has been late for `span`, so that no silence explains what has happened in it.
    pub fn is_quiet_for(&self, span: Duration) -> bool {
        self.late_at.is_none_or(|at| self.now >= at + span)
    }

    /// How long no work has moved on any machine that is heard.
    pub fn still_for(&self) -> Duration {
        self.present().map(|(machine, it)| it.still_for + self.unheard_for(machine)).min().unwrap_or_default()
    }

    /// The stall of a run in which no work moves. It blames the machines that are furthest behind.
    pub fn standstill(&self, spec: &RunSpec, placement: &[Machine]) -> Stall {
        let lag = |machine| {
            Some((lag_of(self.get(machine)?, spec, spec.nodes_on(placement, machine).len()), machine))
        };
        let lags = Vec::from_iter(placement.iter().filter_map(lag));
        let Some(worst @ (_, what)) = lags.iter().filter_map(|(lag, _)| *lag).min() else {
            return Stall::new(Cause::Process, "no work moves, though every machine answers");
        };
        let behind = Vec::from_iter(lags.iter().filter(|(lag, _)| *lag == Some(worst)).map(|&(_, it)| it));
        let reason = format!("no work moves: the run waits for {} to {what}", listed(&behind));
        Stall::new(Cause::Process, reason).blaming_whole(&behind, spec, placement)
    }

    /// An epoch was saved, so earlier silences no longer add up with later ones, unless one of those had begun.
    pub fn note_saved(&mut self) {
        self.well_at.push(self.now);
    }

    /// A stall has ended, and the silences that made it count no more.
    pub fn forget_silences(&mut self) {
        self.spans.clear();
    }

    /// The longest silence that goes on now.
    pub fn longest_silence(&self, placement: &[Machine]) -> Duration {
        self.silences(placement).map(|silence| silence.length).max().unwrap_or_default()
    }

    /// Whether every machine of `placement` has been heard, and nothing is late or crawls on any.
    pub(crate) fn hears_all(&self, placement: &[Machine]) -> bool {
        placement.iter().all(|machine| self.get(machine).is_some_and(|it| it.crawling.is_empty()))
            && self.longest_silence(placement) < LATE
    }

    /// The machines that are late, or of which a part is.
    pub fn late<'a>(&self, placement: &'a [Machine]) -> Vec<&'a Machine> {
        placement
            .iter()
            .filter(|&machine| self.longest_silence(std::slice::from_ref(machine)) >= LATE)
            .collect()
    }

    /// A part that was silent when its machine was last heard is taken to be so still.
    fn silences<'a>(&'a self, placement: &'a [Machine]) -> impl Iterator<Item = Silence<'a>> {
        placement.iter().filter(|it| !self.heard_by_others.contains(it)).flat_map(|machine| {
            let unheard = self.unheard_for(machine);
            let parts = self.last_heartbeat(machine).into_iter().flat_map(|heartbeat| &heartbeat.silences);
            let parts = parts.map(move |(part, length)| (Some(part), *length + unheard));
            parts.chain([(None, unheard)]).map(move |(part, length)| Silence { machine, part, length })
        })
    }

    /// How long ago a machine's last heartbeat came.
    pub fn unheard_for(&self, machine: &Machine) -> Duration {
        self.now.saturating_sub(self.heard_at(machine))
    }

    /// When it came.
    pub(crate) fn heard_at(&self, machine: &Machine) -> Time {
        self.heartbeats.get(machine).map_or(self.started, |&(heard, _)| heard)
    }

    /// A machine's last heartbeat, however old.
    pub fn last_heartbeat(&self, machine: &Machine) -> Option<&Heartbeat> {
        self.heartbeats.get(machine).map(|(_, heartbeat)| heartbeat)
    }

    /// A machine's last heartbeat, unless it has fallen silent since.
    pub fn get(&self, machine: &Machine) -> Option<&Heartbeat> {
        self.last_heartbeat(machine).filter(|_| self.unheard_for(machine) < SILENCE)
    }

    /// Whether a machine is heard, and was late a moment ago.
    pub fn has_just_returned(&self, machine: &Machine) -> bool {
        self.get(machine).is_some() && self.was_late(machine, LATE)
    }

    /// Whether a machine, or a node on it, has been late `within` so long.
    fn was_late(&self, machine: &Machine, within: Duration) -> bool {
        self.process_late_at.get(machine).is_some_and(|&at| self.now < at + within)
    }

    /// Every machine that has not fallen silent, by name.
    pub fn present(&self) -> impl Iterator<Item = (&Machine, &Heartbeat)> {
        let present = self.heartbeats.iter().filter(|(_, (heard, _))| self.now < *heard + SILENCE);
        present.map(|(machine, (_, heartbeat))| (machine, heartbeat))
    }

    /// The latest epoch that `count` of the machines that were ever heard have known to be saved.
    pub(crate) fn witnessed(&self, count: usize) -> crate::Epoch {
        crate::saved::witnessed(self.heartbeats.values().map(|(_, heartbeat)| heartbeat), count)
    }

    /// Every machine that was ever heard.
    pub fn known(&self) -> impl Iterator<Item = &Machine> {
        self.heartbeats.keys()
    }

    /// Whom to blame for the silences that have lasted for `at_least`, with the likeliest root first.
    ///
    /// A machine or node that is silent also silences its connections, and may take etcd or the coordinator with it.
    /// So those are blamed only for the time since it has been heard again.
    pub fn diagnose(&self, spec: &RunSpec, placement: &[Machine], at_least: Duration) -> Vec<Stall> {
        self.blame(spec, placement, at_least, false)
    }

    /// The same for the user, to whom a link is not cut if one of its ends is slow or away. The coordinator cures both alike.
    pub fn explain(&self, spec: &RunSpec, placement: &[Machine], at_least: Duration) -> Vec<Stall> {
        self.blame(spec, placement, at_least, true)
    }

    fn blame(
        &self,
        spec: &RunSpec,
        placement: &[Machine],
        at_least: Duration,
        is_for_user: bool,
    ) -> Vec<Stall> {
        let with_nodes = |stall: Stall, machines: &[&Machine]| stall.blaming_whole(machines, spec, placement);
        let (mut stalls, mut cuts, mut walled) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        let (mut silent, mut without_etcd, mut without_coordinator) = (Vec::new(), Vec::new(), Vec::new());
        let was_late = |machine| self.was_late(machine, at_least);
        let any_was_late = self.process_late_at.keys().any(was_late);
        let placed = LazyCell::new(|| BTreeSet::from_iter(placement));
        let slots = LazyCell::new(|| spec.slot_by_node());
        let late_slots = LazyCell::new(|| Vec::from_iter(placement.iter().map(was_late)));
        for Silence { machine, part, length } in self.silences(placement).filter(|it| it.length >= at_least) {
            // The machine at a connection's other end may never have come, or be about to be missed itself.
            let is_away = |end: &Machine| match self.last_heartbeat(end) {
                None => placed.contains(end),
                Some(_) => length < SILENCE && self.unheard_for(end) >= LATE / 2,
            };
            let is_echo = match part {
                // A spare is not to blame for the links of the machine whose slot it has just taken.
                Some(Part::Link(node, _)) => {
                    let known = self.last_heartbeat(machine).and_then(|it| it.run.as_ref());
                    let slot = slots.get(node).copied().unwrap_or(usize::MAX);
                    let host = placement.get(slot);
                    known.is_some_and(|run| run.placement.get(slot) != host)
                        || host.is_none_or(|host| late_slots[slot] || is_away(host) || was_late(machine))
                }
                Some(Part::Peer(peer)) => is_away(peer) || any_was_late,
                Some(Part::Etcd | Part::Coordinator) => any_was_late,
                Some(Part::File(_)) => {
                    self.last_heartbeat(machine).is_some_and(|it| it.silence_of(&Part::Disk) >= LATE)
                }
                _ => false,
            };
            let is_hearsay = || part.is_some() && self.unheard_for(machine) >= LATE;
            match part {
                _ if is_echo || is_hearsay() => {}
                None => silent.push(machine),
                Some(&Part::Node(node)) => stalls.push(of_node(node, machine, "is silent")),
                Some(&Part::File(node)) => {
                    let stall = of_node(node, machine, "waits for a disk or a dataset that hangs");
                    stalls.push(Stall { cause: Cause::Disk, ..stall });
                }
                Some(Part::Disk) => {
                    let error = self.last_heartbeat(machine).and_then(|it| it.stored.error.as_ref());
                    let how = error.map_or("hangs".into(), |error| format!("refuses writes: {error}"));
                    let stall = Stall::new(Cause::Disk, format!("the disk of {machine} {how}"));
                    stalls.push(with_nodes(stall, &[machine]));
                }
                Some(&Part::Link(node, address)) => {
                    let Some(host) = slots.get(&node).and_then(|&slot| placement.get(slot)) else { continue };
                    let unheard = format!("node {node} at {address}");
                    match is_for_user.then(|| self.fault_at_an_end(machine, host, (node, address))).flatten()
                    {
                        Some(stall) => stalls.extend(Some(stall).filter(|it| !stalls.contains(it))),
                        None if self.is_walled(host, address) => {
                            walled.insert(host, format!("{unheard} cannot be reached from {machine}"));
                        }
                        None => drop(cuts.insert((machine, host), unheard)),
                    }
                }
                Some(Part::Peer(peer)) => match self.just_back(peer).filter(|_| is_for_user) {
                    Some(stall) => stalls.extend(Some(stall).filter(|it| !stalls.contains(it))),
                    None => drop(cuts.entry((machine, peer)).or_insert(peer.to_string())),
                },
                Some(Part::Etcd) => without_etcd.push(machine),
                Some(Part::Coordinator) => without_coordinator.push(machine),
            }
        }
        for machine in placement.iter().filter(|it| is_for_user && self.unheard_for(it) < LATE) {
            let crawling = self.get(machine).into_iter().flat_map(|it| &it.crawling);
            for &(node, _) in crawling.filter(|(_, length)| *length >= SILENCE) {
                stalls.extend(Some(of_node(node, machine, CRAWLS)).filter(|it| !stalls.contains(it)));
            }
        }
        for end in cuts.keys().flat_map(|&(listener, speaker)| [listener, speaker]) {
            if self.get(end).is_some_and(|it| it.loses_large_packets) {
                walled.insert(end, "it loses only large packets".into());
            }
        }
        cuts.retain(|(listener, speaker), _| !walled.contains_key(listener) && !walled.contains_key(speaker));
        stalls.extend(unreachable(spec, placement, &silent));
        stalls.extend(explain_cuts(&cuts).map(|(stall, blamed)| with_nodes(stall, &blamed)));
        // With no etcd there can be no coordinator. If only a few machines miss either, the fault is theirs.
        let (missed, deaf, cause) = match without_etcd[..] {
            [] => ("the coordinator", without_coordinator, Cause::Process),
            _ => ("etcd", without_etcd, Cause::Etcd),
        };
        let missing = || placement.iter().filter(|it| self.miss_etcd.contains(it) && self.get(it).is_some());
        if 2 * deaf.len() > placement.len()
            || (cause == Cause::Etcd && 2 * missing().count() > placement.len())
        {
            stalls.push(Stall::new(cause, format!("{missed} does not answer")));
        } else if !deaf.is_empty() && self.is_calm_for(at_least) {
            // etcd's members write to the machines' disks, so slow ones make it miss some callers and not others.
            // Such a disk comes and goes, and etcd answers only a while after it.
            let has_slow_disk = self.slow_disk_at.is_some_and(|at| self.now < at + SILENCE);
            // After a blackout, the first machines back have missed it for longer than the others.
            let are_some_to_come = placement.iter().any(|it| self.last_heartbeat(it).is_none());
            let is_early = !self.is_any_led() || self.unled_at.is_some_and(|at| self.now < at + at_least);
            let stall = if is_for_user && cause == Cause::Etcd && has_slow_disk {
                Stall::new(cause, format!("etcd does not answer {}, and a disk is slow", listed(&deaf)))
            } else if is_for_user && cause == Cause::Etcd && are_some_to_come {
                Stall::new(
                    cause,
                    format!("etcd does not answer {}, and not all machines are back", listed(&deaf)),
                )
            } else if is_for_user && is_early {
                Stall::new(cause, format!("{missed} does not answer {} yet", listed(&deaf)))
            } else {
                Stall::new(Cause::Network, format!("{missed} cannot be reached from {}", listed(&deaf)))
            };
            stalls.push(stall.blaming(deaf));
        }
        // A port that only this listener misses holds nothing up, but it will once the rest has passed.
        for machine in placement.iter().filter(|it| !stalls.is_empty() && self.unheard_for(it) < LATE) {
            let mut addresses = self.get(machine).into_iter().flat_map(|it| &it.addresses);
            if let Some((node, address)) = addresses.find(|(_, it)| self.is_unanswered(*it, SILENCE)) {
                walled.entry(machine).or_insert(format!("node {node} at {address} cannot be reached"));
            }
        }
        for (machine, how) in walled {
            let reason = format!("the network is cut towards {machine}: {how}");
            stalls.push(with_nodes(Stall::new(Cause::Network, reason), &[machine]));
        }
        stalls.sort_by_key(|stall| stall.cause);
        stalls
    }

    /// Whether a third party has called a node of `host` in vain, so that a link to it is not merely neglected.
    fn is_walled(&self, host: &Machine, address: SocketAddr) -> bool {
        self.is_unanswered(address, LATE / 2) || self.get(host).is_some_and(|it| it.walled.contains(&address))
    }

    fn is_unanswered(&self, address: SocketAddr, span: Duration) -> bool {
        self.unanswered.get(&address).is_some_and(|&since| self.now >= since + span)
    }

    /// Why `listener` does not hear a node of `host`, if that is the doing of one end and not of the network.
    fn fault_at_an_end(
        &self,
        listener: &Machine,
        host: &Machine,
        node: (NodeId, SocketAddr),
    ) -> Option<Stall> {
        let crawlers = |machine| self.get(machine).into_iter().flat_map(|it| &it.crawling).map(|&(id, _)| id);
        let speaker = crawlers(host).find(|&it| it == node.0).map(|it| (it, host));
        let crawler = speaker.or(crawlers(listener).next().map(|it| (it, listener)));
        let is_gone = self.last_heartbeat(host).is_some_and(|it| {
            match it.addresses.iter().find(|(id, _)| *id == node.0) {
                Some(present) => *present != node,
                None => matches!(it.nodes, NodesState::Preparing | NodesState::Ready(_)),
            }
        });
        // No network lies between a machine's own nodes, but its firewall does.
        let is_within = host == listener && !self.is_walled(host, node.1);
        match crawler {
            Some((slow, machine)) => Some(of_node(slow, machine, CRAWLS)),
            None if is_gone => Some(of_node(node.0, host, "is starting again")),
            None if is_within => {
                Some(of_node(node.0, host, &format!("at {} cannot be reached from its own machine", node.1)))
            }
            None => self.just_back(host).or_else(|| self.just_back(listener)),
        }
    }

    /// Blames a machine that has only just come back, and not the network, for what others still miss of it.
    fn just_back(&self, machine: &Machine) -> Option<Stall> {
        let heartbeat = self.last_heartbeat(machine).filter(|it| it.is_just_back)?;
        let reason = format!("{machine} has just come back, and its nodes have yet to reach their peers");
        let nodes = heartbeat.addresses.iter().map(|&(node, _)| node);
        Some(Stall::new(Cause::Process, reason).naming(nodes).blaming([machine]))
    }
}

/// Blames one node's process.
fn of_node(node: NodeId, machine: &Machine, how: &str) -> Stall {
    Stall::new(Cause::Process, format!("node {node} on {machine} {how}")).naming([node]).blaming([machine])
}

/// The first step of a start that a machine with so many `nodes` has yet to take: its number, and what it is.
fn lag_of(heartbeat: &Heartbeat, spec: &RunSpec, nodes: usize) -> Option<(usize, &'static str)> {
    let phase = heartbeat.run.as_ref().map(|run| run.phase);
    let is_starting = matches!(phase, Some(Phase::Preparing { .. } | Phase::Running { .. }));
    let steps = [
        (heartbeat.assignment != spec.id, "fetch the job"),
        (phase.is_none(), "reach etcd and the coordinator"),
        (is_starting && heartbeat.addresses.len() < nodes, "fetch tiles and load them"),
        (is_starting && heartbeat.nodes == NodesState::Preparing, "fetch the saved epoch and its records"),
        (heartbeat.nodes == NodesState::Connecting, "connect their nodes and load the weights"),
    ];
    steps.into_iter().enumerate().find_map(|(number, (is_due, what))| is_due.then_some((number, what)))
}

/// Blames the `silent` machines, if there are any.
pub(crate) fn unreachable(spec: &RunSpec, placement: &[Machine], silent: &[&Machine]) -> Option<Stall> {
    let reason = match silent {
        [] => return None,
        [one] => format!("machine {one} is unreachable"),
        _ => format!("machines {} are unreachable", listed(silent)),
    };
    Some(Stall::new(Cause::Machine, reason).blaming_whole(silent, spec, placement))
}

/// Blames the machines that are an end of the most cuts. Each cut is a listener and a speaker, and what is not heard.
fn explain_cuts<'a>(
    cuts: &BTreeMap<(&'a Machine, &'a Machine), String>,
) -> Option<(Stall, Vec<&'a Machine>)> {
    let mut ends = BTreeMap::<&Machine, BTreeSet<&Machine>>::new();
    for &(listener, speaker) in cuts.keys() {
        ends.entry(listener).or_default().insert(speaker);
        ends.entry(speaker).or_default().insert(listener);
    }
    let most = ends.values().map(BTreeSet::len).max()?;
    let (blamed, others): (Vec<_>, Vec<_>) = ends.keys().partition(|&machine| ends[machine].len() == most);
    let ((listener, _), unheard) = cuts.iter().max_by_key(|((_, speaker), _)| blamed.contains(speaker))?;
    let between = match others[..] {
        [] => listed(&blamed),
        [other] if blamed.len() == 1 => format!("{} and {other}", blamed[0]),
        _ => format!("{} on one side and {} on the other", listed(&blamed), listed(&others)),
    };
    let reason = format!("the network is cut between {between}: {unheard} cannot be reached from {listener}");
    Some((Stall::new(Cause::Network, reason), blamed))
}

#[test]
fn an_etcd_on_slow_disks_is_no_cut_in_the_network() {
    let cause_beside = |slow_beats: std::ops::Range<u32>| {
        let (placement, now) = (["a", "b", "c"].map(Machine::from), 10 * SILENCE);
        let mut detector = FailureDetector::new(Time::ZERO);
        for beat in 0..=100 {
            let disk = if slow_beats.contains(&beat) { LATE } else { Duration::ZERO };
            let silences = [vec![(Part::Etcd, SILENCE)], vec![(Part::Disk, disk)], Vec::new()];
            for (machine, silences) in placement.iter().zip(silences) {
                let run = Some(Default::default());
                detector.hear(now * beat / 100, machine, Heartbeat { silences, run, ..Heartbeat::default() });
            }
        }
        Vec::from_iter(detector.explain(&RunSpec::default(), &placement, SILENCE).iter().map(|it| it.cause))
    };
    assert_eq!(cause_beside(0..0), [Cause::Network]);
    assert_eq!(cause_beside(0..101), [Cause::Etcd]);
    assert_eq!(cause_beside(90..99), [Cause::Etcd], "the disk came back a second ago");
    assert_eq!(cause_beside(0..80), [Cause::Network], "that was long ago");
}

#[test]
fn an_etcd_whose_machines_are_still_coming_is_no_cut_in_the_network() {
    let (placement, mut detector) = (["a", "b", "c"].map(Machine::from), FailureDetector::new(SILENCE));
    for beat in 0..=2 {
        for (machine, silences) in placement.iter().zip([vec![(Part::Etcd, SILENCE)], Vec::new()]) {
            detector.hear(SILENCE + LATE / 4 * beat, machine, Heartbeat { silences, ..Heartbeat::default() });
        }
    }
    let stalls = detector.explain(&RunSpec::default(), &placement, SILENCE);
    assert_eq!(Vec::from_iter(stalls.iter().map(|it| it.cause)), [Cause::Etcd]);
}

#[test]
fn nor_is_one_whose_machines_have_only_just_come() {
    let (placement, mut detector) = (["a", "b", "c"].map(Machine::from), FailureDetector::new(SILENCE));
    for beat in 0..=2 {
        for (machine, before) in placement.iter().zip([SILENCE, Duration::ZERO, Duration::ZERO]) {
            let silences = vec![(Part::Etcd, before + LATE / 4 * beat)];
            detector.hear(SILENCE + LATE / 4 * beat, machine, Heartbeat { silences, ..Heartbeat::default() });
        }
    }
    let stalls = detector.explain(&RunSpec::default(), &placement, SILENCE);
    assert!(stalls.iter().all(|it| it.cause != Cause::Network), "it is called a cut");
}

#[test]
fn a_coordinator_that_most_machines_follow_replaces_those_with_slots_that_do_not() {
    let is_calm = |spares: &[&str]| {
        let (mut detector, now) = (FailureDetector::new(Time::ZERO), 4 * SILENCE);
        let unled = Heartbeat { silences: vec![(Part::Coordinator, now)], ..Heartbeat::default() };
        detector.hear(now, &"a".into(), unled);
        spares.iter().for_each(|&spare| detector.hear(now, &spare.into(), Heartbeat::default()));
        detector.observe(now, &["a".into(), "b".into()]);
        detector.is_calm_for(SILENCE)
    };
    assert!(is_calm(&["c", "d"]) && !is_calm(&["c"]));
}
