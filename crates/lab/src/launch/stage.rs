//! Plays a scenario in real time: peers' lines go to the director, and its orders go to the peers.

use std::collections::HashMap;
use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::clock::Clock;
use super::error::LaunchError;
use super::load::LoadMeter;
use super::process::{Crash, News};
use super::progress::Progress;
use super::troupe::Troupe;
use crate::director::{Director, Outcome, Output};
use crate::folder::Folder;
use crate::record::{Digest, Entry, Exit, Line, Merger};
use crate::report::Measurements;
use crate::scenario::{Enrolled, Scenario};

const TICK: Duration = Duration::from_secs(1);

/// So many of the first peers to reach each seal evaluate its loss: more than one, since one may be killed.
const LOSS_EVALUATORS: u32 = 2;

/// All that is left of a run once its processes are gone.
pub(super) struct Played {
    pub merger: Merger,
    pub outcome: Outcome,
    pub measurements: Measurements,
    pub interrupted: bool,
}

/// Plays until the scenario is over or a signal asks for an end. No process is left when this returns.
pub(super) async fn play(
    scenario: &Scenario,
    folder: &Folder,
    clock: Clock,
    (mut troupe, mut news): (Troupe, mpsc::Receiver<(usize, News)>),
) -> Result<Played, LaunchError> {
    let mut stage = Stage {
        director: Director::new(scenario),
        meter: LoadMeter::start(&troupe.links),
        journal: Journal {
            enrolled: scenario.enrol(),
            folder,
            clock,
            merger: Merger::default(),
            progress: Progress::new(scenario.duration_s),
        },
        evaluators: HashMap::new(),
    };
    let ending = stage.direct(&mut troupe, &mut news).await;
    let Stage { director, mut meter, mut journal, .. } = stage;
    meter.sample();
    let machine = Some(meter.machine(&troupe.links));
    let outcome = director.outcome_at(clock.now());
    let hear_out = async {
        while let Some((peer, news)) = news.recv().await {
            match news {
                News::Line(line) => journal.write(line),
                News::Saved { .. } => {}
                News::Crashed(crash) => journal.crash(peer, &crash),
            }
        }
    };
    let (peers, ()) = tokio::join!(troupe.dismiss(), hear_out);
    journal.progress.flush();
    journal.progress.clear();
    ending?;
    let interrupted = director.outcome().is_none();
    Ok(Played { merger: journal.merger, outcome, measurements: Measurements { peers, machine }, interrupted })
}

struct Stage<'a> {
    director: Director,
    meter: LoadMeter,
    journal: Journal<'a>,
    /// For each seal, how many peers were asked for its loss.
    evaluators: HashMap<Digest, u32>,
}

impl Stage<'_> {
    async fn direct(
        &mut self,
        troupe: &mut Troupe,
        news: &mut mpsc::Receiver<(usize, News)>,
    ) -> Result<(), LaunchError> {
        let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let clock = self.journal.clock;
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        self.director.advance(clock.now());
        self.obey(troupe)?;
        let starters = self.journal.enrolled.iter().filter(|peer| peer.online_at_start);
        starters.take(LOSS_EVALUATORS as usize).for_each(|peer| troupe.ask_for_loss(peer.index, 0));

        while let Some(deadline) = self.director.deadline() {
            tokio::select! {
                biased;
                _ = interrupt.recv() => break,
                _ = terminate.recv() => break,
                _ = ticks.tick() => self.tick(troupe),
                Some((peer, news)) = news.recv() => self.hear(troupe, peer, news),
                () = sleep(deadline.saturating_sub(clock.now())) => self.director.advance(clock.now()),
            }
            if self.obey(troupe)? {
                // The keepers share this thread. A fault should land before any more news is read, or shown.
                tokio::task::yield_now().await;
            }
            self.journal.progress.flush();
        }
        Ok(())
    }

    fn hear(&mut self, troupe: &Troupe, peer: usize, news: News) {
        let now = self.journal.clock.now();
        match news {
            News::Line(line) => {
                if let Entry::Applied { epoch, seal, .. } | Entry::CaughtUp { epoch, seal, .. } = line.entry {
                    let asked = self.evaluators.entry(seal).or_default();
                    if *asked < LOSS_EVALUATORS {
                        *asked += 1;
                        troupe.ask_for_loss(peer, epoch);
                    }
                }
                self.director.observe(now, peer, &line);
                self.journal.write(line);
            }
            News::Saved { .. } => {}
            News::Crashed(crash) => {
                self.director.crashed(now, peer);
                self.journal.crash(peer, &crash);
            }
        }
    }

    /// Carries out all that the director has to say. Returns whether any peer got an order.
    fn obey(&mut self, troupe: &mut Troupe) -> Result<bool, LaunchError> {
        let mut ordered = false;
        while let Some(output) = self.director.poll() {
            match output {
                Output::Order(peer, order) => {
                    troupe.shape_link(peer, order);
                    troupe.command(peer, order);
                    ordered = true;
                }
                Output::Partitions(partitions) => troupe.partition(&partitions)?,
                // The journal has this already, since the director knows only of crashes of peers that are online.
                Output::Line(Line { entry: Entry::Offline { how: Exit::Crash }, .. }) => {}
                Output::Line(line) => self.journal.write(line),
                Output::FirstClose => {
                    troupe.begin_measuring();
                    self.meter = LoadMeter::start(&troupe.links);
                    self.journal.progress.first_close(self.director.first_close());
                }
            }
        }
        Ok(ordered)
    }

    fn tick(&mut self, troupe: &mut Troupe) {
        let now = self.journal.clock.now();
        for (peer, bytes) in troupe.newly_sent_bytes().enumerate() {
            self.director.add_sent(now, peer, bytes);
        }
        self.meter.sample();
        self.journal.progress.tick(now);
    }
}

/// Keeps each line for the record, and shows the user what matters of it.
struct Journal<'a> {
    enrolled: Vec<Enrolled>,
    folder: &'a Folder,
    clock: Clock,
    merger: Merger,
    progress: Progress,
}

impl Journal<'_> {
    fn write(&mut self, line: Line) {
        self.progress.observe(self.clock.now(), &line);
        self.merger.push(line);
    }

    fn crash(&mut self, peer: usize, crash: &Crash) {
        let name = self.enrolled[peer].name.clone();
        let entry = Entry::Offline { how: Exit::Crash };
        self.write(Line { t: self.clock.now().as_secs_f64(), entry, peer: Some(name.clone()) });
        self.progress.flush();
        self.progress.say(&format!("  {name} {crash}; see {}", self.folder.log(&name).display()));
    }
}
