//! This peer's copy of the state, and how it follows the seals: by stepping, by replaying, or by downloading.
//!
//! A state becomes the peer's only if its root is the one that a seal names (promises 3 and 4), and is announced only
//! as the mark allows (promise 1). Until then all of this is private.

mod fetch;
mod foresight;
pub(crate) mod high_water_mark;
mod in_place;
#[cfg(test)]
mod model;
mod origin;
mod partial;
mod rehearsal;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Hash;

pub(crate) use self::fetch::{is_in_reach, reach};
use self::foresight::Foresight;
use self::high_water_mark::Mark;
use self::in_place::Carry;
use self::origin::Origin;
use self::partial::Partial;
use self::rehearsal::Check;
pub(crate) use self::rehearsal::Rehearsal;
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::anchor::Tier;
use crate::types::branch::Rank;
use crate::types::chain::Chain;
use crate::types::charter::Staleness;
use crate::types::ids::RoundId;
use crate::types::payload::{Manifest, Payload};
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::wire::action::{Action, JobId, Work};
use crate::wire::assurance::Assurance;
use crate::wire::message::{Label, Message};
use crate::wire::note::{Note, Refusal};

/// A tip of which nothing has arrived for this long is given up: its holders may never return.
const ABANDON_AFTER: Duration = ms(10_000);
const MAX_ABANDONED: usize = 32;
/// A peer that has just started waits this long to reach the newest epoch, before it announces the one before. If its
/// disk has lost its mark, its user may well have seen the newest already.
const LAST_STEP: Duration = ms(3000);

#[cfg_attr(test, derive(Clone))]
pub(crate) struct Held {
    pub seal: Seal,
    pub state: Arc<[Payload]>,
    /// The root of the update by which this peer stepped here from the seal's parent, if it did.
    applied: Option<Hash>,
}

/// One step, under way or taken, from the state of one seal with one update.
#[cfg_attr(test, derive(Clone))]
struct Step {
    from: Hash,
    update: Hash,
    job: JobId,
    /// The root of the chunks that went in.
    applied: Hash,
    /// The state that came out; `Some(None)` if the step failed.
    result: Option<Option<(Manifest, Arc<[Payload]>)>>,
    /// The round in which this peer is to vote on the result, if any.
    round: Option<RoundId>,
    check: Check,
}

#[cfg_attr(test, derive(Clone))]
pub(crate) struct Replica {
    pub chain: Chain,
    pub mark: Mark,
    held: Option<Held>,
    origin: Origin,
    /// The last seal that was announced to the user.
    shown: Option<Hash>,
    /// Whether the peer has yet to be cleared to go on after a start. It cannot know whether its own state is the newest.
    pub is_held_back: bool,
    /// Whether its user has asked it to leave, and so is told nothing more.
    pub is_leaving: bool,
    /// Whether a state of its own may yet lead to the tip, once the disk has been read or the seals since have come.
    pub may_replay: bool,
    /// What goes with each announcement.
    pub assurance: Assurance,
    /// When it first came within one epoch of the swarm, and whether it has since been free to say where it is.
    near_since: Option<Time>,
    has_arrived: bool,
    logged: Option<Hash>,
    step: Option<Step>,
    foresight: Option<Foresight>,
    carry: Option<Carry>,
    /// The seal of the state that a step has used up, until another is held.
    spent: Option<Seal>,
    /// Whether the state has made room for a download.
    shelved: bool,
    /// The job that reads it back from the disk, so that it can be announced.
    recall: Option<JobId>,
    /// A chunk of the state that could not be read for sending, and the job that is trying again.
    unreadable: Option<Payload>,
    reread: Option<JobId>,
    /// A seal whose step went wrong here.
    misstep: Option<Hash>,
    /// The seal whose state is being downloaded.
    target: Option<Seal>,
    partial: Partial,
    /// When the state was last the tip's.
    current_at: Time,
    /// The last few tips that could not be reached, and when each may be tried again. With room for only one, two such would take turns for ever.
    abandoned: VecDeque<(Rank, Time)>,
    has_abandoned: bool,
    /// Its tip when it last declined seals that went further along the same branch.
    outrun_at: Option<Hash>,
}

