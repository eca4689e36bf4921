//! What the swarm's proposer makes of a round: a seal, a skip, or a new roster.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::allreduce::round_leader::RoundLeader;
use crate::membership::turns::Turns;
use crate::runtime::context::Context;
use crate::types::anchor::Voter;
use crate::types::hubs;
use crate::types::ids::{Epoch, Samples, Seat};
use crate::types::payload::Manifest;
use crate::types::plan::Plan;
use crate::types::roster::{PeerInfo, Roster, group_size};
use crate::types::seal::{Body, Course, Eras, LeaseTerms, Seal, Update};
use crate::types::time::ms;
use crate::types::timing::SILENCE;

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
/// The organiser waits until an amendment is sealed, so a close further off than this is given up for it, unless most of the work is done.
const AMENDMENT_PATIENCE: Duration = ms(60_000);
/// The swarm's proposer sees the deciders at first hand, so it can give up sooner, and take its followers along.
const QUORUM_PATIENCE: Duration = ms(7000);

/// The epoch to skip to, if the round should end without an update.
pub(crate) fn skip_to(cx: &Context, leader: &RoundLeader, parent: &Seal) -> Option<Epoch> {
    // A mark that is further ahead is reached in several skips, with an anchor between them.
    let anchor = cx.anchors.newest();
    let mark = leader.mark(anchor.epoch_limit()).min(anchor.skip_limit(parent));
    let held_back = mark > parent.epoch;
    let cheap = leader.age(cx) < YOUNG || leader.outlook().within().is_none_or(|within| within > 2 * DISTANT);
    // Every peer may have made all the contributions that it is allowed. A new tag lets them begin again.
    let spent = leader.lacks_forecast_for(cx) > HOPELESS && leader.offered() > Samples(0);
    match leader.draft() {
        None if held_back && cheap => Some(mark),
        // A leader that meets the target by itself always has a draft. It is dropped unless its own seal reaches the mark.
        Some(_) if held_back && mark > parent.epoch.next() && leader.age(cx) < YOUNG => Some(mark),
        None if spent => Some(parent.epoch.next()),
        _ => must_amend(cx, leader, parent).then(|| {
            let mark = overdue_by_order(cx, parent).map_or(mark, |from| mark.max(Epoch(from.0 - 1)));
            let resumed = parent.course().resumes_at(&cx.charter).map_or(mark, |from| Epoch(from.0 - 1));
            resumed.min(anchor.skip_limit(parent)).max(parent.epoch.next())
        }),
    }
}

/// The epoch of an amendment that had begun before the last order, if this history has yet to get there. So it is if the peers
/// who are left had all missed those epochs.
fn overdue_by_order(cx: &Context, parent: &Seal) -> Option<Epoch> {
    let order = Some(&cx.anchors.first_anchor().body).filter(|it| it.is_order())?;
    let epochs = cx.anchors.amendments().list().iter().map(|amendment| amendment.from);
    epochs.filter(|&from| parent.epoch.next() < from && from <= order.reached.next()).max()
}

/// Whether amendments cannot wait for the seal of this round's update: they are meant for that update, or it is not coming soon.
fn must_amend(cx: &Context, leader: &RoundLeader, parent: &Seal) -> bool {
    let sealed = parent.course();
    let due = sealed.next(&cx.charter, cx.anchors.amendments(), parent.epoch, parent.closed);
    let in_force = |it: &Course| (it.entries().filter(|(_, onset)| onset.is_some()).count(), it.halt());
    // Trainers that hang are always forecast to need as long again.
    let is_far = leader.outlook().within().is_some_and(|within| within > AMENDMENT_PATIENCE.max(leader.age(cx) / 2));
    let is_idle = sealed.halt().is_some() || is_far || leader.lacks_forecast_for(cx) > DISTANT;
    let is_due =
        in_force(&due) != in_force(sealed) || is_idle && due != *sealed || sealed.resumes_at(&cx.charter).is_some();
    (is_due || overdue_by_order(cx, parent).is_some()) && leader.may_skip_by_choice(cx)
}

