//! `stratum predict --pairs` and `--partners`: scores pairs from a file of embeddings, under the user's own ids.
//!
//! Memory holds the questions and their answers. The embeddings and the dataset are only ever streamed.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use stratum_base::{BadInput, TileId, bad_input};
use stratum_graph::{Dataset, IDS_FILE, PAIR_TYPES_FILE, Vertex};
use stratum_kernels::scoring;
use stratum_model::{Model, links, shard};

use crate::kinds::{each_kind, paired};
use crate::known::{Known, Link};

/// One line of the user's file.
struct Question {
    line: String,
    /// The original id of each vertex that it names.
    vertices: Vec<u32>,
    pair_type: usize,
}

/// Checked questions about a dataset.
pub struct Questions<'a> {
    dataset: &'a Dataset,
    all: Vec<Question>,
}

/// A trained model's view of the vertices.
pub struct Scorer {
    /// A `.npy` file that ends in a row for each vertex.
    pub embeddings: File,
    pub width: usize,
    /// DistMult's rows, or nothing.
    pub relations: Vec<f32>,
    pub own: Option<OwnDecoder>,
}

/// A decoder that the user wrote, with its weights.
pub struct OwnDecoder(links::Scorer, RefCell<links::Scratch>);

impl OwnDecoder {
    /// The model's, if it has one, from a file of `exported` weights.
    pub fn of(model: &Model, exported: &Path) -> Result<Option<Self>> {
        let Some(scorer) = links::Scorer::of(model) else { return Ok(None) };
        let (mut scratch, mut weights) = (scorer.scratch(), HashMap::new());
        for param in model.scorer_parameters() {
            weights.insert(param, shard::read_exported(exported, &model.parameters[param.0].name)?);
        }
        scorer.load(&mut scratch, |param| &weights[&param]);
        Ok(Some(Self(scorer, scratch.into())))
    }
}

impl Scorer {
    fn score(&self, query: &[f32], tail: &[f32], pair_type: usize) -> f32 {
        let Some(OwnDecoder(own, scratch)) = &self.own else { return scoring::dot(query, tail) };
        own.score(&mut scratch.borrow_mut(), links::Pair { ends: [query, tail], pair_type, draws: None })
    }

    /// A function that reads a vertex's embedding.
    fn rows(&self, vertices: u64) -> Result<impl Fn(u32) -> Result<Vec<f32>>> {
        let row_bytes = 4 * self.width as u64;
        let start = self.embeddings.metadata()?.len() - vertices * row_bytes;
        Ok(move |vertex: u32| {
            let mut row = vec![0.0; self.width];
            let place = start + u64::from(vertex) * row_bytes;
            self.embeddings.read_exact_at(bytemuck::cast_slice_mut(&mut row), place)?;
            Ok(row)
        })
    }

    fn query(&self, mut row: Vec<f32>, pair_type: usize) -> Vec<f32> {
        row.iter_mut().zip(self.relations.iter().skip(pair_type * self.width)).for_each(|(x, r)| *x *= r);
        row
    }
}

/// Visits one of a dataset's files of names, as they are written in questions and answers. Tabs part the fields there, so
/// one within a name is shown by its symbol. Returns whether there is such a file.
fn each_name(dataset: &Dataset, file: &str, mut visit: impl FnMut(u32, String)) -> Result<bool> {
    dataset.each_name(file, |number, name| {
        visit(number, if name.contains('\t') { name.replace('\t', "␉") } else { name })
    })
}

/// The numbers of those of `names` that the dataset knows, all below `count`. Where it has no names, numbers are.
fn numbers<'n>(
    dataset: &Dataset,
    file: &str,
    count: u64,
    names: HashSet<&'n str>,
) -> Result<HashMap<&'n str, u32>> {
    let (mut found, mut twice) = (HashMap::new(), None);
    let note = |number, name: String| {
        if names.get(&*name).is_some_and(|&name| found.insert(name, number).is_some()) {
            twice = Some(name);
        }
    };
    if !each_name(dataset, file, note)? {
        let parsed = names.iter().filter_map(|&name| Some((name, name.parse().ok()?)));
        found.extend(parsed);
    }
    if let Some(name) = twice {
        bad_input!("{name:?} stands for two lines of the dataset's {file}; rename one, and import it again");
    }
    found.retain(|_, &mut number| u64::from(number) < count);
    Ok(found)
}

