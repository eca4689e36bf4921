//! Carries out the protocol's actions in the simulated world.

use rustc_hash::FxHashMap;
use swarmstep_protocol::{Action, Contact, MAX_MESSAGE_BYTES, Message, Note, PeerKey, Seal, Traffic};
use swarmstep_tensor::Hash;

use super::audit::Breach;
use super::disk::{File, Write};
use super::halt::Cause;
use super::machine::Machine;
use super::net::Letter;
use super::shift::{Errand, Shift};
use super::world::World;
use crate::record::{Entry, Name};

/// An attacker can get keys into a roster that no machine has.
fn name(names: &FxHashMap<PeerKey, Name>, key: &PeerKey) -> Name {
    names.get(key).cloned().unwrap_or_else(|| "an invented peer".into())
}

impl Shift<'_> {
    /// Does what the machine's process asks, as far as the machine can by itself.
    pub fn perform(&mut self, action: Action) -> Result<(), Errand> {
        let (now, charter, machine) = (self.machine.now, self.commons.charter, &mut *self.machine);
        machine.meter.count_writes(&action);
        if let Action::Run(_, work) = &action
            && !(self.commons.attackers.is_empty() || machine.has_attacked)
        {
            machine.meter.gauge.on_work(work);
        }
        let process = machine.process.as_mut().expect("only a process acts");
        match action {
            Action::Send { to, .. } if to.id == process.id => return Err(Breach::Unsendable.into()),
            Action::Send { to, message, payload } => {
                payload.iter().for_each(|chunk| process.carry(now, charter, chunk));
                self.send(to, Letter { message, payload })?;
            }
            Action::Compute { epoch, first_sample, state } => {
                let root = process.root_of(charter, state)?;
                process.trainer.begin(process.work_time(now), epoch, first_sample, root)?;
            }
            Action::Accumulate(accumulator) => process.trainer.accumulate(accumulator)?,
            Action::Discard(accumulator) => process.trainer.discard(accumulator),
            Action::Run(job, work) => process.run(now, job, work, charter, self.commons.audit, &machine.disk)?,
            Action::Adopt { seal, state, .. } => self.commons.audit.taken(charter, seal.hash(), &state)?,
            // The chain on a disk serves only for audits and counts, and is not simulated.
            Action::Log(_) | Action::LogEarlier(_) | Action::SearchLog { .. } => {}
            // A symbol takes no memory, and shelving holds nothing up.
            Action::Shelve(_) => {}
            Action::Delete(seal) => {
                process.delete(now, Write::Delete(seal));
                self.record_deletion(seal);
            }
            Action::DeleteUpdate(seal) => process.delete(now, Write::DeleteUpdate(seal)),
            // Gradients have no norms here.
            Action::RememberNorms(_) => {}
            Action::Remember(_) if machine.disk.full || machine.disk.faults.ordered.over_quota => {}
            Action::Remember(addresses) => machine.disk.remembered = addresses,
            Action::Greet(_)
            | Action::Try(_)
            | Action::Hangup(_)
            | Action::Introduce(..)
            | Action::Lookup(_)
            | Action::AskRendezvous
            | Action::Announce(_)
            | Action::Note(Note::Sealed(_))
            | Action::Stop => {
                return Err(Errand::Act(Box::new(action)));
            }
            Action::Note(note) => {
                machine.entries.push((now, Entry::from_note(&note, |key| name(self.commons.names, key))))
            }
        }
        Ok(())
    }

    /// A peer says nothing when it deletes a checkpoint that it takes for damaged. If that is sound, the record must.
    fn record_deletion(&mut self, seal: Hash) {
        let Machine { disk, entries, now, .. } = &mut *self.machine;
        let Some(file) = disk.files.get(&seal).filter(|file| file.checkpoint) else { return };
        let dropped = |file: &File| Entry::Dropped { epoch: file.seal.epoch.0, state: file.seal.state_root().into() };
        let entry = dropped(file);
        if entries.last().is_none_or(|(_, last)| *last != entry)
            && !disk.files.iter().any(|(other, twin)| *other != seal && twin.checkpoint && dropped(twin) == entry)
            && self.commons.audit.taken(self.commons.charter, seal, &file.state).is_ok()
        {
            entries.push((*now, entry));
        }
    }

    pub fn send(&mut self, to: Contact, mut letter: Letter) -> Result<(), Errand> {
        if self.commons.options.encodes {
            let bytes = letter.message.encode();
            letter.message = Message::decode(&bytes).map_err(|_| Breach::Unsendable)?;
            if bytes.len() > MAX_MESSAGE_BYTES {
                return Err(Breach::Unsendable.into());
            }
        }
        match letter.message.traffic() {
            Traffic::State => self.machine.meter.count_state(letter.wire_bytes()),
            Traffic::Dht => self.machine.meter.count_dht_request(self.machine.now),
            _ => {}
        }
        if self.commons.trickster.involves(self.index) {
            return Err(Errand::Tamper(to, Box::new(letter)));
        }
        Ok(self.adapter.send(self.machine.now, to, letter)?)
    }
}

