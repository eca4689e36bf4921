//! One machine's turn at running: its process and its link go on by themselves, up to a time that they are given.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use swarmstep_protocol::messages::Label;
use swarmstep_protocol::{Action, Charter, Contact, Event, Message, PeerKey, Traffic};

use super::Options;
use super::audit::{Audit, Breach};
use super::halt::{self, Cause};
use super::machine::Machine;
use super::mischief::Trickster;
use super::net::{Adapter, Chore, Letter};
use super::processor;
use super::trace::Tracer;
use crate::record::Name;

/// Real timers are no finer than this.
const TIMER_GRAIN: Duration = Duration::from_millis(1);
/// A peer whose next tick is overdue right after this many ticks in a row is spinning.
const OVERDUE_TICKS_MAX: u32 = 1000;

/// Why a machine cannot go on by itself. The world sees to these one at a time, in an order that the seed fixes.
pub enum Errand {
    Network(Chore),
    /// A letter from a machine that is up to mischief.
    Tamper(Contact, Box<Letter>),
    /// An action that reaches beyond the machine.
    Act(Box<Action>),
    Halt(Cause),
}

impl From<Chore> for Errand {
    fn from(chore: Chore) -> Self {
        Self::Network(chore)
    }
}

impl From<Breach> for Errand {
    fn from(breach: Breach) -> Self {
        Self::Halt(breach.into())
    }
}

/// What all machines may read while they run.
#[derive(Clone, Copy)]
pub struct Commons<'a> {
    pub options: &'a Options,
    pub charter: &'a Arc<Charter>,
    pub names: &'a FxHashMap<PeerKey, Name>,
    /// The keys of all who have attacked, each with the machine whose invitation it has.
    pub attackers: &'a FxHashMap<PeerKey, usize>,
    pub audit: &'a Audit,
    pub trickster: &'a Trickster,
    pub tracer: Option<&'a Tracer>,
}

pub struct Shift<'a> {
    pub index: usize,
    pub machine: &'a mut Machine,
    pub adapter: Adapter<'a>,
    /// When the machine next has anything to do.
    pub due_at: &'a mut Duration,
    pub commons: &'a Commons<'a>,
}