impl<'a> Questions<'a> {
    /// Reads lines of `ends` vertices, and a type if the dataset's pairs have any, with tabs between them.
    pub fn read(path: &Path, ends: usize, dataset: &'a Dataset) -> Result<Self> {
        let (meta, place) = (dataset.meta(), path.display());
        let Some(pairs) = &meta.pairs else {
            bad_input!("the run's dataset has no pairs, so its model scores none")
        };
        let text = stratum_base::input::open_text(path)
            .and_then(std::io::read_to_string)
            .map_err(|error| BadInput(format!("cannot read {place}: {error}")))?;
        let lines = Vec::from_iter(text.lines().map(|line| (line, Vec::from_iter(line.split('\t')))));
        let fields = || lines.iter().map(|(_, fields)| fields.iter().copied());
        let vertices =
            numbers(dataset, IDS_FILE, meta.vertices, fields().flat_map(|it| it.take(ends)).collect())?;
        let types = numbers(
            dataset,
            PAIR_TYPES_FILE,
            pairs.types.into(),
            fields().flat_map(|it| it.skip(ends)).collect(),
        )?;
        let mut all = Vec::new();
        for ((line, fields), number) in lines.iter().zip(1..).filter(|((line, _), _)| !line.is_empty()) {
            if fields.len() != ends + usize::from(pairs.types > 0) {
                let wanted = ["one vertex", "two vertices"][ends - 1];
                let typed = if pairs.types > 0 { " and a type" } else { "" };
                bad_input!(
                    "line {number} of {place} is {line:?}; give {wanted}{typed}, with tabs between them"
                );
            }
            let find = |known: &HashMap<&str, u32>, what: &str, name: &str| {
                let unknown =
                    || BadInput(format!("line {number} of {place} has the unknown {what} {name:?}"));
                known.get(name).copied().ok_or_else(unknown)
            };
            all.push(Question {
                line: line.to_string(),
                vertices: fields[..ends]
                    .iter()
                    .map(|name| find(&vertices, "vertex", name))
                    .collect::<Result<_, _>>()?,
                pair_type: fields.get(ends).map_or(Ok(0), |name| find(&types, "type", name))? as usize,
            });
        }
        Ok(Self { dataset, all })
    }

    /// Refuses a question whose type has a row of the decoder's that nothing was learned for, or has no row.
    pub fn check_types_are_trained(&self) -> Result<()> {
        let (mut unseen, mut ends) =
            (HashSet::<usize>::from_iter(self.all.iter().map(|it| it.pair_type)), Vec::new());
        for tile in (0..self.dataset.meta().tiles()).map(TileId) {
            if unseen.is_empty() {
                break;
            }
            self.dataset.read_pairs(tile, &mut ends)?;
            ends.iter()
                .filter(|end| end.split() == Vertex::TRAIN)
                .for_each(|end| _ = unseen.remove(&end.pair_type()));
        }
        if let Some(Question { line, .. }) = self.all.iter().find(|it| unseen.contains(&it.pair_type)) {
            bad_input!(
                "no training pair has the type of {line:?}, so the model has learned nothing about it"
            );
        }
        Ok(())
    }

    /// For a module that takes the graph kind by kind, and so has rows only of the kinds that are paired. Refuses a pair
    /// of others, or if its decoder `is_ordered`, one that is written the other way round.
    pub fn check_kinds(&self, is_ordered: bool) -> Result<()> {
        let mut kinds =
            HashMap::<u32, u32>::from_iter(self.all.iter().flat_map(|it| &it.vertices).map(|&id| (id, 0)));
        each_kind(self.dataset, |_, vertex, kind| {
            _ = kinds.entry(vertex.original_id).and_modify(|it| *it = kind)
        })?;
        let paired = paired(self.dataset)?;
        for Question { line, vertices, .. } in &self.all {
            let [head, tail] = [0, 1].map(|end| kinds[&vertices[end]]);
            let has_rows = |kind| paired.iter().any(|pair| pair.contains(&kind));
            if paired.contains(&[head, tail]) || (!is_ordered && has_rows(head) && has_rows(tail)) {
                continue;
            }
            let advice = if paired.contains(&[tail, head]) { "; write it the other way round" } else { "" };
            bad_input!(
                "the module has no score for {line:?}, since no pair of the dataset joins those kinds{advice}"
            );
        }
        Ok(())
    }

    /// Writes each pair with its score.
    pub fn score(&self, scorer: &Scorer, out: &mut impl Write) -> Result<()> {
        let row = scorer.rows(self.dataset.meta().vertices)?;
        self.all.iter().try_for_each(|Question { line, vertices, pair_type }| {
            let score =
                scorer.score(&scorer.query(row(vertices[0])?, *pair_type), &row(vertices[1])?, *pair_type);
            Ok(writeln!(out, "{line}\t{score}")?)
        })
    }