impl Replica {
    pub fn new(genesis: Seal, mark: Mark) -> Self {
        Self {
            chain: Chain::new(genesis),
            mark,
            held: None,
            origin: Origin::default(),
            shown: None,
            is_held_back: false,
            is_leaving: false,
            may_replay: false,
            assurance: Assurance::default(),
            near_since: None,
            has_arrived: false,
            logged: None,
            step: None,
            foresight: None,
            carry: None,
            spent: None,
            shelved: false,
            recall: None,
            unreadable: None,
            reread: None,
            misstep: None,
            target: None,
            partial: Partial::default(),
            current_at: Time::default(),
            abandoned: VecDeque::new(),
            has_abandoned: false,
            outrun_at: None,
        }
    }

    pub fn tip(&self) -> &Seal {
        self.chain.tip()
    }

    pub fn held(&self) -> Option<&Held> {
        self.held.as_ref()
    }

    /// The state, unless it cannot be read just now. Each try to send it would cost a connection.
    pub fn offered(&self) -> Option<&Held> {
        self.held.as_ref().filter(|_| self.unreadable.is_none())
    }

    /// The seal of its state, even while that is in a step.
    pub fn position(&self) -> Option<&Seal> {
        self.held.as_ref().map(|held| &held.seal).or(self.spent.as_ref().filter(|_| self.is_carrying()))
    }

    /// The state, if it is the one that the user was last told of.
    pub fn shown(&self) -> Option<&Held> {
        self.held.as_ref().filter(|held| self.shown == Some(held.seal.hash()))
    }

    /// How many seals the state is behind the tip, if it is on the tip's history.
    fn lag(&self) -> Option<usize> {
        self.chain.after(self.position()?.hash()).map(<[Seal]>::len)
    }

    /// How long the state has not been the tip's, if it is not, or if the user cannot be told so until the disk is synced.
    pub fn behind_for(&self, cx: &Context) -> Option<Duration> {
        (self.lag() != Some(0) || self.mark.is_writing() && self.shown().is_none()).then(|| cx.since(self.current_at))
    }

    pub fn is_ready(&self) -> bool {
        self.lag().is_some_and(|lag| lag <= 1)
    }

    /// Whether this peer has caught up at some time in this life, and said so.
    pub fn has_announced(&self) -> bool {
        self.shown.is_some()
    }

    pub fn is_stepping(&self) -> bool {
        self.is_carrying() || self.step.as_ref().is_some_and(Step::is_running)
    }

    /// Whether a seal of this rank was given up. It is tried again only after a while, and only on the word of a peer
    /// that `has_state`.
    pub fn has_given_up(&self, now: Time, rank: Rank, has_state: bool) -> bool {
        self.abandoned.iter().any(|&(abandoned, at)| abandoned == rank && !(has_state && now > at))
    }

    /// Lets a tip that was given up be followed again.
    pub fn forgive(&mut self, rank: Rank) {
        self.abandoned.retain(|(abandoned, _)| *abandoned != rank);
    }

    /// Notes that it will not follow to `theirs`.
    pub fn decline(&mut self, cx: &Context, theirs: &Seal) {
        let (ours, rank) = (self.tip().rank(), theirs.rank());
        if rank.branch == ours.branch && rank > ours && cx.anchors.newest().tier(theirs) > Tier::BelowFloor {
            self.outrun_at = Some(ours.seal);
        }
    }

    /// Whether others have gone on from its tip along the same branch, by seals that it has declined.
    pub fn is_outrun(&self) -> bool {
        self.outrun_at == Some(self.tip().hash())
    }

    /// Gives up the tip, and goes back to the seal of its own state.
    fn abandon(&mut self, cx: &Context) {
        self.abandoned.truncate(MAX_ABANDONED - 1);
        // After a start, a holder that cannot be dialled may only just be finding this peer. A liar gains one more try.
        let is_first = !std::mem::replace(&mut self.has_abandoned, true) && self.is_held_back;
        let pause = if is_first { Duration::ZERO } else { ABANDON_AFTER };
        self.abandoned.push_front((self.tip().rank(), cx.now + pause));
        self.target = None;
        let own = self.held.as_ref().map_or_else(|| Seal::genesis(&cx.charter), |held| held.seal.clone());
        self.chain.go_back_to(&own);
    }

