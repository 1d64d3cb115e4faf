//! `predict --partners`: each vertex's best new partners, which the machines score where the embeddings lie.
//!
//! The command [checks what is asked](inquiry), and has a pass make the embeddings. Then, for one batch of questions after
//! another, it gets their vertices' embeddings from the owners, has [every partition](crew) score all of its own vertices
//! against them, merges the lists, and [writes](lists) them. The lists are the same on any plan, so after a fault the pass
//! is made again, and the work goes on with the batch that it was at.

mod crew;
mod inquiry;
mod lists;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytemuck::cast_slice;
use stratum_base::{Corrupt, Diverged, bad_input};
use stratum_control::partners::{FOUND_WORDS, Pairing, Parcel, Question, Rank, Request, Search, Side};
use stratum_model::twice::{digest, twice};
use stratum_protocol::Epoch;

pub(crate) use self::crew::check_memory;
use self::crew::{Crew, Searchers};
use self::inquiry::Asked;
pub(crate) use self::inquiry::NAMES;
pub use self::inquiry::{Inquiry, Wanted, Whose};
pub(crate) use self::lists::{Lists, Sink};
use crate::News;
use crate::session::Session;

/// Answers an `inquiry` into `lists`, once the session's pass has made the embeddings.
pub(crate) fn list(
    session: &mut Session,
    inquiry: Arc<Inquiry>,
    mut lists: Lists,
    epoch: Epoch,
) -> Result<()> {
    let mut crew = Crew::new(session)?;
    let asked = inquiry.clone();
    let survey = Arc::new(crew.work(move |searchers| Survey::take(searchers, &asked))?);
    let (mut done, mut unpaired, total) = (0, 0, survey.questions.len());
    while done < total {
        (crew.session.user.tell)(News::Searched(done, total));
        let (survey, inquiry) = (survey.clone(), inquiry.clone());
        let answers = crew.work(move |searchers| survey.answer(searchers, &inquiry, done))?;
        done += answers.len();
        unpaired += answers.iter().filter(|it| !it.has_candidates).count();
        lists = crew.session.meanwhile(move || lists.add(answers).map(|()| lists))?;
    }
    (crew.session.user.tell)(News::Searched(done, total));
    if let Some(why) = inquiry.why_unpaired().filter(|_| unpaired > 0 || total == 0) {
        if unpaired == total && (total > 0 || matches!(inquiry.header.asked, Asked::Kind(_))) {
            bad_input!("{why}, so the model has no partners to list");
        } else if unpaired > 0 {
            session.user.warn(format_args!("{unpaired} of the {total} questions have no partners: {why}"));
        }
    }
    session.meanwhile(move || lists.finish(epoch))
}

/// What one question has got.
pub(crate) struct Answer {
    /// The vertex's original id, and the type.
    question: [u32; 2],
    has_candidates: bool,
    /// From the best on.
    partners: Vec<Rank>,
}

/// For each question of a search, its [`Question::sides`] and its position among those that were asked.
type Order = Vec<(u32, usize)>;

/// What only the machines can tell of an inquiry.
struct Survey {
    /// Each one's original id and type, in the order of the result.
    questions: Vec<[u32; 2]>,
    /// The different lists of candidates. The first is empty.
    sides: Vec<Vec<Side>>,
    /// Which of them a kind of vertex has for a type, if it has any.
    sides_of: BTreeMap<[u32; 2], u32>,
}

impl Survey {
    fn take(searchers: &Searchers, inquiry: &Inquiry) -> Result<Self> {
        let header = &inquiry.header;
        let kind = if let Asked::Kind(kind) = header.asked { Some(kind) } else { None };
        let request = Parcel { header: Request::Survey(kind), words: Vec::new() };
        let replies = searchers.ask::<BTreeSet<Pairing>>(&request, 1)?;
        let mut pairings = BTreeSet::from_iter(replies.iter().flat_map(|it| it.header.iter().copied()));
        // A graph without pairs has one kind and no types.
        if pairings.is_empty() {
            pairings.insert(Pairing { kind: 0, pair_type: 0, side: Side { kind: 0, as_tail: false } });
        }
        let mut by_question = BTreeMap::<_, Vec<Side>>::new();
        for Pairing { kind, pair_type, side } in pairings.into_iter().filter(|it| header.admits(it)) {
            let sides = by_question.entry([kind, pair_type]).or_default();
            // Where the pairs go both ways, the vertex is the head. That comes first.
            sides.extend(sides.last().is_none_or(|it| it.kind != side.kind).then_some(side));
        }
        let sides = Vec::from_iter(BTreeSet::from_iter(by_question.values().cloned().chain([Vec::new()])));
        let number = |of: &Vec<Side>| sides.partition_point(|it| it < of) as u32;
        let sides_of = BTreeMap::from_iter(by_question.iter().map(|(&key, sides)| (key, number(sides))));
        let questions = match &header.asked {
            Asked::Listed(questions) => questions.clone(),
            &Asked::Kind(kind) => {
                let mut vertices = Vec::from_iter(replies.into_iter().flat_map(|it| it.words));
                vertices.sort_unstable();
                let types = Vec::from_iter(sides_of.keys().filter(|it| it[0] == kind).map(|it| it[1]));
                vertices.iter().flat_map(|&id| types.iter().map(move |&it| [id, it])).collect()
            }
        };
        Ok(Self { questions, sides, sides_of })
    }

