//! Whose results lie in a store: those of one command, on one state of its source, by one build.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::AtomicU32;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use stratum_base::say;

use super::claims::Ring;
use super::{Steps, Store, checked, is_damage};
use crate::workspace::Workspace;

/// All that tasks make lies in this folder of their store.
pub(crate) const TASKS_FOLDER: &str = ".import-tasks";
const PLAN_FOLDER: &str = ".import-tasks/plan";

/// A process's part in an import.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// It does all the work.
    Alone,
    /// It begins the import, shares the tasks with any workers, and publishes the dataset.
    Leader,
    /// It helps a leader, and ends with [`Ended`].
    Worker,
}

/// The import has no more work for this process.
#[derive(Debug, thiserror::Error)]
#[error("the import has ended, or another has taken its place")]
pub struct Ended;

#[derive(PartialEq, Serialize, Deserialize)]
struct Plan {
    /// A hash of all that the results depend on. A source that cannot be recognised again, such as a pipe, has none.
    identity: Option<String>,
    /// It is random, so that nothing which a worker of an earlier attempt still writes is ever read.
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
    fn name(identity: &Option<String>) -> &str {
        identity.as_deref().unwrap_or("unknown")
    }

    fn file(identity: &Option<String>) -> String {
        format!("{PLAN_FOLDER}/{}", Self::name(identity))
    }

    fn find(home: &dyn Store, identity: &Option<String>) -> Result<Option<Self>> {
        let found = checked::get_one(home, &Self::file(identity))
            .or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) });
        Ok(found?.and_then(|bytes| serde_json::from_slice(&bytes).ok()))
    }
}

pub(crate) struct Attempt {
    /// Has the plan and the dataset's files.
    pub home: Arc<dyn Store>,
    /// Has the tasks' results. It is often the same.
    store: Arc<dyn Store>,
    plan: Plan,
    /// Whether another process began it.
    pub is_resumed: bool,
    steps: Arc<AtomicU32>,
    pub(super) ring: Mutex<Ring>,
}

impl Attempt {
    fn new([home, store]: [Arc<dyn Store>; 2], plan: Plan) -> Self {
        Self {
            home,
            store,
            ring: Ring::new(&plan.folder).into(),
            plan,
            is_resumed: false,
            steps: Arc::default(),
        }
    }

    /// The attempt in `home`, if it has this identity.
    pub fn join([home, store]: [Arc<dyn Store>; 2], identity: &Option<String>) -> Result<Option<Self>> {
        let plan =
            Plan::find(&*home, identity)?.filter(|plan| identity.is_some() && plan.identity == *identity);
        Ok(plan.map(|plan| Self { is_resumed: true, ..Self::new([home, store], plan) }))
    }

    /// The same, or else a new one. Where it `has_lock`, that takes the place of whatever is there.
    pub fn lead(
        stores: [Arc<dyn Store>; 2],
        identity: Option<String>,
        sizes: TaskSizes,
        has_lock: bool,
    ) -> Result<Self> {
        if let Some(earlier) = Self::join(stores.clone(), &identity)? {
            say("resuming an earlier import");
            return Ok(earlier);
        }
        let folder = format!("{TASKS_FOLDER}/{:x}", RandomState::new().hash_one(0));
        let attempt = Self::new(stores, Plan { identity, folder, sizes });
        attempt.give_up(has_lock)?;
        checked::put(&*attempt.home, &Plan::file(&attempt.plan.identity), &serde_json::to_vec(&attempt.plan)?)
            .map(|()| attempt)
    }

    /// Where the dataset's files are joined.
    pub fn uploads_folder(&self) -> String {
        format!("{}/uploads", self.plan.folder)
    }

    /// Has them joined anew.
    pub fn forget_uploads(&self) -> Result<()> {
        [&self.store, &self.home].iter().try_for_each(|it| it.remove(&self.uploads_folder()))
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

    /// Fails with [`Ended`] once it has.
    pub fn check_current(&self) -> Result<()> {
        ensure!(Plan::find(&*self.home, &self.plan.identity)?.as_ref() == Some(&self.plan), Ended);
        Ok(())
    }

    /// The same for a worker that stops. It removes what it may have written after the end.
    pub fn leave(&self) -> Result<()> {
        let is_over = || {
            self.home
                .list(PLAN_FOLDER)
                .is_ok_and(|names| names.iter().all(|it| it != Plan::name(&self.plan.identity)))
        };
        self.check_current().inspect_err(|error| {
            if error.is::<Ended>() && is_over() {
                _ = self.store.remove(&self.plan.folder);
            }
        })
    }

    /// Removes its work. Unless it `has_lock`, as it cannot in a bucket, another attempt's may be under way, and stays.
    pub fn give_up(&self, has_lock: bool) -> Result<()> {
        if has_lock {
            return self.remove_all();
        }
        self.home.remove_file(&Plan::file(&self.plan.identity))?;
        self.home.remove(&self.plan.folder)
    }

    /// Removes the work of every attempt. From its first step on, nobody joins or resumes one.
    pub fn remove_all(&self) -> Result<()> {
        self.home.remove(PLAN_FOLDER)?;
        [&self.store, &self.home].iter().try_for_each(|it| it.remove(TASKS_FOLDER))
    }
}
