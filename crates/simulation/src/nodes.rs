//! Nodes whose weights are one number. They work only while all hear each other, as in a real exchange.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use stratum_base::NodeId;
use stratum_base::progress::Pace;
use stratum_base::timeouts::LATE;
use stratum_protocol::agent::NodeEvent;
use stratum_protocol::store::Checksum;
use stratum_protocol::{Epoch, EpochAck, Facts, GenerationId, Goal, Roll, Time};

use crate::host::Host;
use crate::shards::{WHOLE, encode};
use crate::world::{STAGES, STEP, World};

/// How many finished epochs the nodes may be ahead of the last released one.
const UNSAVED_EPOCHS: u64 = 4;

/// See [`Setup::move_pause`](crate::Setup::move_pause).
const SAVES_A_MOVE: u64 = 3;

/// The job's one history.
pub fn weights_at(epoch: Epoch) -> u64 {
    (0..epoch).fold(1, |weights, _| step(weights))
}

fn step(weights: u64) -> u64 {
    weights.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1)
}

#[derive(Debug, Default)]
pub struct Node {
    pub is_loaded: bool,
    pub is_frozen: bool,
    pub run: Option<Run>,
    /// The latest roll call, and the latest that it has answered.
    pub roll: Roll,
    pub answered: Roll,
    /// The last generation that it left, which its peers learn from their connections.
    pub left: GenerationId,
    /// The generation in which its tiles last moved, unless it has its planned ones, and how long it has yet to load rows.
    pub moved_in: Option<GenerationId>,
    pub loading: Duration,
}

#[derive(Debug, Default)]
pub struct Run {
    pub generation: GenerationId,
    pub epoch: Epoch,
    pub released: Epoch,
    pub weights: u64,
    pub worked: Duration,
    pub is_connected: bool,
    pub is_deadlocked: bool,
    pub heard: BTreeMap<NodeId, Time>,
}

impl Node {
    pub fn leave(&mut self) {
        self.left = self.run.take().map_or(self.left, |run| run.generation);
    }
}

