//! Passes a round's messages and chunks to and from the roles that they concern.

use super::Round;
use crate::allreduce::leading::MAX_ENTRIES;
use crate::allreduce::round_leader::Draft;
use crate::runtime::context::Context;
use crate::transfer::Uplink;
use crate::types::census::Standard;
use crate::types::ids::{PeerId, Seat};
use crate::types::layout::Layout;
use crate::types::payload::Payload;
use crate::types::plan::Key;
use crate::types::progress::{Dated, Outlook};
use crate::types::receipt::Terms;
use crate::types::schedule::Means;
use crate::types::time::Time;
use crate::wire::action::JobId;
use crate::wire::message::{Level, Part, RoundMessage};
use crate::wire::note::Refusal;

impl Round {
    pub fn on_message(&mut self, cx: &mut Context, from: PeerId, message: RoundMessage) {
        // A check-in can arrive before this peer's first tick in the round.
        if matches!(message, RoundMessage::CheckIn(_) | RoundMessage::Tally(_) | RoundMessage::Census(_)) {
            self.cast(cx);
        }
        let (plan, signer, chunks) = (&*self.plan, cx.signer.clone(), cx.charter.model.gradient_chunks());
        let terms = Terms { epoch: self.parent.epoch.next(), bases: &self.bases, chunks, verifier: &*signer };
        let fits = |layout: &Layout| layout.fits(chunks, plan.roster.0.len());
        let exists = |seat: &Seat| (seat.0 as usize) < plan.roster.0.len();
        match message {
            RoundMessage::CheckIn(check_in) => match &mut self.group_leader {
                Some(leader) => leader.on_check_in(cx, plan, terms, from, check_in),
                None if self.member.follower.key == Key::Group(check_in.group) => {
                    self.member.follower.redirect(cx, plan, from)
                }
                None => {}
            },
            RoundMessage::Notice(notice) if fits(&notice.orders.layout) && notice.swarm_layout.iter().all(fits) => {
                if self.member.follower.on_answer(cx, plan, from, notice.view) {
                    self.member.on_notice(cx.now, self.seat, &notice);
                    self.past.median_norm = notice.screening.as_ref().map(|it| it.median).or(self.past.median_norm);
                    let working = notice.working.map(|(age, heads)| (cx.now - age.get(), heads));
                    self.working = self.working.max(working);
                    // A delegate has it at first hand, but its last brief may be older, and a first answer goes by the mark.
                    self.mark = self.mark.max(notice.mark);
                    if self.delegate.is_none() {
                        (self.copies, self.mark) = (notice.copies, notice.mark);
                        self.past.dropouts.hear(cx.now, notice.orders.churn, notice.dropout);
                    }
                }
            }
            RoundMessage::Tally(tally) => match (&mut self.round_leader, &self.delegate, plan.seat_of(from)) {
                (Some(leader), _, Some(seat)) => leader.on_tally(cx, plan, seat, terms, from, tally),
                (None, Some(delegate), Some(_)) => delegate.follower.redirect(cx, plan, from),
                _ => {}
            },
            RoundMessage::Brief(brief) if fits(&brief.orders.layout) && brief.senders.iter().flatten().all(exists) => {
                if let Some(delegate) = &mut self.delegate
                    && delegate.follower.on_answer(cx, plan, from, brief.view)
                {
                    self.working = brief.heads.map(|heads| (cx.now, heads)).or(self.working);
                    (self.copies, self.mark) = (brief.copies, brief.mark);
                    self.past.dropouts.hear(cx.now, brief.orders.churn, brief.dropout);
                    delegate.on_brief(cx.now, plan, self.seat, brief);
                }
            }
            RoundMessage::Draft(manifest) if manifest.0.len() == chunks as usize => {
                let by_delegate = self.delegate.as_mut().filter(|delegate| delegate.follower.leader(plan).id == from);
                let by_member = self.member.follower.leader(plan).id == from;
                if by_member || by_delegate.is_some() {
                    self.last_draft = self.draft.as_ref().map(|(root, _)| *root);
                    (self.draft, self.redrafted) = (Some((manifest.root(), manifest)), true);
                }
                let drafted = Dated::new(cx.now, Outlook::Drafted);
                by_delegate.into_iter().for_each(|delegate| delegate.follower.outlook = drafted);
                if by_member {
                    self.member.follower.outlook = drafted;
                }
            }
            RoundMessage::Bequest(update) if self.decider.is_some() && self.is_led_by(from) => {
                match update.check(terms, cx.charter.target) {
                    Ok(manifest) => self.bequest = Some(Draft::new(update, manifest)),
                    Err(error) => cx.refuse(Some(from), error),
                }
            }
            RoundMessage::Bequest(_) => {}
            RoundMessage::Rehearsed(update, state)
                if [0, cx.charter.model.state_chunks() as usize].contains(&state.0.len()) =>
            {
                let seat = plan
                    .seat_of(from)
                    .filter(|&seat| plan.deciders.contains(&seat) || self.checkers.include(Some(seat)));
                if let Some((leader, seat)) = self.round_leader.as_mut().zip(seat) {
                    leader.rehearsals.insert(seat, (update, state));
                }
            }
            RoundMessage::Preview(set) => {
                // A delegate has it at first hand, and its group's word may be older.
                if self.leaders().next() == Some(from) {
                    self.preview = Some(set);
                }
            }
            RoundMessage::Means(means) if means.is_well_formed() => {
                self.group_leader.iter_mut().for_each(|leader| leader.on_means(from, means));
            }
            RoundMessage::GroupMeans(all) if all.len() <= MAX_ENTRIES && all.iter().all(Means::is_well_formed) => {
                if let Some(leader) = &mut self.round_leader {
                    leader.on_means(from, all);
                }
            }
            RoundMessage::Schedule(schedule) => {
                if self.is_led_by(from) {
                    self.timetable.on_next_schedule(&cx.charter, plan, schedule);
                }
            }
            RoundMessage::Revised(schedule) => {
                if self.leaders().next() == Some(from) {
                    self.timetable.revise(cx.now, &cx.charter, plan, schedule);
                }
            }
            RoundMessage::Late(time) => {
                if self.leader() == from {
                    self.workload.on_late(time.get(), cx.now - self.entered_at);
                }
            }
            RoundMessage::Fetching(lacking) => self.checkers.on_fetching(cx, plan.seat_of(from), lacking),
            RoundMessage::Keeping(report) if report.is_well_formed(cx.shards.len()) => {
                if let (Some(leader), Some(seat)) = (&mut self.round_leader, plan.seat_of(from)) {
                    leader.on_keeper_report(seat, report);
                }
            }
            RoundMessage::Norm(set, norm) if norm >= 0.0 => {
                if let Some(delegate) = self.delegate.as_mut().filter(|it| it.follower.leader(plan).id == from) {
                    delegate.on_norm(set, norm);
                }
            }
            RoundMessage::Census(census) => {
                if let Some(leader) = self.round_leader.as_mut().filter(|_| plan.seat_of(from).is_some()) {
                    leader.on_census(cx, from, census);
                }
            }
            RoundMessage::Standard(standard) if standard.iter().all(Standard::is_well_formed) => {
                if let Some(delegate) = self.delegate.as_mut().filter(|it| it.follower.leader(plan).id == from) {
                    delegate.standard = standard;
                }
            }
            RoundMessage::Redirect(key, view) => self.on_redirect(cx, from, key, view),
            RoundMessage::Paxos(message) => {
                if let Some(decider) = &mut self.decider {
                    decider.on_message(cx, plan, &self.parent, from, message);
                }
            }
            RoundMessage::Notice(_)
            | RoundMessage::Brief(_)
            | RoundMessage::Draft(_)
            | RoundMessage::Rehearsed(..)
            | RoundMessage::Means(_)
            | RoundMessage::GroupMeans(_)
            | RoundMessage::Keeping(_)
            | RoundMessage::Standard(_)
            | RoundMessage::Norm(..) => cx.refuse(Some(from), Refusal::Malformed),
        }
    }

