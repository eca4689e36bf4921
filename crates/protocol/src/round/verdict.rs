//! What the swarm's proposer makes of a round: a seal, a skip, or a new roster.

use std::collections::BTreeSet;
use std::time::Duration;

use super::swarm_host::SwarmHost;
use crate::anchor::SHORT_GRACE;
use crate::context::Context;
use crate::ids::{Epoch, Samples, Seat};
use crate::payload::Manifest;
use crate::plan::Plan;
use crate::roster::{Card, Roster};
use crate::seal::{Body, Eras, Seal, Update};
use crate::time::ms;
use crate::turns::Turns;

/// A round this young has computed little, and so loses little by being given up.
const YOUNG: Duration = ms(3000);
/// A close further off than this is not worth waiting for when others could help.
const DISTANT: Duration = ms(12_000);
/// A round that has had no forecast for this long cannot close as it is.
const HOPELESS: Duration = ms(40_000);
/// A round is begun again for the sake of its holders and voters no oftener than this.
const UPKEEP_GAP: Duration = ms(15_000);
/// A round that has contributions is begun again for a member that has woken no oftener than this. It is over [`HOPELESS`],
/// so that a member that keeps pausing cannot put off a skip.
const WAKING_GAP: Duration = ms(60_000);
/// The swarm's proposer sees the deciders at first hand, so it can give up sooner, and take its followers along.
const QUORUM_PATIENCE: Duration = ms(7000);

/// The epoch to skip to, if the round should end without an update.
pub(super) fn skip_to(cx: &Context, host: &SwarmHost, parent: &Seal) -> Option<Epoch> {
    // A mark that is further ahead is reached in several skips, with an anchor between them.
    let anchor = cx.anchors.newest();
    let mark = host.mark(anchor.epoch_limit()).min(anchor.skip_limit(parent));
    let held_back = mark > parent.epoch;
    let cheap = host.age(cx) < YOUNG || host.outlook().within().is_none_or(|within| within > 2 * DISTANT);
    // Every peer may have made all the contributions that it is allowed. A new tag lets them begin again.
    let spent = host.lacks_forecast_for(cx) > HOPELESS && host.offered() > Samples(0);
    match host.draft() {
        None if held_back && cheap => Some(mark),
        // A host that meets the target by itself always has a draft. It is dropped unless its own seal reaches the mark.
        Some(_) if held_back && mark > parent.epoch.next() && host.age(cx) < YOUNG => Some(mark),
        None if spent => Some(parent.epoch.next()),
        _ => None,
    }
}

/// Whether a round that works may be begun again at all, after so many `restarts` of this epoch that have cost uploads. Every
/// reason for that rests on rolls, which any member can invent. So each such round is left for twice as long as the last,
/// and one soon lasts until its seal or its skip.
pub(super) fn may_restart(cx: &Context, host: &SwarmHost, restarts: u32) -> bool {
    host.offered() == Samples(0) || host.age(cx) > YOUNG.saturating_mul(2u32.saturating_pow(restarts))
}

/// Whether the newest anchor names this round though its roster lacks a quorum. Then there are voters among its guests,
/// which no roll can fake, and nobody who has just started can answer until they are seated.
pub(super) fn is_anchored_by_guests(cx: &Context, plan: &Plan) -> bool {
    cx.anchors.newest().round == plan.id && !cx.anchors.voters().have_quorum_in(plan)
}

/// Whether so many guests are waiting that the round should begin again with them in it, as at the start of a run.
pub(super) fn should_regroup(cx: &Context, host: &SwarmHost, plan: &Plan, upload: Duration) -> bool {
    let (guests, heads) = (host.register.guests(), host.register.heads());
    let further = |wait: Duration| host.outlook().within().is_none_or(|within| within > wait);
    let crowd = 3 * guests >= heads && further(DISTANT / 2);
    // A muster may have missed the few who do most of the computing.
    let missed = plan.term > 0 && further(4 * DISTANT) && host.age(cx) > 2 * YOUNG;
    // What has been computed is kept, so this costs a roster, and the uploads that have begun.
    let cheap = host.age(cx) > YOUNG && (host.offered() == Samples(0) || further(DISTANT + 16 * upload));
    // Survivors of a cut who come just too late for its muster may bring what they had computed before it.
    let splintered = crowd && plan.term > 0 && host.age(cx) > YOUNG && further(DISTANT);
    let gains = (crowd || missed) && cheap || splintered || host.lacks_forecast_for(cx) > HOPELESS / 2;
    guests > 0 && is_gathered(cx, host, plan) && gains
}

