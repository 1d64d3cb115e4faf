//! A file system that keeps no more than POSIX promises: after a loss of power, any unsynced change may be gone.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::rc::Rc;

use fastrand::Rng;
use stratum_protocol::store::{Disk, LOCAL_FOLDER};

#[derive(Clone, Debug)]
enum Content {
    File(Rc<Vec<u8>>),
    Folder(BTreeMap<Rc<str>, usize>),
}

#[derive(Clone, Debug)]
struct Inode {
    cached: Content,
    synced: Content,
}

#[derive(Clone, Debug)]
pub struct State {
    /// The root is the first.
    inodes: Vec<Inode>,
    pub full: bool,
    pub fails_reads: bool,
    /// Whether it has room for all but local shards.
    pub refuses_local_shards: bool,
    /// The files that give errors of reading until they are replaced.
    bad_sectors: Vec<usize>,
    /// The power fails after this many more changes, and all later ones fail.
    pub fuse: Option<u32>,
    pub skips_shard_syncs: bool,
    /// Whether reads see only what is synced.
    reads_platter: bool,
}

#[derive(Clone, Debug)]
pub struct SimulatedDisk(pub RefCell<State>);

impl SimulatedDisk {
    pub fn new(skips_shard_syncs: bool) -> Self {
        let root = Content::Folder(BTreeMap::new());
        let inodes = vec![Inode { cached: root.clone(), synced: root }];
        Self(RefCell::new(State {
            inodes,
            full: false,
            fails_reads: false,
            refuses_local_shards: false,
            bad_sectors: Vec::new(),
            fuse: None,
            skips_shard_syncs,
            reads_platter: false,
        }))
    }

    /// Each file and folder keeps all of its unsynced changes or none, and a file may be torn instead.
    pub fn lose_power(&self, rng: &mut Rng) {
        let state = &mut *self.0.borrow_mut();
        state.fuse = None;
        for inode in &mut state.inodes {
            inode.cached = match (&inode.cached, &inode.synced, rng.u8(..4)) {
                (cached, _, 0) => cached.clone(),
                (Content::File(new), Content::File(old), 1) if new.len() > old.len() => {
                    Content::File(Rc::new(new[..rng.usize(old.len()..new.len())].to_vec()))
                }
                (_, synced, _) => synced.clone(),
            };
            inode.synced = inode.cached.clone();
        }
    }

    /// Runs `look`, whose reads see the least that a loss of power now could leave.
    pub fn at_worst<T>(&self, look: impl FnOnce() -> T) -> T {
        self.0.borrow_mut().reads_platter = true;
        let seen = look();
        self.0.borrow_mut().reads_platter = false;
        seen
    }

    /// Makes a file unreadable for good.
    pub fn scratch(&self, path: &str) {
        let state = &mut *self.0.borrow_mut();
        state.bad_sectors.extend(state.find(path));
    }

    /// Flips one bit of one file.
    pub fn rot(&self, rng: &mut Rng) {
        let state = &mut *self.0.borrow_mut();
        let mut at = 0;
        while let Content::Folder(entries) = &state.inodes[at].cached {
            let Some(&next) = rng.choice(entries.values()) else { return };
            at = next;
        }
        let inode = &mut state.inodes[at];
        let place = rng.usize(..);
        for content in [&mut inode.cached, &mut inode.synced] {
            if let Content::File(bytes) = content
                && let Some(index) = place.checked_rem(bytes.len())
            {
                Rc::make_mut(bytes)[index] ^= 1;
            }
        }
    }

    fn change(&self) -> io::Result<std::cell::RefMut<'_, State>> {
        let mut state = self.0.borrow_mut();
        if let Some(fuse) = &mut state.fuse {
            *fuse = fuse.checked_sub(1).ok_or(ErrorKind::BrokenPipe)?;
        }
        Ok(state)
    }
}

impl State {
    fn find(&self, path: &str) -> io::Result<usize> {
        path.split('/').filter(|name| !name.is_empty()).try_fold(0, |at, name| match self.content(at) {
            Content::Folder(entries) => entries.get(name).copied().ok_or(ErrorKind::NotFound.into()),
            Content::File(_) => Err(ErrorKind::NotADirectory.into()),
        })
    }