    /// The seal of its state, if the tip does not descend from that.
    pub fn off_branch(&self) -> Option<&Seal> {
        self.held.as_ref().map(|held| &held.seal).filter(|own| !self.tip().has_behind_it(own.rank()))
    }

    /// Whether updates lead to the tip from `seal`, and not from its own state.
    pub fn can_rewind_to(&self, cx: &Context, seal: &Seal) -> bool {
        self.off_branch().is_some() && is_in_reach(reach(cx), seal, self.tip())
    }

    /// Gives up any download if updates lead to the tip from `seal`.
    fn forgo_download(&mut self, cx: &Context, seal: &Seal) {
        if is_in_reach(reach(cx), seal, self.tip()) {
            self.target = None;
            self.carry.take_if(|carry| carry.applied.is_none());
        }
    }

    /// Makes way for the state of `end`, up to which its disk is being read.
    pub fn await_disk(&mut self, cx: &mut Context, end: &Seal) {
        self.forgo_download(cx, end);
        if self.can_rewind_to(cx, end) {
            self.shelve(cx);
        }
    }

    /// Starts from a verified state of this peer's own, unless it already has a better one that leads to the tip.
    pub fn resume(&mut self, cx: &mut Context, seal: Seal, state: Arc<[Payload]>) {
        let rewinds = self.can_rewind_to(cx, &seal);
        let merit = |seal: &Seal| cx.anchors.merit(seal);
        if rewinds || self.position().is_none_or(|ours| merit(ours) < merit(&seal)) {
            if merit(&seal) > merit(self.tip()) {
                self.chain = Chain::new(seal.clone());
            }
            self.forgo_download(cx, &seal);
            self.carry.take_if(|carry| carry.applied.is_some());
            if !self.has_announced() {
                (self.held, self.spent) = (None, None);
            }
            self.origin.resume_at(cx.now, &seal);
            self.hold_unlogged(cx, Held { seal, state, applied: None });
        }
    }

    /// Holds a state that follows from its own.
    fn step_to(&mut self, cx: &mut Context, held: Held) {
        self.origin.pass(cx.now, std::slice::from_ref(&held.seal));
        self.hold(cx, held);
    }

    fn hold(&mut self, cx: &mut Context, held: Held) {
        self.log_up_to(cx, held.seal.hash());
        self.hold_unlogged(cx, held);
    }

    fn log_up_to(&mut self, cx: &mut Context, seal: Hash) {
        let history = self.chain.up_to(seal);
        let unlogged = history.iter().rposition(|seal| Some(seal.hash()) == self.logged).map_or(0, |at| at + 1);
        history[unlogged..].iter().filter(|seal| seal.epoch.0 > 0).for_each(|seal| cx.act(Action::Log(seal.clone())));
        self.logged = Some(seal);
    }

    /// The log's end says which history the peer is on. A state from its disk may be of one that it has left, so that is
    /// logged only once the peer announces it, or goes on from it.
    fn hold_unlogged(&mut self, cx: &mut Context, held: Held) {
        let spent = self.spent.take();
        let (seal, before) = (&held.seal, self.held.as_ref().map(|before| &before.seal).or(spent.as_ref()));
        let epochs = before.map_or(0, |before| {
            let kept = cx.anchors.newest().kept_after_long_parting(before.rank(), &before.lineage, seal);
            let by_floors = kept.map_or(0, |kept| before.closed.saturating_sub(kept));
            before.lineage.discarded_for(before.rank(), seal.rank(), &seal.lineage).max(by_floors)
        });
        if epochs > 0 {
            cx.note(Note::Discarded { epochs });
        }
        self.chain.trim(seal.hash());
        (self.held, self.shelved, self.unreadable) = (Some(held), false, None);
        cx.wake_soon();
    }

