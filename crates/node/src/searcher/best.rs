//! The best partners so far of each question. They are the same in whatever order the candidates come.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use stratum_control::partners::{Parcel, Rank};

/// So many scores are compared with their floors at once.
const LANES: usize = 16;

pub(super) struct Best {
    top: usize,
    lists: Vec<BinaryHeap<Reverse<Rank>>>,
    /// The last score of each list that is full. Nearly all candidates are below it.
    floors: Vec<f32>,
}

impl Best {
    pub fn new(questions: usize, top: usize) -> Self {
        let lists = (0..questions).map(|_| BinaryHeap::with_capacity(top)).collect();
        Self { top, lists, floors: vec![f32::NEG_INFINITY; questions] }
    }

    /// Takes a `candidate`'s scores for the questions from the `first` on, but for those to which it `is_known`.
    pub fn offer(&mut self, candidate: u32, first: usize, scores: &[f32], is_known: impl Fn(usize) -> bool) {
        let (whole, rest) = scores.as_chunks::<LANES>();
        let look_at = |best: &mut Self, start: usize, scores: &[f32]| {
            for (question, &score) in (start..).zip(scores) {
                let is_below = score < best.floors[question];
                if !is_below && !is_known(question) {
                    best.add(question, Rank::new(score, candidate));
                }
            }
        };
        for (scores, start) in whole.iter().zip((first..).step_by(LANES)) {
            let floors: &[f32; LANES] = self.floors[start..].first_chunk().expect("each has a floor");
            if !(0..LANES).fold(true, |all, lane| all & (scores[lane] < floors[lane])) {
                look_at(self, start, scores);
            }
        }
        look_at(self, first + whole.len() * LANES, rest);
    }

    fn add(&mut self, question: usize, rank: Rank) {
        let list = &mut self.lists[question];
        if list.len() < self.top {
            list.push(Reverse(rank));
        } else if let Some(mut last) = list.peek_mut().filter(|last| last.0 < rank) {
            last.0 = rank;
        }
        if let Some(Reverse(last)) = list.peek().filter(|_| list.len() == self.top) {
            self.floors[question] = last.score();
        }
    }

    /// Takes in another thread's.
    pub fn merge(&mut self, other: Self) {
        for (question, list) in other.lists.into_iter().enumerate() {
            list.into_iter().for_each(|Reverse(rank)| self.add(question, rank));
        }
    }

    pub fn into_reply(self) -> Parcel<Vec<usize>> {
        let header = Vec::from_iter(self.lists.iter().map(BinaryHeap::len));
        let mut words = Vec::with_capacity(2 * header.iter().sum::<usize>());
        for Reverse(rank) in self.lists.into_iter().flat_map(BinaryHeap::into_sorted_vec) {
            words.extend(bytemuck::cast::<_, [u32; 2]>(rank));
        }
        Parcel { header, words }
    }
}