/// Whether a round that works may be begun again at all, after so many `restarts` of this epoch that have cost uploads. Every
/// reason for that rests on rolls, which any member can invent. So each such round is left for twice as long as the last,
/// and one soon lasts until its seal or its skip.
pub(crate) fn may_restart(cx: &Context, leader: &RoundLeader, restarts: u32) -> bool {
    leader.offered() == Samples(0) || leader.age(cx) > YOUNG.saturating_mul(2u32.saturating_pow(restarts))
}

/// Whether the newest anchor names this round though its roster lacks a quorum. Then there are voters among its guests,
/// which no roll can fake, and nobody who has just started can answer until they are seated.
pub(crate) fn is_anchored_by_guests(cx: &Context, plan: &Plan) -> bool {
    cx.anchors.newest().round == plan.id && !cx.anchors.voters().have_quorum_in(plan)
}

/// Whether so many guests are waiting that the round should begin again with them in it, as at the start of a run.
pub(crate) fn should_regroup(cx: &Context, leader: &RoundLeader, plan: &Plan, upload: Duration) -> bool {
    let (guests, heads) = (leader.register.guests(), leader.register.heads());
    let further = |wait: Duration| leader.outlook().within().is_none_or(|within| within > wait);
    let crowd = 3 * guests >= heads && further(DISTANT / 2);
    // A view change may have missed the few who do most of the computing.
    let missed = plan.term > 0 && further(4 * DISTANT) && leader.age(cx) > 2 * YOUNG;
    // What has been computed is kept, so this costs a roster, and the uploads that have begun.
    let cheap = leader.age(cx) > YOUNG && (leader.offered() == Samples(0) || further(DISTANT + 16 * upload));
    // Survivors of a cut who come just too late for its view change may bring what they had computed before it.
    let splintered = crowd && plan.term > 0 && leader.age(cx) > YOUNG && further(DISTANT);
    let gains = (crowd || missed) && cheap || splintered || leader.lacks_forecast_for(cx) > HOPELESS / 2;
    guests > 0 && is_gathered(cx, leader, plan) && gains
}

/// Whether the round should begin again so that holders or voters who have gone are replaced, which only a new roster
/// does. It should not if the next seal will soon bring one anyway.
pub(crate) fn needs_upkeep(cx: &Context, leader: &RoundLeader, plan: &Plan, upload: Duration) -> bool {
    // With every disk full the next roster would be the same, and no round would last long enough to be anchored.
    let is_futile = leader.register.heads() == 0 && plan.roster.0.len() == 1;
    let voters = cx.anchors.voters();
    // Friends switch off soon after one another. A lost quorum costs them far more than this round's uploads.
    let is_urgent = || {
        leader.outlook().within().is_none_or(|within| within > YOUNG)
            && leader.age(cx) > YOUNG
            && voters.have_none_to_spare(|voter| voter.is_in(plan) && !has_gone(cx, leader, plan, voter))
            && is_gathered(cx, leader, plan)
    };
    if is_futile || !(is_time_for_upkeep(cx, leader, plan, upload) || is_urgent()) {
        return false;
    }
    let is_fit = |holder: &&PeerInfo| {
        let mut infos = leader.register.present().filter(|info| info.contact.id == holder.contact.id);
        infos.any(|info| holder.disk_failed || !info.disk_failed)
    };
    let gone = voters.list().iter().filter(|voter| has_gone(cx, leader, plan, voter)).count();
    voters.is_worth_a_handover(gone) || !voters.holders(plan).iter().all(is_fit)
}

/// Whether a voter is in the roster, and no longer present. One whose connection has only just closed may be dialling again.
fn has_gone(cx: &Context, leader: &RoundLeader, plan: &Plan, voter: &Voter) -> bool {
    let may_be_dialling = |peer| cx.was_lost(peer) && cx.silence_of(peer) < SILENCE / 2;
    let has_gone = |peer| !leader.register.has(peer) && !may_be_dialling(peer);
    plan.info_of(&voter.peer).is_some_and(|info| has_gone(info.contact.id))
}

