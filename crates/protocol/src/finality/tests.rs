//! Who votes, who holds, and which seals an anchor allows.

use std::ops::Range;

use crate::fixtures::{CHARTER, ORGANISER, after_rollback, chunks, closing, info, peer, sealed, skipping};
use crate::types::anchor::*;
use crate::types::plan::Plan;
use crate::{Body, Checkpoint, Epoch, FileId, InvitationId, PeerInfo, Rank, Roster, RoundId, Seal, Staleness};

fn voter(index: u32, invitation: u64) -> Voter {
    Voter { peer: peer(index).key, file: FileId(1), invitation: InvitationId(invitation) }
}

/// Each has an invitation of its own.
fn voters(indices: Range<u32>) -> Voters {
    Voters::new(indices.map(|index| voter(index, index.into())))
}

fn plan(infos: impl IntoIterator<Item = PeerInfo>) -> Plan {
    Plan::new(Default::default(), 1, Roster::default().succeed(infos, Epoch(0)))
}

fn invited(index: u32, invitation: u64) -> PeerInfo {
    PeerInfo { invitation: Some(InvitationId(invitation)), ..info(index, true, 1000) }
}

/// What an honest leader proposes if these peers are in the round, and all who are asked consent.
fn next(old: &Voters, present: impl IntoIterator<Item = (u32, u64)>) -> Voters {
    let plan = plan(present.into_iter().map(|(index, invitation)| invited(index, invitation)));
    let as_voter = |peer| Voter { peer, file: FileId(1), invitation: plan.info_of(&peer).unwrap().invitation.unwrap() };
    let consenting: Vec<Voter> = old.nominees(&plan, &Default::default()).into_iter().map(as_voter).collect();
    old.succeed(|voter| plan.info_of(&voter.peer).is_some(), &consenting)
}

fn own_invitations(indices: Range<u32>) -> impl Iterator<Item = (u32, u64)> {
    indices.map(|index| (index, index.into()))
}

#[test]
fn a_quorum_is_over_three_fifths_and_everybody_of_three() {
    assert_eq!([1, 2, 3, 4, 5, 12, 32].map(|count| voters(0..count).quorum()), [1, 2, 3, 3, 4, 8, 20]);
}

#[test]
fn voters_that_have_lost_their_files_count_only_if_everybody_votes_and_they_are_no_quorum() {
    let four = voters(0..4);
    assert!(four.suffice([false; 3]) && four.suffice([false, false, true, true]));
    assert!(!four.suffice([false, false, true]) && !four.suffice([false, true, true, true]));
    assert!(!voters(0..1).suffice([true]));
}

#[test]
fn those_who_are_there_keep_their_places_and_newcomers_fill_the_rest() {
    let after = next(&voters(0..32), own_invitations(10..100));
    assert_eq!(after.list().len(), 32);
    assert!((0..32).all(|index| after.get(&peer(index).key).is_some() == (index >= 10)));
}

#[test]
fn the_absent_stay_rather_than_leave_fewer_than_four() {
    let (old, after) = (voters(0..6), next(&voters(0..6), own_invitations(0..2)));
    assert_eq!(after.list().len(), 4);
    assert!(after.list().iter().all(|voter| old.list().contains(voter)));
    assert!([0, 1].iter().all(|&index| after.get(&peer(index).key).is_some()));
}

#[test]
fn an_invitation_has_one_vote_however_many_peers_it_starts_even_when_the_others_are_away() {
    for honest in [1, 4] {
        let after = next(&voters(0..4), own_invitations(0..honest).chain((100..140).map(|index| (index, 99))));
        assert_eq!(after.list().iter().filter(|voter| voter.invitation == InvitationId(99)).count(), 1);
    }
}

#[test]
fn every_machine_votes_in_a_run_that_has_fewer_than_four_invitations() {
    assert_eq!(next(&voters(0..1), [(0, 0)].into_iter().chain((1..9).map(|index| (index, 7)))).list().len(), 9);
}

#[test]
fn an_invitation_that_may_not_vote_is_never_asked() {
    let plan = plan([invited(0, 0), PeerInfo { invitation: None, ..info(1, true, 1000) }]);
    assert_eq!(voters(0..1).nominees(&plan, &Default::default()), []);
}

#[test]
fn a_handover_waits_for_an_eighth_to_change_but_not_with_a_new_vote_file() {
    assert_eq!([3, 4].map(|changed| voters(0..32).should_hand_over_to(&voters(changed..32 + changed))), [false, true]);
    let renewed = voters(0..32).succeed(|_| true, &[Voter { file: FileId(2), ..voter(5, 5) }]);
    assert!(voters(0..32).should_hand_over_to(&renewed));
}

