//! The states on this peer's disk: the checkpoints that it holds for the swarm, and where it last left off.
//!
//! A checkpoint goes on the peer's card only while it is synced and verified, which is what "saved" is counted from. One
//! that may have been called saved is deleted only when the running round's roster has three holders of a newer one that is (promise 5).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Hash;

use crate::action::{Action, JobId, Work};
use crate::branch::{Checkpoint, HOLDERS_TO_SAVE, Rank};
use crate::context::Context;
use crate::ids::{Contact, PeerId};
use crate::message::Message;
use crate::note::{Note, Refusal};
use crate::payload::{Manifest, Payload};
use crate::replica::{Held, Replica};
use crate::roster::{MAX_CARD_CHECKPOINTS, Member, Roster};
use crate::seal::Seal;
use crate::start::StoredState;
use crate::time::{Time, ms};
use crate::transfer::Exchange;

/// How many peers should hold a checkpoint: two may leave at once, and it is still saved.
const HOLDERS: usize = HOLDERS_TO_SAVE + 2;
/// A peer holds this many at most. They pile up only while none can be saved, and none of them may be deleted.
const MAX_HELD: usize = 8;
/// A copy is given up, by either side, when nothing has moved for this long. The next seal starts it again.
const COPY_PATIENCE: Duration = ms(15_000);

#[derive(PartialEq)]
enum Condition {
    /// Found at the start, and not yet read.
    Unread,
    Writing(JobId),
    Verified,
}

struct Stored {
    seal: Seal,
    checkpoint: bool,
    condition: Condition,
}

impl Stored {
    /// Whether it can ever be called saved. That follows from its seal alone, so every holder knows, even one that is
    /// cut off from the others.
    fn is_savable(&self) -> bool {
        self.checkpoint && self.seal.roster.0.len() >= HOLDERS_TO_SAVE
    }

    fn name(&self) -> Checkpoint {
        Checkpoint { rank: self.seal.rank(), state: self.seal.state_root() }
    }
}

#[derive(Default)]
pub(crate) struct Checkpoints {
    stored: BTreeMap<Rank, Stored>,
    loading: Option<(JobId, Rank)>,
    /// The last seal for which this peer has done its duties as a holder.
    attended: Option<Hash>,
    /// A checkpoint that it is to pass on, and to whom.
    passing: Option<(Rank, Vec<Contact>)>,
    /// One that it has read from the disk for that, and when.
    serving: Option<(Seal, Time)>,
    /// One that it is fetching.
    copying: Option<Seal>,
}

impl Checkpoints {
    pub fn new(cx: &mut Context, found: Vec<StoredState>) -> Self {
        let mut stored = BTreeMap::new();
        for StoredState { seal, checkpoint } in found {
            let hash = seal.proposal.hash();
            match seal.check(&cx.charter, &*cx.signer) {
                Ok(seal) => _ = stored.insert(seal.rank(), Stored { seal, checkpoint, condition: Condition::Unread }),
                Err(_) => {
                    cx.refuse(None, Refusal::DamagedState);
                    cx.act(Action::Delete(hash));
                }
            }
        }
        Self { stored, ..Self::default() }
    }

    /// Whether the disk may yet turn out to hold a better state than the peer has.
    pub fn is_reading(&self) -> bool {
        self.stored.values().any(|stored| stored.condition == Condition::Unread)
    }

    pub fn is_writing(&self) -> bool {
        self.stored.values().any(|stored| matches!(stored.condition, Condition::Writing(_)))
    }

    /// What goes on the card: the newest that is held on `tip`'s history, and the saved one.
    pub fn listed(&self, tip: &Seal) -> Vec<Checkpoint> {
        let sound =
            self.stored.values().rev().filter(|stored| stored.is_savable() && stored.condition == Condition::Verified);
        let ours = sound.map(Stored::name).filter(|name| tip.has_behind_it(name.rank)).enumerate();
        ours.filter(|(at, name)| *at == 0 || Some(*name) == tip.saved)
            .map(|(_, name)| name)
            .take(MAX_CARD_CHECKPOINTS)
            .collect()
    }

