//! Where a node's threads and memory go on a machine with several NUMA nodes, which are called *domains* here.
//!
//! Any of a node's threads takes any of its tiles, and gathers from all of its rows. So a node either stays within one
//! domain, or spreads its pages evenly over all. Only speed depends on this. See journal/numa.md.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use stratum_base::NodeId;
use stratum_base::topology::{self, PROCESSORS};
use stratum_plan::Plan;

#[derive(Debug, PartialEq)]
enum Placement {
    /// The kernel places both.
    Anywhere,
    /// The threads run on these processors. The pages that they touch first are then their domain's, while it has any.
    Within(Vec<usize>),
    /// The pages go to these domains in turn. Otherwise the thread that loads would take them all from its own.
    Interleaved(Vec<usize>),
}

/// A node among those of its stage on its machine, which all work at the same time.
#[derive(Clone, Copy)]
struct Replica {
    rank: usize,
    of: usize,
    threads: usize,
}

/// Places this thread, those that it starts from now on, and the memory that they map.
pub(crate) fn place(plan: &Plan, node: NodeId) -> io::Result<()> {
    let (own, (_, stage)) = (&plan.cells[node.index()], plan.cell_of(node));
    let is_beside =
        |&it: &usize| plan.cells[it].machine == own.machine && plan.cell_of(NodeId(it as u32)).1 == stage;
    let count = |nodes: usize| (0..nodes).filter(is_beside).count();
    let replica = Replica { rank: count(node.index()), of: count(plan.cells.len()), threads: own.threads };
    let allowed = sched_getaffinity(None)?;
    let allowed = (0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it));
    Placement::choose(Path::new(PROCESSORS), allowed, replica).apply()
}

impl Placement {
    fn choose(processors: &Path, allowed: impl Iterator<Item = usize>, replica: Replica) -> Self {
        let mut by_domain = BTreeMap::<usize, Vec<usize>>::new();
        for number in allowed {
            let Some(domain) = topology::numa_node(processors, number) else { return Self::Anywhere };
            by_domain.entry(domain).or_default().push(number);
        }
        let (numbers, mut domains): (Vec<_>, Vec<_>) = by_domain.into_iter().unzip();
        if domains.len() < 2 {
            return Self::Anywhere;
        }
        let cores = Vec::from_iter(domains.iter().map(|it| topology::cores(processors, it.iter().copied())));
        let are_alike =
            (1..domains.len()).all(|at| (cores[at], domains[at].len()) == (cores[0], domains[0].len()));
        // Every domain gets as many replicas, so runs that share a host and know nothing of each other crowd none.
        if are_alike && replica.of.is_multiple_of(domains.len()) && replica.threads <= domains[0].len() {
            Self::Within(domains.swap_remove(replica.rank * numbers.len() / replica.of))
        } else if cores.iter().all(|&cores| replica.threads > cores) {
            // The kernel takes another domain's idle core before a second hardware thread of a busy one.
            Self::Interleaved(numbers)
        } else {
            Self::Anywhere
        }
    }