/// Whether the round should begin again for a guest, or a peer that has woken since its roster was made. Neither is
/// backed until there is another. That is so only if no seal will soon bring one. For one that has woken there must also
/// be a quorum to anchor it. A member that can no longer be dialled needs a new peer info too.
pub(crate) fn needs_new_infos(cx: &Context, leader: &RoundLeader, plan: &Plan, upload: Duration) -> bool {
    let gap = if leader.offered() == Samples(0) { UPKEEP_GAP } else { WAKING_GAP };
    let has_woken = |info: &PeerInfo| {
        plan.info_of(&info.contact.id.key).is_some_and(|it| it.contact.id == info.contact.id && it.wakes < info.wakes)
    };
    // One that has started may have given its first answer already, and then its peer info no longer says so.
    let is_guest = |info: &PeerInfo| plan.seat_of(info.contact.id).is_none();
    // Its roles would stay with a peer on whom nobody new can call.
    let has_lapsed = |info: &PeerInfo| {
        info.contact.address.is_none() && plan.info_of(&info.contact.id.key).is_some_and(PeerInfo::is_server)
    };
    leader.age(cx) >= gap
        && is_time_for_upkeep(cx, leader, plan, upload)
        // A member that has left the round and come back is in the roster, but may not take its seat again.
        && (leader.register.guests() > 0 || leader.register.present().any(|info| is_guest(info) || has_lapsed(info))
            || leader.register.present().any(has_woken) && cx.anchors.voters().have_quorum_in(plan))
}

/// Whether the round should begin again because its guests bring the quorum that some of its members wait for. Those
/// sum nothing meanwhile, so the seal that would seat the guests may never come, however near the forecast puts it.
/// It does come while one that can be dialled is running. No other member's roll can hide that one, whatever guests it invents.
pub(crate) fn guests_bring_quorum(cx: &Context, leader: &RoundLeader, plan: &Plan) -> bool {
    let (voters, is_seated) = (cx.anchors.voters(), |info: &PeerInfo| plan.seat_of(info.contact.id).is_some());
    let are_quorum = |counts: &dyn Fn(&PeerInfo) -> bool| {
        let keys = leader.register.present().filter(|info| counts(info)).map(|info| info.contact.id.key);
        let keys = BTreeSet::from_iter(keys);
        voters.are_quorum(|voter| keys.contains(&voter.peer))
    };
    let sums = |info: &PeerInfo| info.started.is_none() && info.is_server() && is_seated(info);
    leader.age(cx) > YOUNG
        && leader.register.guests() > 0
        && is_gathered(cx, leader, plan)
        && leader.register.present().any(|info| info.started.is_some() && is_seated(info))
        && !leader.register.present().any(sums)
        && !are_quorum(&is_seated)
        && are_quorum(&|_| true)
}

/// Whether the round should begin again because nobody can call on its leader, and a member has since become dialable.
pub(crate) fn is_shut(cx: &Context, leader: &RoundLeader, plan: &Plan) -> bool {
    plan.servers.is_empty()
        && cx.me.address.is_none()
        && leader.age(cx) > YOUNG
        && leader.believed_infos(cx, plan).iter().any(PeerInfo::is_server)
}

fn is_time_for_upkeep(cx: &Context, leader: &RoundLeader, plan: &Plan, upload: Duration) -> bool {
    let uploads = if leader.offered() == Samples(0) { Duration::ZERO } else { 16 * upload };
    let is_distant = leader.outlook().within().is_none_or(|within| within > 2 * DISTANT + uploads);
    leader.age(cx) >= UPKEEP_GAP && is_distant && is_gathered(cx, leader, plan)
}

/// A large roster takes a while to reach everyone, and a new one would leave out those who have yet to check in.
fn is_gathered(cx: &Context, leader: &RoundLeader, plan: &Plan) -> bool {
    let head_of_line = || 2 * cx.longest_head_of_line(plan.roster.0.iter().map(|member| member.info.contact.id));
    let time = YOUNG + Turns::time_for(plan.roster.0.len());
    leader.register.heads() >= plan.roster.0.len() || leader.age(cx) > time && leader.age(cx) > time + head_of_line()
}

