//! Collecting the epochs that a run keeps into its folder, twice, so that they outlast its machines.
//!
//! Checkpoints are written first, then their records, and only when both stores have been read back is anything removed
//! from either. So a collection that is cut short at any point leaves all that the one before it did. Only a disk that is
//! full gives up the epochs that are past keeping as soon as it has the latest twice.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use stratum_base::timeouts::{HEARTBEAT, STALL_DEADLINE, STORE_SCAN};
use stratum_cluster::disk::{self, Folder, store_at};
use stratum_cluster::net::Query;
use stratum_cluster::process::{background, within};
use stratum_cluster::run_folder::RunFolder;
use stratum_protocol::agent::{DiskEvent, DiskWork, Supply, Wanted};
use stratum_protocol::backup::Restored;
use stratum_protocol::store::{Contents, LocalState, Store};
use stratum_protocol::{CommitLog, Epoch, Machine, Pieces, Record, Share, Source};

use crate::Holder;
use crate::export::rebuild;

/// How long a holder may take over one piece. A disk that hangs has an agent that says for ever that it is working.
const PIECE_PATIENCE: Duration = STALL_DEADLINE.saturating_mul(3);

/// What is to be collected, and from whom.
#[derive(Clone)]
pub struct Collection {
    /// Where the epochs go.
    pub folder: RunFolder,
    /// The machines. The stores in the run's folder are asked too.
    pub agents: BTreeMap<Machine, Holder>,
    /// The records that the caller knows. A holder may know more.
    pub commit_log: CommitLog,
    /// An epoch that is known to be committed. Nothing less will do.
    pub at_least: Epoch,
    /// The kept epochs that the run began without.
    pub never_had: BTreeSet<Epoch>,
    /// Those that it has given up since are collected if they turn up, and not missed.
    pub restored: Option<Restored>,
}

/// What came of a collection.
#[derive(Debug, Default)]
pub struct Collected {
    /// The newest record.
    pub latest: Option<Record>,
    /// The kept epochs that are now in both stores, and have been read back.
    pub epochs: BTreeSet<Epoch>,
    /// Those of which no good copy could be had.
    pub missing: Vec<Epoch>,
    /// The machines that may yet have one: they have not answered, or have a copy that they could not give.
    pub awaited: Vec<Machine>,
}

/// What each holder has said that it has.
type Answers = Vec<(Machine, Holder, Contents)>;

impl Collection {
    /// Waits for no holder whose copies are not needed, and tries the others for a while.
    pub fn run(&self) -> Result<Collected> {
        let (started, mut answers, mut pending) = (Instant::now(), Answers::new(), Vec::new());
        loop {
            let is_early = started.elapsed() < STALL_DEADLINE;
            if is_early {
                pending.push(self.ask_everyone());
            }
            let due = Instant::now() + 2 * HEARTBEAT;
            // The oldest inquiry stays open, for a machine that takes long to list a large store.
            if pending.len() > 2 {
                pending.remove(1);
            }
            pending.retain(|inquiry| take_answers(inquiry, due, &mut answers));
            let outcome = self.attempt(&answers);
            let is_over = match &outcome {
                Ok(it) => it.missing.is_empty() || pending.is_empty() && (it.awaited.is_empty() || !is_early),
                Err(_) => !is_early,
            };
            if is_over || started.elapsed() > STORE_SCAN {
                return outcome;
            }
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
        }
    }

    fn ask_everyone(&self) -> Receiver<(Machine, Holder, Contents)> {
        let (sender, answers) = mpsc::channel();
        let folders = self.folder.stores().into_iter().map(|(name, path)| (name, Holder::Folder(path)));
        for (name, holder) in folders.chain(self.agents.clone()) {
            let sender = sender.clone();
            background("collect", move || {
                holder.json(&Query::Contents(0)).is_ok_and(|found| sender.send((name, holder, found)).is_ok())
            });
        }
        answers
    }

