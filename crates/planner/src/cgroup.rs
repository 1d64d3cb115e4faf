//! The memory that a container or a scheduler's job has left.

use std::path::Path;

/// The names of a group's files in one version of cgroups.
struct Version {
    folder: &'static str,
    /// Above `memory.high` the kernel slows a group almost to a stop, so that is a limit too.
    limits: &'static [&'static str],
    usage: &'static str,
    /// The lines of `memory.stat` for the part of the usage that the kernel drops when it needs room.
    caches: &'static [&'static str],
}

const V1: Version = Version {
    folder: "memory",
    limits: &["memory.limit_in_bytes"],
    usage: "memory.usage_in_bytes",
    caches: &["total_active_file", "total_inactive_file"],
};

const V2: Version = Version {
    folder: "",
    limits: &["memory.max", "memory.high"],
    usage: "memory.current",
    caches: &["active_file", "inactive_file", "slab_reclaimable"],
};

/// How much more this process's cgroups let it have, if any has a limit.
pub(crate) fn free_bytes() -> Option<u64> {
    least_of_own(Version::free_bytes)
}

/// The least of their limits, whatever is in use.
pub(crate) fn limit_bytes() -> Option<u64> {
    least_of_own(Version::limit_bytes)
}

/// One of the figures of the group in a folder.
type Figure = fn(&Version, &Path) -> Option<u64>;

fn least_of_own(figure: Figure) -> Option<u64> {
    least(figure, Path::new("/sys/fs/cgroup"), &std::fs::read_to_string("/proc/self/cgroup").ok()?)
}

/// The least from our own group up. A container's limit is at the root, but Slurm's is on the job's group.
fn least(figure: Figure, mount: &Path, membership: &str) -> Option<u64> {
    let own_groups =
        membership.lines().filter_map(|line| match line.split_once(':')?.1.split_once(":/")? {
            ("", group) => Some((&V2, group)),
            (controllers, group) => controllers.split(',').any(|it| it == "memory").then_some((&V1, group)),
        });
    let figures = own_groups.flat_map(|(version, group)| {
        Path::new(group).ancestors().filter_map(|it| figure(version, &mount.join(version.folder).join(it)))
    });
    figures.min()
}

impl Version {
    fn limit_bytes(&self, group: &Path) -> Option<u64> {
        self.limits.iter().filter_map(|name| number_in(&group.join(name))).min()
    }

    fn free_bytes(&self, group: &Path) -> Option<u64> {
        let (limit, used) = (self.limit_bytes(group)?, number_in(&group.join(self.usage)).unwrap_or(0));
        let stat = std::fs::read_to_string(group.join("memory.stat")).unwrap_or_default();
        let caches =
            stat.lines().filter_map(|it| it.split_once(' ')).filter(|it| self.caches.contains(&it.0));
        let cached: u64 = caches.filter_map(|(_, bytes)| bytes.parse::<u64>().ok()).sum();
        Some(limit.saturating_sub(used.saturating_sub(cached)))
    }
}

fn number_in(file: &Path) -> Option<u64> {
    std::fs::read_to_string(file).ok()?.trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn free_with(files: &[(&str, &str)], membership: &str) -> Option<u64> {
        let mount = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let file = mount.path().join(name);
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, text).unwrap();
        }
        least(Version::free_bytes, mount.path(), membership)
    }

    #[test]
    fn a_limit_on_any_enclosing_cgroup_counts() {
        let limits = [
            ("slurm/job_7/memory.max", "4000\n"),
            ("slurm/job_7/step_0/memory.max", "max\n"),
            ("memory/job_8/memory.limit_in_bytes", "3000\n"),
        ];
        assert_eq!(free_with(&limits, "0::/slurm/job_7/step_0\n"), Some(4000));
        assert_eq!(free_with(&limits, "5:cpu:/\n4:memory:/job_8/task\n"), Some(3000));
        assert_eq!(free_with(&limits, "0::/user\n"), None);
    }

    #[test]
    fn what_others_use_of_a_wider_limit_is_not_free_but_cached_files_are() {
        let files = [
            ("pod/memory.high", "9000\n"),
            ("pod/memory.max", "20000\n"),
            ("pod/memory.current", "8500\n"),
            ("pod/memory.stat", "anon 5000\nfile 3500\nshmem 2000\nactive_file 500\ninactive_file 1000\n"),
            ("pod/ours/memory.max", "4000\n"),
            ("memory/memory.limit_in_bytes", "3000\n"),
            ("memory/memory.usage_in_bytes", "2900\n"),
            ("memory/memory.stat", "inactive_file 1\ntotal_inactive_file 400\n"),
        ];
        assert_eq!(free_with(&files, "0::/pod/ours\n"), Some(2000));
        assert_eq!(free_with(&files, "4:cpu,memory:/docker/1\n"), Some(500));
        assert_eq!(free_with(&[("memory.high", "10"), ("memory.current", "11")], "0::/\n"), Some(0));
    }
}
