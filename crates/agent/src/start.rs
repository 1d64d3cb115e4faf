//! An agent's start: its options, its folder, its ports, and what it finds on its disk.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rustix::process::Resource;
use serde::{Deserialize, Serialize};
use stratum_base::timeouts::{LATE, RECONNECT};
use stratum_base::{BadInput, Rack, bad_input};
use stratum_cluster::assignment::{ASSIGNMENT_FILE, Assignment};
use stratum_cluster::disk::{self, Folder};
use stratum_cluster::etcd::{Identity, Participant, SUBMITTER};
use stratum_cluster::identity::Lineage;
use stratum_cluster::net::{
    Caller, Client, Contact, Interface, Reserved, Roster, Sender, Server, advertised_ip, host_in, ip_towards,
    own_ip, resolve,
};
use stratum_cluster::process::{
    CAP_BYTES, Clock, Keepalive, exit_on_panic, gather, host_name, limit_self, take_precedence,
};
use stratum_cluster::run_folder::RunFolder;
use stratum_job::{Network, Ports};
use stratum_protocol::store::{PULSE_FILE, Store};
use stratum_protocol::{Agent, Machine, Time};
use stratum_supply::TileCache;
use stratum_wire::{Credentials, Listener};

use crate::context::{AgentContext, INTERFACE_FILE, NAME_FILE, ROSTER_FILE, SUBMITTER_FILE};
use crate::discovery::Discovery;
use crate::hold::Hold;
use crate::leader::CoordinatorProcess;
use crate::nodes::Nodes;
use crate::notice::{Ending, SIGNALLED, read_spans};
use crate::outbox::Outbox;
use crate::{Input, Loop, serve};

/// How to run an agent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Options {
    /// `HOST:PORT` of `stratum train`, or of any agent of the run.
    pub join: String,
    /// The folder with the run's credentials.
    pub credentials: PathBuf,
    /// The machine's own folder.
    pub dir: PathBuf,
    /// A folder that other machines see, which also gets all that this one stores.
    pub mirror: Option<PathBuf>,
    /// The tiebreak in the ids of the one command that the agent works for, as under Slurm. Left out: it works for any.
    pub command: Option<u32>,
    /// A file by which the launcher says that the disk may be from an earlier stay. See `hold.rs`.
    pub hold: Option<PathBuf>,
    /// Left out: the name that the folder was last used under, or else the host's.
    pub name: Option<String>,
    /// The rack that the machine stands in.
    pub rack: Option<Rack>,
    /// The network that it trains on. Left out: the job's, or else the one by which `join` is reached.
    pub interface: Option<Network>,
    /// The host name or address by which others reach it. Left out: its address on that network.
    pub advertise: Option<String>,
    /// The agent's own port. Left out: the one that it last had, or else any.
    pub port: Option<u16>,
    /// The ports that the agent and its children may listen on. Left out: any.
    pub ports: Option<Ports>,
    /// How long the machine stays after SIGTERM. Left out: until its Slurm job's end, or else 30 s.
    pub notice: Option<Duration>,
    /// Whether a line on the supervisor's stdin is a notice of so many seconds.
    #[serde(skip)]
    pub notice_on_stdin: bool,
    /// Whether to exit once the submitter is done, instead of staying to serve copies and later orders.
    pub exit_when_done: bool,
    /// Whether the machine is emulated by the submitter, and so lives and dies with it.
    pub emulated: bool,
    /// The supervisor's reason why this build must not train the run on the disk. Its epochs may be nowhere else.
    pub refusal_to_train: Option<String>,
}

impl Options {
    /// Whether SIGTERM is a notice. An emulated machine goes only with its command.
    pub fn takes_notice(&self) -> bool {
        !self.emulated
    }

    /// The run's folder, if the mirror is in one, as under Slurm.
    pub(crate) fn run_folder(&self) -> Option<RunFolder> {
        Some(RunFolder(self.mirror.as_deref()?.ancestors().nth(2)?.into()))
    }
}

