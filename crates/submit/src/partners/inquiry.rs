//! Which partners are wanted: checked against the run and the graph, turned into numbers, and given the decoder's weights.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_archive::{HeldShard, Place, latest_saved};
use stratum_base::bad_input;
use stratum_cluster::assignment::Subject;
use stratum_cluster::disk::scratch_in;
use stratum_cluster::run_folder::RunFolder;
use stratum_control::partners::{Pairing, Parcel, Scoring};
use stratum_graph::{Dataset, Likeness, NODE_TYPES_FILE, PAIR_TYPES_FILE, Pairs};
use stratum_model::links::{Decoder, is_undirected};
use stratum_model::shard::{self, Origin};
use stratum_model::twice::digest;
use stratum_protocol::Epoch;
use stratum_supply::Need;

use crate::new_graph::is_traced_by_kind;
use crate::pass::open_run;
use crate::predict::{Question, open_dataset_for};
use crate::questions::{self, all_names, refuse_untrained, require_pairs, untrained};

/// The names of a dataset, and as little else as it can be opened with.
pub(crate) const NAMES: Need = Need::StructureBelow(0);

/// What the user asks for.
pub struct Wanted {
    /// The vertices that are asked about.
    pub whose: Whose,
    /// The name of the only kind to list.
    pub among: Option<String>,
    /// How many partners to list for each.
    pub top: usize,
}

/// Which vertices are asked about.
pub enum Whose {
    /// Those in this file, each with a type if pairs have any.
    Listed(PathBuf),
    /// All of the kind with this name, for each type that it has pairs of.
    Kind(String),
}

/// All that a search needs of the trained run. A new graph's own run knows nothing of the decoder.
pub struct Inquiry {
    pub(super) header: Header,
    /// [`Scoring::weights`].
    pub(super) weights: Vec<u32>,
    digest: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Header {
    pub asked: Asked,
    pub top: usize,
    pub width: usize,
    pub scoring: Scoring,
    /// For each of the dataset's types of pair, the decoder's number for it, if it has learned that.
    pub relations: Vec<Option<u32>>,
    among: Option<u32>,
    /// Whether tails ask by rows of their own, so that only heads have lists.
    is_reciprocal: bool,
    /// The names of the dataset's kinds, and the digests of all its names.
    kinds: Vec<String>,
    pub name_digests: BTreeMap<String, String>,
}

/// [`Whose`], in the dataset's numbers.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Asked {
    /// Original ids, each with a type.
    Listed(Vec<[u32; 2]>),
    Kind(u32),
}

impl Header {
    /// Whether the candidates of such a `pairing` are scored.
    pub fn admits(&self, &Pairing { pair_type, side, .. }: &Pairing) -> bool {
        self.among.is_none_or(|kind| kind == side.kind)
            && self.relations.get(pair_type as usize).is_some_and(Option::is_some)
            && !(self.is_reciprocal && side.as_tail)
    }
}