#[test]
fn three_holders_are_voters_and_the_others_can_be_dialled() {
    let plan = plan((0..20).map(|index| info(index, index >= 8, 1000)));
    let (voters, kinds) = (voters(0..8), [(true, false), (true, false), (true, false), (false, true), (false, true)]);
    let kind = |info: &PeerInfo| (voters.get(&info.contact.id.key).is_some(), info.contact.address.is_some());
    assert_eq!(voters.holders(&plan).into_iter().map(kind).collect::<Vec<_>>(), kinds);
}

#[test]
fn a_holder_whose_disk_has_failed_is_replaced() {
    let holders = |failed| {
        let infos = (0..8).map(|index| info(index, true, 1000));
        let plan = plan(infos.map(|info| PeerInfo { disk_failed: Some(info.contact) == failed, ..info }));
        voters(0..8).holders(&plan).into_iter().map(|info| info.contact).collect::<Vec<_>>()
    };
    let (before, after) = (holders(None), holders(Some(holders(None)[0])));
    assert!(after[..4] == before[1..] && !after.contains(&before[0]));
}

#[test]
fn voters_whose_disks_have_failed_stay_beside_five_sound_holders_until_three_voters_hold() {
    let holders = |count, failed| {
        let plan = plan((0..12).map(|index| PeerInfo { disk_failed: index < failed, ..info(index, true, 1000) }));
        let voters = voters(0..count);
        let holders = voters.holders(&plan);
        let sound = holders.iter().filter(|info| !info.disk_failed).count();
        (holders.iter().filter(|info| voters.get(&info.contact.id.key).is_some()).count(), sound)
    };
    assert_eq!([holders(1, 1), holders(3, 1), holders(4, 1), holders(4, 4)], [(1, 5), (3, 5), (3, 5), (3, 5)]);
}

#[test]
fn two_lives_of_one_peer_are_one_holder() {
    let life = |incarnation| {
        let mut info = info(0, true, 1000);
        info.contact.id.incarnation = incarnation;
        info
    };
    assert_eq!(voters(0..1).holders(&plan([life(1), life(2), life(3)])).len(), 1);
}

fn anchored(floor: &Seal, head: &Seal) -> AnchorBody {
    AnchorLog::new(&CHARTER, ORGANISER).next(head, RoundId::default(), floor.checkpoint(), None)
}

fn child(parent: &Seal, term: u32) -> Seal {
    sealed(closing(parent, term, &chunks(term as f32)))
}

#[test]
fn a_branch_is_judged_by_where_it_parts_from_the_anchored_one() {
    let first = child(&Seal::genesis(&CHARTER), 1);
    let floor = child(&first, 0);
    let head = child(&child(&floor, 0), 0);
    let seals = [first.clone(), child(&child(&first, 2), 0), floor.clone(), child(&floor, 2), child(&head, 2)];
    let tiers = [Tier::BelowFloor, Tier::BelowFloor, Tier::LacksHead, Tier::LacksHead, Tier::HasHead];
    assert_eq!(seals.map(|seal| anchored(&floor, &head).tier(&seal)), tiers);
}

#[test]
fn a_branch_is_near_the_head_if_it_lacks_only_its_last_update() {
    let floor = child(&Seal::genesis(&CHARTER), 1);
    // The last two updates may each begin a branch, and skips may follow.
    for (terms, skips) in [[0, 0], [0, 3], [3, 0], [3, 3]].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let parent = child(&floor, terms[0]);
        let last = child(&parent, terms[1]);
        let head = if skips { sealed(skipping(&last, 4, Epoch(9))) } else { last };
        let seals = [&parent, &child(&parent, 2), &floor, &child(&child(&floor, 2), 0)];
        let tiers = [Tier::NearHead, Tier::NearHead, Tier::LacksHead, Tier::LacksHead];
        assert_eq!(seals.map(|seal| anchored(&floor, &head).tier(seal)), tiers);
    }
}

/// So many view changes, each by a proposer whose newest anchor has this floor, and the head that `head` makes of the tip.
fn new_view(from: &Seal, count: usize, floor: &Seal, head: impl Fn(&Seal) -> Rank) -> Seal {
    (0..count).fold(from.clone(), |tip, _| {
        let body = closing(&tip, 1, &chunks(2.0));
        let seal = sealed(Body { floor: floor.rank(), lineage: body.lineage.clone().trimmed_to(head(&tip)), ..body });
        seal.check_follows(&tip, Staleness::Zero).expect("it may forget that much");
        seal
    })
}

