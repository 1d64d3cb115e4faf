//! Network file systems. Each host numbers its mounts by itself, so only the name of what is mounted shows that two are one.

use std::net::IpAddr;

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
    /// The one that is mounted as `device`, unless that is the host's own.
    pub fn on(device: u64) -> Option<Self> {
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
}
