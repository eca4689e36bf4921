//! Looks after one peer's process through all its lives: starts it, signals it, listens to it and measures it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use swarmstep_node::disk::{UNFINISHED, identity, withdraw_claim};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use super::disks::{self, Backup};
use super::kernel;
use super::pipe::{self, Assignment, Briefing, Tally, Word};
use crate::director::{Backups, Order};
use crate::netns::Host;
use crate::record::{Digest, Entry, Exit, FOOTPRINT_EVERY, Line, Name};
use crate::report::PeerMeasurements;

/// A peer that has not left this long after SIGTERM is killed, and that fails the run.
const QUIT_PATIENCE: Duration = Duration::from_secs(60);

/// A process takes its figures with it, so they are read this often while it leaves.
const QUIT_SAMPLING: Duration = Duration::from_millis(50);

/// How far the run has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Opening,
    /// The first epoch has closed, and costs count from here.
    Measuring,
    Over,
}

/// What the launcher hears of a peer.
#[derive(Debug)]
pub(super) enum News {
    Line(Line),
    Saved { epoch: u64, state: Digest },
    Crashed(Crash),
}

/// A peer's process did not do as it was told.
#[derive(Debug, thiserror::Error)]
pub(super) enum Crash {
    /// It ended by itself, or failed while it was leaving.
    #[error("ended by itself ({0})")]
    Ended(ExitStatus),
    /// It would not leave.
    #[error("had not left {} s after SIGTERM", QUIT_PATIENCE.as_secs())]
    Lingered,
    /// The lab could not start it, understand it or get at its disk.
    #[error("could not be run ({0})")]
    Unmanageable(#[from] io::Error),
}

/// One peer, and the channels by which the launcher steers it.
pub(super) struct Keeper {
    pub program: PathBuf,
    /// On the kernel's links, the machine to run it on.
    pub host: Option<Arc<Host>>,
    pub name: Name,
    pub log: PathBuf,
    pub assignment: Assignment,
    /// Carried out in order, each once the last is done. The director gives a peer few, so this stays short.
    pub orders: mpsc::UnboundedReceiver<Order>,
    pub briefing: watch::Receiver<Briefing>,
    pub phase: watch::Receiver<Phase>,
    pub news: mpsc::Sender<(usize, News)>,
    pub backups: Backups<Backup>,
    /// Over all its lives. The peaks are the whole run's; the totals count from the first close.
    pub usage: PeerMeasurements,
}

/// One process, from its start until it is reaped. Until then its id cannot be another's.
struct Life {
    pid: Pid,
    /// How it was ordered to end, and when that was carried out.
    ending: Option<(Exit, Instant)>,
    frozen: bool,
    cpu: Duration,
    tally: Tally,
}

impl Life {
    fn signal(&self, signal: Signal) {
        kill(self.pid, signal).expect("a child can be signalled until it is reaped");
    }
}

impl Keeper {
    /// Returns once the run is over and the peer's last process is gone.
    pub(super) async fn keep(mut self) -> PeerMeasurements {
        while let Some(order) = self.orders.recv().await {
            let is_over = *self.phase.borrow() == Phase::Over;
            let done = match order {
                Order::Start(_) if !is_over => self.live().await,
                Order::BackUp { at, keep_from } => self.back_up(at, keep_from).await,
                Order::Restore { at, by_copy } => self.restore(at, by_copy).await,
                _ => Ok(()),
            };
            if let Err(crash) = done {
                self.tell(News::Crashed(crash)).await;
            }
        }
        self.usage
    }

    async fn back_up(&mut self, at: Duration, keep_from: Duration) -> Result<(), Crash> {
        let folder = self.assignment.folder.clone();
        let backup = spawn_blocking(move || Backup::of(&folder)).await.map_err(io::Error::other)??;
        self.backups.add(at, keep_from, backup);
        Ok(())
    }

    async fn restore(&self, at: Duration, by_copy: bool) -> Result<(), Crash> {
        let (backup, folder) = (self.backups.get(at), self.assignment.folder.clone());
        Ok(spawn_blocking(move || backup.restore(&folder, by_copy)).await.map_err(io::Error::other)??)
    }