    /// Takes a part from a rostered peer, and says whether it is kept.
    pub fn on_part(&mut self, cx: &mut Context, from: PeerId, part: Part, payload: Payload) -> bool {
        let owner = match part.level {
            Level::Group => Some(&mut self.member.owner),
            Level::Swarm => self.delegate.as_mut().map(|delegate| &mut delegate.owner),
        };
        // A stranger contributes only in its own group.
        let is_in_place =
            |seat| !self.plan.info(seat).is_stranger() || self.plan.home_of(from) == self.plan.home_of(cx.me.id);
        let ours = part.round == self.plan.id && self.plan.seat_of(from).is_some_and(is_in_place);
        ours && owner.is_some_and(|owner| owner.on_part(cx, from, part, payload))
    }

    pub fn on_ack(&mut self, cx: &mut Context, from: PeerId, part: Part, kept: bool) {
        let Some(seat) = self.plan.seat_of(from).filter(|_| part.round == self.plan.id) else { return };
        match part.level {
            Level::Group => self.member.contributions.on_ack(cx, seat, part, kept),
            Level::Swarm => self.member.sums.on_ack(cx, seat, part, kept),
        }
    }

    /// Sends one chunk, if there is one to send.
    pub fn feed(&mut self, cx: &mut Context, uplink: &mut Uplink) -> bool {
        let is_summing = self.outlook(cx.now) != Outlook::Drafted;
        is_summing && self.member.feed_awaited(cx, &self.plan, uplink)
            || self.push_chunk(cx, uplink)
            || is_summing && self.member.contributions.feed(cx, &self.plan, uplink)
    }

    pub fn lost(&mut self, now: Time, peer: PeerId) {
        if let Some(seat) = self.plan.seat_of(peer) {
            self.member.contributions.lost(now, seat);
            self.member.sums.lost(now, seat);
        }
    }

    /// Takes a job's result if the job is one of this round's sums.
    pub fn on_finished(&mut self, now: Time, job: JobId, output: Option<&[Payload]>) {
        if let Some(sums) = self.member.owner.on_finished(job, output) {
            self.member.sums.keep_only(sums.set);
            self.member.sums.add(now, sums.set, sums.amount, sums.chunks.into_iter());
        } else if let Some(delegate) = &mut self.delegate {
            delegate.owner.on_finished(job, output);
        }
    }
}
