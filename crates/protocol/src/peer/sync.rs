//! How a peer gets from one round to the next: by a seal, by a view change, or by meeting a better branch.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Hash;

use super::Peer;
use super::fork_choice::QuorumBehind;
use crate::commit::decider::Decider;
use crate::membership::lobby::HINTS;
use crate::round::{LIVELY_FOR, Round};
use crate::types::anchor::AnchorId;
use crate::types::branch::Rank;
use crate::types::ids::{BytesPerSecond, PeerId, RoundId, Seat};
use crate::types::plan::Plan;
use crate::types::roster::Roster;
use crate::types::seal::{PackedSeal, Seal, SealError, UncheckedSeal};
use crate::types::time::{Millis, Time, ms};
use crate::wire::message::{Message, NewView, Papers};
use crate::wire::note::{Note, Refusal};

/// Those who ask for papers may take half of the uplink, and queue for this long. The rest are sent elsewhere.
const PAPERS_QUEUE: Duration = ms(1000);
/// Every newcomer asks the invitation's few peers first, and a large swarm has both more newcomers and larger seals.
/// So papers of this size go to other groups' newcomers only at this rate, after a first few.
const BULKY_BYTES: u64 = 256 << 10;
const CHARITY: BytesPerSecond = BytesPerSecond(25_000);
const CHARITY_AHEAD: Duration = ms(60_000);
/// How many rounds on seals that it may come back to a peer remembers having been a decider in.
const MAX_DECIDED_IN: usize = 1024;

#[derive(Default)]
pub(super) struct Desk {
    /// When this peer last asked for papers, and whom.
    pub asked: Option<(Time, PeerId)>,
    /// When the papers that it has handed out will have left.
    free_at: Time,
    /// Until when its [`CHARITY`] is spent.
    given_until: Time,
    /// The rounds in which it has been a decider.
    decided_in: VecDeque<RoundId>,
    /// What it had promised in the last of those that had other members. With that it may take its seat there again.
    promises: Option<(RoundId, Decider)>,
    /// Its newest anchor when it entered its present round.
    pub anchor_on_entry: AnchorId,
    /// When it last entered a view change's round.
    pub view_changed_at: Time,
    /// Whether it has had a seat in this life. It takes its first only if it has caught up.
    has_sat: bool,
    /// The branch that it has last stayed away from for want of witnesses, if it has entered no round since.
    pub shunned: Option<RoundId>,
    pub quorum_behind: Option<QuorumBehind>,
    /// The highest term that it has seen.
    term: u32,
    /// Its last group's leader, if another peer was first with the news, and its own tip before that.
    forestalled: Option<(PeerId, Rank)>,
}

impl Peer {
    /// Whether `peer` is new to a settled round, and has another group than this peer's to turn to.
    fn is_outsider(&self, peer: PeerId) -> bool {
        let plan = self.round.as_ref().filter(|_| self.turnout().is_some()).map(|round| &round.plan);
        plan.is_some_and(|plan| {
            plan.term == 0 && plan.seat_of(peer).is_none() && plan.home_of(peer) != plan.home_of(self.cx.me.id)
        })
    }

    pub(super) fn is_too_busy_for(&self, peer: PeerId) -> bool {
        // Strangers cannot take the whole queue.
        let queue = if self.cx.trusts(peer) { PAPERS_QUEUE } else { PAPERS_QUEUE / 2 };
        self.desk.free_at > self.cx.now + queue
            || self.desk.given_until > self.cx.now + CHARITY_AHEAD && self.is_outsider(peer)
    }

    /// Whether it may send what nobody waits for, and still have room for papers.
    pub(super) fn has_room_at_desk(&self) -> bool {
        self.desk.free_at <= self.cx.now + PAPERS_QUEUE / 2
    }