#[test]
fn the_floor_is_still_behind_a_branch_after_more_view_changes_than_a_lineage_remembers() {
    let floor = child(&Seal::genesis(&CHARTER), 1);
    let tip = new_view(&floor, 20, &floor, |tip| tip.rank());
    assert!(!tip.descends_from(floor.rank()));
    assert_eq!(anchored(&floor, &floor).tier(&tip), Tier::HasHead);
}

#[test]
fn a_floor_that_no_proposer_has_heard_of_is_behind_a_branch_whose_lineage_has_forgotten_it() {
    let start = Seal::genesis(&CHARTER);
    let floor = new_view(&start, 10, &start, |tip| tip.rank());
    let tip = new_view(&floor, 300, &start, |tip| tip.rank());
    assert!(!tip.has_behind_it(floor.rank()));
    assert_eq!(anchored(&floor, &child(&child(&child(&floor, 0), 0), 0)).tier(&tip), Tier::LacksHead);
}

#[test]
fn the_head_is_still_behind_a_branch_after_any_number_of_view_changes_and_so_is_one_that_it_has_not_heard_of() {
    let floor = child(&Seal::genesis(&CHARTER), 1);
    let head = new_view(&floor, 40, &floor, |tip| tip.rank());
    let unheard = new_view(&head, 30, &floor, |_| head.rank());
    let tip = new_view(&unheard, 1000, &floor, |_| head.rank());
    assert_eq!([&head, &unheard].map(|head| anchored(&floor, head).tier(&tip)), [Tier::HasHead; 2]);
    // Nor does it count as having a head that it never had.
    assert_eq!(anchored(&floor, &child(&child(&unheard, 2), 0)).tier(&tip), Tier::LacksHead);
}

/// The tier of a branch that hears of its anchored head only so many view changes `after` it, and had so many `before`.
fn tier_by_unheard_head(before: usize, after: usize) -> Tier {
    let floor = child(&Seal::genesis(&CHARTER), 1);
    let head = new_view(&floor, 20, &floor, |tip| tip.rank());
    let unheard = new_view(&head, before, &floor, |_| head.rank());
    anchored(&floor, &unheard).tier(&new_view(&unheard, after, &floor, |_| head.rank()))
}

#[test]
fn a_head_that_a_branch_has_not_heard_of_is_remembered_for_a_hundred_view_changes_and_the_floor_for_ever() {
    let tier = tier_by_unheard_head;
    assert!((0..=100).all(|before| tier(before, 100 - before) == Tier::HasHead));
    assert!(Tier::BelowFloor < tier(70, 70));
}

#[test]
fn a_rollback_ends_the_branch_that_it_undoes_and_a_recovery_does_not() {
    let floor = child(&Seal::genesis(&CHARTER), 1);
    let undone = child(&floor, 0);
    let anew = sealed(Body { eras: after_rollback(7), ..skipping(&floor, 1, Epoch(9)) });
    let tiers = |head| {
        let order = Order { era: 7, floor: floor.checkpoint(), head, reached: Epoch(9), voters: voters(0..1) };
        let anchor = anchored(&floor, &undone).overruled(&CHARTER, order);
        [&floor, &undone, &anew].map(|seal| anchor.tier(seal) > Tier::BelowFloor)
    };
    assert_eq!([tiers(None), tiers(Some(undone.rank()))], [[true, false, true], [true, true, false]]);
}

#[test]
fn past_floors_are_few_and_reach_back_to_any_age_within_a_factor_of_four() {
    let mut anchor = AnchorBody::genesis(&CHARTER);
    for closed in (10..=100_000).step_by(10) {
        let rank = Rank { closed, epoch: Epoch(closed), ..Rank::default() };
        let floor = Checkpoint { rank, state: Default::default() };
        anchor = anchor.next(Default::default(), (rank, RoundId::default()), floor, None);
        let ages: Vec<u64> = anchor.past.iter().map(|past| closed - past.closed).collect();
        assert!(
            ages.len() <= 15 && ages.windows(2).all(|pair| pair[0] < pair[1] && pair[1] <= 4 * pair[0]),
            "{ages:?}"
        );
        assert!(closed == 10 || (ages[0], ages[ages.len() - 1]) == (10, closed - 10), "{ages:?}");
    }
}