impl Inquiry {
    /// Checks what is `wanted` of a run, on the graph that the `question` names. Returns the epoch that it is for too.
    pub fn new(run: &Path, wanted: &Wanted, question: &Question) -> Result<(Self, Epoch)> {
        let own_dataset = || open_dataset_for(NAMES, run, question.dataset.clone());
        let (dataset, trained) = match &question.new_graph {
            Some(location) => (stratum_supply::open(location, NAMES)?, open_run(run)?.1.subject),
            None => own_dataset()?,
        };
        let (meta, model, pairs) = (dataset.meta(), &trained.model, require_pairs(&trained.dataset)?);
        if let Some(location) = &question.new_graph {
            check_pairs_of_new_graph(
                location,
                &dataset,
                pairs,
                is_traced_by_kind(&RunFolder(run.into()), &trained),
            )?;
        }
        let kinds = all_names(&dataset, NODE_TYPES_FILE, meta.pairs.as_ref().map_or(1, |it| it.kinds.len()))?;
        let among = wanted.among.as_ref().map(|name| kind_named(&kinds, name)).transpose()?;
        let (asked, lines) = match &wanted.whose {
            Whose::Kind(name) => (Asked::Kind(kind_named(&kinds, name)?), Vec::new()),
            Whose::Listed(path) => {
                let lines = questions::read(path, 1, &dataset)?;
                (Asked::Listed(lines.iter().map(|it| [it.vertices[0], it.pair_type]).collect()), lines)
            }
        };

        let parameters = match model.decoder {
            Some(Decoder::DistMult(param)) => vec![param],
            _ => model.scorer_parameters(),
        };
        let types = meta.pairs.as_ref().map_or(0, |it| it.types);
        let mut relations = vec![Some(0); types.max(1) as usize];
        if types > 0 && model.decoder != Some(Decoder::Dot) {
            let (own, subject) = own_dataset()?;
            let theirs = all_names(&own, PAIR_TYPES_FILE, pairs.types as usize)?;
            let theirs = BTreeMap::from_iter(theirs.iter().zip(0..));
            let ours = all_names(&dataset, PAIR_TYPES_FILE, types as usize)?;
            relations = ours.iter().map(|name| theirs.get(name).copied()).collect();
            let needed = match asked {
                Asked::Kind(_) => BTreeSet::from_iter(relations.iter().flatten().copied()),
                Asked::Listed(_) => lines.iter().filter_map(|it| relations[it.pair_type as usize]).collect(),
            };
            let untrained = untrained(&subject.job.dataset, &subject.dataset, needed)?;
            relations.iter_mut().for_each(|it| _ = it.take_if(|it| untrained.contains(it)));
            refuse_untrained(&lines, |it| relations[it as usize].is_none())?;
        }

        let place = Place { run: run.into(), join: None };
        let epoch = latest_saved(&place, question.epoch)?.epoch;
        let names = Vec::from_iter(parameters.iter().map(|it| model.parameters[it.0].name.as_str()));
        let weights = read_weights(&place, epoch, &trained, &names)?;
        let (width, own) =
            (model.predicted(false).width, (model.decoder == Some(Decoder::Own)).then(|| model.clone()));
        let is_reciprocal = own.is_none() && weights.len() > pairs.types.max(1) as usize * width;
        let has_kinds = pairs.kinds.iter().filter(|&&size| size > 0).count() > 1;
        if let Some(location) =
            question.new_graph.as_ref().filter(|_| has_kinds && (is_reciprocal || own.is_some()))
        {
            let (own, subject) = own_dataset()?;
            let own_kinds = all_names(&own, NODE_TYPES_FILE, pairs.kinds.len())?;
            check_order_of_kinds([(location, &kinds), (&subject.job.dataset, &own_kinds)], &relations)?;
        }
        let is_directed = is_reciprocal || own.is_some() && !is_undirected(meta);
        let scoring = Scoring { own, weights: weights.len(), is_directed, likeness: Likeness::of(&dataset)? };
        let (top, name_digests) = (wanted.top.min(meta.vertices as usize), dataset.name_digests()?.clone());
        let header =
            Header { asked, top, width, scoring, relations, among, is_reciprocal, kinds, name_digests };
        Ok((Self { header, digest: digest(0, &weights), weights }, epoch))
    }