    /// The papers for a peer whose tip is `theirs`.
    fn papers(&self, theirs: Rank) -> Papers {
        let news = self.replica.chain.news_for(theirs, self.cx.anchors.newest().head);
        let known = std::iter::once(self.replica.chain.get(theirs.seal)).chain(news.iter().map(Some));
        let seals = news.iter().zip(known).map(|(seal, known)| seal.packed(known)).collect();
        let round = self.round.as_ref().filter(|_| self.turnout().is_some()).map(|round| {
            let new_view = match round.plan.term {
                0 => NewView::Inherited,
                term => NewView::Mustered { term, roster: round.plan.roster.clone(), plan: Some(round.plan.clone()) },
            };
            (new_view, (self.cx.now - round.alive_at()).into())
        });
        Papers { seals, tip: self.replica.tip().hash(), round, addresses: Vec::new(), pass_to: Vec::new() }
    }

    pub(super) fn on_ask_papers(&mut self, from: PeerId, anchor: AnchorId, theirs: Rank) {
        if self.is_too_busy_for(from) {
            return self.hail(from.into(), false);
        }
        let papers = Message::Papers(Papers { addresses: self.lobby.addresses(), ..self.papers(theirs) });
        let bytes = papers.encoded_len() as u64;
        if bytes > BULKY_BYTES && self.is_outsider(from) {
            self.desk.given_until = self.desk.given_until.max(self.cx.now) + CHARITY.time_for(bytes);
        }
        self.occupy_desk(bytes);
        self.send_anchors(from, anchor);
        self.cx.send(from.into(), papers);
    }

    /// Counts seals that it hands out to one who asked.
    pub(super) fn occupy_desk(&mut self, bytes: u64) {
        let time = self.uplink.speed().max(BytesPerSecond::ASSUMED).time_for(2 * bytes);
        self.desk.free_at = self.desk.free_at.max(self.cx.now) + time;
    }

    pub(super) fn on_papers(&mut self, from: PeerId, papers: Papers) {
        let before = self.replica.tip().rank();
        let asked = self.desk.asked.take_if(|(_, whom)| *whom == from).is_some();
        if asked {
            self.lobby.inherit(&papers.addresses);
        }
        let lively = papers.round.as_ref().is_some_and(|(_, age)| age.get() < LIVELY_FOR);
        let lively = lively && !self.has_gone_past(&papers);
        let moved = match self.learn(from, papers.seals, papers.tip, lively) {
            Ok(moved) => moved,
            Err(error) => return self.cx.refuse(Some(from), error),
        };
        let tip = self.replica.tip().clone();
        let plan = match papers.round.filter(|_| papers.tip == tip.hash() && self.may_go_on()) {
            Some((NewView::Inherited, age)) if tip.epoch.0 > 0 => Some((tip.plan().clone(), age.get())),
            Some((NewView::Mustered { plan: Some(plan), .. }, age)) => Some((plan, age.get())),
            Some((NewView::Mustered { term, roster, .. }, age)) if term > 0 && roster.is_well_formed() => {
                Some((Arc::new(Plan::new(tip.hash(), term, roster)), age.get()))
            }
            Some(_) => return self.cx.refuse(Some(from), Refusal::Malformed),
            None => None,
        };
        let welcome = |(plan, age): &(Arc<Plan>, Duration)| match &self.round {
            Some(round) if !moved && round.plan.id == plan.id => false,
            Some(round) if !moved && self.turnout().is_some() => {
                // The hail that drew it here may have been held up for so long that the round has ended since.
                asked && *age < LIVELY_FOR && !self.stays_in_round()
                    || round.is_led_by(from) && plan.term > round.plan.term
            }
            _ => true,
        };
        let plan = plan.filter(welcome);
        if moved || plan.is_some() {
            self.move_on(from, before, plan);
            // Only news is passed on, and from this peer's own chain, so none of it is unchecked.
            if !papers.pass_to.is_empty() {
                self.relay(self.papers(before), papers.pass_to);
            }
        } else if let Some((_, before)) = self.desk.forestalled.take_if(|(leader, _)| *leader == from)
            && papers.tip == tip.hash()
        {
            // A strong member has the news from the round's leader too, and its group's leader still counts on it.
            self.relay(self.papers(before), papers.pass_to);
        }
        if moved && asked {
            self.missed_seals.donor = Some(from.into());
            self.lobby.spread_news(&mut self.cx, tip.plan());
            // The sender may be the only one with this state that can be reached.
            self.tick(self.cx.now);
            self.exchange.suggest(&self.cx, from.into());
        }
    }

