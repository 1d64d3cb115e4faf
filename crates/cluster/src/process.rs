//! Child processes that cannot outlive their parent, threads, and a clock that skips its own pauses.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use rustix::process::{self as unix, Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions};
use serde::Serialize;
use stratum_base::timeouts::{HEARTBEAT, POLL};
use stratum_protocol::Location;
use stratum_protocol::Time;

/// Threads here only wait and parse, and an agent's hundreds of them count against its cap.
const STACK_BYTES: usize = 512 << 10;

/// The cap on each process of a machine that is no node. None of them holds more than pieces of a checkpoint.
pub const CAP_BYTES: u64 = 2_000_000_000;

/// How many lines of a child's stderr are kept, to explain its death.
const LAST_WORDS: usize = 4;

/// The running `stratum` binary.
pub fn executable() -> &'static Path {
    static PATH: LazyLock<PathBuf> =
        LazyLock::new(|| std::env::current_exe().unwrap_or_else(|_| "stratum".into()));
    &PATH
}

/// The running program itself, whatever an upgrade has since put at [`executable`].
pub const OWN_PROGRAM: &str = "/proc/self/exe";

/// A command for a child of this very build, so that an upgrade in place brings no other arithmetic into a run.
pub fn itself() -> Command {
    let identity = |path: &Path| std::fs::metadata(path).map(|it| (it.dev(), it.ino())).ok();
    let is_replaced = identity(OWN_PROGRAM.as_ref()).is_some_and(|own| Some(own) != identity(executable()));
    // Where the path will do, it gives the process its name.
    let mut command = Command::new(if is_replaced { OWN_PROGRAM.as_ref() } else { executable() });
    command.arg0(executable());
    command
}

/// Starts a thread. A process that cannot is beyond help, and is started again by its parent.
pub fn background<T: Send + 'static>(name: &str, work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    thread::Builder::new()
        .name(name.into())
        .stack_size(STACK_BYTES)
        .spawn(work)
        .expect("cannot start a thread")
}

/// What `work` gives, unless it takes longer than `patience`. It is then left behind.
pub fn within<T: Send + 'static>(patience: Duration, work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    let (sender, outcome) = mpsc::channel();
    background("within", move || sender.send(work()).is_ok());
    outcome.recv_timeout(patience).ok()
}

/// Makes a panic in any thread end the process, whose parent then starts a whole one.
pub fn exit_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(1);
    }));
}

/// Waits up to a [`POLL`] for input, and takes all that there is, so that a loop decides once for many inputs.
pub fn gather<T>(inputs: &Receiver<T>) -> Vec<T> {
    inputs.recv_timeout(POLL).into_iter().chain(inputs.try_iter().take(4096)).collect()
}

/// This host's own name.
pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Which host this is. Names and addresses cannot tell, as one host may have many and two the same.
pub fn location() -> Option<Location> {
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.replace('-', "");
    let network = std::fs::metadata("/proc/self/ns/net").map_or(0, |namespace| namespace.ino());
    Some(Location {
        kernel: u64::from_str_radix(boot_id.get(..16)?, 16).ok()?,
        network,
        server: None,
        server_name: None,
    })
}

/// The time since 1970.
pub fn unix_time() -> Duration {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

/// Sets the soft limit on a resource of this process, or lifts it as far as it goes.
pub fn limit_self(resource: Resource, soft: Option<u64>) -> io::Result<()> {
    let maximum = unix::getrlimit(resource).maximum;
    Ok(unix::setrlimit(resource, Rlimit { current: soft.into_iter().chain(maximum).min(), maximum })?)
}

/// Makes a command start under a hard cap on the memory that it can write to. Unlike a cap on address space, it
/// leaves out files that are mapped to be read, and ranges that are only reserved.
pub fn cap_data(command: &mut Command, cap_bytes: u64) {
    let most = unix::getrlimit(Resource::Data).maximum.into_iter().chain([cap_bytes]).min();
    let limit = Rlimit { current: most, maximum: most };
    // SAFETY: between fork and exec the closure makes one system call.
    unsafe { command.pre_exec(move || Ok(unix::setrlimit(Resource::Data, limit)?)) };
}

/// Gives freed memory back to the kernel, now and from here on.
///
/// A process that plans has an arena of glibc's for each thread. As threads come and go, every arena would in time
/// keep as much as the hungriest of them had used.
pub fn give_back_memory() {
    // SAFETY: both take the allocator's own locks, and touch no memory that is in use.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, 128 << 10);
        libc::malloc_trim(0);
    }
}

/// Asks for this process to run before others on a saturated machine, which takes privileges. Its later
/// threads and its children inherit that. Returns the niceness for nodes, which in any case come after it.
pub fn take_precedence() -> i32 {
    let usual = unix::getpriority_process(None).unwrap_or(0);
    if unix::setpriority_process(None, usual - 10).is_ok() { usual } else { usual + 5 }
}

/// Makes a command start with this niceness, or with its parent's if a `renice` has taken that beyond it.
pub fn be_nice(command: &mut Command, niceness: i32) {
    // SAFETY: between fork and exec the closure makes one system call.
    unsafe { command.pre_exec(move || unix::setpriority_process(None, niceness).or(Ok(()))) };
}

/// Asks for SIGTERM when the thread that started this process ends.
pub fn end_with_parent() {
    let _ = unix::set_parent_process_death_signal(Some(Signal::TERM));
}

/// The protocol's clock, which skips pauses, driven by this machine's.
#[derive(Debug)]
pub struct Clock {
    origin: Instant,
    lived: stratum_protocol::Clock,
}

