//! A worker's session with the leader. Whenever that ends, the worker asks for a new invitation.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, anyhow, bail, ensure};
use stratum_base::timeouts::{HANDSHAKE, HEARTBEAT, PROMPT, SILENCE};
use stratum_base::{lock, say, warn};
use stratum_cluster::process::background;
use stratum_graph::{
    BegunAnew, CheckCurrent, Ended, FolderStore, Meeting, Sharing, Store, TASKS_FOLDER, TaskStore,
    WAIT_FOR_LEADER,
};
use stratum_wire::Link;

use crate::Wire;
use crate::disk::Disk;
use crate::meeting::{Application, Invitation, pause_since};
use crate::member::{Handle, Member};
use crate::messages::{Answer, End, Request, Roster, unexpected};
use crate::view::View;

/// The wait for a leader.
struct Search {
    meeting: Meeting,
    check_current: CheckCurrent,
    view: Arc<View>,
    since: Instant,
    /// The last thing that went wrong.
    obstacle: Option<anyhow::Error>,
}

pub(crate) fn start(wire: &Wire, meeting: Meeting, check_current: CheckCurrent) -> Result<Handle> {
    let own = FolderStore::new(&meeting.scratch, Sharing::Alone);
    let earlier = own.list(TASKS_FOLDER)?.into_iter().map(|name| format!("{TASKS_FOLDER}/{name}"));
    earlier.filter(|it| *it != meeting.folder).try_for_each(|it| own.remove(&it))?;
    let (view, disk) = (View::new([0; 4].into(), &wire.interrupted), Disk::open(&meeting)?);
    let mut search =
        Search { meeting, check_current, view: view.clone(), since: Instant::now(), obstacle: None };
    let invitation = search.invitation()?;
    let credentials = invitation.credentials(&search.meeting.scratch, &search.meeting.folder)?;
    let listener = wire.listen(invitation.ips[0], &credentials)?;
    let port = listener.local_addr().port();
    let handle = Member::start(view, (listener, credentials), disk, None);
    let member = handle.member();
    background("session", move || {
        let mut next = Ok(invitation);
        while let Ok(invitation) = next {
            match join(&member, &invitation, port) {
                Ok(link) => {
                    _ = keep_session(&member, &link);
                    member.view.reset(Roster::default());
                    // The leader waits for the link to close, and may then have this process killed.
                    if member.view.is_needless() {
                        _ = member.forget(&search.meeting.folder);
                    }
                    (search.since, search.obstacle) = (Instant::now(), None);
                    if !member.view.is_over() {
                        say("this worker has lost its leader, and waits two minutes for it");
                    }
                }
                Err(error) => {
                    warn(format_args!("cannot yet join the import: {error:#}"));
                    search.obstacle = Some(error);
                    std::thread::sleep(HEARTBEAT);
                }
            }
            next = search.invitation();
        }
    });
    Ok(handle)
}

impl Search {
    /// Fails once the attempt has ended for this worker, which the view then says too.
    fn invitation(&mut self) -> Result<Invitation> {
        let mut application = None;
        loop {
            self.view.check()?;
            let mut look = || {
                (self.check_current)()?;
                let mut made = application.take().map_or_else(|| Application::make(&self.meeting), Ok)?;
                made.answer().inspect(|_| application = Some(made))
            };
            let is_late = self.since.elapsed() > WAIT_FOR_LEADER;
            match look() {
                Ok(Some(invitation)) if !is_late => return Ok(invitation),
                Err(error) if error.is::<Ended>() => self.view.end(End::Ended),
                Err(error) if error.is::<BegunAnew>() => self.view.end(End::BegunAnew),
                _ if is_late => self.view.end(End::Failed(match &self.obstacle {
                    Some(error) => format!("cannot join the import: {error:#}"),
                    None => "the import's leader has not answered for two minutes; run its command with --share again, \
                             and then this one"
                        .into(),
                })),
                Ok(_) => pause_since(self.since),
                Err(error) => {
                    self.obstacle = Some(error);
                    pause_since(self.since);
                }
            }
        }
    }
}

fn join(member: &Member, invitation: &Invitation, port: u16) -> Result<Link> {
    let (routes, mut failures) = (invitation.routes(), Vec::new());
    ensure!(
        !routes.is_empty(),
        "the leader is on another host, and listens only on loopback; give it --interface or --advertise"
    );
    for ip in routes {
        let address = SocketAddr::new(ip, invitation.port);
        match Link::connect(address, &member.links.credentials, b"", PROMPT) {
            Ok(link) => {
                *lock(&member.view.leader_ip) = ip;
                link.set_timeout(HANDSHAKE);
                return match (Request::Join { id: member.view.own, port, outputs: member.disk.list() })
                    .ask(&link)?
                {
                    Answer::Refused(why) => Err(anyhow!(why)),
                    _ => Ok(link),
                };
            }
            Err(error) => failures.push(format!("{address} ({error})")),
        }
    }
    bail!(
        "the leader does not answer at {}; give it --interface or --advertise, or --ports that the firewall allows",
        failures.join(" or ")
    )
}

/// Sends heartbeats and takes the news, until either side ends.
fn keep_session(member: &Arc<Member>, link: &Link) -> Result<()> {
    let (view, mut version, mut known_removals) = (&member.view, 0, 0);
    link.set_timeout(SILENCE);
    while !view.is_over() {
        let failure = lock(&member.failure).clone();
        match (Request::Heartbeat { version, removals: known_removals, failure }).ask(link)? {
            Answer::News { roster, removals } => {
                if let Some(roster) = roster {
                    let is_first = std::mem::replace(&mut version, roster.version) == 0;
                    if is_first { view.reset(roster) } else { view.update(roster) }
                }
                known_removals += removals.len();
                if !removals.is_empty() {
                    let member = member.clone();
                    background("removing", move || removals.iter().for_each(|it| _ = member.forget(it)));
                }
            }
            Answer::End(end) => view.end(end),
            _ => bail!(unexpected()),
        }
    }
    Ok(())
}
