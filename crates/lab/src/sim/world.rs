//! The simulator's loop: it moves virtual time on, and connects the director, the machines and the network.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::RngExt;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustc_hash::FxHashMap;
use swarmstep_protocol::{Charter, Event, InvitationId, Manifest, Payload, PeerKey, Seal, VoteFile};

use super::attack::Sybils;
use super::audit::Audit;
use super::calm::Progress;
use super::halt::{Cause, Halt};
use super::machine::{Invitation, Machine};
use super::mischief::Trickster;
use super::net::Network;
use super::organiser::Organiser;
use super::passes::Badge;
use super::process::state_write_s;
use super::symbol::{self, Lineage};
use super::trace::Tracer;
use super::{Options, Played};
use crate::check::Violation;
use crate::director::{Conditions, Director, Order, Output};
use crate::record::{Entry, Exit, Line, Merger, Name};
use crate::report::{Measurements, PeerMeasurements, Report};
use crate::scenario::{Enrolled, Scenario};
use crate::standin::StandIn;

const ROUNDS_EVERY: Duration = Duration::from_secs(1);
const AN_INSTANT: Duration = Duration::from_nanos(1);
/// How long a run that talks stays silent at most, in real time.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const LEAVING_MAX: Duration = Duration::from_secs(30);
/// How long `swarmstep join` waits for a leaving peer's writes.
const LEAVING_LIMIT: Duration = Duration::from_secs(8);