    /// Whether `papers` name a view change's round on a seal that this peer has gone on from. Anybody can begin such a
    /// round, and its last members call it lively after its end. So it is no reason to go back, unless a quorum is there.
    fn has_gone_past(&self, papers: &Papers) -> bool {
        let Some((NewView::Mustered { term, roster, .. }, _)) = &papers.round else { return false };
        matches!(self.replica.chain.after(papers.tip), Some([_, ..]))
            && Plan::id_of(papers.tip, *term, roster) != self.cx.anchors.newest().round
    }

    /// Checks seals and follows them, if they end in a better tip, on which there may be a `lively` round. True if they do.
    fn learn(&mut self, from: PeerId, packed: Vec<PackedSeal>, tip: Hash, lively: bool) -> Result<bool, SealError> {
        let (cx, ours) = (&self.cx, &self.replica.chain);
        // This peer may have left the branch that the sender took it to be on. It will then ask again.
        let needs = packed.first().and_then(|first| first.proposal.needs());
        let known = needs.and_then(|parent| ours.get(parent));
        if tip == ours.tip().hash() || needs.is_some() && known.is_none() {
            return Ok(false);
        }
        let mut seals: Vec<Seal> = ours.get(tip).cloned().into_iter().collect();
        for seal in if seals.is_empty() { packed } else { Vec::new() } {
            seals.push(seal.unpack(seals.last().or(known))?.check(&cx.charter, cx.anchors.organiser(), &*cx.signer)?);
        }
        let mut theirs = ours.clone();
        theirs.extend(seals, cx.charter.staleness)?;
        let is_better = self.is_better(&theirs, lively) && !self.waits_for_quorum_behind(from, theirs.tip());
        let cx = &self.cx;
        if !is_better || self.replica.has_given_up(cx.now, theirs.tip().rank(), false) {
            self.replica.decline(cx, theirs.tip());
            return Ok(false);
        }
        if self.is_voter() && self.replica.shuns(cx, &theirs) {
            self.desk.shunned = Some(theirs.tip().rank().branch);
            self.replica.decline(cx, theirs.tip());
            return Ok(false);
        }
        let (before, ready) = (self.replica.tip().hash(), self.replica.is_ready());
        self.replica.chain = theirs;
        if let (Some(round), Some([next])) = (&self.round, self.replica.chain.after(before))
            && next.round == round.plan.id
            && next.update.is_some()
        {
            round.conclude(&mut self.cx, ready);
            self.outliers = (next.epoch, round.outliers().to_vec());
            if let Some(median) = round.past.median_norm {
                self.training.on_screened(&mut self.cx, median);
            }
        }
        Ok(true)
    }