    fn attempt(&self, answers: &Answers) -> Result<Collected> {
        let logs = answers.iter().map(|(.., contents)| &contents.commit_log).chain([&self.commit_log]);
        let longest = logs.clone().max_by_key(|log| log.next_epoch()).unwrap_or(&self.commit_log);
        let Some(latest) = longest.latest().filter(|latest| latest.epoch >= self.at_least) else {
            let missing = Vec::from_iter((self.at_least > 0).then_some(self.at_least));
            return Ok(Collected {
                awaited: self.awaited(answers, &missing),
                missing,
                ..Collected::default()
            });
        };
        // No record tells of the checks that were made after the last epoch.
        let wanted = latest.clone().checked_up_to(self.folder.state()?.cleared());
        // One log may lack a record that another has.
        let kept = logs.flat_map(|log| log.since(0)).filter(|record| wanted.keeps(record.epoch));
        let kept = kept.filter(|record| !self.never_had.contains(&record.epoch));
        let kept = BTreeMap::from_iter(kept.map(|record| (record.epoch, record)));
        let stores = self.folder.kept().map(|(_, path)| store_at(path));
        stores.iter().try_for_each(|store| disk::create_private(&store.0.root))?;
        let mut collected = Collected { latest: Some(latest.clone()), ..Collected::default() };
        let settle = |epochs: &BTreeSet<Epoch>| -> Result<()> {
            stores.iter().try_for_each(|store| complete_records(answers, longest, store))?;
            for store in &stores {
                let unlabelled = epochs.iter().filter(|&&epoch| store.label_of(epoch).is_none());
                unlabelled.map(|epoch| kept[epoch]).try_for_each(|record| store.label(record))?;
            }
            Ok(stores.iter().try_for_each(|store| disk::prune(store, &wanted))?)
        };
        let is_given_up = |epoch| {
            latest.best_epoch() != Some(epoch)
                && self.restored.as_ref().is_some_and(|it| it.has_given_up(epoch))
        };
        let mut failed = BTreeSet::new();
        for record in kept.values().rev() {
            let mut copied = copy_twice(record, answers, &stores, &mut failed);
            // A plan counts on the room of what an earlier command collected, once the latest epoch is here.
            if copied.is_err() && collected.epochs.contains(&latest.epoch) {
                settle(&collected.epochs)?;
                copied = copy_twice(record, answers, &stores, &mut failed);
            }
            match copied? {
                true => drop(collected.epochs.insert(record.epoch)),
                false if is_given_up(record.epoch) => {}
                false => collected.missing.insert(0, record.epoch),
            }
        }
        collected.awaited = self.awaited(answers, &collected.missing);
        if collected.epochs.contains(&latest.epoch) {
            settle(&collected.epochs)?;
        }
        Ok(collected)
    }

    fn awaited(&self, answers: &Answers, missing: &[Epoch]) -> Vec<Machine> {
        let is_at_hand = |epoch| {
            let copies = answers.iter().filter(|(.., it)| it.copies.contains_key(&epoch));
            Pieces::best(copies.map(|(.., it)| ((), it.shares.get(&epoch)))).copies() > 0
        };
        let is_in_local_shards = |epoch: &Epoch| {
            Source::from_local(answers.iter().filter_map(|(name, _, it)| Some((name, it.local.get(epoch)?))))
                .is_some()
        };
        let may_have = |machine: &&Machine, epoch: &Epoch| {
            let own =
                answers.iter().find(|(name, it, _)| name == *machine && matches!(it, Holder::Agent(..)));
            own.is_none_or(|(.., it)| {
                it.is_partial
                    || (it.copies.contains_key(epoch) && is_at_hand(*epoch))
                    || it.damaged.contains(epoch)
                    || it.unreadable.contains(epoch)
                    || it
                        .local
                        .get(epoch)
                        .is_some_and(|it| *it == LocalState::Unreadable || is_in_local_shards(epoch))
            })
        };
        self.agents.keys().filter(|it| missing.iter().any(|epoch| may_have(it, epoch))).cloned().collect()
    }
}