/// Runs an agent under its supervisor, to which it writes on stdout. A line on stdin has the seconds left of a notice.
pub fn run(options: Options, ending: Ending) -> Result<()> {
    exit_on_panic();
    // The supervisor's cap is not for the nodes, which may be larger.
    limit_self(Resource::Data, None)?;
    limit_self(Resource::As, Some(CAP_BYTES))?;
    let (input, inputs) = mpsc::channel();
    let (context, listener, coordinator_port) = settle(options, input.clone(), take_precedence())?;
    let (context, now) = (Arc::new(context), Time::ZERO);
    let mut state = Loop::new(now, &context, coordinator_port, &input);
    if !context.options.emulated {
        state.take(now, Input::Room(super::probe::room(&context)));
    }
    if let (false, Ok(mut assignment)) =
        (context.options.emulated, context.store.load::<Assignment>(ASSIGNMENT_FILE))
    {
        // An earlier release recorded none.
        assignment.subject.lineage = Lineage::of(&assignment.subject);
        assignment.spec.infer_returns(state.agent.commit_log());
        state.follow(now, Arc::new(assignment));
    }
    if !context.options.emulated {
        let context = context.clone();
        stratum_cluster::process::background("log", move || super::run_log::mark_unlogged_epochs(&context));
    }
    let from_stdin = input.clone();
    read_spans(move |span| _ = from_stdin.send(Input::Notice(span)));
    let deliver = move |message| drop(input.send(Input::Message(message)));
    let _server = Server::start(listener, deliver, move |query| serve::answer(&context, query));
    let (mut clock, mut has_told) = (Clock::default(), false);
    while !ending.must_stop() && state.turn(clock.now(), clock.take_gap())? {
        if ending.has_notice() && !std::mem::replace(&mut has_told, true) {
            println!("{SIGNALLED}");
        }
        gather(&inputs).into_iter().for_each(|input| state.take(clock.now(), input));
    }
    Ok(())
}

impl Loop {
    pub(crate) fn new(
        now: Time,
        context: &Arc<AgentContext>,
        coordinator_port: Reserved,
        input: &mpsc::Sender<Input>,
    ) -> Self {
        let caller = Caller { name: context.name.clone(), contact: context.contact };
        Self {
            sender: Sender::new(context.credentials.clone(), &caller),
            agent: Agent::new(now, context.name.clone(), context.contact.started, context.store.recover())
                .at(disk::location_of(&context.dir))
                .in_rack(context.options.rack),
            nodes: Nodes::new(context.clone(), input.clone(), context.node_niceness),
            coordinator: CoordinatorProcess::new(coordinator_port, input.clone()),
            planner: super::PlannerProcess::new(input.clone(), context.node_niceness),
            leader: None,
            renewed: (0, None),
            submitters: Default::default(),
            reported: None,
            hold: Hold::new(context.options.hold.clone()),
            discovery: Discovery::new(context.clone(), input.clone()),
            witness: Default::default(),
            run_log: Default::default(),
            backup: Default::default(),
            port_watch: Default::default(),
            large_packets: Default::default(),
            spare_tiles: Default::default(),
            rounds_due: now,
            room_due: None,
            etcd_bytes: 0,
            keepalive: Keepalive::default(),
            last_complaint: String::new(),
            inputs: input.clone(),
            context: context.clone(),
        }
    }
}

pub(crate) fn settle(
    options: Options,
    input: mpsc::Sender<Input>,
    node_niceness: i32,
) -> Result<(AgentContext, Listener, Reserved)> {
    stratum_base::private::check_not_planted(&options.credentials)?;
    let credentials = Credentials::load(&options.credentials)?;
    // A real machine's folder may serve one run after another, and their epochs must never mix.
    let dir = if options.emulated { options.dir.clone() } else { options.dir.join(credentials.id()) };
    options.run_folder().map_or(Ok(()), |folder| folder.check_may_mirror(&dir))?;
    let (store, folder_lock) = disk::machine_store(&options.dir, &dir, options.mirror.as_deref())?;
    let (name, stale_name) = choose_name(&options, &store)?;
    let mut roster: Roster = store.load(ROSTER_FILE).ok().filter(|_| !options.emulated).unwrap_or_default();
    let last_address = roster.contacts().get(&name).map(|contact| contact.address);
    let (join_address, ip) = find_addresses(&options, &store).map_err(|error| match last_address {
        // The names have served this run before, so the supervisor tries again until they resolve.
        Some(_) => anyhow!("{error:#}"),
        None => error,
    })?;
    let interface = Interface { ip, ports: options.ports.clone() };
    let listener = listen(&options, &interface, last_address, &credentials)?;
    let address = SocketAddr::new(interface.ip, listener.local_addr().port());
    let contact = Contact { rack: options.rack, ..Contact::new(address) };
    roster.meet(&name, contact);
    if !options.emulated {
        println!("machine {name} listens at {}, and joins {}", contact.address, options.join);
    }
    let me =
        Identity { name: name.clone(), contact, credentials: credentials.clone(), dir: dir.join("etcd") };
    let etcd = Participant::start(me, &interface, move || drop(input.send(Input::Etcd)))?;
    let coordinator_port = interface.reserve()?;
    etcd.state().coordinator = Some(coordinator_port.address);
    etcd.state().rack = options.rack;
    let context = AgentContext {
        etcd,
        fetcher: Client::with_timeout(credentials.clone(), RECONNECT),
        client: Client::new(credentials.clone()),
        outbox: Outbox::new(dir.join("outbox")),
        sources: Mutex::default(),
        tiles_held: Default::default(),
        checks: Default::default(),
        tile_cache: TileCache::new(name.as_str(), dir.join("dataset"), credentials.key_for("cached tiles")),
        roster: Mutex::new(roster),
        assignment: Mutex::default(),
        submitter: Mutex::new(store.load(SUBMITTER_FILE).ok()),
        turns: super::turns::Turns::new(),
        heartbeat: Mutex::default(),
        given: Mutex::default(),
        saving: Mutex::default(),
        usage: Mutex::default(),
        amendments: Mutex::default(),
        amending: Mutex::default(),
        backup: Mutex::default(),
        node_niceness,
        stale_name,
        is_ousted: false.into(),
        options,
        name,
        contact,
        interface,
        join_address,
        credentials,
        store,
        folder_lock,
        dir,
    };
    Ok((context, listener, coordinator_port))
}