impl World<'_> {
    /// Sees to what a machine could not do by itself, at the time that it has got to.
    pub fn attend(&mut self, index: usize, errand: Errand) -> Result<(), Cause> {
        let now = self.machines[index].now;
        (self.running, self.now) = (index, now);
        match errand {
            Errand::Network(chore) => self.net.attend(now, index, chore),
            Errand::Tamper(to, mut letter) => {
                let extra = self.trickster.tamper(now, index, to, &mut letter);
                for (to, letter) in std::iter::once((to, *letter)).chain(extra) {
                    self.net.send(now, index, to, letter);
                }
            }
            Errand::Act(action) => match *action {
                Action::Greet(address) => self.net.greet(now, index, address),
                Action::Try(address) => self.net.try_address(now, index, address),
                Action::Hangup(id) => self.net.hang_up(now, index, id),
                Action::Introduce(one, other) => self.net.introduce(now, index, [one, other]),
                Action::Lookup(key) => self.net.look_up(now, index, key),
                Action::AskRendezvous => self.net.ask_rendezvous(now, index),
                Action::Announce(what) => self.net.announce_at_rendezvous(now, index, &what),
                Action::Note(note) => self.note(index, &note)?,
                Action::Stop => self.stop(index, true)?,
                action => unreachable!("a machine does this by itself: {action:?}"),
            },
            Errand::Halt(cause) => return Err(cause),
        }
        for machine in self.net.queried.drain(..) {
            self.machines[machine].meter.count_dht_request(now);
        }
        Ok(())
    }

    fn note(&mut self, machine: usize, note: &Note) -> Result<(), Breach> {
        self.record(machine, Entry::from_note(note, |key| name(&self.names, key)));
        let Note::Sealed(seal) = note else { return Ok(()) };
        self.newest_epoch = self.newest_epoch.max(seal.epoch.0);
        if self.options.talks {
            self.tell_of(machine, seal);
            self.told_at = std::time::Instant::now();
        }
        self.audit.sealed(&self.invitation.charter, seal)
    }

    fn tell_of(&self, machine: usize, seal: &Seal) {
        let what = seal.update.as_ref().map_or("a skip".into(), |update| {
            let samples: u64 = update.contributions().map(|contribution| contribution.samples().0).sum();
            format!(
                "{samples} samples, {} contributions, {} groups",
                update.contributions().count(),
                update.groups.len()
            )
        });
        let online = self.machines.iter().filter(|machine| machine.is_awake());
        crate::sim::trace::say(format_args!(
            "{:9.4} {:<12} sealed epoch {} ({:.8} on {:.8}): {what}; {} rostered, {} hubs, {} online",
            self.now.as_secs_f64(),
            self.machines[machine].enrolled.name,
            seal.epoch,
            seal.hash(),
            seal.parent,
            seal.roster.0.len(),
            seal.roster.0.iter().filter(|member| member.is_hub).count(),
            online.count(),
        ));
    }
}