    /// For a batch job.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        Parcel { header: self.header.clone(), words: self.weights.clone() }.to_bytes()
    }

    /// In a batch job.
    pub fn read(path: &Path) -> Result<Self> {
        let Parcel { header, words: weights } = Parcel::from_bytes(&stratum_base::input::read_plain(path)?)?;
        Ok(Self { header, digest: digest(0, &weights), weights })
    }

    /// Whether no bit of the weights has flipped.
    pub(super) fn is_intact(&self) -> bool {
        digest(0, &self.weights) == self.digest
    }

    /// Why a question has no candidates, if the user has named a kind.
    pub(super) fn why_unpaired(&self) -> Option<String> {
        let Header { asked, among, kinds, is_reciprocal, .. } = &self.header;
        let called = |kind: u32| format!("the kind {:?}", kinds[kind as usize]);
        let own = match (asked, among) {
            (&Asked::Kind(kind), _) => called(kind),
            (_, Some(_)) => "their kinds".into(),
            (_, None) => return None,
        };
        let (other, joins) =
            (among.map_or("any kind".into(), called), if *is_reciprocal { "leads from" } else { "joins" });
        Some(format!("no pair of a type that is asked for {joins} {own} to {other}"))
    }
}

fn kind_named(kinds: &[String], name: &str) -> Result<u32> {
    let Some(kind) = kinds.iter().position(|it| it == name) else {
        bad_input!("the dataset has no kind of vertex {name:?}; name one of {kinds:?}")
    };
    Ok(kind as u32)
}

/// A new graph's pairs say which kinds are paired, by which types. It needs none if the run's could say nothing either.
fn check_pairs_of_new_graph(location: &str, new: &Dataset, old: &Pairs, by_kind: bool) -> Result<()> {
    let paired = |pairs: &Pairs| Vec::from_iter(pairs.kinds.iter().map(|&size| size > 0));
    let advice = match &new.meta().pairs {
        None if old.types == 0 && old.kinds.len() == 1 && !new.meta().has_kinds => return Ok(()),
        None => "has no pairs, which would say what kinds and types to list",
        Some(pairs) if (pairs.types > 0) != (old.types > 0) => {
            "has types of pair where the run has none, or the reverse"
        }
        Some(pairs) if by_kind && paired(pairs) != paired(old) => {
            "pairs other kinds than the run's module has embeddings of"
        }
        Some(_) => return Ok(()),
    };
    bad_input!("{location} {advice}; import it with pairs like the run's")
}

/// A decoder that tells heads from tails must get two kinds in the order that it has learned. The new graph and the run's
/// own come each as a location and the names of its kinds.
fn check_order_of_kinds(graphs: [(&str, &[String]); 2], relations: &[Option<u32>]) -> Result<()> {
    let [new, old] = graphs.map(|(location, names)| {
        let all = stratum_supply::open(location, Need::Splits)?.pairings()?.into_iter();
        anyhow::Ok(BTreeSet::from_iter(all.map(|(kinds, it)| (kinds.map(|at| names.get(at as usize)), it))))
    });
    let (location, old) = (graphs[0].0, old?);
    for (kinds, pair_type) in new? {
        let is_learned = |kinds| relations[pair_type].is_some_and(|it| old.contains(&(kinds, it as usize)));
        if let [Some(head), Some(tail)] = kinds
            && !is_learned(kinds)
            && is_learned([Some(tail), Some(head)])
        {
            bad_input!(
                "{location} has pairs from the kind {head:?} to {tail:?}, and the run's decoder has learned them only the \
                 other way round; import it with the sources and targets of those pairs swapped"
            );
        }
    }
    Ok(())
}

/// Some parameters of an epoch, end to end. No learned embedding comes to this host.
fn read_weights(place: &Place, epoch: Epoch, trained: &Subject, names: &[&str]) -> Result<Vec<u32>> {
    if names.is_empty() {
        return Ok(Vec::new());
    }
    let scratch = scratch_in(&place.run, ".weights-")?;
    let path = scratch.path().join("weights.safetensors");
    HeldShard::work_on(place, Some(epoch), |shards| {
        let file = File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
        HeldShard::snapshot(&shards)?.export_replicated(
            &file,
            &trained.model.aliases,
            &Origin::new(None, None, None),
        )
    })?;
    let all = names.iter().map(|name| shard::read_exported(&path, name)).collect::<Result<Vec<_>>>()?;
    Ok(all.into_iter().flatten().map(f32::to_bits).collect())
}
