//! Follows the schedule in real time: every link changes as it says, and this host's own peers come and go.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::Share;
use super::logbook::{Logbook, coarse};
use crate::director::{Conditions, Order, Output};
use crate::hosts::Plan;
use crate::hosts::log::Item;
use crate::launch::error::LaunchError;
use crate::launch::load::LoadMeter;
use crate::launch::process::News;
use crate::launch::troupe::Troupe;
use crate::record::{Digest, Entry, Exit, Line};
use crate::report::PeerMeasurements;

const TICK: Duration = Duration::from_secs(1);
const MEASURE_EVERY_TICKS: u64 = 10;
/// A launcher that has not run for this long was frozen, and its peers with it.
const FREEZE_MIN: Duration = Duration::from_secs(3);
/// An epoch that peers are applying at the end gets this long, or its close would be timed by its fastest peers alone.
const LINGER: Duration = Duration::from_secs(5);

/// One of this host's peers, once the schedule has started it.
struct Player {
    conditions: Conditions,
    is_online: bool,
    /// After a power cut, a peer that was asleep has none.
    has_process: bool,
}

/// Plays until the scenario is over or a signal asks for an end, and gives the number of crashes. No process is left.
pub(super) async fn play(
    plan: &Plan,
    share: Share<'_>,
    logbook: Logbook<'_>,
    troupe: Troupe,
    mut news: mpsc::Receiver<(usize, News)>,
) -> Result<usize, LaunchError> {
    let mut stage = Stage {
        plan,
        place: share.place,
        cues: &plan.schedule.cues,
        players: BTreeMap::new(),
        meter: LoadMeter::start(&troupe.links),
        is_measuring: false,
        evaluated: HashSet::new(),
        ticks: 0,
        ran_at: logbook.clock.now(),
        logbook,
        troupe,
    };
    let ending = stage.follow(&mut news).await;
    let Stage { mut logbook, troupe, mut meter, players, .. } = stage;
    meter.sample();
    let machine = meter.machine(&troupe.links);
    let hear_out = async {
        let mut written = Ok(());
        while let Some((peer, news)) = news.recv().await {
            written = written.and(match news {
                News::Line(line) => logbook.write(line),
                News::Crashed(crash) => logbook.crash(&plan.enrolled[peer].name, &crash),
                News::Saved { .. } => Ok(()),
            });
        }
        written
    };
    let (peers, written) = tokio::join!(troupe.dismiss(), hear_out);
    let has_ended = ending?;
    written?;
    logbook.note(&Item::Measured(machine, players.keys().map(|peer| (*peer, peers[*peer])).collect()))?;
    if has_ended {
        logbook.note(&Item::Ended)?;
    }
    let crashes = logbook.crashes;
    logbook.close()?;
    if has_ended { Ok(crashes) } else { Err(LaunchError::Interrupted(share.out.into())) }
}

struct Stage<'a, 'b> {
    plan: &'a Plan,
    place: usize,
    /// Those that are yet to be played.
    cues: &'a [(Duration, Output)],
    players: BTreeMap<usize, Player>,
    troupe: Troupe,
    logbook: Logbook<'b>,
    meter: LoadMeter,
    is_measuring: bool,
    /// The seals whose loss a peer of this host was asked for.
    evaluated: HashSet<Digest>,
    ticks: u64,
    ran_at: Duration,
}