/// Whether the roster of a round that waits for an anchor no longer says who is there, or how they stand.
pub(crate) fn is_outdated(cx: &Context, leader: &RoundLeader, plan: &Plan) -> bool {
    let others = || plan.trusted().map(|info| info.contact.id).filter(|&id| id != cx.me.id);
    let has_changed = |info: &PeerInfo| {
        !info.is_stranger()
            && plan.info_of(&info.contact.id.key).is_none_or(|it| {
                it.started != info.started
                    || it.contact.address != info.contact.address
                    || it.disk_failed && !info.disk_failed
            })
    };
    leader.age(cx) > YOUNG
        && is_gathered(cx, leader, plan)
        && (others().any(|id| !leader.register.has(id)) || leader.believed_infos(cx, plan).iter().any(has_changed))
}

/// Whether a rollback has come since the round's parent. Only a view change's round may seal under it.
pub(crate) fn predates_rollback(cx: &Context, leader: &RoundLeader, plan: &Plan, parent: &Seal) -> bool {
    plan.term == 0 && parent.eras.rollback < cx.anchors.newest().rollback && is_gathered(cx, leader, plan)
}

/// Whether the deciders are lost, and enough of the roster have found this leader for it to begin the round again. With
/// fewer, most who are left will have lost their group's leaders as well. They meet in the lobby, and a round begun here
/// would split them.
pub(crate) fn has_lost_quorum(cx: &Context, leader: &RoundLeader, plan: &Plan) -> bool {
    // They hear of the round, and then report, behind whatever chunks are under way.
    let head_of_line = cx.longest_head_of_line(plan.deciders.iter().map(|&seat| plan.contact(seat).id));
    leader.lacks_quorum_for(cx) > QUORUM_PATIENCE + 2 * head_of_line
        && 8 * leader.register.heads().max(1) >= plan.roster.0.len()
}

/// Everyone who is present, and this peer in any case. A skip comes before all have checked in, so it keeps the
/// `unheard` too. The `idle` leaders that were passed over are demoted.
pub(crate) fn next_roster(
    cx: &Context,
    leader: &RoundLeader,
    plan: &Plan,
    own: &PeerInfo,
    epoch: Epoch,
    unheard: bool,
    idle: &[Seat],
) -> Roster {
    let before = plan.roster.0.iter().filter(|_| unheard).map(|member| member.info.clone());
    let present = before.chain(leader.believed_infos(cx, plan)).chain([own.clone()]);
    // Any stranger could deny that it reaches a hub, so an open run has none.
    let links = if cx.charter.is_open() { Default::default() } else { leader.register.links() };
    let size = group_size(&cx.charter, plan.roster.0.len()).min(hubs::largest_group(plan, &links));
    hubs::appoint(plan, &links, plan.roster.demoting(idle).succeed_in_groups_of(size, present, epoch))
}

/// How a round ends.
pub(crate) enum Ending {
    /// With this update, which leads to this state.
    Update(Update, Manifest),
    /// With the number moved up.
    Skip(Epoch),
}

pub(crate) fn body(cx: &Context, plan: &Plan, parent: &Seal, ending: Ending, roster: Roster) -> Body {
    let (epoch, update, state) = match ending {
        Ending::Update(update, state) => (parent.epoch.next(), Some(update), state),
        Ending::Skip(epoch) => (epoch, None, parent.state.clone()),
    };
    let closed = parent.closed + u64::from(update.is_some());
    let course = parent.course().next(&cx.charter, cx.anchors.amendments(), epoch, closed);
    let leases =
        LeaseTerms::in_seal(&cx.charter, &course, closed).map(|it| parent.next_leases(it, update.as_ref(), &roster));
    let reference = parent.next_reference(course.edition(closed), update.as_ref(), &cx.offers);
    Body {
        epoch,
        closed,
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
        eras: Eras { order: cx.anchors.id().era, rollback: cx.anchors.newest().rollback, course, leases, reference },
    }
}