    /// The seal of a state that is synced and verified.
    pub fn seal_of(&self, rank: Rank) -> Option<&Seal> {
        self.stored.get(&rank).filter(|stored| stored.condition == Condition::Verified).map(|stored| &stored.seal)
    }

    /// Gives up a state that did not read back as its seal says.
    pub fn discard_damaged(&mut self, cx: &mut Context, rank: Rank) {
        if self.stored.remove(&rank).is_some() {
            cx.refuse(None, Refusal::DamagedState);
            cx.act(Action::Delete(rank.seal));
        }
    }

    fn store(&mut self, cx: &mut Context, seal: &Seal, state: &Arc<[Payload]>, checkpoint: bool) {
        if self.stored.get(&seal.rank()).is_none_or(|stored| checkpoint && !stored.checkpoint) {
            let job = cx.run(Work::Store { seal: seal.clone(), state: state.clone(), checkpoint });
            let condition = Condition::Writing(job);
            self.stored.insert(seal.rank(), Stored { seal: seal.clone(), checkpoint, condition });
        }
    }

    /// Stores the state of a peer that is leaving, so that it has less to catch up if it is soon back.
    pub fn store_parting(&mut self, cx: &mut Context, held: &Held) {
        if held.seal.epoch.0 > 0 {
            self.store(cx, &held.seal, &held.state, false);
        }
    }

    /// `roster` is that of the round which this peer is in, if any.
    pub fn advance(&mut self, cx: &mut Context, replica: &Replica, roster: Option<&Roster>, exchange: &mut Exchange) {
        if let Some(held) = replica.held().filter(|held| self.attended != Some(held.seal.hash())) {
            // The first state after a start or a download may be old news, and so may a seal on which no round is running.
            let follows_on = self.attended.replace(held.seal.hash()) == Some(held.seal.parent);
            if let Some((saved, roster)) = replica.tip().saved.zip(roster).filter(|_| follows_on) {
                self.delete_superseded(cx, saved, roster);
            }
            self.attend(cx, held);
        }
        if self.loading.is_none() {
            let unread = self.stored.values().rfind(|stored| stored.condition == Condition::Unread);
            let rescue =
                self.stored.values().rfind(|stored| replica.is_bereft() && stored.condition == Condition::Verified);
            let next = unread.or(rescue).or_else(|| self.stored.get(&self.passing.as_ref()?.0));
            self.loading = next.map(|stored| (cx.run(Work::Load(stored.seal.clone())), stored.seal.rank()));
        }
        self.serving.take_if(|(_, since)| cx.since(*since) > COPY_PATIENCE);
        self.serving.iter().for_each(|(seal, _)| exchange.keep(seal.state_root()));
        if let Some(seal) = self.copying.take() {
            exchange.want(cx, seal.state_root(), &seal.state, true);
            if cx.one_state {
                exchange.shelve(seal.state_root());
            }
            match exchange.whole(seal.state_root()) {
                Some(state) => self.store(cx, &seal, state, true),
                None if exchange.stalled_for(cx, seal.state_root()) < COPY_PATIENCE => self.copying = Some(seal),
                None => {}
            }
        }
    }

    /// A holder's duties at each seal: store a new checkpoint, and replace holders that have left.
    fn attend(&mut self, cx: &mut Context, Held { seal, state, .. }: &Held) {
        let is_checkpoint = seal.update.is_some() && seal.closed.is_multiple_of(cx.charter.checkpoint_every);
        let has_room = self.stored.values().filter(|stored| stored.is_savable()).count() < MAX_HELD;
        if is_checkpoint && has_room && first_holders(seal).any(|member| member.card.contact.id == cx.me.id) {
            self.store(cx, seal, state, true);
        }

        // The newest one that any member holds is the one worth having.
        let listed = seal.roster.0.iter().flat_map(|member| &member.card.checkpoints);
        let Some(&newest) = listed.filter(|name| seal.has_behind_it(name.rank)).max() else { return };
        let holds = |member: &&Member| member.card.checkpoints.contains(&newest);
        let lacking = HOLDERS.saturating_sub(seal.roster.holders_of(&newest));
        let held = self.stored.get(&newest.rank).is_some_and(|stored| stored.condition == Condition::Verified);
        if lacking > 0 && held && !(is_checkpoint && has_room) {
            let recruits = chosen(seal, newest.rank.seal).filter(|member| !holds(member)).take(lacking);
            let recruits = recruits.map(|member| member.card.contact).filter(|contact| contact.id != cx.me.id);
            self.passing =
                Some((newest.rank, recruits.collect::<Vec<_>>())).filter(|(_, recruits)| !recruits.is_empty());
        }
    }