impl World {
    /// Lets the node `id` of `host` live for one step, and returns what it says.
    pub(crate) fn step_node(&mut self, host: usize, id: NodeId) -> Vec<NodeEvent> {
        let spec = self.submitter.spec_of(host);
        let (now, epoch_length, node_count) = (self.now, self.setup.epoch, spec.node_count());
        let is_pass = matches!(spec.goal, Goal::Predict(_));
        let save_every = self.setup.save_every;
        let generation =
            self.hosts[host].node(id).and_then(|node| node.run.as_ref()).map(|run| run.generation);
        let reachable = (0..self.hosts.len()).filter(|&other| self.connects(host, other));
        let peers = reachable.flat_map(|other| self.hosts[other].nodes()).filter(|(_, peer)| !peer.is_frozen);
        let (mut heard, mut rolls, mut has_peer_left) = (Vec::new(), Vec::new(), false);
        for (peer_id, peer) in peers {
            if peer.run.as_ref().map(|run| run.generation) == generation {
                heard.push(peer_id);
                rolls.push(peer.roll);
            }
            has_peer_left |= Some(peer.left) == generation;
        }
        let runs = self.hosts.iter().flat_map(|host| host.nodes()).flat_map(|(_, node)| &node.run);
        let is_deadlocked =
            runs.filter(|run| Some(run.generation) == generation).any(|run| run.is_deadlocked);
        let is_any_loading = self.hosts.iter().flat_map(|host| host.nodes()).any(|(_, node)| {
            !node.loading.is_zero() && node.run.as_ref().map(|run| run.generation) == generation
        });
        let Host { up: Some(up), tiles_hang, .. } = &mut self.hosts[host] else { return Vec::new() };
        let Some(node) = up.nodes.get_mut(&id).filter(|node| !node.is_frozen) else { return Vec::new() };
        if *tiles_hang && !node.is_loaded {
            return Vec::new();
        }
        if !std::mem::replace(&mut node.is_loaded, true) {
            return vec![NodeEvent::Ready(SocketAddr::from(([10, 0, 0, host as u8], id.0 as u16)))];
        }
        // A node finishes a move whatever becomes of its generation, and goes back to the plan in the next.
        if node.loading.is_zero()
            && node.moved_in.take_if(|it| generation.is_some_and(|now| now != *it)).is_some()
        {
            node.loading = self.setup.move_pause;
        }
        let pace = if node.loading.is_zero() { Pace::Waiting } else { Pace::Moving };
        node.loading = node.loading.saturating_sub(STEP);
        let (Some(run), Some(generation)) = (&mut node.run, generation) else {
            return vec![NodeEvent::Alive(pace)];
        };
        if has_peer_left {
            node.leave();
            return vec![NodeEvent::PeerLeft(generation)];
        }
        run.heard.extend(heard.iter().map(|&peer| (peer, now)));
        let unheard = run.heard.iter().filter(|(_, heard)| now >= **heard + LATE).map(|(&peer, _)| peer);
        let mut events = vec![NodeEvent::Unheard(generation, unheard.collect())];
        if node.answered != node.roll && rolls == vec![node.roll; node_count] {
            node.answered = node.roll;
            events.push(NodeEvent::Present(node.roll));
        }
        if pace == Pace::Moving {
            events.push(NodeEvent::Alive(pace));
            return events;
        }
        if is_deadlocked
            || is_any_loading && run.worked.is_zero()
            || heard.len() < node_count
            || run.epoch >= run.released + UNSAVED_EPOCHS * save_every
        {
            return events;
        }
        events.extend(
            (!std::mem::replace(&mut run.is_connected, true)).then_some(NodeEvent::Connected(generation)),
        );
        run.worked += STEP;
        events.push(NodeEvent::Alive(Pace::Moving));
        if run.worked >= epoch_length && is_pass {
            events.push(NodeEvent::Predicted(generation));
        } else if run.worked >= epoch_length {
            let weights = (0..save_every).fold(run.weights, |weights, _| step(weights));
            (run.epoch, run.weights, run.worked) = (run.epoch + save_every, weights, Duration::ZERO);
            if !self.setup.move_pause.is_zero() && run.epoch % (SAVES_A_MOVE * save_every) == 0 {
                (node.moved_in, node.loading) = (Some(generation), self.setup.move_pause);
            }
            let partitions = (node_count / STAGES as usize) as u8;
            let piece = match ((id.0 / STAGES) as u8, id.0 % STAGES) {
                _ if !self.setup.has_embeddings => Some(WHOLE),
                (partition, 0) => Some((partitions + 1, partition)),
                (partition, _) => (partition == 0).then_some((partitions + 1, partitions)),
            };
            let shard = piece.map(|piece| encode(run.weights, piece));
            up.outbox.extend(shard.clone().map(|shard| ((generation, run.epoch, id.index()), shard)));
            let mut facts =
                Facts { seconds: epoch_length.as_secs_f64() / save_every as f64, ..Facts::default() };
            facts.scores.val_loss = (self.setup.best == Some(run.epoch)).then_some(0.0);
            if self.setup.rescored.is_some()
                && [self.setup.best, self.setup.rescored].contains(&Some(run.epoch))
            {
                (facts.scores.val_score, facts.scores.metric_revision) = (Some(0.0), Some(run.epoch as u32));
            }
            let (shard, is_replica) =
                (shard.as_deref().map(Checksum::of), id.0 >= STAGES && piece == Some(WHOLE));
            let ack = EpochAck { node: id, epoch: run.epoch, digest: run.weights, shard, is_replica, facts };
            self.checker.note_finished(generation, run.epoch, id);
            events.push(NodeEvent::Acked(generation, ack.into()));
        }
        events
    }
}
