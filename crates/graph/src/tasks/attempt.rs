//! Whose results lie in a store: those of one command, on one state of its source, by one build.

use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use stratum_base::say;

use super::{
    BegunAnew, Ended, FolderStore, Meeting, Network, Steps, Store, TaskStore, Team, checked, is_damage,
};
use crate::Options;
use crate::workspace::Workspace;

/// All that tasks make lies in this folder of their store.
pub const TASKS_FOLDER: &str = ".import-tasks";
const PLAN_FOLDER: &str = ".import-tasks/plan";

/// A process's part in an import.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// It does all the work.
    Alone,
    /// It begins the import, deals its tasks among any workers and itself, and publishes the dataset.
    Leader,
    /// It helps a leader, and ends with [`Ended`].
    Worker,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Plan {
    /// A hash of all that the results depend on. A source that cannot be recognised again, such as a pipe, has none.
    identity: Option<String>,
    /// It is random, so that nothing which a worker of an earlier attempt still holds is ever read.
    folder: String,
    sizes: TaskSizes,
}

/// All processes cut their tasks by these, whatever their own memory and threads.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct TaskSizes {
    /// The size of a task's largest buffer.
    pub task_bytes: u64,
    /// How many are expected on all machines together.
    pub threads: u64,
}

impl Plan {
    fn file(identity: &Option<String>) -> String {
        format!("{PLAN_FOLDER}/{}", identity.as_deref().unwrap_or("unknown"))
    }

    fn find(place: &dyn Store, identity: &Option<String>) -> Result<Option<Self>> {
        let found = checked::get_one(place, &Self::file(identity))
            .or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) });
        let plan = found?.and_then(|bytes| serde_json::from_slice::<Self>(&bytes).ok());
        Ok(plan.filter(|plan| identity.is_some() && plan.identity == *identity))
    }

    fn put(&self, place: &dyn Store) -> Result<()> {
        checked::put(place, &Self::file(&self.identity), &serde_json::to_vec(self)?)
    }
}

pub(crate) struct Attempt {
    /// Has the dataset's files, and the plan for workers to find.
    pub home: Arc<dyn Store>,
    /// Has the tasks' results.
    store: Arc<dyn TaskStore>,
    /// That store, if the import is shared.
    pub team: Option<Arc<dyn Team>>,
    plan: Plan,
    /// Whether another process began it.
    pub is_resumed: bool,
    steps: Arc<AtomicU32>,
}

impl Attempt {
    /// The attempt in `home` that has this identity, unless it is the one whose folder was `left`.
    pub fn join(
        options: &Options,
        (home, scratch): (Arc<dyn Store>, &Path),
        identity: &Option<String>,
        left: &mut String,
    ) -> Result<Option<Self>> {
        let Some(plan) = Plan::find(&*home, identity)?.filter(|it| it.folder != *left) else {
            return Ok(None);
        };
        left.clone_from(&plan.folder);
        let (place, joined) = (home.clone(), plan.clone());
        let check_current = move || match Plan::find(&*place, &joined.identity)? {
            None => bail!(Ended),
            Some(plan) if plan != joined => bail!(BegunAnew),
            Some(_) => Ok(()),
        };
        let meeting = Meeting { home: home.clone(), folder: plan.folder.clone(), scratch: scratch.into() };
        let team = network(options)?.join(meeting, Box::new(check_current))?;
        Ok(Some(Self {
            home,
            store: team.clone(),
            team: Some(team),
            plan,
            is_resumed: true,
            steps: Arc::default(),
        }))
    }

    /// The attempt in the `hidden` folder that has this identity, or else a new one in the place of whatever is there.
    pub fn lead(
        options: &Options,
        [hidden, scratch]: [&Path; 2],
        identity: Option<String>,
        sizes: TaskSizes,
    ) -> Result<Self> {
        let own = Arc::new(FolderStore::new(hidden, options.sharing));
        let earlier = Plan::find(&*own, &identity)?.inspect(|_| say("resuming an earlier import"));
        let is_resumed = earlier.is_some();
        let folder = format!("{TASKS_FOLDER}/{:x}", RandomState::new().hash_one(0));
        let plan = earlier.unwrap_or(Plan { identity, folder, sizes });
        if !is_resumed {
            Self::remove_from([hidden, scratch])?;
            plan.put(&*own)?;
        }
        let bucket = options.shared_bucket();
        bucket.iter().try_for_each(|it| plan.put(&**it))?;
        let home = bucket.unwrap_or(own);
        let meeting = Meeting { home: home.clone(), folder: plan.folder.clone(), scratch: scratch.into() };
        let lead = || network(options)?.lead(meeting, hidden.into());
        let team = (options.sharing == Sharing::Leader).then(lead).transpose()?;
        let store: Arc<dyn TaskStore> = match &team {
            Some(team) => team.clone(),
            None => Arc::new(FolderStore::new(scratch, Sharing::Alone)),
        };
        Ok(Self { home, store, team, plan, is_resumed, steps: Arc::default() })
    }

    /// Where the dataset's files are joined.
    pub fn uploads_folder(&self) -> String {
        format!("{}/uploads", self.plan.folder)
    }

    /// Has them joined anew.
    pub fn forget_uploads(&self) -> Result<()> {
        self.store.remove(&self.uploads_folder())?;
        self.home.remove(&self.uploads_folder())
    }

    pub fn sizes(&self) -> TaskSizes {
        self.plan.sizes
    }

    pub fn steps<'a>(&self, workspace: &'a Workspace<'a>) -> Steps<'a> {
        Steps {
            workspace,
            store: self.store.clone(),
            sharing: workspace.options.sharing,
            folder: self.plan.folder.clone(),
            count: self.steps.clone(),
            goals: Vec::new(),
            is_within_a_task: false,
        }
    }

    /// Removes what it has in a bucket. That has no lock, so another import may be under way there, and stays.
    pub fn withdraw(&self) -> Result<()> {
        self.home.remove_file(&Plan::file(&self.plan.identity))?;
        self.home.remove(&self.plan.folder)
    }

    /// Removes the work of every attempt from some folders. From its first step on, nobody joins or resumes one.
    pub fn remove_from(folders: [&Path; 2]) -> Result<()> {
        let stores = folders.map(|it| FolderStore::new(it, Sharing::Alone));
        stores[0].remove(PLAN_FOLDER)?;
        stores.iter().try_for_each(|it| it.remove(TASKS_FOLDER))
    }
}

fn network<'a>(options: &Options<'a>) -> Result<&'a dyn Network> {
    options.network.context("a shared import needs a network")
}