/// Whether the round should begin again so that holders or voters who have gone are replaced, which only a new roster
/// does. It should not if the next seal will soon bring one anyway.
pub(super) fn needs_upkeep(cx: &Context, host: &SwarmHost, plan: &Plan, upload: Duration) -> bool {
    // With every disk full the next roster would be the same, and no round would last long enough to be anchored.
    let is_futile = host.register.heads() == 0 && plan.roster.0.len() == 1;
    if is_futile || !is_time_for_upkeep(cx, host, plan, upload) {
        return false;
    }
    let voters = cx.anchors.voters();
    let is_fit = |holder: &&Card| {
        let mut cards = host.register.present().filter(|card| card.contact.id == holder.contact.id);
        cards.any(|card| holder.disk_failed || !card.disk_failed)
    };
    let rostered = voters.list().iter().filter_map(|voter| plan.card_of(&voter.peer));
    let gone = rostered.filter(|card| !host.register.has(card.contact.id)).count();
    voters.is_worth_a_handover(gone) || !voters.holders(plan).iter().all(is_fit)
}

/// Whether the round should begin again for a guest, or a peer that has woken since its roster was made. Neither is
/// backed until there is another. That is so only if no seal will soon bring one. For one that has woken there must also
/// be a quorum to anchor it. A member that can no longer be dialled needs a new card too.
pub(super) fn needs_new_cards(cx: &Context, host: &SwarmHost, plan: &Plan, upload: Duration) -> bool {
    let gap = if host.offered() == Samples(0) { UPKEEP_GAP } else { WAKING_GAP };
    let has_woken = |card: &Card| {
        plan.card_of(&card.contact.id.key).is_some_and(|it| it.contact.id == card.contact.id && it.wakes < card.wakes)
    };
    // One that has started may have given its first answer already, and then its card no longer says so.
    let is_guest = |card: &Card| plan.seat_of(card.contact.id).is_none();
    // Its roles would stay with a peer on whom nobody new can call.
    let has_lapsed = |card: &Card| {
        card.contact.address.is_none()
            && plan.card_of(&card.contact.id.key).is_some_and(|it| it.contact.address.is_some())
    };
    host.age(cx) >= gap
        && is_time_for_upkeep(cx, host, plan, upload)
        && (host.register.present().any(|card| is_guest(card) || has_lapsed(card))
            || host.register.present().any(has_woken) && cx.anchors.voters().have_quorum_in(plan))
}

/// Whether the round should begin again because its guests bring the quorum that some of its members wait for. Those
/// sum nothing meanwhile, so the seal that would seat the guests may never come, however near the forecast puts it.
/// It does come while one that can be dialled is running. No other member's roll can hide that one, whatever guests it invents.
pub(super) fn guests_bring_quorum(cx: &Context, host: &SwarmHost, plan: &Plan) -> bool {
    let (voters, is_seated) = (cx.anchors.voters(), |card: &Card| plan.seat_of(card.contact.id).is_some());
    let count = |counts: &dyn Fn(&Card) -> bool| {
        let keys = host.register.present().filter(|card| counts(card)).map(|card| card.contact.id.key);
        keys.filter(|key| voters.get(key).is_some()).collect::<BTreeSet<_>>().len()
    };
    let sums = |card: &Card| card.started.is_none() && card.contact.address.is_some() && is_seated(card);
    host.age(cx) > YOUNG
        && host.register.guests() > 0
        && is_gathered(cx, host, plan)
        && host.register.present().any(|card| card.started.is_some() && is_seated(card))
        && !host.register.present().any(sums)
        && count(&is_seated) < voters.quorum()
        && count(&|_| true) >= voters.quorum()
}

/// Whether the round should begin again because nobody can call on its host, and a member has since become dialable.
pub(super) fn is_shut(cx: &Context, host: &SwarmHost, plan: &Plan) -> bool {
    plan.servers.is_empty()
        && cx.me.address.is_none()
        && host.age(cx) > YOUNG
        && host.believed_cards(cx, plan).iter().any(|card| card.contact.address.is_some())
}

fn is_time_for_upkeep(cx: &Context, host: &SwarmHost, plan: &Plan, upload: Duration) -> bool {
    let uploads = if host.offered() == Samples(0) { Duration::ZERO } else { 16 * upload };
    let is_distant = host.outlook().within().is_none_or(|within| within > 2 * DISTANT + uploads);
    host.age(cx) >= UPKEEP_GAP && is_distant && is_gathered(cx, host, plan)
}

/// A large roster takes a while to reach everyone, and a new one would leave out those who have yet to check in.
fn is_gathered(cx: &Context, host: &SwarmHost, plan: &Plan) -> bool {
    let hold_up = || 2 * cx.longest_hold_up(plan.roster.0.iter().map(|member| member.card.contact.id));
    let time = YOUNG + Turns::time_for(plan.roster.0.len());
    host.register.heads() >= plan.roster.0.len() || host.age(cx) > time && host.age(cx) > time + hold_up()
}