impl Default for Clock {
    /// Starts at zero.
    fn default() -> Self {
        Self { origin: Instant::now(), lived: stratum_protocol::Clock::new(Duration::ZERO) }
    }
}

impl Clock {
    /// Must be read more than once a second.
    pub fn now(&mut self) -> Time {
        self.lived.read(self.origin.elapsed())
    }

    /// See [`stratum_protocol::Clock::take_gap`].
    pub fn take_gap(&mut self) -> Duration {
        self.lived.take_gap()
    }
}

/// What a child has done.
#[derive(Debug)]
pub enum Output {
    /// It wrote this line to stdout.
    Line(String),
    /// It has ended.
    Exit(Exit),
}

/// How a child ended.
#[derive(Debug)]
pub struct Exit {
    /// Its exit code, if it chose one.
    pub code: Option<i32>,
    /// Whether something else killed it.
    pub killed: bool,
    /// For the user, with its last words.
    pub how: String,
}

/// A child. It is killed when this is dropped, and when the thread that started it ends, however that happens.
#[derive(Debug)]
pub struct Process {
    child: Option<Child>,
    pid: u32,
    stdin: Sender<String>,
}

impl Process {
    /// Starts `command` under a hard cap on its address space, or with none.
    pub fn spawn(
        mut command: Command,
        cap_bytes: Option<u64>,
        mut on: impl FnMut(Output) + Send + 'static,
    ) -> io::Result<Self> {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        // glibc reserves 64 MB of address space for each further arena, which a cap counts.
        command.env("MALLOC_ARENA_MAX", "1");
        // Left to itself, it raises this to the largest block that has been freed, and keeps such blocks from then on.
        confine(command.env("MALLOC_MMAP_THRESHOLD_", (128 << 10).to_string()), cap_bytes);
        let mut child = command.spawn()?;
        let pipes = child.stdin.take().zip(child.stdout.take()).zip(child.stderr.take());
        let ((mut stdin, stdout), stderr) = pipes.expect("all three are piped");
        let (pid, (sender, lines)) = (Pid::from_child(&child), mpsc::channel::<String>());
        background("stdin", move || lines.iter().try_for_each(|line| stdin.write_all(line.as_bytes())));
        let last_words = background("stderr", move || last_lines(stderr));
        background("stdout", move || {
            BufReader::new(stdout).lines().map_while(Result::ok).for_each(|line| on(Output::Line(line)));
            on(Output::Exit(await_exit(pid, &last_words.join().unwrap_or_default())));
        });
        Ok(Self { pid: child.id(), child: Some(child), stdin: sender })
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Writes a line of JSON to its stdin, without waiting for it to read.
    pub fn tell(&self, message: &impl Serialize) {
        let _ = self.stdin.send(serde_json::to_string(message).expect("messages are plain data") + "\n");
    }

    /// Kills it, and waits until it is gone.
    pub fn end(mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = (child.kill(), child.wait());
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill();
            background("reaper", move || child.wait());
        }
    }
}

/// Slurm and systemd signal every process of a machine. This child goes on, until it dies with its parent.
pub fn ignore_sigterm(command: &mut Command) {
    // SAFETY: `signal` may be called between `fork` and `exec`, and this installs no handler.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGTERM, libc::SIG_IGN);
            Ok(())
        })
    };
}

fn confine(command: &mut Command, cap_bytes: Option<u64>) {
    let parent = unix::getpid();
    let most = unix::getrlimit(Resource::As).maximum.into_iter().chain(cap_bytes).min();
    let before_exec = move || {
        unix::set_parent_process_death_signal(Some(Signal::KILL))?;
        if unix::getppid() != Some(parent) {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        Ok(unix::setrlimit(Resource::As, Rlimit { current: most, maximum: most })?)
    };
    // SAFETY: between fork and exec the closure makes three system calls, and neither locks nor allocates.
    unsafe { command.pre_exec(before_exec) };
}

fn last_lines(stream: impl Read) -> String {
    let mut last = VecDeque::new();
    let lines = BufReader::new(stream).lines().map_while(Result::ok);
    // A backtrace's lines are indented, and would push out the message above them.
    for line in lines.filter(|line| line.starts_with(|first: char| !first.is_whitespace())) {
        last.push_back(line);
        last.drain(..last.len().saturating_sub(LAST_WORDS));
    }
    last.make_contiguous().join(" ")
}

/// Waits without reaping, so that the pid stays ours until the [`Process`] goes.
fn await_exit(pid: Pid, last_words: &str) -> Exit {
    let status = unix::waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).ok().flatten();
    let code = status.as_ref().and_then(|status| status.exit_status());
    let signal = status.as_ref().and_then(|status| status.terminating_signal());
    let own_doing = [libc::SIGABRT, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL];
    let killed = code.is_none() && !signal.is_some_and(|signal| own_doing.contains(&signal));
    let how = match (code, signal) {
        (Some(code), _) => format!("exited with code {code}"),
        (_, Some(signal)) => format!("was killed by signal {signal}"),
        _ => "ended".into(),
    };
    let how = if killed || last_words.is_empty() { how } else { format!("{how}: {last_words}") };
    Exit { code, killed, how }
}

/// Tells the parent that this process's main loop still turns.
#[derive(Debug, Default)]
pub struct Keepalive(Time);

impl Keepalive {
    /// Writes a line to stdout if one is due: the seconds for which the parent should wait for the next.
    pub fn beat(&mut self, now: Time, patience: Duration) -> io::Result<()> {
        if now >= self.0 {
            self.0 = now + HEARTBEAT;
            writeln!(io::stdout(), "{}", patience.as_secs())?;
        }
        Ok(())
    }
}