    async fn live(&mut self) -> Result<(), Crash> {
        let mut child = self.spawn()?;
        let pid = Pid::from_raw(child.id().expect("it has not been reaped") as i32);
        let mut life = Life { pid, ending: None, frozen: false, cpu: Duration::ZERO, tally: Tally::default() };
        let followed = self.follow(&mut child, &mut life).await;
        if followed.is_err() {
            life.signal(Signal::SIGKILL);
        }
        let status = child.wait().await?;
        followed?;

        let (how, folder) = (life.ending.map(|(how, _)| how), self.assignment.folder.clone());
        let as_ordered = match how {
            None => false,
            // SIGTERM ends a process that is so new that it has no handler yet.
            Some(Exit::Quit) => status.success() || status.signal() == Some(Signal::SIGTERM as i32),
            Some(_) => status.success() || status.signal() == Some(Signal::SIGKILL as i32),
        };
        if !as_ordered {
            return Err(Crash::Ended(status));
        }
        let damage = move || match how {
            Some(Exit::Reboot) => withdraw_claim(&folder).map_err(io::Error::other),
            Some(Exit::Wipe) => disks::wipe(&folder),
            Some(Exit::Empty) => std::fs::remove_dir_all(&folder),
            Some(Exit::Corrupt) => disks::corrupt(&folder),
            Some(Exit::Tear) => disks::tear(&folder),
            _ => Ok(()),
        };
        spawn_blocking(damage).await.map_err(io::Error::other)??;
        if how == Some(Exit::Empty) {
            self.enrol_anew()?;
        }
        Ok(())
    }

    /// Draws the key that the peer would, so that the others can name it. All keepers share one thread.
    fn enrol_anew(&self) -> io::Result<()> {
        let Assignment { folder, names: path, .. } = &self.assignment;
        let mut names: BTreeMap<String, Name> = serde_json::from_slice(&std::fs::read(path)?)?;
        names.insert(identity(folder).map_err(io::Error::other)?.to_string(), self.name.clone());
        let unfinished = path.with_extension(UNFINISHED);
        std::fs::write(&unfinished, pipe::encode(&names))?;
        std::fs::rename(unfinished, path)
    }

    /// In a process group of its own, so that Ctrl-C reaches the launcher alone.
    fn spawn(&self) -> io::Result<Child> {
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command =
            self.host.as_ref().map_or_else(|| Command::new(&self.program), |host| host.command(&self.program).into());
        command.args(["lab", "peer", &self.name]).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
        command.process_group(0).kill_on_drop(true).spawn()
    }

    /// Passes on the process's lines, and carries out orders, until it has ended and its last line is read.
    async fn follow(&mut self, child: &mut Child, life: &mut Life) -> Result<(), Crash> {
        let input = child.stdin.take().expect("it is piped");
        let mut briefer = std::pin::pin!(brief(input, self.assignment.clone(), self.briefing.clone()));
        let (mut output, mut bytes) = (BufReader::new(child.stdout.take().expect("it is piped")), Vec::new());
        let mut phase = *self.phase.borrow_and_update();
        let mut looks = interval_at(Instant::now() + FOOTPRINT_EVERY, FOOTPRINT_EVERY);
        looks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            let quitting_since = life.ending.filter(|(how, _)| *how == Exit::Quit).map(|(_, since)| since);
            tokio::select! {
                biased;
                Some(order) = self.orders.recv(), if life.ending.is_none() => match order {
                    // The process stands still meanwhile, so that the copy is of one moment.
                    Order::BackUp { at, keep_from } => {
                        life.signal(Signal::SIGSTOP);
                        self.back_up(at, keep_from).await?;
                        if !life.frozen {
                            life.signal(Signal::SIGCONT);
                        }
                    }
                    _ => self.carry_out(order, life, phase),
                },
                Ok(()) = self.phase.changed() => {
                    self.measure(life, phase);
                    phase = *self.phase.borrow_and_update();
                    if phase == Phase::Over && (life.ending.is_none() || quitting_since.is_some()) {
                        self.carry_out(Order::Stop(Exit::End), life, phase);
                    }
                }
                read = output.read_until(b'\n', &mut bytes) => {
                    read?;
                    // A line that a kill cut short was never acted on.
                    if bytes.last() != Some(&b'\n') {
                        self.measure(life, phase);
                        return Ok(());
                    }
                    self.hear(serde_json::from_slice(&bytes).map_err(io::Error::from)?, life, phase).await;
                    bytes.clear();
                }
                () = sleep(QUIT_SAMPLING), if quitting_since.is_some() => self.measure(life, phase),
                _ = looks.tick(), if life.ending.is_none() && !life.frozen => self.look_at(life.pid).await,
                () = &mut briefer => {}
            }
            if quitting_since.is_some_and(|since| since.elapsed() > QUIT_PATIENCE) {
                return Err(Crash::Lingered);
            }
        }
    }