/// Whether the roster of a round that waits for an anchor no longer says who is there, or how they stand.
pub(super) fn is_outdated(cx: &Context, host: &SwarmHost, plan: &Plan) -> bool {
    let others = || plan.roster.0.iter().map(|member| member.card.contact.id).filter(|&id| id != cx.me.id);
    let has_changed = |card: &Card| {
        plan.card_of(&card.contact.id.key)
            .is_none_or(|it| it.started != card.started || it.contact.address != card.contact.address)
    };
    host.age(cx) > YOUNG
        && is_gathered(cx, host, plan)
        && (others().any(|id| !host.register.has(id)) || host.believed_cards(cx, plan).iter().any(has_changed))
}

/// Whether the round should begin again because voters that have just started wait for a head that nobody has, though
/// all seem to be back. Only a new roster shows them so, and no seal will soon bring one.
pub(super) fn must_show_all_are_back(cx: &Context, host: &SwarmHost, plan: &Plan, parent: &Seal) -> bool {
    let is_present = |peer| plan.card_of(peer).is_some_and(|card| host.register.has(card.contact.id));
    // The voters count from when they came into the round, which is a little later.
    host.age(cx) > SHORT_GRACE + YOUNG
        && cx.anchors.lacks_head(parent)
        && !cx.anchors.awaits_backed(plan, parent)
        && host.outlook().within().is_none_or(|within| within > DISTANT)
        && is_gathered(cx, host, plan)
        && host.register.present().any(|card| card.started.is_some())
        && cx.anchors.keepers(parent).all(is_present)
}

/// Whether a rollback has come since the round's parent. Only a mustered round may seal under it.
pub(super) fn predates_rollback(cx: &Context, host: &SwarmHost, plan: &Plan, parent: &Seal) -> bool {
    plan.term == 0 && parent.eras.rollback < cx.anchors.newest().rollback && is_gathered(cx, host, plan)
}

/// Whether the deciders are lost, and enough of the roster have found this host for it to begin the round again. With
/// fewer, most who are left will have lost their group's hosts as well. They meet in the lobby, and a round begun here
/// would split them.
pub(super) fn has_lost_quorum(cx: &Context, host: &SwarmHost, plan: &Plan) -> bool {
    // They hear of the round, and then report, behind whatever chunks are under way.
    let hold_up = cx.longest_hold_up(plan.deciders.iter().map(|&seat| plan.contact(seat).id));
    host.lacks_quorum_for(cx) > QUORUM_PATIENCE + 2 * hold_up && 8 * host.register.heads().max(1) >= plan.roster.0.len()
}

/// Everyone who is present, and this peer in any case. A skip comes before all have checked in, so it keeps the
/// `unheard` too. The `idle` hosts that were passed over are demoted.
pub(super) fn next_roster(
    cx: &Context,
    host: &SwarmHost,
    plan: &Plan,
    own: &Card,
    epoch: Epoch,
    unheard: bool,
    idle: &[Seat],
) -> Roster {
    let before = plan.roster.0.iter().filter(|_| unheard).map(|member| member.card.clone());
    plan.roster.demoting(idle).succeed(before.chain(host.believed_cards(cx, plan)).chain([own.clone()]), epoch)
}

/// How a round ends.
pub(super) enum Ending {
    /// With this update, which leads to this state.
    Update(Update, Manifest),
    /// With the number moved up.
    Skip(Epoch),
}

pub(super) fn body(cx: &Context, plan: &Plan, parent: &Seal, ending: Ending, roster: Roster) -> Body {
    let (epoch, update, state) = match ending {
        Ending::Update(update, state) => (parent.epoch.next(), Some(update), state),
        Ending::Skip(epoch) => (epoch, None, parent.state.clone()),
    };
    Body {
        epoch,
        closed: parent.closed + u64::from(update.is_some()),
        parent: parent.hash(),
        round: plan.id,
        lineage: match plan.term {
            0 => parent.lineage.clone(),
            _ => parent.lineage.fork(plan.id, parent.rank()).trimmed_to(cx.anchors.newest().head),
        },
        ancestry: parent.next_ancestry(),
        deciders: plan.decider_ids(),
        bases: parent.next_bases(cx.charter.staleness),
        update,
        state,
        roster,
        floor: cx.anchors.newest().floor.rank,
        eras: Eras { order: cx.anchors.id().era, rollback: cx.anchors.newest().rollback },
    }
}