    /// Stops offering the state until this chunk has been read, if it is one of the state's. The state is kept.
    pub fn on_unsent(&mut self, cx: &mut Context, exchange: &mut Exchange, message: &Message, chunk: Payload) {
        let is_ours = |held: &&Held| match message {
            // States have chunks in common, and an old one's file says nothing of this one's.
            Message::Chunk(_, Label::Piece { root, .. }) if *root != held.seal.state_root() => false,
            _ => held.seal.state.0.contains(&chunk.hash()),
        };
        if let Some(held) = self.offered().filter(is_ours) {
            exchange.withdraw(held.seal.state_root());
            self.unreadable = Some(chunk);
            cx.wake_soon();
        }
    }

    pub fn on_finished(&mut self, cx: &Context, job: JobId, output: Option<&[Payload]>) {
        self.mark.on_finished(cx.now, job, output.is_some());
        self.recall.take_if(|ours| *ours == job);
        self.partial.on_finished(job, output);
        if self.reread.take_if(|ours| *ours == job).and(output).is_some() {
            self.unreadable = None;
        }
        if let Some(carry) = self.carry.as_mut().filter(|carry| carry.job == job) {
            carry.output = Some(output.unwrap_or_default().to_vec());
        }
        self.step.iter_mut().for_each(|step| step.on_finished(job, output));
        self.foresight.iter_mut().for_each(|foresight| foresight.on_finished(job, output));
    }

    /// Moves the state toward the tip. `rehearse` is a step to take in private if the tip is reached.
    pub fn advance(&mut self, cx: &mut Context, exchange: &mut Exchange, rehearse: Option<Rehearsal>) {
        self.note_anchor(cx);
        if let Some(chunk) = self.unreadable.as_ref().filter(|_| self.held.is_some()) {
            self.reread.get_or_insert_with(|| cx.run(Work::Recall([chunk.clone()].into())));
        }
        if self.lag() == Some(0) {
            self.current_at = cx.now;
        }
        if self.carry.is_some() {
            self.conclude_carry(cx, exchange);
            return self.announce(cx);
        }
        self.announce(cx);
        // A state waits for its mark to be written, so that each epoch that is applied in time is also announced. If the
        // write hangs, the peer follows in private as on a full disk, since the round may need its state.
        if self.mark.is_writing() && !self.mark.is_failing(cx) {
            return;
        }
        let on_chain = self.held.as_ref().filter(|held| self.chain.get(held.seal.hash()).is_some());
        let passed = |target: &mut Seal| on_chain.is_some_and(|held| held.seal.descends_from(target.rank()));
        self.target.take_if(|target| self.chain.after(target.hash()).is_none() || passed(target));
        let downloaded = self.target.clone().and_then(|seal| Some((exchange.whole(seal.state_root())?.clone(), seal)));
        if let Some((state, seal)) = downloaded.clone().filter(|(_, seal)| self.admits(cx, seal)) {
            self.target = None;
            self.hold(cx, Held { seal, state, applied: None });
        } else if cx.one_state && downloaded.is_some() {
            // It waits for its witnesses as it is. Carried on, it might always be ahead of them.
        } else if cx.one_state && self.target.is_some() {
            self.make_room(cx, exchange);
            self.carry_download(cx, exchange);
        } else if let Some(held) = &self.held {
            match self.chain.after(held.seal.hash()) {
                Some([next, ..]) => self.follow(cx, exchange, next.clone()),
                Some([]) => rehearse.into_iter().for_each(|wanted| self.rehearse(cx, exchange, wanted)),
                None => {}
            }
        }
        self.announce(cx);
    }