    fn content(&self, at: usize) -> &Content {
        if self.reads_platter { &self.inodes[at].synced } else { &self.inodes[at].cached }
    }

    fn check_readable(&self, path: &str) -> io::Result<()> {
        let fails = (self.fails_reads && !self.reads_platter && path.contains("epochs"))
            || (!self.bad_sectors.is_empty()
                && self.find(path).is_ok_and(|at| self.bad_sectors.contains(&at)));
        if fails { Err(io::Error::other("input/output error")) } else { Ok(()) }
    }

    fn read(&self, path: &str) -> io::Result<Vec<u8>> {
        self.check_readable(path)?;
        match self.content(self.find(path)?) {
            Content::File(bytes) => Ok(bytes.to_vec()),
            Content::Folder(_) => Err(ErrorKind::IsADirectory.into()),
        }
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        self.check_readable(path)?;
        match self.content(self.find(path)?) {
            Content::Folder(entries) => Ok(entries.keys().map(|name| name.to_string()).collect()),
            Content::File(_) => Err(ErrorKind::NotADirectory.into()),
        }
    }

    /// Points a name at an inode, or at none.
    fn link(&mut self, path: &str, inode: Option<usize>) -> io::Result<()> {
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        let parent = self.find(parent)?;
        let Content::Folder(entries) = &mut self.inodes[parent].cached else {
            return Err(ErrorKind::NotADirectory.into());
        };
        match inode {
            Some(inode) => entries.insert(name.into(), inode),
            None => entries.remove(name),
        };
        Ok(())
    }

    fn find_or_create(&mut self, path: &str, empty: Content) -> io::Result<usize> {
        self.find(path).or_else(|_| {
            self.inodes.push(Inode { cached: empty.clone(), synced: empty });
            self.link(path, Some(self.inodes.len() - 1)).map(|()| self.inodes.len() - 1)
        })
    }

    /// A full disk takes half of the bytes before it refuses.
    fn fill(&mut self, at: usize, mut kept: Vec<u8>, bytes: &[u8]) -> io::Result<()> {
        kept.extend(&bytes[..if self.full { bytes.len() / 2 } else { bytes.len() }]);
        self.inodes[at].cached = Content::File(Rc::new(kept));
        if self.full { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl Disk for SimulatedDisk {
    fn read_part(&self, path: &str, offset: u64, most_bytes: usize) -> io::Result<Vec<u8>> {
        let bytes = self.0.borrow().read(path)?;
        let rest = bytes.get(offset as usize..).unwrap_or_default();
        Ok(rest[..most_bytes.min(rest.len())].to_vec())
    }

    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.change()?;
        if state.refuses_local_shards && (path.starts_with(LOCAL_FOLDER) || path == "probe") {
            return Err(ErrorKind::StorageFull.into());
        }
        let at = state.find_or_create(path, Content::File(Rc::default()))?;
        state.fill(at, Vec::new(), bytes)
    }

    fn append(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.change()?;
        let (at, kept) = (state.find(path)?, state.read(path)?);
        state.fill(at, kept, bytes)
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        let mut state = self.change()?;
        let at = state.find(path)?;
        if !(state.skips_shard_syncs && path.ends_with(".safetensors")) {
            state.inodes[at].synced = state.inodes[at].cached.clone();
        }
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.change()?;
        let at = state.find(from)?;
        state.link(to, Some(at))?;
        state.link(from, None)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.change()?.link(path, None).or(Ok(()))
    }

    fn create_folder(&self, path: &str) -> io::Result<()> {
        self.change()?.find_or_create(path, Content::Folder(BTreeMap::new())).map(drop)
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        self.0.borrow().list(path)
    }
}

#[test]
fn a_copy_leaves_its_place_in_one_step_also_after_a_start() -> io::Result<()> {
    let store = stratum_protocol::store::Store(SimulatedDisk::new(false));
    store.keep_shard(1, b"shard", "w")?;
    store.recover();
    store.discard(1)?;
    // It can have moved only through this folder, which a start removes.
    assert!(store.0.list("incoming")?.is_empty() && store.list()?.is_empty());
    Ok(())
}