impl<'a> Stage<'a, '_> {
    /// Returns whether it reached the end.
    async fn follow(&mut self, news: &mut mpsc::Receiver<(usize, News)>) -> Result<bool, LaunchError> {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let (clock, end) = (self.logbook.clock, self.plan.schedule.end + LINGER);
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        if clock.now() < end {
            self.open()?;
        }
        while clock.now() < end {
            self.logbook.flush()?;
            let deadline = self.cues.first().map_or(end, |(at, _)| *at);
            let (mut heard, mut is_tick) = (None, false);
            tokio::select! {
                biased;
                _ = interrupt.recv() => return Ok(false),
                _ = terminate.recv() => return Ok(false),
                _ = ticks.tick() => is_tick = true,
                Some(news) = news.recv() => heard = Some(news),
                () = sleep(deadline.saturating_sub(clock.now())) => {}
            }
            self.notice_freeze()?;
            if is_tick {
                self.tick()?;
            }
            heard.map_or(Ok(()), |(peer, news)| self.hear(peer, news))?;
            for output in self.take_due() {
                self.cue(output, true)?;
            }
        }
        for (peer, _) in self.players.iter().filter(|(_, player)| player.is_online && player.has_process) {
            self.logbook.write_now(&self.plan.enrolled[*peer].name, Entry::Offline { how: Exit::End })?;
        }
        Ok(true)
    }

    /// Skips to where the schedule is now, which is past its start if this host is late or resumed, and starts those
    /// who are online there, the invitation's first.
    fn open(&mut self) -> Result<(), LaunchError> {
        for output in self.take_due() {
            self.cue(output, false)?;
        }
        let mut online: Vec<_> = self.players.iter().filter(|(_, it)| it.is_online).map(|(peer, _)| *peer).collect();
        online.sort_by_key(|peer| !self.plan.enrolled[*peer].bootstrap);
        for &peer in &online {
            self.logbook.write_now(&self.plan.enrolled[peer].name, Entry::Online)?;
            self.order(peer, Order::Wake, true);
        }
        online.first().into_iter().for_each(|peer| self.troupe.ask_for_loss(*peer, 0));
        Ok(())
    }

    fn take_due(&mut self) -> impl Iterator<Item = &'a Output> + use<'a> {
        let now = self.logbook.clock.now();
        let due;
        (due, self.cues) = self.cues.split_at(self.cues.partition_point(|(at, _)| *at <= now));
        due.iter().map(|(_, output)| output)
    }

    /// One that is not `live` fell due while this host was down, and changes only what lasts.
    fn cue(&mut self, output: &Output, live: bool) -> Result<(), LaunchError> {
        match output {
            Output::Order(peer, order) if self.plan.places[*peer] == Some(self.place) => {
                self.order(*peer, *order, live)
            }
            Output::Order(peer, order) => self.troupe.shape_link(*peer, *order),
            Output::Partitions(partitions) => self.troupe.partition(partitions)?,
            // The merge takes all other lines from the schedule.
            Output::Line(Line { entry: entry @ (Entry::Online | Entry::Offline { .. }), peer: Some(name), .. })
                if live && self.plan.share(self.place).any(|peer| peer.name == *name) =>
            {
                self.logbook.write_now(name, entry.clone())?;
            }
            Output::Line(_) | Output::FirstClose => {}
        }
        Ok(())
    }

    fn order(&mut self, peer: usize, order: Order, live: bool) {
        self.troupe.shape_link(peer, order);
        if let Order::Start(conditions) | Order::Set(conditions) = order {
            let player = Player { conditions, is_online: false, has_process: false };
            self.players.entry(peer).or_insert(player).conditions = conditions;
        }
        let Some(player) = self.players.get_mut(&peer) else { return };
        player.is_online = order.leaves_online().unwrap_or(player.is_online);
        if live {
            let order =
                if order == Order::Wake && !player.has_process { Order::Start(player.conditions) } else { order };
            if order != Order::Freeze {
                player.has_process = order.leaves_online().unwrap_or(player.has_process);
            }
            self.troupe.command(peer, order);
        }
    }

    fn hear(&mut self, peer: usize, news: News) -> io::Result<()> {
        match news {
            News::Line(line) => {
                if let Entry::Applied { epoch, seal, .. } | Entry::CaughtUp { epoch: epoch @ 1.., seal, .. } =
                    line.entry
                {
                    self.begin_measuring();
                    if self.evaluated.insert(seal) {
                        self.troupe.ask_for_loss(peer, epoch);
                    }
                }
                self.logbook.write(line)
            }
            News::Saved { epoch, state } => {
                self.logbook.hear_saved(epoch, state);
                Ok(())
            }
            News::Crashed(crash) => {
                self.players.entry(peer).and_modify(|player| player.has_process = false);
                self.logbook.crash(&self.plan.enrolled[peer].name, &crash)
            }
        }
    }

    /// Costs count from the first close, as near as this host can see it.
    fn begin_measuring(&mut self) {
        if !std::mem::replace(&mut self.is_measuring, true) {
            self.troupe.begin_measuring();
            self.meter = LoadMeter::start(&self.troupe.links);
        }
    }

    fn notice_freeze(&mut self) -> io::Result<()> {
        let now = self.logbook.clock.now();
        let ran_at = std::mem::replace(&mut self.ran_at, now);
        if now - ran_at > FREEZE_MIN {
            self.logbook.note(&Item::Frozen(coarse(ran_at.as_secs_f64()), coarse(now.as_secs_f64())))?;
            self.logbook.progress.tick(now);
            self.logbook.progress.say(&format!("  this host was frozen for {:.1} s", (now - ran_at).as_secs_f64()));
        }
        Ok(())
    }

    fn tick(&mut self) -> io::Result<()> {
        let now = self.logbook.clock.now();
        self.meter.sample();
        self.logbook.progress.tick(now);
        self.ticks += 1;
        if self.ticks.is_multiple_of(MEASURE_EVERY_TICKS) {
            // A keeper gives its figures only at the end, so a life that is cut short leaves the links' alone.
            let sent = |peer: &usize| {
                (*peer, PeerMeasurements { sent_bytes: self.troupe.measured_sent_bytes(*peer), ..Default::default() })
            };
            let peers = self.players.keys().map(sent).collect();
            self.logbook.note(&Item::Measured(self.meter.machine(&self.troupe.links), peers))?;
        }
        self.logbook.note(&Item::Alive(coarse(now.as_secs_f64())))
    }
}