    /// Deletes what is older than the saved checkpoint, unless that has lost holders since and is not yet safe again.
    fn delete_superseded(&mut self, cx: &mut Context, saved: Checkpoint, roster: &Roster) {
        if roster.holders_of(&saved) >= HOLDERS_TO_SAVE {
            let older = |rank: &Rank| rank.epoch < saved.rank.epoch && rank.closed <= saved.rank.closed;
            self.delete(cx, |stored| stored.checkpoint && older(&stored.seal.rank()));
        }
    }

    fn delete(&mut self, cx: &mut Context, which: impl Fn(&Stored) -> bool) {
        let spent = self.stored.values().filter(|stored| stored.condition == Condition::Verified && which(stored));
        for name in spent.map(Stored::name).collect::<Vec<_>>() {
            let was_checkpoint = self.stored.remove(&name.rank).is_some_and(|stored| stored.checkpoint);
            // Two branches can seal the very same update. The checkpoint is held for as long as either file is.
            let is_twin = |other: &Stored| {
                other.checkpoint
                    && other.condition == Condition::Verified
                    && (other.seal.epoch, other.seal.state_root()) == (name.rank.epoch, name.state)
            };
            if was_checkpoint && !self.stored.values().any(is_twin) {
                cx.note(Note::Dropped { epoch: name.rank.epoch, state: name.state });
            }
            cx.act(Action::Delete(name.rank.seal));
        }
    }

    /// A holder asks this peer to become one too.
    pub fn on_copy(&mut self, cx: &mut Context, tip: &Seal, exchange: &mut Exchange, from: PeerId, seal: Seal) {
        let current = tip.has_behind_it(seal.rank()) && tip.saved.is_none_or(|saved| saved.rank <= seal.rank());
        let held = self.stored.get(&seal.rank()).is_some_and(|stored| stored.checkpoint);
        let free = self.copying.as_ref().is_none_or(|copying| copying.rank() <= seal.rank());
        if current && !held && free && seal.closed.is_multiple_of(cx.charter.checkpoint_every) {
            exchange.want(cx, seal.state_root(), &seal.state, true);
            exchange.introduce(cx, seal.state_root(), [from.into()]);
            self.copying = Some(seal);
        }
    }

    pub fn on_finished(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        exchange: &mut Exchange,
        job: JobId,
        output: Option<&[Payload]>,
    ) {
        if let Some((_, rank)) = self.loading.take_if(|(ours, _)| *ours == job) {
            return self.on_loaded(cx, replica, exchange, rank, output);
        }
        let Some((&rank, stored)) =
            self.stored.iter_mut().find(|(_, stored)| stored.condition == Condition::Writing(job))
        else {
            return;
        };
        if output.is_none() {
            self.stored.remove(&rank);
            return;
        }
        stored.condition = Condition::Verified;
        let checkpoint = stored.checkpoint;
        if checkpoint {
            cx.note(Note::Stored { epoch: rank.epoch, state: stored.seal.state_root() });
        }
        // What never can have been called saved is simply replaced, or a swarm of two would fill its disks.
        self.delete(cx, |old| old.seal.rank() < rank && (!old.checkpoint || checkpoint && !old.is_savable()));
    }