/// The machine's name, and the folder's earlier one if that could not be replaced.
fn choose_name(options: &Options, store: &Store<Folder>) -> Result<(Machine, Option<Machine>)> {
    let remembered = store.load::<String>(NAME_FILE).ok();
    let name = options.name.clone().or(remembered.clone()).unwrap_or_else(host_name);
    if name.trim_matches('.').is_empty()
        || !name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_.".contains(letter))
    {
        bad_input!("\"{name}\" cannot name a machine; give --name only letters, digits, '-', '_' and '.'");
    }
    if name == SUBMITTER {
        bad_input!("\"{name}\" stands for `stratum train` itself; give the machine another --name");
    }
    let mut stale = None;
    if !options.emulated && remembered.as_ref() != Some(&name) {
        if let Some(other) = remembered.as_ref().filter(|_| is_in_use(store)) {
            bad_input!(
                "machine {other} is using {}, so the copies of the two would share one disk; give each agent a --dir \
                 on its host's own",
                store.0.root.display()
            );
        }
        // A disk that refuses this is reported as soon as the run needs it.
        stale = store.save(NAME_FILE, &name).err().and(remembered);
    }
    Ok((Machine::from(&*name), stale.as_deref().map(Machine::from)))
}

/// Whether another agent writes to the store. On some shared file systems, each host has locks of its own.
fn is_in_use(store: &Store<Folder>) -> bool {
    let pulse =
        || std::fs::File::open(store.0.path(PULSE_FILE)).and_then(|it| it.metadata()?.modified()).ok();
    let before = pulse();
    std::thread::sleep(LATE);
    pulse() != before
}

/// The address to join, and the machine's own.
fn find_addresses(options: &Options, store: &Store<Folder>) -> Result<(SocketAddr, IpAddr)> {
    let join_address = resolve(&options.join).map_err(|error| {
        BadInput(format!("cannot resolve --join {}: {error}; give HOST:PORT", options.join))
    })?;
    if let Some(host) = &options.advertise {
        return Ok((join_address, advertised_ip(host)?));
    }
    let interface = options.interface.clone().or_else(|| store.load(INTERFACE_FILE).ok());
    if interface.is_none() {
        ip_towards(join_address).with_context(|| format!("no route to {}", options.join))?;
    }
    match own_ip(interface.as_ref(), [host_in(&options.join).into()]) {
        Err(error) if interface != options.interface => bad_input!(
            "{error:#}. This agent keeps the job's `interface` from when it first joined, so only --interface changes that"
        ),
        ip => Ok((join_address, ip?)),
    }
}

/// Keeps the last port if it can, so that machines that all lose power find each other again unaided.
fn listen(
    options: &Options,
    interface: &Interface,
    last: Option<SocketAddr>,
    credentials: &Credentials,
) -> Result<Listener> {
    if let Some(port) = options.port {
        let socket = interface.listen(Some(port)).with_context(|| format!("cannot listen on port {port}"))?;
        return Ok(Listener::on(socket, credentials.clone())?);
    }
    let reclaimed = last.and_then(|address| interface.reclaim(address.port()).ok()?.take().ok());
    Ok(Listener::on(reclaimed.map_or_else(|| interface.listen(None), Ok)?, credentials.clone())?)
}
