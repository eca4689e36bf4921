//! Dealing peers into groups.

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

use crate::fixtures::{info, roster};
use crate::*;

fn by_group(roster: &Roster, weight: impl Fn(&PeerInfo) -> u64) -> Vec<u64> {
    let mut totals = vec![0; roster.0.iter().map(|member| member.group as usize + 1).max().unwrap_or(0)];
    roster.0.iter().for_each(|member| totals[member.group as usize] += weight(&member.info));
    totals
}

fn spread(totals: &[u64]) -> (u64, u64) {
    (*totals.iter().min().expect("there is a group"), *totals.iter().max().expect("there is a group"))
}

/// Uplinks that differ thirtyfold, and one peer in three can be dialled.
fn home(index: u32) -> PeerInfo {
    info(index, index.is_multiple_of(3), [100, 300, 300, 1000, 3000][index as usize % 5])
}

fn moved(before: &Roster, after: &Roster) -> usize {
    let has_moved = |now: &&Member| before.0.iter().any(|then| then.info == now.info && then.group != now.group);
    after.0.iter().filter(has_moved).count()
}

#[test]
fn groups_are_near_32_and_even_in_capacity() {
    let roster = Roster::default().succeed((0..800).map(home), Epoch(0));
    assert_eq!(by_group(&roster, |_| 1), [32; 25]);
    let (least, most) = spread(&by_group(&roster, |info| info.contact.address.map_or(0, |_| info.uplink.0.into())));
    assert!(most <= least * 3 / 2, "{least} to {most}");
}

#[test]
fn groups_grow_rather_than_lack_members_that_can_be_dialled() {
    let roster = Roster::default().succeed((0..320).map(|index| info(index, index < 7, 1000)), Epoch(0));
    assert_eq!(by_group(&roster, |_| 1), [160; 2]);
}

#[test]
fn nobody_moves_without_churn_and_few_with_it() {
    let before = Roster::default().succeed((0..800).map(home), Epoch(0));
    assert_eq!(moved(&before, &before.succeed((0..800).map(home), Epoch(1))), 0);
    let after = before.succeed((5..805).map(home), Epoch(1));
    assert!(moved(&before, &after) <= 40, "{}", moved(&before, &after));
}

#[test]
fn a_member_keeps_its_age_and_its_newest_info() {
    let after = roster(2).succeed([info(1, true, 5), info(2, true, 5), info(1, true, 6)], Epoch(9));
    assert_eq!(
        after.0.iter().map(|member| (member.info.uplink.0, member.since.0)).collect::<Vec<_>>(),
        [(6, 0), (5, 9)]
    );
}

#[test]
fn a_roster_that_is_empty_unsorted_or_lacks_a_group_is_malformed() {
    let [a, b] = [0, 1].map(|at| roster(2).0[at].clone());
    let in_group = |group| Member { group, ..b.clone() };
    for members in
        [vec![], vec![b.clone(), a.clone()], vec![a.clone(); 2], vec![a.clone(), in_group(2)], vec![in_group(u32::MAX)]]
    {
        assert!(!Roster(members.into()).is_well_formed());
    }
}

proptest! {
    #[test]
    fn through_any_churn_groups_are_even_and_each_can_be_dialled(
        epochs in vec(btree_map(0..400u32, (any::<bool>(), any::<u32>(), 0..32u32), 1..400), 1..5),
    ) {
        let mut roster = Roster::default();
        for present in epochs {
            let infos = present.iter().map(|(&at, &(dialable, uplink, shift))| info(at, dialable, uplink >> shift));
            roster = roster.succeed(infos, Epoch(0));
            prop_assert!(roster.is_well_formed() && roster.0.len() == present.len());
            let (least, most) = spread(&by_group(&roster, |_| 1));
            prop_assert!(least >= 1 && most - least <= 1);
            let dialable = by_group(&roster, |info| info.contact.address.is_some().into());
            prop_assert!(dialable.len() == 1 || spread(&dialable).0 >= 3);
        }
    }
}
