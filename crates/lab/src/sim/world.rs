//! The simulator's loop: it moves virtual time on, and connects the director, the machines and the network.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use swarmstep_protocol::{Charter, Event, Manifest, Payload, PeerKey, Seal, Traffic};

use super::agenda::Agenda;
use super::audit::Audit;
use super::halt::{Cause, Halt};
use super::machine::{Invitation, Machine};
use super::mischief::Trickster;
use super::net::Network;
use super::symbol::{self, Lineage};
use super::trace::Tracer;
use super::{CALM_EPOCHS, Options, Played};
use crate::check::{CALM_S, Violation};
use crate::director::{Conditions, Director, Order, Output};
use crate::record::{Entry, Exit, Line, Merger, Name};
use crate::report::{Measurements, PeerMeasurements, Report};
use crate::scenario::Scenario;
use crate::standin::StandIn;

const ROUNDS_EVERY: Duration = Duration::from_secs(1);
/// Real timers are no finer than this.
const TIMER_GRAIN: Duration = Duration::from_millis(1);
/// A peer whose next tick is overdue right after this many ticks in a row is spinning.
const OVERDUE_TICKS_MAX: u32 = 1000;
/// How long a calm goes on after the promise to have caught up has come due.
const OVERTIME_S: f64 = 10.0;
const LEAVING_MAX: Duration = Duration::from_secs(30);