    /// Leaves the present round for `plan`, or for none, and takes this peer's followers along.
    fn move_on(&mut self, informer: PeerId, before: Rank, plan: Option<(Arc<Plan>, Duration)>) {
        let (mut left, tip) = (self.round.take(), self.replica.tip().clone());
        if let Some(left) = left.as_mut().filter(|left| left.plan.roster.0.len() > 1) {
            self.desk.promises = left.take_decider().map(|it| (left.plan.id, it)).or(self.desk.promises.take());
        }
        left.iter().for_each(|round| round.note_uploads(&mut self.cx, self.training.offers()));
        left.iter().for_each(|round| self.uplink.capacity.on_round(round.summed_backlog(), round.is_evicted()));
        if left.as_ref().is_none_or(|round| round.parent.closed != tip.closed) {
            let had_seat = left.as_ref().is_some_and(|round| round.seat.is_some());
            self.uplink.left_out = had_seat && self.training.offers().is_empty();
        }
        self.follow_course();
        self.training.follow(&mut self.cx, &self.replica.chain);
        self.keeper.follow(self.cx.me.id.key, &self.replica.chain);
        if let Some((plan, age)) = plan {
            self.keeper.recall(&mut self.cx);
            self.cx.strangers.on_new_round(tip.epoch, &plan.roster);
            let (id, decided_in) = (plan.id, &mut self.desk.decided_in);
            let decider = self.desk.promises.take_if(|(round, _)| *round == id).map(|(_, decider)| decider);
            let has_forgotten = decided_in.contains(&id) && decider.is_none();
            if !decided_in.contains(&id) && plan.decider_ids().contains(&self.cx.me.id) {
                decided_in.push_back(id);
                decided_in.drain(..decided_in.len().saturating_sub(MAX_DECIDED_IN));
            }
            self.desk.term = self.desk.term.max(plan.term);
            if plan.term > 0 {
                self.desk.view_changed_at = self.cx.now;
            }
            (self.desk.anchor_on_entry, self.desk.shunned) = (self.cx.anchors.id(), None);
            self.lobby.share(&mut self.cx, &plan);
            self.hearsay.hear_roster(self.cx.anchors.newest(), &plan);
            self.anchoring.rounds.enter(&self.cx, tip.clone(), plan.clone());
            let may_sit = !has_forgotten && (self.desk.has_sat || self.replica.is_ready());
            let mut round = Round::new(&self.cx, &self.replica.chain, plan, may_sit, decider, age);
            left.iter().for_each(|left| round.succeed(&self.cx, left));
            self.training.ration = self.cx.stranger.map(|_| round.own_ration(&self.cx));
            self.desk.has_sat |= round.seat.is_some();
            self.round = Some(round);
            self.deliver_strays(id);
            if informer != self.cx.me.id {
                self.tell_waiting();
            }
        }
        self.desk.forestalled = left.as_ref().map(|round| (round.leader(), before)).filter(|(it, _)| *it != informer);
        let mut told = BTreeSet::from([informer, self.cx.me.id]);
        let followers =
            left.iter().flat_map(Round::followers).map(|follower| follower.id).filter(|&id| told.insert(id));
        let followers: Vec<PeerId> = followers.collect();
        if !followers.is_empty() {
            self.hand_out(self.papers(before), followers);
        }
        self.cx.wake_soon();
    }

    /// Makes known a seal that this peer's proposal has become.
    pub(super) fn publish(&mut self, seal: UncheckedSeal) {
        match seal.check(&self.cx.charter, self.cx.anchors.organiser(), &*self.cx.signer) {
            Ok(checked) => {
                let (tip, seal) = (checked.hash(), checked.packed(Some(self.replica.tip())));
                self.replica.forgive(checked.rank());
                self.cx.note(Note::Sealed(checked));
                self.on_papers(
                    self.cx.me.id,
                    Papers {
                        seals: vec![seal],
                        tip,
                        round: Some((NewView::Inherited, Millis::default())),
                        addresses: Vec::new(),
                        pass_to: Vec::new(),
                    },
                );
            }
            Err(error) => self.cx.refuse(None, error),
        }
    }

    /// Begins a round of its own making on the tip. If it `replaces` a working one, the news goes down that one's keys.
    pub(super) fn start_view(&mut self, roster: Roster, replaces: bool) {
        let tip = self.replica.tip().rank();
        let plan = Arc::new(Plan::new(tip.seal, self.desk.term.saturating_add(1), roster));
        self.cx.note(Note::Mustered { epoch: tip.epoch.next(), size: plan.roster.0.len() as u32 });
        self.move_on(self.cx.me.id, tip, Some((plan.clone(), Duration::ZERO)));
        if replaces {
            return;
        }
        // Leaders are sent the roster, and everyone else gets it from here or from a leader, whoever has room.
        let in_line = plan.groups.iter().flat_map(|group| group.leaders.iter().take(HINTS));
        let mut told = BTreeSet::from([self.cx.me.id]);
        let mut untold = |seat: &Seat| Some(plan.contact(*seat).id).filter(|&id| told.insert(id));
        let first_in_line = plan.groups.iter().map(|group| &group.leaders[0]);
        let leaders = plan.deciders.iter().chain(first_in_line).chain(in_line).filter_map(&mut untold).collect();
        self.hand_out(self.papers(tip), leaders);
        for other in plan.groups.iter().flat_map(|group| &group.seats).filter_map(untold) {
            self.on_ask_papers(other, self.cx.anchors.id(), tip);
        }
    }
}