    fn on_loaded(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        exchange: &mut Exchange,
        rank: Rank,
        output: Option<&[Payload]>,
    ) {
        let recruits = self.passing.take_if(|(passing, _)| *passing == rank).map(|(_, recruits)| recruits);
        let Some(stored) = self.stored.get_mut(&rank) else { return };
        let Some(state) = output.filter(|state| Manifest::of(state) == stored.seal.state) else {
            return self.discard_damaged(cx, rank);
        };
        let seal = &stored.seal;
        if stored.condition == Condition::Unread {
            stored.condition = Condition::Verified;
            if stored.checkpoint {
                cx.note(Note::Stored { epoch: rank.epoch, state: seal.state_root() });
            }
            replica.resume(cx, seal.clone(), state.into());
        } else if replica.is_bereft() {
            replica.resume(cx, seal.clone(), state.into());
        }
        if let Some(recruits) = recruits {
            exchange.want(cx, seal.state_root(), &seal.state, false);
            exchange.seed(cx, seal.state_root(), (0..).zip(state));
            recruits.into_iter().for_each(|recruit| cx.send(recruit, Message::CopyCheckpoint(seal.unchecked())));
            self.serving = Some((seal.clone(), cx.now));
        }
    }
}

/// Those who store the state of `seal`, if it is a checkpoint.
pub(crate) fn first_holders(seal: &Seal) -> impl Iterator<Item = &Member> {
    chosen(seal, seal.hash()).take(HOLDERS)
}

/// The members of `seal`'s roster in the order in which they are asked to hold the checkpoint whose seal is `key`:
/// dialable and long-lived ones first, by hash among those, and no volunteer twice.
fn chosen(seal: &Seal, key: Hash) -> impl Iterator<Item = &Member> {
    let mut ages: Vec<_> = seal.roster.0.iter().map(|member| member.since).collect();
    ages.sort_unstable();
    let mut members: Vec<&Member> = seal.roster.0.iter().collect();
    members.sort_by_cached_key(|member| {
        let draw = Hash::of_value("holder", &(key, member.card.contact.id.key));
        (member.card.contact.address.is_none(), member.since > ages[ages.len() / 2], draw)
    });
    let mut seen = BTreeSet::new();
    members.into_iter().filter(move |member| seen.insert(member.card.contact.id.key))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{CHARTER, card, chunks, closing, context, peer, sealed};
    use crate::{Body, Epoch};

    fn holding(seal: &Seal) -> Checkpoints {
        let stored = Stored { seal: seal.clone(), checkpoint: true, condition: Condition::Verified };
        Checkpoints { stored: [(seal.rank(), stored)].into(), ..Checkpoints::default() }
    }

    #[test]
    fn the_saved_checkpoint_is_still_listed_after_more_musters_than_a_lineage_remembers() {
        let held = sealed(closing(&Seal::genesis(&CHARTER), 1, &chunks(1.0)));
        let saved = Checkpoint { rank: held.rank(), state: held.state_root() };
        let muster = |tip: Seal, _| sealed(Body { saved: Some(saved), ..closing(&tip, 1, &chunks(2.0)) });
        let tip = (0..20).fold(held.clone(), muster);

        assert!(!tip.descends_from(saved.rank));
        assert_eq!(holding(&held).listed(&tip), [saved]);
    }

    #[test]
    fn an_old_checkpoint_stays_while_the_saved_one_has_fewer_than_three_holders() {
        let old = sealed(closing(&Seal::genesis(&CHARTER), 1, &chunks(1.0)));
        let new = sealed(closing(&old, 1, &chunks(2.0)));
        let saved = Checkpoint { rank: new.rank(), state: new.state_root() };
        for (holders, stays) in [(2, true), (3, false)] {
            let mut cards = [0, 1, 2].map(|index| card(index, true, 1000));
            cards[..holders].iter_mut().for_each(|card| card.checkpoints.push(saved));
            let roster = Roster::default().succeed(cards, Epoch(0));

            let mut checkpoints = holding(&old);

            checkpoints.delete_superseded(&mut context(peer(0)), saved, &roster);
            assert_eq!(checkpoints.seal_of(old.rank()).is_some(), stays, "{holders} holders");
        }
    }
}
