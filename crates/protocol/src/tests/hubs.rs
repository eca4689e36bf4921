//! Tests of how undialable members become hubs.

use swarmstep_tensor::Hash;

use crate::fixtures::info;
use crate::types::hubs::{self, Links, MAX_LINKS};
use crate::types::ids::{Epoch, PeerId};
use crate::types::plan::Plan;
use crate::types::roster::{PeerInfo, Roster};

const FIBRE: u32 = 37_500_000;

/// A tenth can be dialled, and a quarter have fibre.
fn home(index: u32) -> PeerInfo {
    info(index, index.is_multiple_of(10), if (index / 10).is_multiple_of(4) { FIBRE } else { FIBRE / 9 })
}

fn seven_in_ten(one: PeerId, other: PeerId) -> bool {
    Hash::of_value("pair", &(one.min(other), one.max(other))).prefix() % 10 < 7
}

/// Ten rounds, in each of which two peers leave and two come. Every roster is checked.
fn rounds(size: u32, joins: impl Fn(PeerId, PeerId) -> bool) -> Vec<Plan> {
    let mut plans = vec![Plan::new(Hash::default(), 0, Roster::default().succeed((0..size).map(home), Epoch(0)))];
    for round in 1..10 {
        let (last, present) = (plans.last().unwrap(), (2 * round..size + 2 * round).map(home));
        let tested = |peer| {
            let mut seats = hubs::to_test(last, peer);
            assert!(seats.len() <= MAX_LINKS);
            seats.retain(|&seat| joins(peer, last.contact(seat).id));
            Some((peer, seats)).filter(|(_, seats)| !seats.is_empty())
        };
        let hidden = present.clone().filter(|info| info.contact.address.is_none());
        let links: Links = hidden.filter_map(|info| tested(info.contact.id)).collect();
        let dealt = last.roster.succeed(present, Epoch(round.into()));
        let [plain, plan] =
            [dealt.clone(), hubs::appoint(last, &links, dealt)].map(|roster| Plan::new(Hash::default(), 0, roster));
        assert_eq!(postcard::from_bytes::<Roster>(&postcard::to_stdvec(&plan.roster).unwrap()).unwrap(), plan.roster);
        for (group, before) in plan.groups.iter().zip(&plain.groups) {
            assert_eq!(group.seats.len(), before.seats.len());
            for hub in group.seats.iter().filter(|&&seat| plan.is_hub(seat)).map(|&seat| plan.contact(seat).id) {
                let mut mates = group.seats.iter().map(|&seat| plan.contact(seat));
                assert!(mates.all(|mate| mate.address.is_some() || mate.id == hub || joins(mate.id, hub)));
            }
        }
        plans.push(plan);
    }
    plans
}

/// How many members with fibre can own chunks in each group, the fewest first.
fn strong_owners(plan: &Plan) -> Vec<usize> {
    let is_strong = |seat: &&_| plan.serves_group(**seat) && plan.info(**seat).uplink.0 == FIBRE;
    let mut counts = Vec::from_iter(plan.groups.iter().map(|group| group.seats.iter().filter(is_strong).count()));
    counts.sort_unstable();
    counts
}

#[test]
fn where_seven_pairs_in_ten_can_be_joined_every_group_gets_strong_owners_and_few_members_move() {
    for size in [200, 800] {
        let plans = rounds(size, seven_in_ten);
        assert_eq!(strong_owners(&plans[0])[0], 0);
        assert!(plans[3..].iter().all(|plan| strong_owners(plan)[0] >= 2));
        let moved = plans[9].roster.0.iter().filter(|it| plans[8].home_of(it.info.contact.id) != it.group).count();
        assert!(moved <= size as usize / 8, "{moved} of {size} moved");
    }
}

#[test]
fn a_lone_group_has_hubs_only_if_every_member_reaches_them() {
    let owners = |joins: fn(PeerId, PeerId) -> bool| strong_owners(&rounds(40, joins)[1]);
    assert_eq!(owners(|_, _| true), [9]);
    assert_eq!(owners(|one, other| one.incarnation != 33 && other.incarnation != 33), [1]);
}

#[test]
fn peers_that_can_punch_no_hole_are_gathered_and_leave_the_other_groups_their_hubs() {
    let plan = rounds(800, |one, other| one.incarnation % 7 != 0 && other.incarnation % 7 != 0).pop().unwrap();
    let owners = strong_owners(&plan);
    assert!(owners[0] >= 1 && owners[4] >= 2, "{owners:?}");
}