pub struct World<'a> {
    scenario: &'a Scenario,
    pub options: &'a Options,
    pub now: Duration,
    pub invitation: Invitation,
    pub machines: Vec<Machine>,
    pub names: FxHashMap<PeerKey, Name>,
    pub net: Network,
    pub audit: Audit,
    pub trickster: Trickster,
    pub tracer: Option<Tracer>,
    director: Director,
    merger: Merger,
    /// Peers' lines that the director has yet to notice, with when it will.
    unnoticed: VecDeque<(Duration, usize, Line)>,
    alarms: Agenda<usize>,
    rounds_at: Duration,
    /// The machine whose code ran last, and so is to blame for a halt.
    running: usize,
    pub newest_epoch: u64,
}

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, options: &'a Options) -> Self {
        let enrolled = scenario.enrol();
        let machines: Vec<_> = enrolled.iter().map(|enrolled| Machine::new(scenario, enrolled.clone())).collect();
        let keys: Vec<_> = machines.iter().map(|machine| machine.key).collect();
        let (charter, initial_state) = charter(scenario);
        let net = Network::new(&enrolled, &keys, charter.model.state_values() * size_of::<f32>() as u64);
        let addresses = enrolled.iter().filter(|peer| peer.bootstrap).map(|peer| net.address(peer.index)).collect();
        let mut merger = Merger::default();
        merger.push(Line { t: 0.0, entry: Entry::start(&charter), peer: None });
        Self {
            scenario,
            options,
            now: Duration::ZERO,
            names: keys.iter().copied().zip(enrolled.iter().map(|peer| peer.name.clone())).collect(),
            audit: Audit::new(Seal::genesis(&charter).hash()),
            invitation: Invitation { charter: Arc::new(charter), initial_state, addresses },
            trickster: Trickster::new(options.mischief.clone(), scenario.stream("mischief", 0)),
            tracer: options.trace.clone().map(|trace| Tracer::new(trace, &enrolled, &keys)),
            director: Director::new(scenario),
            unnoticed: VecDeque::new(),
            alarms: Agenda::default(),
            rounds_at: Duration::ZERO,
            running: 0,
            newest_epoch: 0,
            machines,
            net,
            merger,
        }
    }

    pub fn run(&mut self) -> Result<(), Cause> {
        self.director.advance(self.now);
        self.obey()?;
        while let Some(deadline) = self.director.deadline() {
            let notice_at = self.unnoticed.front().map_or(Duration::MAX, |(at, ..)| *at);
            let (direct_at, net_at, alarm_at) = (deadline.min(notice_at), self.net.next_at(), self.alarms.next_at());
            self.now = direct_at.min(net_at).min(alarm_at).min(self.rounds_at).max(self.now);
            if direct_at <= self.now {
                self.direct()?;
            } else if net_at <= self.now {
                self.net.step(self.now);
            } else if alarm_at <= self.now {
                self.ring()?;
            } else {
                self.do_rounds()?;
            }
            while let Some((machine, event)) = self.net.poll(self.now) {
                if matches!(&event, Event::Received { message, .. } if message.traffic() == Traffic::Dht) {
                    self.machines[machine].meter.count_dht_request(self.now);
                }
                self.deliver(machine, event)?;
            }
            for machine in self.net.queried.drain(..) {
                self.machines[machine].meter.count_dht_request(self.now);
            }
        }
        Ok(())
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
        Played { lines, report, halt, tricks: self.trickster.played }
    }

    /// Writes a line for a machine.
    pub fn record(&mut self, machine: usize, entry: Entry) {
        let is_calm = self.options.calm.zip(self.trickster.clock_s).is_some_and(|(calm, now_s)| now_s > calm.from_s);
        self.machines[machine].applied_in_calm += u32::from(is_calm && matches!(entry, Entry::Applied { .. }));
        let line = Line { t: self.now.as_secs_f64(), entry, peer: Some(self.machines[machine].enrolled.name.clone()) };
        self.unnoticed.push_back((self.now + self.options.notice_lag, machine, line.clone()));
        self.merger.push(line);
    }

    /// Ends a machine's process, and starts the next if one is waiting.
    pub fn stop(&mut self, machine: usize, has_left: bool) -> Result<(), Cause> {
        self.machines[machine].end_process(has_left);
        self.net.detach(self.now, machine, has_left);
        self.machines[machine].next_start.take().map_or(Ok(()), |conditions| self.start(machine, conditions))
    }

    fn start(&mut self, index: usize, conditions: Conditions) -> Result<(), Cause> {
        self.running = index;
        let machine = &mut self.machines[index];
        self.trickster.swap_disk(index, &mut machine.disk);
        let id = machine.boot(self.now, &self.invitation, conditions);
        self.net.throttle(index, &conditions.link);
        self.net.attach(self.now, index, id);
        self.settle(index)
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
                Output::Partitions(partitions) => self.net.partition(self.now, partitions),
                Output::Line(line) => {
                    if let Some(tracer) = &self.tracer {
                        tracer.lab_line(&line);
                    }
                    self.merger.push(line);
                }
                Output::FirstClose => _ = self.take_measurements(),
            }
        }
        Ok(())
    }

    fn carry_out(&mut self, index: usize, order: Order) -> Result<(), Cause> {
        let now = self.now;
        if self.machines[index].next_start.is_some() {
            // The order is for the new process, so the old one has had its time.
            self.stop(index, false)?;
        }
        let machine = &mut self.machines[index];
        match (order, &mut machine.process) {
            (Order::Start(conditions), None) => self.start(index, conditions)?,
            (Order::Start(conditions), Some(_)) => machine.next_start = Some(conditions),
            (Order::Quit, _) => {
                machine.leaving_since = Some(now);
                self.deliver(index, Event::Leave)?;
            }
            (Order::Kill, _) => self.stop(index, false)?,
            (Order::Wipe, _) => {
                self.stop(index, false)?;
                self.machines[index].disk.wipe();
            }
            (Order::Corrupt, _) => {
                self.stop(index, false)?;
                let machine = &mut self.machines[index];
                machine.disk.corrupt(&mut machine.rng);
            }
            (Order::Tear, _) => {
                self.stop(index, false)?;
                self.machines[index].disk.tear();
            }
            (Order::Revert, _) => {
                self.stop(index, false)?;
                let machine = &mut self.machines[index];
                machine.backup.iter().for_each(|backup| machine.disk.revert(backup));
            }
            (Order::Freeze, Some(process)) => {
                process.freeze(now);
                machine.alarm_at = Duration::MAX;
                self.net.freeze(now, index, true);
            }
            (Order::Wake, Some(process)) => {
                process.wake(now);
                self.net.freeze(now, index, false);
                for event in std::mem::take(&mut process.backlog) {
                    self.deliver(index, event)?;
                }
                self.settle(index)?;
            }
            (Order::Readdress, _) => self.net.readdress(now, index),
            // The protocol has no wall clock, so there is none to skew.
            (Order::Set(conditions), Some(process)) => {
                process.trainer.set(process.work_time(now), conditions.samples_per_s, conditions.poisoned);
                machine.fill_disk(conditions.disk_full);
                self.net.throttle(index, &conditions.link);
                self.settle(index)?;
            }
            (Order::Freeze | Order::Wake | Order::Set(_), None) => {}
        }
        Ok(())
    }

    fn deliver(&mut self, machine: usize, event: Event) -> Result<(), Cause> {
        let Some(process) = &mut self.machines[machine].process else { return Ok(()) };
        if process.is_frozen() {
            process.backlog.push_back(event);
            return Ok(());
        }
        self.running = machine;
        if let Some(tracer) = &self.tracer {
            tracer.event(self.now.as_secs_f64(), machine, &event);
        }
        process.peer.handle(process.time(self.now), event);
        self.settle(machine)
    }

    /// Does the one thing that the first alarm was set for.
    fn ring(&mut self) -> Result<(), Cause> {
        let index = self.alarms.pop().expect("an alarm is due");
        let machine = &mut self.machines[index];
        let Some(process) = machine.process.as_mut().filter(|_| machine.alarm_at == self.now) else { return Ok(()) };
        (self.running, machine.alarm_at) = (index, Duration::MAX);
        if let Some(event) = process.finish(self.now, &mut machine.disk) {
            return self.deliver(index, event);
        }
        if process.tick_at() <= self.now && process.ticked_at + TIMER_GRAIN <= self.now {
            process.peer.tick(process.time(self.now));
            process.ticked_at = self.now;
            process.overdue_ticks = if process.tick_at() <= self.now { process.overdue_ticks + 1 } else { 0 };
            if process.overdue_ticks > OVERDUE_TICKS_MAX {
                return Err(Cause::Spins);
            }
        }
        self.settle(index)
    }

    /// Carries out all that a peer asks for, and sets its alarm.
    fn settle(&mut self, index: usize) -> Result<(), Cause> {
        self.running = index;
        loop {
            let machine = &mut self.machines[index];
            let Some(process) = machine.process.as_mut().filter(|process| !process.is_frozen()) else { return Ok(()) };
            let action = process.peer.poll();
            if let Some(tracer) = &self.tracer {
                tracer.flush_log(self.now.as_secs_f64(), index);
                action.iter().for_each(|action| tracer.action(self.now.as_secs_f64(), index, action));
            }
            let Some(action) = action else {
                let due_at = process.tick_at().max(process.ticked_at + TIMER_GRAIN).min(process.finishes_at());
                if due_at.max(self.now) < machine.alarm_at {
                    machine.alarm_at = due_at.max(self.now);
                    self.alarms.add(machine.alarm_at, index);
                }
                return Ok(());
            };
            self.perform(index, action)?;
        }
    }

    /// What is looked after once a second.
    fn do_rounds(&mut self) -> Result<(), Cause> {
        self.rounds_at += ROUNDS_EVERY;
        self.read_links();
        self.trickster.clock_s = self.director.first_close().map(|zero| self.now.saturating_sub(zero).as_secs_f64());
        for index in 0..self.machines.len() {
            let machine = &mut self.machines[index];
            if machine.leaving_since.is_some_and(|since| self.now > since + LEAVING_MAX) {
                self.running = index;
                return Err(Cause::Stays);
            }
            let was_full = machine.disk.full;
            self.trickster.visit_disk(index, &mut machine.disk);
            machine.disk.full |= machine.is_filled;
            if machine.disk.full != was_full {
                self.record(index, Entry::DiskFull { on: !was_full });
            }
        }
        let Some((calm, clock_s)) = self.options.calm.zip(self.trickster.clock_s) else { return Ok(()) };
        if (calm.last_strike_s - 1.0..calm.from_s - 1.0).contains(&clock_s) {
            self.director.give_up_waiting();
        }
        let recovered = |machine: &Machine| !machine.is_awake() || machine.applied_in_calm >= CALM_EPOCHS;
        if clock_s > calm.from_s + CALM_S + OVERTIME_S && self.machines.iter().all(recovered) {
            self.director.end_early(self.now);
        }
        self.obey()
    }

    /// What has been measured of each machine since this was last asked.
    fn take_measurements(&mut self) -> Vec<PeerMeasurements> {
        self.read_links();
        let take = |(index, machine): (usize, &mut Machine)| PeerMeasurements {
            load: Some(self.net.take_load(index)),
            ..machine.meter.take()
        };
        self.machines.iter_mut().enumerate().map(take).collect()
    }

    fn read_links(&mut self) {
        for (index, machine) in self.machines.iter_mut().enumerate() {
            self.director.add_sent(self.now, index, machine.meter.read_link(self.net.sent_bytes(index)));
        }
    }
}

/// The charter of the real stand-in, but for the hashes of the initial state, which is given too.
pub fn charter(scenario: &Scenario) -> (Charter, Arc<[Payload]>) {
    let stand_in = StandIn::of(scenario);
    let state = symbol::state(stand_in.model(), Lineage::default());
    (Charter { initial_state: Manifest::of(&state), ..stand_in.charter(&scenario.run, &[]) }, state.into())
}