/// Mends what has rotted in the stores of a run whose machines keep theirs in its `folder`, and so are not collected from.
pub fn mend_kept(folder: &RunFolder) -> Result<()> {
    let holders =
        Vec::from_iter(folder.stores().into_iter().map(|(name, path)| (name, Holder::Folder(path))));
    for store in folder.kept().map(|(_, path)| store_at(path)) {
        let Contents { commit_log, commit_log_intact, damaged, .. } = store.survey(usize::MAX);
        if damaged.is_empty() && commit_log_intact {
            continue;
        }
        let survey = |(name, holder): &(Machine, Holder)| {
            Some((name.clone(), holder.clone(), holder.json(&Query::Contents(0)).ok()?))
        };
        let answers = Answers::from_iter(holders.iter().filter_map(survey));
        complete_records(&answers, &commit_log, &store)?;
        let record = |&epoch: &Epoch| answers.iter().find_map(|(.., it)| it.commit_log.get(epoch));
        for record in damaged.iter().filter_map(record) {
            copy_once(record, &answers, &store, &mut BTreeSet::new())?;
        }
    }
    Ok(())
}

/// Takes in what comes until `due`, and returns whether more may. Folders go first, as they cost no traffic.
fn take_answers(
    inquiry: &Receiver<(Machine, Holder, Contents)>,
    due: Instant,
    answers: &mut Answers,
) -> bool {
    let key = |(name, holder, _): &(Machine, Holder, _)| (matches!(holder, Holder::Agent(..)), name.clone());
    loop {
        match inquiry.recv_timeout(due.saturating_duration_since(Instant::now())) {
            Ok(answer) => match answers.binary_search_by_key(&key(&answer), key) {
                Ok(at) => answers[at] = answer,
                Err(at) => answers.insert(at, answer),
            },
            Err(error) => return error == mpsc::RecvTimeoutError::Timeout,
        }
    }
}

/// Whether both `stores` now have a good copy.
fn copy_twice(
    record: &Record,
    answers: &Answers,
    stores: &[Store<Folder>; 2],
    failed: &mut BTreeSet<usize>,
) -> Result<bool> {
    let [first, second] = stores;
    let from_first = || fetch(record, &Holder::Folder(first.0.root.clone()), second);
    Ok(copy_once(record, answers, first, failed)? && (is_good(second, record) || from_first()?))
}

/// Whether `store` now has one. The holders that have `failed`, by their place, are tried last.
fn copy_once(
    record: &Record,
    answers: &Answers,
    store: &Store<Folder>,
    failed: &mut BTreeSet<usize>,
) -> Result<bool> {
    let has =
        |at: &usize| answers[*at].2.copy_of(record).is_some_and(|share| share.is_none_or(Share::is_whole));
    let mut holders = Vec::from_iter((0..answers.len()).filter(has));
    holders.sort_by_key(|at| failed.contains(at));
    let mut has_it = is_good(store, record);
    for at in holders {
        has_it = has_it || fetch(record, &answers[at].1, store)?;
        failed.extend((!has_it).then_some(at));
    }
    let found = answers.iter().map(|(name, holder, contents)| (name, holder, contents));
    Ok(has_it || (rebuild(record, found, store)?.is_some() && is_good(store, record)))
}

/// Reads a copy through, off the disk.
fn is_good(store: &Store<Folder>, record: &Record) -> bool {
    store.check(record.epoch).is_ok_and(|manifest| manifest.weights_sha256 == record.weights_sha256)
}

/// Whether `holder` gave a good copy. It fails if the store does not take one, or does not give it back.
fn fetch(record: &Record, holder: &Holder, store: &Store<Folder>) -> Result<bool> {
    let root = store.0.root.display();
    let work = DiskWork::Fetch(record.epoch, Source::Submitter, 0);
    match work.run(store, &OneHolder { holder, into: &store.0 }) {
        DiskEvent::Fetched(epoch, sum, _) if sum == record.weights_sha256 => {
            ensure!(is_good(store, record), "epoch {epoch} does not read back from {root} as it was written");
            Ok(true)
        }
        DiskEvent::Refused(_, why) => Err(io::Error::other(why)).context(format!("cannot write to {root}")),
        _ => Ok(false),
    }
}

struct OneHolder<'a> {
    holder: &'a Holder,
    into: &'a Folder,
}