impl Shift<'_> {
    /// Does all that is due before `until`, unless an errand comes up.
    pub fn work(&mut self, until: Duration) -> Option<Errand> {
        let talks = self.commons.options.talks;
        halt::catching_panics(talks, || Ok(self.go_on(until).err())).unwrap_or_else(|cause| Some(Errand::Halt(cause)))
    }

    fn go_on(&mut self, until: Duration) -> Result<(), Errand> {
        self.adapter.read_inbox();
        let mut alarm_at = self.settle()?;
        loop {
            while let Some(event) = self.next_event(alarm_at)? {
                self.deliver(event);
                alarm_at = self.settle()?;
            }
            let net_at = self.adapter.next_at();
            let due_at = net_at.min(self.runs_at(alarm_at)).max(self.machine.now);
            if due_at >= until {
                *self.due_at = due_at;
                return Ok(());
            }
            self.machine.now = due_at;
            if net_at <= due_at {
                self.adapter.step(due_at)?;
            } else {
                self.ring()?;
                alarm_at = self.settle()?;
            }
        }
    }

    /// When the process gets a processor for its alarm, or for input that waits.
    fn runs_at(&self, alarm_at: Duration) -> Duration {
        let (now, Some(process)) = (self.machine.now, &self.machine.process) else { return alarm_at };
        let has_input = process.processor.has_input && !process.is_frozen();
        process.processor.runs_from(if has_input { now } else { alarm_at.max(now) })
    }

    fn next_event(&mut self, alarm_at: Duration) -> Result<Option<Event>, Chore> {
        let machine = &mut *self.machine;
        if let Some(process) = machine.process.as_mut().filter(|process| !process.is_frozen()) {
            if !process.processor.reads(machine.now, alarm_at) {
                return Ok(None);
            }
            if let Some(event) = process.backlog.pop_front() {
                return Ok(Some(event));
            }
        }
        let event = self.adapter.poll(machine.now);
        if let Some(process) = machine.process.as_mut().filter(|_| event.as_ref().is_err_and(Chore::is_handshake)) {
            process.processor.spend(machine.now, processor::FLIGHT);
        }
        let event = event?;
        if matches!(&event, Some(Event::Received { message, .. }) if message.traffic() == Traffic::Dht) {
            machine.meter.count_dht_request(machine.now);
        }
        Ok(event)
    }

    fn deliver(&mut self, mut event: Event) {
        let (now, Some(process)) = (self.machine.now, &mut self.machine.process) else { return };
        if process.is_frozen() {
            return process.backlog.push_back(event);
        }
        if let Some(tracer) = self.commons.tracer {
            tracer.event(now.as_secs_f64(), self.index, &event);
        }
        process.processor.on_event(now, &event);
        if let Event::Received { payload: Some(chunk), .. } = &event {
            process.carry(now, self.commons.charter, chunk);
        }
        if let Event::Received { from, message: Message::Chunk(_, Label::Part(_)), payload: Some(part) } = &mut event
            && let Some(&liar) = self.commons.attackers.get(&from.key).filter(|_| !self.machine.has_attacked)
        {
            *part = self.machine.meter.gauge.on_part(self.commons.charter, liar, part);
        }
        if let Some(attacker) = &mut process.attacker {
            let Some(told) = attacker.on_event(event) else { return };
            event = told;
        }
        process.peer.handle(process.time(now), event);
    }

    /// Does the one thing that the alarm was set for.
    fn ring(&mut self) -> Result<(), Errand> {
        let (now, Some(process)) = (self.machine.now, &mut self.machine.process) else { return Ok(()) };
        process.processor.on_alarm();
        if let Some(event) = process.finish(now, &mut self.machine.disk) {
            self.deliver(event);
        } else if process.tick_at() <= now && process.ticked_at + TIMER_GRAIN <= now {
            process.peer.tick(process.time(now));
            process.attacker.iter_mut().for_each(|it| it.on_tick(now, self.commons.charter, &process.peer));
            process.processor.spend(now, processor::TICK);
            self.adapter.set_stretch(process.peer.stretch());
            process.ticked_at = now;
            process.overdue_ticks = if process.tick_at() <= now { process.overdue_ticks + 1 } else { 0 };
            if process.overdue_ticks > OVERDUE_TICKS_MAX {
                return Err(Errand::Halt(Cause::Spins));
            }
        }
        Ok(())
    }

    /// Carries out all that the peer asks for, and says when its alarm is to ring.
    fn settle(&mut self) -> Result<Duration, Errand> {
        while let Some(process) = self.machine.process.as_mut().filter(|process| !process.is_frozen()) {
            if let Some((to, letter)) = process.attacker.as_mut().and_then(|attacker| attacker.poll()) {
                self.send(to, letter)?;
                continue;
            }
            let action = process.peer.poll();
            if let Some(tracer) = self.commons.tracer {
                let now_s = self.machine.now.as_secs_f64();
                tracer.flush_log(now_s, self.index);
                action.iter().for_each(|action| tracer.action(now_s, self.index, action));
            }
            let Some(action) = action else {
                return Ok(process
                    .tick_at()
                    .max(process.ticked_at + TIMER_GRAIN)
                    .min(process.finishes_at(&self.machine.disk)));
            };
            process.processor.on_action(self.machine.now, &action);
            let action = match &mut process.attacker {
                Some(attacker) => attacker.on_action(process.peer.charter(), action),
                None => Some(action),
            };
            match action.map_or(Ok(()), |action| self.perform(action)) {
                // An attacker's process meets its own lies, and that work is left undone.
                Err(Errand::Halt(Cause::Breach(_))) if self.machine.has_attacked => {}
                done => done?,
            }
        }
        Ok(Duration::MAX)
    }
}
