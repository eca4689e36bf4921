//! Whom a leader proposes as the next voters, when it pins the steward, and when it lets those go who have resigned.

use std::time::Duration;

use super::{Leader, SWITCH_OFF};
use crate::finality::{Position, resignations, succession};
use crate::runtime::context::Context;
use crate::types::anchor::voters::{Consent, Voter, Voters};
use crate::types::ids::PeerKey;
use crate::types::seal::Ballot;
use crate::types::time::ms;
use crate::types::timing::HEARTBEAT;

/// While the rest are a quorum, a resignation brings on a handover only after this long, as an absence would.
const RESIGNATION_WAITS: Duration = ms(15_000);

impl Leader {
    /// Whether a voter has resigned, and has not consented to vote after all.
    fn has_resigned(&self, cx: &Context, peer: &PeerKey) -> bool {
        cx.resignations.has(peer) && self.reporters.get(peer).is_none_or(|it| it.report.consent.is_none())
    }

    /// Notes whether the voters who have not resigned are a quorum, and if not tells the nominees, and the voters who
    /// do not report here. Those may follow another leader for want of knowing who has resigned.
    pub(super) fn count_remaining(&mut self, cx: &mut Context, position: &Position) {
        let (voters, resigned) = (cx.anchors.voters(), cx.resignations.list().len());
        let remaining = voters.list().iter().zip(self.voting(cx)).filter(|(it, _)| !self.has_resigned(cx, &it.peer));
        let is_short = !voters.suffice(remaining.filter_map(|(_, it)| Some(it?.forgot))) && resigned > 0;
        // Leaders leave too, and the wait must not begin again with each.
        let known_since = || cx.resignations.short_since(voters, position.plan);
        self.short_since = is_short.then(|| self.short_since.or_else(known_since).unwrap_or(cx.now));
        if is_short && self.recruiting.is_due(cx, HEARTBEAT, resigned, false) {
            let voters = cx.anchors.voters();
            let mut needed = voters.nominees(position.plan, &cx.resignations);
            needed.extend(voters.list().iter().map(|voter| voter.peer));
            let unheard = needed.iter().filter(|peer| !self.reporters.contains_key(peer));
            for info in unheard.filter_map(|peer| position.plan.info_of(peer)) {
                resignations::tell(cx, info.contact, false);
            }
        }
    }

    /// Whether a voter keeps its place, unless it has resigned.
    fn stays(&self, voter: &Voter, position: &Position) -> bool {
        // A proposal may have failed because the others hear a voter that this peer does not.
        let has_failed = self.last_ballot > Ballot::default();
        has_failed || voter.is_in(position.plan) || self.reporters.contains_key(&voter.peer)
    }

    /// Whether those who have resigned may go: the rest are a quorum, or no handover could make them one.
    pub(super) fn releases(&self, cx: &Context, position: &Position) -> bool {
        let (voters, resigned) = (cx.anchors.voters(), |voter: &Voter| self.has_resigned(cx, &voter.peer));
        let is_lost = |peer: &PeerKey| position.plan.info_of(peer).is_none_or(|info| cx.was_lost(info.contact.id));
        let is_hopeless = || {
            let stays = |voter: &Voter| self.stays(voter, position);
            succeed_without(cx, &voters.unrevoked(&*cx.passes), resigned, stays, &[]).is_none()
                && voters.nominees(position.plan, &cx.resignations).iter().all(is_lost)
                && self.left_with_steward(cx, position, &[]).is_none()
        };
        // A pin that outlasted its steward would keep the others from going on without it.
        let lifts_pin = voters.pinned().is_some_and(resigned) && self.suffice(cx, |report| Some(report.forgot));
        !lifts_pin && (self.short_since.is_none() || is_hopeless())
    }