impl Supply for OneHolder<'_> {
    fn ask(&self, _: Option<&Machine>, wanted: Wanted) -> io::Result<Vec<u8>> {
        ask(self.holder, wanted)
    }

    fn weights_sha256(&self, paths: &[String]) -> io::Result<String> {
        self.into.weights_sha256(paths)
    }
}

fn ask(holder: &Holder, wanted: Wanted) -> io::Result<Vec<u8>> {
    let holder = holder.clone();
    within(PIECE_PATIENCE, move || holder.bytes(&Query::Epoch(wanted))).ok_or(ErrorKind::TimedOut)?
}

/// Some records from `epoch` on, with no gap among them. They begin later only if none of the `holders` has that one.
pub fn records_from<'a>(holders: impl IntoIterator<Item = &'a Holder>, epoch: Epoch) -> Option<Vec<Record>> {
    let mut best: Option<Vec<Record>> = None;
    for holder in holders {
        let page = ask(holder, Wanted::Records(epoch)).ok();
        let page =
            page.and_then(|json| serde_json::from_slice::<Vec<Record>>(&json).ok()).unwrap_or_default();
        let Some(run) = page.chunk_by(|earlier, later| earlier.epoch + 1 == later.first_epoch()).next()
        else {
            continue;
        };
        if run[0].first_epoch() <= epoch {
            return Some(run.to_vec());
        }
        best = best.filter(|best| best[0].epoch <= run[0].epoch).or(Some(run.to_vec()));
    }
    best
}

/// Makes a store's records as many as `commit_log`'s, and reads them back. Those that it has forgotten are asked for.
fn complete_records(answers: &Answers, commit_log: &CommitLog, store: &Store<Folder>) -> Result<()> {
    let mut stored = store.mend_records(commit_log.since(0))?;
    while stored.next_epoch() < commit_log.next_epoch() {
        let next = stored.next_epoch();
        let ahead = answers.iter().filter(|(.., contents)| contents.commit_log.next_epoch() > next);
        let page = commit_log.covering(next).map(|_| commit_log.page(next));
        let mut page = page
            .or_else(|| records_from(ahead.map(|(_, holder, _)| holder), next))
            .with_context(|| format!("no machine that answers has the record of epoch {next}"))?;
        page.retain(|record| record.epoch < commit_log.next_epoch());
        // Only the first record may follow a gap, since another source may have what this one lacks further on.
        stored.adopt(next, &page[..page.len().min(1)]);
        stored.extend(&page);
        ensure!(stored.next_epoch() > next, "the record of epoch {next} is lost");
        store.record(stored.since(next))?;
        stored.forget(CommitLog::RECENT, Epoch::MAX);
    }
    let found = store.survey(0);
    ensure!(
        found.commit_log_intact && found.commit_log.next_epoch() >= commit_log.next_epoch(),
        "the commit log in {} does not read back as it was written",
        store.0.root.display()
    );
    Ok(())
}

#[test]
fn a_machine_is_awaited_for_local_shards_that_may_yet_be_read() -> Result<()> {
    use stratum_protocol::store::{Checksum, LocalShards};

    let scratch = tempfile::tempdir()?;
    let client =
        stratum_cluster::net::Client::new(stratum_wire::Credentials::create(&scratch.path().join("keys"))?);
    let (name, agent) = (Machine::from("a"), Holder::Agent(client.into(), ([127, 0, 0, 1], 0).into()));
    let (folder, agents) = (RunFolder(scratch.path().into()), [(name.clone(), agent.clone())].into());
    let (commit_log, at_least, never_had, restored) = Default::default();
    let collection = Collection { folder, agents, commit_log, at_least, never_had, restored };
    let of_stages = |stages| LocalState::Good(LocalShards::among(4, &vec![Checksum::default(); stages], [0]));
    let is_awaited = |state| {
        let contents = Contents { local: [(4, state)].into(), ..Contents::default() };
        !collection.awaited(&vec![(name.clone(), agent.clone(), contents)], &[4]).is_empty()
    };
    let states = [LocalState::Unreadable, of_stages(1), of_stages(2), LocalState::Damaged];
    assert_eq!(states.map(is_awaited), [true, true, false, false]);
    Ok(())
}