    /// Answers as many questions from the `first` on as the searchers have room for.
    fn answer(&self, searchers: &Searchers, inquiry: &Inquiry, first: usize) -> Result<Vec<Answer>> {
        let (most, threads) = searchers.room(inquiry, self.sides.len())?;
        let asked = &self.questions[first..self.questions.len().min(first + most)];
        let vertices = Vec::from_iter(BTreeSet::from_iter(asked.iter().map(|it| it[0])));
        let found = searchers.ask::<()>(&Parcel { header: Request::Find, words: vertices }, 1)?;
        let (request, order) = self.request(inquiry, asked, &found)?;
        let replies = searchers.ask::<Vec<usize>>(&request, threads)?;
        let (again, order_again) = self.request(inquiry, asked, &found)?;
        let is_intact =
            (again.to_bytes(), &order_again) == (request.to_bytes(), &order) && inquiry.is_intact();
        ensure!(is_intact, Corrupt("a bit has flipped in the command's questions".into()));

        let mut answers = Vec::new();
        twice("the merging of lists", |_| {
            let mut lists = vec![Vec::new(); asked.len()];
            for Parcel { header: counts, words } in &replies {
                let mut rest: &[Rank] = cast_slice(words);
                for (&(_, at), &count) in order.iter().zip(counts) {
                    lists[at].extend(rest.split_off(..count).context("a machine's lists are cut short")?);
                    // Both are in order, and this sort merges them.
                    lists[at].sort_by(|a: &Rank, b| b.cmp(a));
                    lists[at].truncate(inquiry.header.top);
                }
            }
            let mut has_candidates = vec![false; asked.len()];
            order.iter().for_each(|&(sides, at)| has_candidates[at] = sides > 0);
            let all = asked.iter().zip(has_candidates).zip(lists);
            answers = Vec::from_iter(all.map(|((&question, has_candidates), partners)| Answer {
                question,
                has_candidates,
                partners,
            }));
            Ok(answers.iter().fold(0, |before, it| digest(before, &it.partners)))
        })?;
        let is_nan = |it: &Answer| it.partners.first().is_some_and(|best| best.score().is_nan());
        let advice = "a pair's score is not a number; see whether the graph has huge features, or use an earlier --epoch";
        ensure!(!answers.iter().any(is_nan), Diverged(advice.into()));
        Ok(answers)
    }

    /// The search for some questions, whose vertices were `found`.
    fn request(
        &self,
        inquiry: &Inquiry,
        asked: &[[u32; 2]],
        found: &[Parcel<()>],
    ) -> Result<(Parcel<Request>, Order)> {
        let header = &inquiry.header;
        let records = found.iter().flat_map(|it| it.words.chunks_exact(FOUND_WORDS + header.width));
        let by_id = HashMap::<_, _>::from_iter(records.map(|record| (record[0], record)));
        let mut all = Vec::new();
        for (at, &[id, pair_type]) in asked.iter().enumerate() {
            let record = *by_id.get(&id).with_context(|| format!("no machine has vertex {id}"))?;
            let (row, kind) = (record[1], record[2]);
            let sides = self.sides_of.get(&[kind, pair_type]).copied().unwrap_or(0);
            let relation = header.relations[pair_type as usize].context("a type has no relation")?;
            all.push((at, Question { row, kind, pair_type, relation, sides }, &record[FOUND_WORDS..]));
        }
        all.sort_by_key(|it| it.1.sides);
        let mut words = inquiry.weights.clone();
        all.iter().for_each(|it| words.extend(cast_slice::<_, u32>(&[it.1])));
        all.iter().for_each(|it| words.extend(it.2));
        let search = Search { scoring: header.scoring.clone(), top: header.top, sides: self.sides.clone() };
        let order = all.iter().map(|it| (it.1.sides, it.0)).collect();
        Ok((Parcel { header: Request::Search(search.into()), words }, order))
    }
}