    fn carry_out(&mut self, order: Order, life: &mut Life, phase: Phase) {
        life.frozen = order == Order::Freeze || life.frozen && order != Order::Wake;
        match order {
            Order::Freeze => life.signal(Signal::SIGSTOP),
            Order::Wake => life.signal(Signal::SIGCONT),
            Order::Stop(how) => {
                self.measure(life, phase);
                life.signal(if how == Exit::Quit { Signal::SIGTERM } else { Signal::SIGKILL });
                life.ending = Some((how, Instant::now()));
            }
            Order::Start(_) | Order::Set(_) | Order::Readdress | Order::BackUp { .. } | Order::Restore { .. } => {}
        }
    }

    async fn hear(&mut self, word: Word, life: &mut Life, phase: Phase) {
        match word {
            Word::Line(line) => self.tell(News::Line(Line { peer: Some(self.name.clone()), ..line })).await,
            Word::Saved { epoch, state } => self.tell(News::Saved { epoch, state }).await,
            Word::Tally(tally) => {
                if phase != Phase::Opening {
                    self.usage.state_sent_bytes += tally.state_sent_bytes - life.tally.state_sent_bytes;
                }
                let peak = &mut self.usage.dht_requests_per_s;
                *peak = tally.peak_dht_requests_per_s.max(*peak);
                life.tally = tally;
            }
        }
    }

    /// `phase` is the one that has held since the last measurement.
    fn measure(&mut self, life: &mut Life, phase: Phase) {
        self.usage.peak_rss_bytes = self.usage.peak_rss_bytes.max(kernel::peak_rss_bytes(life.pid));
        let cpu = kernel::cpu_time(life.pid).unwrap_or(life.cpu).max(life.cpu);
        if phase == Phase::Measuring {
            *self.usage.cpu_s.get_or_insert_default() += (cpu - life.cpu).as_secs_f64();
        }
        life.cpu = cpu;
    }

    async fn look_at(&self, pid: Pid) {
        // On another thread, since a busy disk must not hold up the launcher's.
        let folder = self.assignment.folder.clone();
        let Ok(disk_bytes) = spawn_blocking(move || disks::used_bytes(&folder)).await else { return };
        if let Some((rss_bytes, open_files)) = kernel::rss_bytes(pid).zip(kernel::open_files(pid)) {
            let entry = Entry::Footprint { rss_bytes, disk_bytes, open_files };
            let t = self.assignment.clock.now().as_secs_f64();
            self.tell(News::Line(Line { t, entry, peer: Some(self.name.clone()) })).await;
        }
    }

    async fn tell(&self, news: News) {
        // Nobody listens only if the launcher has failed, and then it says why.
        let _ = self.news.send((self.assignment.index, news)).await;
    }
}

/// Keeps the process up to date, and never returns, since the end of its input would end it. A frozen one may not
/// read for long, and then gets only the newest briefing.
async fn brief(mut input: ChildStdin, assignment: Assignment, mut briefing: watch::Receiver<Briefing>) {
    let mut line = pipe::encode(&assignment);
    briefing.mark_changed();
    while input.write_all(&line).await.is_ok() && briefing.changed().await.is_ok() {
        line = pipe::encode(&*briefing.borrow_and_update());
    }
    std::future::pending().await
}