    /// Takes the seal after the one that is held, once its update is here and has been applied.
    fn follow(&mut self, cx: &mut Context, exchange: &mut Exchange, seal: Seal) {
        let Some(held) = &self.held else { return };
        let Some(update) = seal.update_root() else {
            let state = held.state.clone();
            return self.step_to(cx, Held { seal, state, applied: None });
        };
        // No honest decider votes for an unsound update.
        if exchange.whole(update).is_some() && !exchange.has_sound_update(cx, &held.seal, update) {
            if self.misstep.replace(seal.hash()) != Some(seal.hash()) {
                cx.refuse(None, Refusal::UnsoundGradient);
            }
            return;
        }
        if cx.one_state {
            return self.carry_held(cx, exchange, seal);
        }
        let ours = |step: &mut Step| (step.from, step.update) == (seal.parent, update) && step.result.is_some();
        match self.step.take_if(ours) {
            Some(Step { result: Some(Some((manifest, state))), applied, .. }) if manifest == seal.state => {
                self.step_to(cx, Held { seal, state, applied: Some(applied) });
            }
            Some(_) => {
                // The deciders got another result. If witnesses say that the fault is here, their state is taken instead.
                cx.refuse(None, Refusal::WrongStep);
                (self.misstep, self.target) = (Some(seal.hash()), Some(self.tip().clone()));
            }
            None if self.misstep != Some(seal.hash()) => self.begin_step(cx, exchange, update),
            None => {}
        }
    }

    fn begin_step(&mut self, cx: &mut Context, exchange: &Exchange, root: Hash) {
        let (Some(held), Some(update)) = (&self.held, exchange.whole(root)) else { return };
        let from = held.seal.hash();
        if self.step.as_ref().is_none_or(|step| step.result.is_some() && (step.from, step.update) != (from, root)) {
            let (state, update, number) = (held.state.clone(), update.clone(), held.seal.closed + 1);
            let (applied, charter) = (Manifest::of(&update).root(), held.seal.next_charter(&cx.charter));
            let job = cx.run(match cx.one_state {
                true => Work::Rehearse { state, update, number, charter },
                false => Work::Step { state, update, number, charter },
            });
            self.step =
                Some(Step { from, update: root, job, applied, result: None, round: None, check: Check::Passed });
        }
    }

    fn announce(&mut self, cx: &mut Context) {
        if self.is_leaving {
            return;
        }
        let Some(Held { seal, state, applied }) = self.held.as_ref().filter(|_| self.is_ready()) else {
            // No seal waits for a peer whose mark has failed, so it may never catch up unless it tries that write again.
            return self.mark.raise(cx, self.mark.epoch());
        };
        if self.is_held_back {
            // A peer whose mark has failed gets no seat, and without one it would be held back for good.
            self.mark.raise(cx, self.mark.epoch());
            (self.near_since, self.has_arrived) = (None, false);
            return;
        }
        if !self.has_arrived {
            let waited = cx.since(*self.near_since.get_or_insert(cx.now));
            let will_do = waited > LAST_STEP && cx.anchors.newest().tier(seal) > Tier::BelowFloor;
            self.has_arrived = seal.hash() == self.tip().hash() || will_do;
            if !self.has_arrived {
                return;
            }
        }
        if self.shown == Some(seal.hash()) {
            // An offer says that its peer is at the epoch before, and at staleness 1 that comes ahead of the state.
            if cx.charter.staleness == Staleness::One {
                self.mark.raise(cx, self.chain.tip().epoch);
            }
            return;
        }
        self.mark.raise(cx, seal.epoch);
        if !self.mark.allows(seal.epoch) {
            return;
        }
        if state.iter().any(|chunk| chunk.is_shelved()) {
            self.recall.get_or_insert_with(|| cx.run(Work::Recall(state.clone())));
            return;
        }
        let (seal, state, applied) = (seal.clone(), state.clone(), *applied);
        self.log_up_to(cx, seal.hash());
        let (epoch, root, backed) = (seal.epoch, Manifest::of(&state).root(), self.assurance.has_quorum);
        match applied.filter(|_| self.shown == Some(seal.parent)) {
            Some(update) => cx.note(Note::Applied { epoch, seal: seal.hash(), update, state: root, backed }),
            None => cx.note(Note::CaughtUp { epoch, seal: seal.hash(), state: root, backed }),
        }
        self.shown = Some(seal.hash());
        cx.act(Action::Adopt { seal, state, assurance: self.assurance });
    }
}
