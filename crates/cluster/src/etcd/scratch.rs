//! A working folder in memory that only one process has, so that etcd never waits for a disk.
//!
//! It is a tmpfs that is mounted nowhere. The kernel frees it when the process ends, however that happens.

use std::ffi::CStr;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::fs::{Mode, OFlags, open};
use rustix::io::{Result, write};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};
use rustix::process::{fchdir, getegid, geteuid};
use rustix::thread::{UnshareFlags, unshare_unsafe};

/// Makes a command start in such a folder. Where the kernel allows none, it starts where it would have.
pub fn work_in_memory(command: &mut Command) {
    // A filter on system calls may answer these with death.
    // SAFETY: this only asks whether there is one.
    if unsafe { libc::prctl(libc::PR_GET_SECCOMP) } > 0 {
        return;
    }
    // The folder has no other path, and etcd asks for one.
    command.env("PWD", "/proc/self/cwd");
    let before_exec = || {
        let _ = enter_tmpfs().or_else(|_| enter_user_namespace().and_then(|()| enter_tmpfs()));
        Ok(())
    };
    // SAFETY: between fork and exec the closure makes only system calls, and neither locks nor allocates.
    unsafe { command.pre_exec(before_exec) };
}

fn enter_tmpfs() -> Result<()> {
    let tmpfs = mount::fsopen(c"tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    mount::fsconfig_create(&tmpfs)?;
    fchdir(mount::fsmount(&tmpfs, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}

/// An ordinary user may make a tmpfs only in a namespace of its own, in which it stays who it is.
fn enter_user_namespace() -> Result<()> {
    let maps = [(c"/proc/self/uid_map", geteuid().as_raw()), (c"/proc/self/gid_map", getegid().as_raw())];
    let set = |path: &CStr, text: &[u8]| write(open(path, OFlags::WRONLY, Mode::empty())?, text).map(drop);
    // SAFETY: the table of descriptors is not among what is unshared.
    unsafe { unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS) }?;
    set(c"/proc/self/setgroups", b"deny")?;
    maps.into_iter().try_for_each(|(path, id)| {
        let mut line = [b' '; 32];
        let _ = write!(&mut line[..], "{id} {id} 1");
        set(path, &line)
    })
}

#[test]
fn files_go_with_the_process_for_root_and_for_an_ordinary_user() -> anyhow::Result<()> {
    const NOBODY: u32 = 65534;
    if std::fs::read_to_string("/proc/self/status")?.contains("Seccomp:\t2") {
        return Ok(());
    }
    let folder = tempfile::tempdir()?;
    let may_mount = |user: Option<u32>| {
        let mut unshare = Command::new("unshare");
        user.map(|user| unshare.uid(user).gid(user));
        unshare
            .args(["-rm", "mount", "-t", "tmpfs", "tmpfs", "/tmp"])
            .output()
            .is_ok_and(|o| o.status.success())
    };
    for user in [None, Some(NOBODY)].into_iter().filter(|&user| may_mount(user)) {
        let mut command = Command::new("sh");
        command.args(["-c", "mkdir data && echo kept > data/file && cat data/file"]).current_dir(&folder);
        if let Some(user) = user {
            // A change of user leaves the process's own files in /proc to root until the next exec.
            let own_them =
                || Ok(rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::Dumpable)?);
            // SAFETY: one system call.
            unsafe { command.uid(user).gid(user).current_dir("/").pre_exec(own_them) };
        }
        work_in_memory(&mut command);
        assert_eq!(command.output()?.stdout, b"kept\n");
        assert_eq!(folder.path().read_dir()?.count(), 0);
    }
    Ok(())
}