    /// Writes each vertex's `top` partners with their scores, best first. They are of the kinds that the dataset
    /// pairs with the vertex's by that type, and it has none of them as a pair or an edge, in either order. A decoder
    /// with reciprocal types lists only tails, and the user's own scores each pair of kinds in the dataset's order. Within
    /// one kind the former takes a link's reverse for another, and so does the latter on a directed graph.
    pub fn list_partners(&self, scorer: &Scorer, top: usize, out: &mut impl Write) -> Result<()> {
        let (dataset, meta) = (self.dataset, self.dataset.meta());
        let each_tile = |visit: &mut dyn FnMut(TileId, &[Vertex]) -> Result<()>| {
            (0..meta.tiles()).map(TileId).try_for_each(|tile| {
                let mut vertices = vec![Vertex::default(); meta.tile_range(tile).len()];
                dataset
                    .read_vertices(meta.tile_range(tile), &mut vertices)
                    .and_then(|()| visit(tile, &vertices))
            })
        };
        let is_ordered = scorer.own.is_some() && !links::is_undirected(meta);
        let is_reciprocal =
            meta.pairs.iter().any(|it| scorer.relations.len() > it.types.max(1) as usize * scorer.width);
        let mut kind_of = HashMap::<u32, u32>::from_iter(self.all.iter().map(|it| (it.vertices[0], 0)));
        let mut known = Known::new(dataset, self.all.iter().map(|it| (it.vertices[0], it.pair_type)))?;
        let (mut paired_kinds, mut ends) = (HashSet::new(), Vec::new());
        each_tile(&mut |tile, vertices| {
            let (candidates, first) = (dataset.read_candidates(tile)?, meta.tile_range(tile).start);
            vertices
                .iter()
                .zip(&candidates)
                .for_each(|(it, own)| _ = kind_of.entry(it.original_id).and_modify(|kind| *kind = own.kind));
            dataset.read_pairs(tile, &mut ends)?;
            for ends in ends.chunk_by(|a, b| a.has_query_of(b) && a.is_tail() == b.is_tail()) {
                if is_reciprocal && ends[0].is_tail() {
                    continue;
                }
                let (row, pair_type) = ((ends[0].vertex - first) as usize, ends[0].pair_type());
                paired_kinds.insert((
                    candidates[row].kind,
                    pair_type,
                    ends[0].answer().kind,
                    ends[0].is_tail(),
                ));
            }
            known.add(tile, vertices)
        })?;

        let row = scorer.rows(meta.vertices)?;
        let queries = self.all.iter().map(|it| Ok(scorer.query(row(it.vertices[0])?, it.pair_type)));
        let (queries, mut best) =
            (queries.collect::<Result<Vec<_>>>()?, vec![Vec::<(f32, u32)>::new(); self.all.len()]);
        each_tile(&mut |tile, vertices| {
            for ((id, vertex), candidate) in
                meta.tile_range(tile).zip(vertices).zip(dataset.read_candidates(tile)?)
            {
                let (row, partner) = (row(vertex.original_id)?, vertex.original_id);
                for ((question, query), best) in self.all.iter().zip(&queries).zip(&mut best) {
                    let (own, pair_type) = (question.vertices[0], question.pair_type);
                    let is_paired = |as_tail: &bool| {
                        paired_kinds.contains(&(kind_of[&own], pair_type, candidate.kind, *as_tail))
                    };
                    let Some(as_tail) = [false, true].into_iter().find(is_paired) else { continue };
                    let [head, tail] = if as_tail { [&row, query] } else { [query, &row] };
                    let score = scorer.score(head, tail, pair_type);
                    let place = best.partition_point(|&(other, earlier)| (other, partner) > (score, earlier));
                    let is_directed = || (is_ordered || is_reciprocal) && kind_of[&own] == candidate.kind;
                    if place < top
                        && partner != own
                        && !known.has(Link { own, pair_type, partner: id, as_tail }, is_directed())
                    {
                        best.insert(place, (score, partner));
                        best.truncate(top);
                    }
                }
            }
            Ok(())
        })?;

        let mut names =
            HashMap::<u32, String>::from_iter(best.iter().flatten().map(|&(_, id)| (id, id.to_string())));
        each_name(dataset, IDS_FILE, |id, name| _ = names.entry(id).and_modify(|number| *number = name))?;
        for (Question { line, .. }, best) in self.all.iter().zip(best) {
            let (vertex, pair_type) = line.split_at(line.find('\t').unwrap_or(line.len()));
            best.iter()
                .try_for_each(|(score, id)| writeln!(out, "{vertex}\t{}{pair_type}\t{score}", names[id]))?;
        }
        Ok(())
    }
}
