//! `swarmstep join`: runs a peer without a trainer, until it is told to leave or the run is over.
//!
//! Under a monthly cap the peer leaves when the day's share is spent, and is started again when there is more.

mod caps;
mod signals;

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use clap::Args;
use swarmstep_node::trust::Place;
use swarmstep_node::{Config, MonthlyCap, NoTrainer, Node, Status, StopError, disk, find_invitation, look_up};
use swarmstep_protocol::Finish;
use swarmstep_watch::{AboveBar, Style, Terminal};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use self::caps::Caps;
pub use self::caps::{Given, Limits, dht_for};
use self::signals::Interrupted;
use crate::Failure;

/// How often the wish to leave is looked for.
const POLL: Duration = Duration::from_millis(50);
/// How often a peer that has spent its cap looks at the date, and at the cap in its folder.
const CAP_POLL: Duration = Duration::from_millis(500);
/// A peer that has not stored its state by now is cut short. That is as safe as a power cut, and costs a download.
pub const LEAVING_LIMIT: Duration = Duration::from_secs(8);

#[derive(Args)]
pub struct Command {
    /// The invitation, or a file that holds it [default: $SWARMSTEP_INVITATION, or the one that the folder keeps]
    invitation: Option<String>,
    /// The peer's folder. Each peer needs its own [default: one for the run, among your application data]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    caps: Caps,
    /// Where to listen [default: everywhere, on the port of last time or else any]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where others can dial this peer [default: it finds out]
    #[arg(long, value_name = "HOST:PORT", value_parser = swarmstep_node::look_up_own)]
    public_address: Option<SocketAddr>,
    /// One more place to look for the swarm
    #[arg(long = "peer", value_name = "HOST:PORT")]
    peers: Vec<Place>,
    /// Do not ask the router to forward a port
    // Leaves the router as it is. Off because a swarm needs peers that can be dialled; what UPnP gains in epochs was
    // not measured. Turn it on if you forward the port yourself, or want none open. See journal/port-mapping.md.
    #[arg(long)]
    no_upnp: bool,
    /// Go on trying even if the link is too slow to keep up
    // Lets a peer catch up by itself once its link is better. That gain was not measured. Off because until then it
    // only uses up donors' uplinks: one at 40 kB/s stayed at epoch 1 while the others went on to 28. Turn it on if the
    // link is slow only for a while. See journal/slow-links-and-caps.md.
    #[arg(long)]
    keep_trying: bool,
    /// The port on localhost for the dashboard and Prometheus [default: any]
    #[arg(long, value_name = "PORT")]
    dashboard_port: Option<u16>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot serve the dashboard ({0}): choose another --dashboard-port")]
struct DashboardError(std::io::Error);

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        print_warnings();
        let invitation = find_invitation(self.invitation.as_deref())?;
        let folder = self.dir.clone().map_or_else(|| disk::default_folder(invitation.as_ref()), Ok)?;
        let (mut given, mut interrupted, mut told) = (self.caps.given(self.no_upnp), Interrupted::default(), None);
        loop {
            let caps = given.or_kept_in(&folder)?;
            let mut config = Config { spreads_cap: true, ..Config::new(&folder, invitation.clone()) };
            caps.apply_to(&mut config);
            let spent = MonthlyCap::barring(&config);
            match told.is_none().then(|| caps.keep_before_start(&config)) {
                // From now on another command may change them.
                Some(Ok(true)) => given = Given { no_upnp: self.no_upnp, ..Given::default() },
                // Otherwise the start says what is wrong with the folder.
                Some(Err(error)) if spent.is_some() => return Err(error.into()),
                _ => {}
            }
            if let Some(spent) = spent {
                interrupted.catch()?;
                if told.replace(spent) != Some(spent) {
                    let reason = format!("{}. It comes back by itself on {} (UTC).", spent.cause(), spent.renews);
                    Status::note_absence(&folder, reason.clone());
                    say(format!("Out of the run, as {reason}"));
                }
                thread::sleep(CAP_POLL);
            } else {
                told = None;
                match self.stay(config, caps, &mut interrupted)? {
                    Some(Err(StopError::MonthlyCap(_))) => {}
                    ending => {
                        say(match ending.transpose()? {
                            Some(()) => "Left the swarm. The same command takes up where this left off.",
                            None => {
                                "Left the swarm before the state was stored, so the next start has more to download."
                            }
                        });
                        return Ok(ExitCode::SUCCESS);
                    }
                }
            }
            if interrupted.is_raised() {
                return Ok(ExitCode::SUCCESS);
            }
        }
    }

    /// Runs the peer until it leaves. `None` if it was too slow to.
    fn stay(
        &self,
        usual: Config,
        caps: Limits,
        interrupted: &mut Interrupted,
    ) -> Result<Option<Result<(), StopError>>, Failure> {
        let folder = usual.folder.clone();
        let config = Config {
            listen: self.listen.unwrap_or(usual.listen),
            public_address: self.public_address,
            bootstrap: look_up(&self.peers)?,
            mark_places: disk::usual_mark_places(&folder),
            slow_link_patience: usual.slow_link_patience.filter(|_| !self.keep_trying),
            ..usual
        };
        say(format!("Joining from the folder {}, with {caps}.", folder.display()));
        swarmstep_node::rendezvous::notice(&config).into_iter().for_each(say);
        let node = Node::start(config, None::<NoTrainer>, ())?;
        caps.keep_in(&folder)
            .unwrap_or_else(|error| say(format!("Give these limits again at the next start: {error}")));
        let page = swarmstep_watch::publish(node.handle(), &folder, self.dashboard_port.unwrap_or(0));
        let page = page.map_err(DashboardError)?;
        // Up to here the disk may hang this thread, so Ctrl-C simply ends the process.
        interrupted.catch()?;
        let port = node.listen_address().port();
        say(format!("Listening on TCP port {port}. The dashboard is at {} and Ctrl-C leaves.", page.url()));
        let _terminal = Terminal::start(node.handle(), Style::Full)?;
        Ok(wait(node, interrupted, disk::is_run_closed(&folder)))
    }
}

fn say(line: impl std::fmt::Display) {
    // A peer goes on even if nobody reads what it says.
    let _ = AboveBar.write_all(format!("{line}\n").as_bytes());
}

/// Has the peer's warnings, such as a full disk, printed. The libraries' own warnings are not for volunteers.
pub fn print_warnings() {
    let lines = tracing_subscriber::fmt::layer().without_time().with_target(false).with_writer(|| AboveBar);
    let ours = Targets::new().with_target("swarmstep", LevelFilter::WARN);
    let _ = tracing_subscriber::registry().with(lines.with_filter(ours)).try_init();
}

/// How the node ended, or `None` if it was too slow to leave.
fn wait(node: Node, interrupted: &Interrupted, is_run_closed: bool) -> Option<Result<(), StopError>> {
    let (peer, (tell, told)) = (node.handle(), mpsc::sync_channel(1));
    thread::spawn(move || tell.send(node.wait()));
    let mut asked_at: Option<Instant> = None;
    while asked_at.is_none_or(|at| at.elapsed() < LEAVING_LIMIT) {
        if let Ok(ending) = told.recv_timeout(POLL) {
            return Some(ending);
        }
        let is_over =
            peer.finish().is_some_and(|finish| finish != Finish::Stay) || is_run_closed && peer.waiting().is_some();
        if asked_at.is_none() && (is_over || interrupted.is_raised()) {
            if is_over {
                say("The run is over, and needs this peer no longer. Thank you.");
            }
            asked_at = Some(Instant::now());
            peer.leave();
        }
    }
    None
}
