//! Network file systems. Each host numbers its mounts by itself, so only the name of what is mounted shows that two are
//! one, or a mark that both can see.

use std::io::{self, Read};
use std::net::IpAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use stratum_base::{input, private};

/// Says under which address and path an agent first saw the export that it lies on.
const MARK: &str = ".stratum-disk";
const MOST_MARK_BYTES: u64 = 100;

/// Kinds that are shared between hosts, and whose mounts are named without a server.
const CLUSTERED: [&str; 2] = ["gpfs", "beegfs"];

/// What a file server offers, as hashes of names that are the same on every host.
#[derive(Debug, PartialEq)]
pub struct Export {
    /// The address that this host has connected to.
    pub server: u64,
    /// What it calls the server.
    pub name: u64,
    pub path: u64,
}

impl Export {
    /// The one that `folder` is on, or will be. Hosts that mount it in other ways agree on all but its name, once one
    /// has [marked](Self::mark) it.
    pub fn of(folder: &Path) -> Option<Self> {
        let (own, home) = Self::with_home(folder)?;
        let (server, path) = read_mark(&home).unwrap_or((own.server, own.path));
        Some(Self { server, path, ..own })
    }

    /// Leaves a mark for all of the user's folders on the export of `folder`, unless there is one or that fails.
    pub fn mark(folder: &Path) {
        if let Some((own, home)) = Self::with_home(folder) {
            _ = own.write_mark(&home);
        }
    }

    /// The export as it is mounted here, and the outermost folder on it that the owner of `folder` has around that.
    fn with_home(folder: &Path) -> Option<(Self, PathBuf)> {
        let folder = folder.ancestors().find_map(|it| it.canonicalize().ok())?;
        let own = folder.metadata().ok()?;
        let is_alike =
            |it: &&Path| it.metadata().is_ok_and(|it| (it.dev(), it.uid()) == (own.dev(), own.uid()));
        Some((Self::on(own.dev())?, folder.ancestors().take_while(is_alike).last()?.into()))
    }

    fn write_mark(&self, home: &Path) -> io::Result<()> {
        if !home.join(MARK).try_exists()? {
            let draft = private::draft_in(home)?;
            // By its inode, a mark that was copied to another server is void.
            serde_json::to_writer(&draft, &[draft.as_file().metadata()?.ino(), self.server, self.path])?;
            draft.as_file().sync_all()?;
            draft.persist_noclobber(home.join(MARK))?;
        }
        Ok(())
    }

    /// The one that is mounted as `device`, unless that is the host's own.
    fn on(device: u64) -> Option<Self> {
        let mounts = std::fs::read("/proc/self/mountinfo").ok()?;
        let number = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
        Self::among(&String::from_utf8_lossy(&mounts), &number)
    }

    fn among(mounts: &str, number: &str) -> Option<Self> {
        let mount = mounts.lines().find(|line| line.split(' ').nth(2) == Some(number))?;
        let mut fields = mount.split_once(" - ")?.1.split(' ');
        let (kind, source, options) = (fields.next()?, fields.next()?, fields.next()?);
        let (name, path) = match source.strip_prefix("//") {
            Some(share) => share.split_once('/')?,
            None if CLUSTERED.contains(&kind) => (source, ""),
            None => source.split_once(":/").filter(|(name, _)| !name.contains('/'))?,
        };
        // Hosts may call one server by different names.
        let server = options.split(',').find_map(|option| option.strip_prefix("addr=")).unwrap_or(name);
        // Each host has a loopback of its own, and what is behind that cannot be seen.
        if server == "localhost" || server.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback()) {
            return None;
        }
        let hash = |text: &str| {
            text.bytes().fold(0_u64, |sum, byte| sum.wrapping_mul(257).wrapping_add(byte.into()))
        };
        Some(Self { server: hash(server), name: hash(name), path: hash(path.trim_end_matches('/')) })
    }
}

fn read_mark(home: &Path) -> Option<(u64, u64)> {
    let file = input::open_plain(&home.join(MARK)).ok()?;
    let (found, owner) = (file.metadata().ok()?, home.metadata().ok()?.uid());
    let [inode, server, path]: [u64; 3] = serde_json::from_reader(file.take(MOST_MARK_BYTES)).ok()?;
    ((found.ino(), found.uid()) == (inode, owner)).then_some((server, path))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOUNTS: &str = "\
21 1 8:1 / / rw shared:1 - ext4 /dev/disk/by-path/pci-0000:00:1f.2 rw
22 21 0:40 / /pool rw - bcachefs /dev/sdb:/dev/sdc rw
23 21 0:41 / /tmp rw - tmpfs tmpfs rw
24 21 0:50 / /home rw shared:2 - nfs4 filer:/home rw,vers=4.2,clientaddr=10.0.0.7,addr=10.0.0.1
25 21 0:51 / /mnt/a\\040b rw - nfs filer.site:/home/ rw,vers=3,mountaddr=10.0.0.9,addr=10.0.0.1
26 21 0:52 / /scratch rw - nfs4 filer:/scratch rw,addr=10.0.0.1
27 21 0:53 / /other rw - nfs4 second:/home rw,addr=10.0.0.2
28 21 0:54 / /windows rw - cifs //filer/share rw,addr=10.0.0.1
29 21 0:55 / /lustre rw - lustre 10.0.0.3@tcp:/fs rw
30 21 0:56 / /gpfs rw - gpfs fs0 rw
31 21 0:57 / /tunnel rw - nfs4 127.0.0.1:/ rw,port=20049,addr=127.0.0.1";

    #[test]
    fn mounts_are_one_if_their_server_and_path_are() {
        let on = |number| Export::among(MOUNTS, number);
        assert!(["8:1", "0:40", "0:41", "0:5", "0:57"].iter().all(|number| on(number).is_none()));
        let [home, again, scratch, other, share, lustre, gpfs] =
            ["0:50", "0:51", "0:52", "0:53", "0:54", "0:55", "0:56"].map(|number| on(number).unwrap());
        assert_eq!((home.server, home.path), (again.server, again.path));
        assert!([scratch, share].iter().all(|it| it.server == home.server && it.path != home.path));
        assert!([other, lustre, gpfs].iter().all(|it| it.server != home.server));
    }

    #[test]
    fn the_first_mark_stands_and_a_copy_of_it_is_void() -> io::Result<()> {
        let [one, other] = [tempfile::tempdir()?, tempfile::tempdir()?];
        for server in [1, 2] {
            Export { server, name: 0, path: 7 }.write_mark(one.path())?;
        }
        std::fs::copy(one.path().join(MARK), other.path().join(MARK))?;
        assert_eq!([one, other].map(|it| read_mark(it.path())), [Some((1, 7)), None]);
        Ok(())
    }
}
