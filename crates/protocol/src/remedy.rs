//! What can be done about a stall. Decisions go by these types, and only the user reads their words.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Machine, REDO, listed};

/// A way out of a stall.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Remedy {
    /// Nothing: the run tries the epoch once more.
    Retry,
    /// Bring the site's own etcd back.
    RestoreEtcd,
    /// Let the members of the bundled etcd reach each other.
    ConnectEtcd {
        /// The machines that are alive with a member. They are a quorum.
        machines: Vec<Machine>,
    },
    /// Let the run hear machines that it would otherwise have to give up.
    ConnectMachines {
        /// Their agents are alive.
        machines: Vec<Machine>,
    },
    /// Let large packets through.
    MendMtu {
        /// The machines that lose them.
        machines: Vec<Machine>,
    },
    /// `stratum train --new-etcd`.
    NewEtcd {
        /// The machines that must be named as gone, since they are enough to be training.
        gone: Vec<Machine>,
    },
    /// Ask machines that this host does not hear.
    AskElsewhere {
        /// They are enough to be training.
        machines: Vec<Machine>,
    },
    /// Mend the machines that are overdue, or add another.
    AddMachine {
        /// Those that nobody hears.
        silent: Vec<Machine>,
        /// Those that the others cannot reach.
        cut_off: Vec<Machine>,
        /// Those whose disks hang or are full.
        bad_disks: Vec<Machine>,
        /// Those whose processes keep being killed.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        dying: Vec<Machine>,
    },
    /// Go on without what absent machines may know, by `stratum train`.
    GiveUp {
        /// Those that must be named as gone. With none, the command's log is all that the run lacks.
        gone: Vec<Machine>,
    },
    /// Mend the network, or vouch that machines do not train under an earlier etcd.
    RuleOutSplit {
        /// Those machines.
        gone: Vec<Machine>,
    },
    /// Go back behind a saved epoch, without the machines that the stall blames.
    RedoLostEpochs,
}

impl Remedy {
    /// The same, unless it would have the user name a machine as gone that `is_alive`.
    pub fn sparing(self, is_alive: impl Fn(&Machine) -> bool) -> Self {
        let (Self::NewEtcd { gone } | Self::GiveUp { gone } | Self::RuleOutSplit { gone }) = &self else {
            return self;
        };
        let machines = Vec::from_iter(gone.iter().filter(|it| is_alive(it)).cloned());
        if machines.is_empty() { self } else { Self::ConnectMachines { machines } }
    }
}

/// The option that names `machines` as gone, after a space, or nothing if there are none.
fn gone_option(machines: &[Machine]) -> String {
    let names = Vec::from_iter(machines.iter().map(Machine::as_str)).join(",");
    if names.is_empty() { names } else { format!(" --gone {names}") }
}

impl fmt::Display for Remedy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Retry => write!(f, "A bad machine can cause that, so the epoch is tried once more"),
            Self::RestoreEtcd => write!(f, "etcd has no quorum. The run goes on when it is back, even empty"),
            Self::ConnectEtcd { machines } => write!(
                f,
                "etcd has no quorum, though enough of its machines are alive: {}. Let those reach each other and this \
                 host on all of the run's ports, and mend what their agents report. The run then goes on by itself",
                listed(machines)
            ),
            Self::ConnectMachines { machines } => write!(
                f,
                "The run misses {}, where an agent still takes this host's calls. Mend the network between the \
                 machines, or wake that agent if it is frozen. To go on without it, end it first",
                listed(machines)
            ),
            Self::MendMtu { machines } => {
                write!(f, "Give {} the same MTU as the switch and the other machines", listed(machines))
            }
            Self::NewEtcd { gone } => {
                write!(
                    f,
                    "etcd has no quorum among the machines that answer. If its machines come back with their disks, the \
                     run goes on by itself. If most of them or their disks are gone for good, "
                )?;
                if !gone.is_empty() {
                    write!(
                        f,
                        "make sure that no agent runs on {}, which could be training beyond a cut, ",
                        listed(gone)
                    )?;
                }
                write!(
                    f,
                    "end this command and run `stratum train --new-etcd{}`, which loses no saved epoch",
                    gone_option(gone)
                )
            }
            Self::AskElsewhere { machines } => write!(
                f,
                "If it is this host that is cut off, {} may be training, as `stratum status --join` would show",
                listed(machines)
            ),
            Self::AddMachine { silent, cut_off, bad_disks, dying } => {
                let ways = [
                    ("bring", silent, " back"),
                    ("let the other machines reach", cut_off, ""),
                    ("mend or free the disk of", bad_disks, ""),
                    ("stop what kills the processes of", dying, ""),
                ];
                let ways = ways.into_iter().filter(|(_, machines, _)| !machines.is_empty());
                let ways = ways.map(|(verb, machines, after)| format!("{verb} {}{after}", listed(machines)));
                write!(f, "There is no spare: {}, or start `stratum agent` on another machine", listed(ways))
            }
            Self::GiveUp { gone } => write!(
                f,
                "Only if they are gone for good: `stratum train{}` goes on from what the others have",
                gone_option(gone)
            ),
            Self::RuleOutSplit { gone } => write!(
                f,
                "Mend the network, or make sure that their agents are not running and run `stratum train{}`",
                gone_option(gone)
            ),
            Self::RedoLostEpochs => write!(
                f,
                "Only if they are gone for good: `stratum train {REDO}` goes back to the newest good one and computes the rest again"
            ),
        }
    }
}

#[test]
fn no_machine_that_is_alive_is_to_be_named_as_gone() {
    let gone = || vec!["a".into(), "b".into()];
    for remedy in [
        Remedy::NewEtcd { gone: gone() },
        Remedy::GiveUp { gone: gone() },
        Remedy::RuleOutSplit { gone: gone() },
    ] {
        assert_eq!(remedy.clone().sparing(|_| false), remedy);
        assert_eq!(
            remedy.sparing(|it| it.as_str() == "b"),
            Remedy::ConnectMachines { machines: vec!["b".into()] }
        );
    }
}