    /// The next voters if all leave but the steward and two others at most.
    fn left_with_steward(&self, cx: &Context, position: &Position, consenting: &[Voter]) -> Option<Voters> {
        let steward = cx.charter.clauses.steward.filter(|peer| self.is_staying(cx, peer))?;
        let old = cx.anchors.voters().unrevoked(&*cx.passes);
        let is_leaver = |voter: &Voter| self.has_resigned(cx, &voter.peer);
        let stays = |voter: &Voter| self.stays(voter, position) && !is_leaver(voter);
        let next = if cx.charter.speaks_3003() {
            old.pin_at_bedtime(&steward, stays, consenting)
        } else {
            // A steward that is left alone keeps one leaver, since a sole voter's old disk would be a quorum.
            let keeping = |leaver| old.dwindle(Some(steward), |it| Some(it) == leaver || stays(it), consenting);
            old.get(&steward)
                .and_then(|_| keeping(None).or_else(|| keeping(old.list().iter().find(|it| is_leaver(it)))))
        };
        next.filter(|next| next != cx.anchors.voters())
    }

    /// Whether a peer has just reported, and has not resigned.
    fn is_staying(&self, cx: &Context, peer: &PeerKey) -> bool {
        self.reporters.get(peer).is_some_and(|it| cx.since(it.at) < SWITCH_OFF) && !self.has_resigned(cx, peer)
    }

    /// Whether a quorum of these voters has just reported, and has not resigned. Those who died without a word have not
    /// resigned either, and may still be in the roster, but to hand them the votes would end the run.
    fn can_go_on(&self, cx: &Context, next: &Voters) -> bool {
        next.list().iter().filter(|voter| self.is_staying(cx, &voter.peer)).count() >= next.quorum()
    }

    /// Whether a quorum of these voters is new, or able to vote now. It may not be when a fourth invitation takes the
    /// places of the other machines, and then the present voters had better go on. So that takes one more than a quorum,
    /// and none counts who is stuck behind the others: it is able to vote only until the next seal.
    fn could_anchor(&self, cx: &Context, next: &Voters) -> bool {
        let (mut unable, mut stuck, mut unseats) = (0, 0, false);
        for (voter, report) in cx.anchors.voters().list().iter().zip(self.voting(cx)) {
            let is_able = report.is_some() && !self.has_resigned(cx, &voter.peer);
            let is_kept = next.get(&voter.peer).is_some();
            unable += usize::from(is_kept && !is_able);
            stuck += usize::from(is_kept && is_able && cx.witnesses.lacks_anchored_head(cx, &voter.peer));
            unseats |= is_able && !is_kept;
        }
        next.list().len() - unable >= next.quorum() + if unseats { 1 + stuck } else { 0 }
    }

    /// The next voters and the consents that they take, if a handover is due. While one that brings in an invitation has
    /// to wait, the machines of the others still replace each other.
    pub(super) fn handover(&self, cx: &Context, position: &Position) -> Option<(Voters, Vec<Consent>)> {
        // A proposal that the voters refuse would hold up every anchor.
        let is_allowed =
            |next: &Voters| cx.anchors.shares_places_fairly(next) && succession::is_lawful(cx, position.plan, next);
        let with = |mut consents: Vec<Consent>| loop {
            let next = self.next_voters(cx, position, &consenting(&consents))?;
            let next = self.with_stewardship(cx, position, &next);
            if is_allowed(&next) {
                return Some((next, consents));
            }
            consents.pop()?;
        };
        let (consents, old) = (self.consents(cx, position), cx.anchors.voters().list());
        let is_listed = |consent: &&Consent| old.iter().any(|voter| voter.invitation == consent.voter.invitation);
        let of_listed = Vec::from_iter(consents.iter().filter(is_listed).cloned());
        let same = || Some((self.new_stewardship(cx, position)?, Vec::new()));
        with(consents).or_else(|| with(of_listed)).or_else(same)
    }

    /// The present voters, if the steward's part among them should change.
    fn new_stewardship(&self, cx: &Context, position: &Position) -> Option<Voters> {
        let old = cx.anchors.voters();
        // Voters take only a list that could succeed itself.
        let may_stay = || !old.has_revoked(&*cx.passes) && old.succeed(|_| true, &[]).list() == old.list();
        Some(self.with_stewardship(cx, position, &Voters::new(old.list().iter().copied())))
            .filter(|next| next != old && may_stay())
    }