    fn apply(&self) -> io::Result<()> {
        match self {
            Self::Anywhere => Ok(()),
            Self::Within(processors) => {
                let mut set = CpuSet::new();
                processors.iter().for_each(|&it| set.set(it));
                Ok(sched_setaffinity(None, &set)?)
            }
            Self::Interleaved(domains) => {
                let mut mask = vec![0u64; domains.iter().max().map_or(0, |last| last / 64) + 1];
                domains.iter().for_each(|it| mask[it / 64] |= 1 << (it % 64));
                // SAFETY: the kernel reads one bit fewer than it is told, and `mask` has those.
                let outcome = unsafe {
                    libc::syscall(
                        libc::SYS_set_mempolicy,
                        libc::MPOL_INTERLEAVE,
                        mask.as_ptr(),
                        64 * mask.len() + 1,
                    )
                };
                if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Placement::{Anywhere, Interleaved, Within};
    use super::*;

    /// Domains of 16 cores. As Linux numbers them, all cores' second hardware threads follow all the first.
    fn machine(domains: &[usize]) -> io::Result<tempfile::TempDir> {
        let (processors, cores) = (tempfile::tempdir()?, 16 * domains.len());
        for number in 0..2 * cores {
            let (folder, core) = (processors.path().join(format!("cpu{number}")), number % cores);
            std::fs::create_dir_all(folder.join(format!("node{}", domains[core / 16])))?;
            std::fs::create_dir(folder.join("topology"))?;
            std::fs::write(
                folder.join("topology/thread_siblings_list"),
                format!("{core},{}\n", core + cores),
            )?;
        }
        Ok(processors)
    }

    fn placed(
        machine: &tempfile::TempDir,
        allowed: std::ops::Range<usize>,
        [rank, of, threads]: [usize; 3],
    ) -> Placement {
        Placement::choose(machine.path(), allowed, Replica { rank, of, threads })
    }

    #[test]
    fn replicas_that_divide_evenly_stay_within_a_domain() -> io::Result<()> {
        let two = machine(&[0, 1])?;
        let socket = |at: usize| Within(Vec::from_iter((0..64).filter(|it| it % 32 / 16 == at)));
        assert_eq!([0, 1].map(|rank| placed(&two, 0..64, [rank, 2, 32])), [0, 1].map(socket));
        assert_eq!([0, 1, 2, 3].map(|rank| placed(&two, 0..64, [rank, 4, 16])), [0, 0, 1, 1].map(socket));
        assert_eq!(placed(&two, 12..20, [1, 2, 4]), Within(vec![16, 17, 18, 19]), "a scheduler's share");
        assert_eq!(placed(&two, 14..22, [0, 2, 4]), Anywhere, "one would get two cores, and the other six");
        assert_eq!(placed(&two, 0..64, [2, 3, 16]), Anywhere);
        Ok(())
    }

    #[test]
    fn a_node_with_more_threads_than_a_domain_has_cores_interleaves() -> io::Result<()> {
        let (two, four) = (machine(&[0, 1])?, machine(&[0, 2, 4, 70])?);
        let alone = |threads| placed(&two, 0..64, [0, 1, threads]);
        assert_eq!([64, 32, 16].map(alone), [Interleaved(vec![0, 1]), Interleaved(vec![0, 1]), Anywhere]);
        assert_eq!(
            placed(&two, 0..64, [0, 2, 64]),
            Interleaved(vec![0, 1]),
            "the job has pinned the threads"
        );
        assert_eq!(placed(&four, 0..128, [1, 2, 64]), Interleaved(vec![0, 2, 4, 70]));
        assert_eq!(placed(&two, 0..16, [0, 1, 64]), Anywhere, "it may use only one");
        assert_eq!(placed(&two, 0..65, [0, 1, 64]), Anywhere, "a processor's place is hidden");
        Ok(())
    }

    #[test]
    fn threads_that_start_later_are_placed_too() -> io::Result<()> {
        let first = rustix::thread::sched_getcpu();
        Within(vec![first]).apply()?;
        let allowed = std::thread::spawn(|| sched_getaffinity(None)).join().expect("it only asks")?;
        assert!(allowed.count() == 1 && allowed.is_set(first));

        // A container may forbid policies, and a kernel may lack them.
        let domain = topology::numa_node(Path::new(PROCESSORS), first).unwrap_or(0);
        match Interleaved(vec![domain]).apply() {
            Err(error) => {
                assert!(matches!(error.raw_os_error(), Some(libc::EPERM | libc::ENOSYS)), "{error}")
            }
            Ok(()) => {
                let maps = std::thread::spawn(|| std::fs::read_to_string("/proc/thread-self/numa_maps"));
                assert!(maps.join().expect("it only reads")?.contains(&format!("interleave:{domain}")));
            }
        }
        Ok(())
    }
}