pub struct World<'a> {
    scenario: &'a Scenario,
    pub options: &'a Options,
    pub now: Duration,
    pub invitation: Invitation,
    pub machines: Vec<Machine>,
    pub names: FxHashMap<PeerKey, Name>,
    /// See [`Commons::attackers`](super::shift::Commons::attackers).
    pub attackers: FxHashMap<PeerKey, usize>,
    pub sybils: Sybils,
    pub net: Network,
    pub audit: Audit,
    pub trickster: Trickster,
    pub tracer: Option<Tracer>,
    pub director: Director,
    pub organiser: Organiser,
    /// `None` for a run that has no calm.
    pub progress: Option<Progress>,
    merger: Merger,
    /// Peers' lines that the director has yet to notice, with when it will.
    unnoticed: VecDeque<(Duration, usize, Line)>,
    /// When each machine next has anything to do.
    pub due_at: Vec<Duration>,
    /// The machines that have run since what they sent and wrote was last collected.
    pub stirred: Vec<usize>,
    pub threads: Option<ThreadPool>,
    rounds_at: Duration,
    /// The machine whose code ran last, and so is to blame for a halt.
    pub running: usize,
    pub newest_epoch: u64,
    /// When it last said how far it has got, in real time.
    pub told_at: Instant,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, options: &'a Options) -> Self {
        let mut enrolled = scenario.enrol();
        let sybils = Sybils::enrol(scenario, &mut enrolled);
        let mut machines: Vec<_> = enrolled.iter().map(|enrolled| Machine::new(scenario, enrolled.clone())).collect();
        let is_voteless =
            |peer: &Enrolled| peer.is_stranger || options.voteless.contains(&scenario.classes[peer.class].name);
        let (voteless, voting): (Vec<_>, Vec<_>) = enrolled.iter().cloned().partition(is_voteless);
        voteless.iter().for_each(|peer| machines[peer.index].withhold_vote());
        for (peer, machine) in
            enrolled.iter().zip(&mut machines).filter(|_| scenario.run.open || scenario.has_attacks())
        {
            let holder = options.invitations.get(peer.index).unwrap_or(&peer.index);
            let invitation = InvitationId(scenario.stream("invitation", *holder as u64).random());
            machine.wear(Badge { invitation, may_vote: !is_voteless(peer) });
        }
        let keys: Vec<_> = machines.iter().map(|machine| machine.key).collect();
        machines.iter_mut().zip(&options.invitations).for_each(|(machine, &of)| machine.share_invitation(keys[of]));
        let founder = &mut machines[Enrolled::founder(&voting).index];
        founder.disk.votes = Some(VoteFile::founders());
        let (mut charter, initial_state) = charter(scenario, founder.key);
        charter.clauses.version = options.version;
        let mut net = Network::new(&enrolled, &keys, charter.model.state_values() * size_of::<f32>() as u64);
        net.allow_overtaking(scenario.overtaking);
        let addresses = enrolled.iter().filter(|peer| peer.bootstrap).map(|peer| net.address(peer.index)).collect();
        let mut merger = Merger::default();
        merger.push(Line { t: 0.0, entry: Entry::start(&charter), peer: None });
        Self {
            scenario,
            options,
            now: Duration::ZERO,
            names: keys.iter().copied().zip(enrolled.iter().map(|peer| peer.name.clone())).collect(),
            audit: Audit::new(Seal::genesis(&charter).hash()),
            invitation: Invitation {
                one_state: options.one_state || charter.is_large(),
                charter: Arc::new(charter),
                initial_state,
                addresses,
            },
            trickster: Trickster::new(options.mischief.clone(), scenario.stream("mischief", 0)),
            tracer: options.trace.clone().map(|trace| Tracer::new(trace, &enrolled, &keys)),
            director: Director::new(scenario),
            organiser: Organiser::new(&options.interventions),
            progress: options.calm.map(|calm| Progress::new(calm, machines.len())),
            unnoticed: VecDeque::new(),
            due_at: vec![Duration::MAX; machines.len()],
            stirred: Vec::new(),
            threads: (options.threads > 1 && options.trace.is_none())
                .then(|| ThreadPoolBuilder::new().num_threads(options.threads).build().ok())
                .flatten(),
            rounds_at: Duration::ZERO,
            running: 0,
            newest_epoch: 0,
            told_at: Instant::now(),
            attackers: FxHashMap::default(),
            sybils,
            machines,
            net,
            merger,
        }
    }

    pub fn run(&mut self) -> Result<(), Cause> {
        self.director.advance(self.now);
        self.obey()?;
        while let Some(deadline) = self.director.deadline() {
            self.collect();
            let notice_at = self.unnoticed.front().map_or(Duration::MAX, |(at, ..)| *at);
            if deadline.min(notice_at) <= self.now {
                self.direct()?;
                continue;
            }
            if self.rounds_at <= self.now {
                self.do_rounds()?;
                continue;
            }
            let due_at = self.due_at.iter().copied().min().unwrap_or(Duration::MAX);
            let mut until =
                due_at.min(notice_at).saturating_add(self.net.lookahead()).min(deadline).min(self.rounds_at);
            if self.director.is_watching() {
                // A line may set off an event, which must strike on time. Otherwise lines can wait for the span's end.
                until = until.min(notice_at).min(due_at.saturating_add(self.options.notice_lag.max(AN_INSTANT)));
            }
            self.run_span(until)?;
        }
        Ok(())
    }

    /// Passes on what machines have sent, and what they have written for the record.
    fn collect(&mut self) {
        let mut written = Vec::new();
        for index in self.stirred.drain(..) {
            self.net.carry(self.now, index, |to, at| self.due_at[to] = self.due_at[to].min(at));
            written.extend(self.machines[index].entries.drain(..).map(|(at, entry)| (at, index, entry)));
        }
        written.sort_by_key(|(at, ..)| *at);
        for (at, index, entry) in written {
            if let Some((progress, clock_s)) = self.progress.as_mut().zip(self.trickster.clock_s) {
                progress.observe(clock_s, index, &entry);
            }
            let machine = &self.machines[index];
            let line = Line { t: at.as_secs_f64(), entry, peer: Some(machine.enrolled.name.clone()) };
            // Noticing a line ends a span, and that can change how a seed plays. These set off no event.
            let is_idle =
                matches!(line.entry, Entry::Restarted { .. } | Entry::Demoted { .. } | Entry::FirstSent { .. });
            if !is_idle && index < self.sybils.first {
                self.unnoticed.push_back((at + self.options.notice_lag, index, line.clone()));
            }
            self.merger.push(line);
        }
    }

    pub fn conclude(mut self, cause: Option<Cause>) -> Played {
        let peer = self.machines[self.running].enrolled.name.clone();
        let halt = cause.map(|cause| Halt { peer, at_s: self.now.as_secs_f64(), cause });
        if let Some(tracer) = &self.tracer {
            tracer.flush_log(self.now.as_secs_f64(), self.running);
        }
        if halt.as_ref().is_some_and(|halt| halt.cause.promise().is_none()) {
            self.record(self.running, Entry::Offline { how: Exit::Crash });
        }
        self.collect();
        let outcome = self.director.outcome_at(self.now);
        let peers = self.take_measurements();
        let lines = self.merger.finish(outcome.zero());
        let played_s = outcome.ended.saturating_sub(outcome.zero()).as_secs_f64().max(1e-3);
        let scenario = Scenario { duration_s: self.scenario.duration_s.min(played_s), ..self.scenario.clone() };
        let mut report = Report::new(&scenario, &lines, &outcome, &Measurements { peers, machine: None });
        report.violations.extend(halt.as_ref().and_then(|halt| {
            Some(Violation {
                promise: halt.cause.promise()?,
                peer: Some(halt.peer.clone()),
                epoch: self.newest_epoch,
                t: halt.at_s - outcome.zero().as_secs_f64(),
                evidence: halt.cause.to_string(),
            })
        }));
        Played {
            amendments: self.organiser.amender.signed.list().len(),
            holes: self.net.holes,
            lines,
            report,
            halt,
            tricks: self.trickster.played,
            limit: self.progress.and_then(|progress| progress.limit),
        }
    }

    /// Writes one of the lab's own lines.
    pub fn write(&mut self, line: Line) {
        if let Some(tracer) = &self.tracer {
            tracer.lab_line(&line);
        }
        self.collect();
        self.merger.push(line);
    }

    /// The merged record up to now, timed from the launch.
    pub fn record_so_far(&self) -> Vec<Line> {
        self.merger.clone().finish(Duration::ZERO)
    }

    /// Writes a line for a machine.
    pub fn record(&mut self, machine: usize, entry: Entry) {
        self.machines[machine].entries.push((self.now, entry));
        self.stirred.push(machine);
    }

    /// Ends a machine's process, and starts the next if one is waiting.
    pub fn stop(&mut self, machine: usize, has_left: bool) -> Result<(), Cause> {
        self.machines[machine].end_process(has_left);
        self.net.detach(self.now, machine, has_left);
        self.machines[machine].next_start.take().map_or(Ok(()), |conditions| self.start(machine, conditions))
    }

    pub fn start(&mut self, index: usize, conditions: Conditions) -> Result<(), Cause> {
        self.running = index;
        if self.trickster.swap_disk(index, &mut self.machines[index].disk) {
            self.record(index, Entry::StatesSwapped);
        }
        let id = self.machines[index].boot(self.now, &self.invitation, conditions);
        self.net.throttle(index, &conditions.link);
        self.net.attach(self.now, index, id);
        self.set_attack(index, conditions)?;
        self.settle(index)
    }

    fn set_attack(&mut self, index: usize, conditions: Conditions) -> Result<(), Cause> {
        let machine = &mut self.machines[index];
        machine.set_attack(conditions.attack);
        self.attackers.extend(machine.has_attacked.then_some((machine.key, machine.liar)));
        self.direct_sybils(index, conditions)
    }

    fn direct(&mut self) -> Result<(), Cause> {
        if self.unnoticed.front().is_some_and(|(at, ..)| *at <= self.now)
            && let Some((_, machine, line)) = self.unnoticed.pop_front()
        {
            self.director.observe(self.now, machine, &line);
        } else {
            self.director.advance(self.now);
        }
        self.obey()
    }

    fn obey(&mut self) -> Result<(), Cause> {
        while let Some(output) = self.director.poll() {
            match output {
                Output::Order(machine, order) => self.carry_out(machine, order)?,
                Output::Partitions(partitions) => {
                    let held_up = self.net.partition(self.now, partitions);
                    self.rouse(held_up);
                }
                Output::Line(line) => self.write(line),
                Output::FirstClose => _ = self.take_measurements(),
            }
        }
        Ok(())
    }

    fn carry_out(&mut self, index: usize, order: Order) -> Result<(), Cause> {
        let now = self.now;
        if self.machines[index].next_start.is_some() && !matches!(order, Order::BackUp { .. }) {
            // The order is for the new process, so the old one has had its time.
            self.stop(index, false)?;
        }
        let machine = &mut self.machines[index];
        match (order, &mut machine.process) {
            (Order::Start(conditions), None) => self.start(index, conditions)?,
            (Order::Start(conditions), Some(_)) => machine.next_start = Some(conditions),
            (Order::Stop(Exit::Quit), _) => {
                machine.leaving_since = Some(now);
                machine.process.iter_mut().for_each(|process| process.backlog.push_back(Event::Leave));
            }
            (Order::Stop(how), _) => {
                self.stop(index, false)?;
                let Machine { disk, rng, .. } = &mut self.machines[index];
                match how {
                    Exit::Reboot => disk.has_token = false,
                    Exit::Wipe => disk.wipe(),
                    Exit::Empty => self.empty_folder(index),
                    Exit::Corrupt => disk.corrupt(rng),
                    Exit::Tear => disk.tear(),
                    _ => {}
                }
            }
            (Order::Freeze, Some(process)) => {
                process.freeze(now);
                let held_up = self.net.freeze(now, index, true);
                self.rouse(held_up);
            }
            (Order::Wake, Some(process)) => {
                process.wake(now);
                let held_up = self.net.freeze(now, index, false);
                self.rouse(held_up);
            }
            (Order::BackUp { at, keep_from }, _) => machine.backups.add(at, keep_from, machine.disk.clone()),
            (Order::Restore { at, by_copy }, _) => machine.disk.restore(machine.backups.get(at), by_copy),
            (Order::Readdress, _) => self.net.readdress(now, index),
            // The protocol has no wall clock, so there is none to skew.
            (Order::Set(conditions), Some(process)) => {
                process.trainer.set(process.work_time(now), conditions.samples_per_s, conditions.poisoned);
                machine.fill_disk(conditions.disk_full);
                machine.disk.faults.ordered = conditions.disk_faults;
                self.net.throttle(index, &conditions.link);
                self.set_attack(index, conditions)?;
            }
            (Order::Freeze | Order::Wake | Order::Set(_), None) => {}
        }
        self.settle(index)
    }

    fn empty_folder(&mut self, index: usize) {
        self.machines[index].empty_folder();
        self.note_new_key(index);
    }

    pub fn note_new_key(&mut self, index: usize) {
        let machine = &self.machines[index];
        self.names.insert(machine.key, machine.enrolled.name.clone());
        self.net.rekey(index, machine.key);
        self.tracer.iter_mut().for_each(|tracer| tracer.add_key(index, machine.key));
    }

    fn rouse(&mut self, machines: Vec<usize>) {
        machines.into_iter().for_each(|machine| self.due_at[machine] = self.now);
    }

    /// What is looked after once a second.
    fn do_rounds(&mut self) -> Result<(), Cause> {
        self.rounds_at += ROUNDS_EVERY;
        if self.options.talks && self.told_at.elapsed() > SILENCE_MAX {
            self.told_at = Instant::now();
            let online = self.machines.iter().filter(|machine| machine.is_awake()).count();
            eprintln!("{:9.4} in epoch {}, {online} online", self.now.as_secs_f64(), self.newest_epoch + 1);
        }
        self.read_links();
        self.trickster.clock_s = self.director.first_close().map(|zero| self.now.saturating_sub(zero).as_secs_f64());
        if self.trickster.clock_s.is_some_and(|clock_s| 2.0 * clock_s >= self.scenario.duration_s) {
            self.net.count_late_connections();
        }
        let is_too_large = state_write_s(&self.invitation.charter) > LEAVING_LIMIT.as_secs_f64();
        for index in 0..self.machines.len() {
            let machine = &mut self.machines[index];
            let has_lingered = |limit| machine.leaving_since.is_some_and(|since| self.now > since + limit);
            let is_still_storing = || is_too_large && machine.process.as_ref().is_some_and(|it| it.is_storing_state());
            if has_lingered(LEAVING_LIMIT) && (machine.disk.faults.ordered.stalled || is_still_storing()) {
                self.stop(index, false)?;
                continue;
            }
            if has_lingered(LEAVING_MAX) {
                self.running = index;
                return Err(Cause::Stays);
            }
            if let Some(process) = &mut machine.process {
                process.missteps = self.trickster.spoils_steps(index, process.missteps);
            }
            let was_full = machine.disk.full;
            self.trickster.visit_disk(index, &mut machine.disk);
            machine.disk.full |= machine.is_filled;
            if machine.disk.full != was_full {
                self.record(index, Entry::DiskFull { on: !was_full });
            }
        }
        let Some(clock_s) = self.trickster.clock_s else { return Ok(()) };
        self.watch_calm(clock_s);
        self.play_organiser(clock_s)?;
        self.obey()
    }

    /// What has been measured of each machine since this was last asked.
    fn take_measurements(&mut self) -> Vec<PeerMeasurements> {
        self.read_links();
        let take = |(index, machine): (usize, &mut Machine)| machine.meter.take(self.net.take_load(index));
        self.machines.iter_mut().enumerate().map(take).collect()
    }

    fn read_links(&mut self) {
        for (index, machine) in self.machines.iter_mut().enumerate().take(self.sybils.first) {
            self.director.add_sent(self.now, index, machine.meter.read_link(self.net.sent_bytes(index)));
        }
    }
}

/// The charter of the real stand-in, but for the hashes of the initial state, which is given too.
pub fn charter(scenario: &Scenario, founder: PeerKey) -> (Charter, Arc<[Payload]>) {
    let stand_in = StandIn::of(scenario);
    let state = symbol::state(stand_in.model(), Lineage::default());
    (Charter { initial_state: Manifest::of(&state), ..stand_in.charter(&scenario.run, &[], founder) }, state.into())
}
