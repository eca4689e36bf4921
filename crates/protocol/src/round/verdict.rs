//! What the swarm's proposer makes of a round: a seal, a skip, or a new roster.

use std::time::Duration;

use super::swarm_host::SwarmHost;
use crate::branch::Checkpoint;
use crate::context::Context;
use crate::ids::{Epoch, Samples};
use crate::payload::Manifest;
use crate::plan::Plan;
use crate::roster::{Card, Roster};
use crate::seal::{Body, Seal, Update};
use crate::time::ms;
use crate::turns::Turns;

/// A round this young has computed little, and so loses little by being given up.
const YOUNG: Duration = ms(3000);
/// A close further off than this is not worth waiting for when others could help.
const DISTANT: Duration = ms(12_000);
/// A round that has had no forecast for this long cannot close as it is.
const HOPELESS: Duration = ms(40_000);
/// The swarm's proposer sees the deciders at first hand, so it can give up sooner, and take its followers along.
const QUORUM_PATIENCE: Duration = ms(7000);
/// A mark further ahead than this is no true one.
const MAX_SKIP: u64 = 1 << 32;

/// The epoch to skip to, if the round should end without an update.
pub(super) fn skip_to(cx: &Context, host: &SwarmHost, parent: &Seal) -> Option<Epoch> {
    let mark = host.mark();
    let held_back = mark > parent.epoch && mark.0 - parent.epoch.0 < MAX_SKIP;
    let cheap = host.age(cx) < YOUNG || host.outlook().within().is_none_or(|within| within > 2 * DISTANT);
    // Every peer may have made all the contributions that it is allowed. A new tag lets them begin again.
    let spent = host.lacks_forecast_for(cx) > HOPELESS && host.offered() > Samples(0);
    match host.draft() {
        None if held_back && cheap => Some(mark),
        None if spent => Some(parent.epoch.next()),
        _ => None,
    }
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
    // A large roster takes a while to reach everyone, and a new one would leave out those who have yet to check in.
    let gathered = heads >= plan.roster.0.len() || host.age(cx) > YOUNG + Turns::time_for(plan.roster.0.len());
    guests > 0 && gathered && ((crowd || missed) && cheap || splintered || host.lacks_forecast_for(cx) > HOPELESS / 2)
}

/// Whether the deciders are lost, and enough of the roster have found this host for it to begin the round again. With
/// fewer, most who are left will have lost their group's hosts as well. They meet in the lobby, and a round begun here
/// would split them.
pub(super) fn has_lost_quorum(cx: &Context, host: &SwarmHost, plan: &Plan) -> bool {
    host.lacks_quorum_for(cx) > QUORUM_PATIENCE && 8 * host.register.heads().max(1) >= plan.roster.0.len()
}

/// Everyone who is present, and this peer in any case. A skip comes before all have checked in, so it keeps the
/// `unheard` too.
pub(super) fn next_roster(host: &SwarmHost, plan: &Plan, own: &Card, epoch: Epoch, unheard: bool) -> Roster {
    let before = plan.roster.0.iter().filter(|_| unheard).map(|member| member.card.clone());
    plan.roster.succeed(before.chain(host.register.cards()).chain([own.clone()]), epoch)
}

/// How a round ends.
pub(super) enum Ending {
    /// With this update, which leads to this state.
    Update(Update, Manifest),
    /// With the number moved up.
    Skip(Epoch),
}

pub(super) fn body(
    cx: &Context,
    plan: &Plan,
    parent: &Seal,
    ending: Ending,
    roster: Roster,
    saved: Option<Checkpoint>,
) -> Body {
    let (epoch, update, state) = match ending {
        Ending::Update(update, state) => (parent.epoch.next(), Some(update), state),
        Ending::Skip(epoch) => (epoch, None, parent.state.clone()),
    };
    // Its holders may all have gone, or the swarm may have resumed from an old seal whose checkpoint is deleted by now.
    let saved = saved.filter(|saved| roster.holders_of(saved) > 0);
    Body {
        epoch,
        closed: parent.closed + u64::from(update.is_some()),
        parent: parent.hash(),
        round: plan.id,
        lineage: if plan.term == 0 { parent.lineage.clone() } else { parent.lineage.fork(plan.id, parent.rank()) },
        deciders: plan.decider_ids(),
        bases: parent.next_bases(cx.charter.staleness),
        update,
        state,
        roster,
        saved,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{CHARTER, card, chunks, closing, context, peer, sealed};

    #[test]
    fn a_seal_calls_a_checkpoint_saved_only_while_somebody_in_its_roster_holds_it() {
        let parent = sealed(closing(&Seal::genesis(&CHARTER), 1, &chunks(1.0)));
        let saved = Checkpoint { rank: parent.rank(), state: parent.state_root() };
        let named = |checkpoints| {
            let roster = Roster::default().succeed([Card { checkpoints, ..card(0, true, 1000) }], parent.epoch);
            body(&context(peer(0)), parent.plan(), &parent, Ending::Skip(Epoch(9)), roster, Some(saved)).saved
        };

        assert_eq!(named(vec![saved]), Some(saved));
        assert_eq!(named(Vec::new()), None);
    }
}