    /// Pins the steward once one of four voters has gone. The pin stays until four can vote, or the steward resigns.
    fn with_stewardship(&self, cx: &Context, position: &Position, next: &Voters) -> Voters {
        if !cx.charter.speaks_3003() {
            return next.clone();
        }
        let is_ready = |voter: &Voter| {
            self.willing(cx).any(|(it, report)| it == *voter && (report.able || report.consent.is_some()))
        };
        let has_gone = |voter: &Voter| {
            let has_left = cx.resignations.age(cx.now, &voter.peer).is_some_and(|age| age >= SWITCH_OFF);
            // The next may go before there is a new roster, and then it would be too late.
            let is_lost = position.plan.info_of(&voter.peer).is_none_or(|info| cx.was_lost(info.contact.id));
            has_left && self.has_resigned(cx, &voter.peer) || is_lost && !self.reporters.contains_key(&voter.peer)
        };
        let pins = |steward: &Voter| match cx.anchors.voters().pinned() {
            Some(_) => !self.has_resigned(cx, &steward.peer) && !next.list().iter().all(is_ready),
            None => is_ready(steward) && steward.is_in(position.plan) && next.list().iter().any(has_gone),
        };
        let steward = cx.charter.clauses.steward;
        next.with_steward(steward, next.pinned().is_some() || steward.and_then(|it| next.get(&it)).is_some_and(pins))
    }

    /// Who should vote next, if that is worth a handover.
    fn next_voters(&self, cx: &Context, position: &Position, consenting: &[Voter]) -> Option<Voters> {
        let (old, stays) = (cx.anchors.voters(), |voter: &Voter| self.stays(voter, position));
        let without_those_older = |wait: Duration| {
            let is_older = |peer: &PeerKey| cx.resignations.age(cx.now, peer).is_some_and(|age| age >= wait);
            let resigned = |voter: &Voter| self.has_resigned(cx, &voter.peer) && is_older(&voter.peer);
            let old = old.unrevoked(&*cx.passes);
            let next = succeed_without(cx, &old, resigned, stays, consenting).filter(|next| self.can_go_on(cx, next));
            next.unwrap_or_else(|| old.succeed(stays, consenting))
        };
        let next = without_those_older(Duration::ZERO);
        // Only a handover voids a resignation, so that is worth one even if it changes nobody.
        let withdraws = consenting.iter().any(|voter| cx.resignations.has(&voter.peer));
        // Peers keep every handover, and one that was long away needs its trail.
        let keeps_trail = cx.anchors.is_about_to_forget();
        let seats_steward =
            cx.charter.clauses.steward.is_some_and(|it| old.get(&it).is_none() && next.get(&it).is_some());
        let is_worth_it = || {
            withdraws
                || keeps_trail
                || seats_steward
                || old.should_hand_over_to(&without_those_older(RESIGNATION_WAITS))
        };
        let is_due = match self.short_since {
            Some(since) => cx.since(since) > SWITCH_OFF && next.list() != old.list() && self.can_go_on(cx, &next),
            None => is_worth_it() && self.could_anchor(cx, &next),
        };
        let is_bedtime = self.short_since.is_some_and(|since| cx.since(since) > SWITCH_OFF);
        let at_bedtime = || self.left_with_steward(cx, position, consenting).filter(|_| is_bedtime);
        (is_due || old.has_revoked(&*cx.passes)).then_some(next).or_else(at_bedtime)
    }
}

/// See [`Voters::succeed_without`]. Before version 3003, three may also become two.
fn succeed_without(
    cx: &Context,
    old: &Voters,
    resigned: impl Fn(&Voter) -> bool,
    stays: impl Fn(&Voter) -> bool,
    consenting: &[Voter],
) -> Option<Voters> {
    let two = || old.dwindle(None, |it| stays(it) && !resigned(it), consenting).filter(|_| !cx.charter.speaks_3003());
    old.succeed_without(&resigned, &stays, consenting).or_else(two)
}

fn consenting(consents: &[Consent]) -> Vec<Voter> {
    consents.iter().map(|consent| consent.voter).collect()
}
