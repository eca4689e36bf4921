//! Dealing chunks to owners.

use proptest::collection::vec;
use proptest::prelude::*;

use crate::BytesPerSecond;
use crate::types::ids::Seat;
use crate::types::layout::{Capacity, Layout};
use crate::types::roster::PeerInfo;

fn candidates(uplinks: &[u32]) -> Vec<(Seat, BytesPerSecond)> {
    (0..).map(Seat).zip(uplinks.iter().copied().map(BytesPerSecond)).collect()
}

fn shares(chunks: u32, uplinks: &[u32]) -> Vec<usize> {
    let slices = Layout::deal(chunks, &candidates(uplinks), None).slices();
    (0..uplinks.len() as u32).map(|seat| slices.get(&Seat(seat)).map_or(0, Vec::len)).collect()
}

#[test]
fn shares_follow_capacity() {
    assert_eq!(shares(150, &[[2000; 5], [1000; 5]].concat()), [[20; 5], [10; 5]].concat());
}

#[test]
fn a_far_slower_peer_owns_nothing_and_a_far_faster_one_not_everything() {
    assert_eq!(shares(99, &[1000, 1000, 1000, 10]), [33, 33, 33, 0]);
    let fastest = shares(240, &[&[30_000][..], &[1000; 11]].concat())[0];
    assert!((38..=44).contains(&fastest), "{fastest}");
}

#[test]
fn peers_that_are_all_unmeasured_share_alike() {
    assert_eq!(shares(9, &[0; 3]), [3; 3]);
}

#[test]
fn slow_uplinks_own_as_much_as_their_downlinks_take_while_the_sum_is_small_beside_its_parts() {
    let cable_over_fibre = |shrinkage| {
        let limit = |down, up| f64::from(Capacity::default().following(down).limit(BytesPerSecond(up), shrinkage).0);
        (100.0 * limit(32e6, 4_000_000) / limit(64e6, 32_000_000)).round()
    };
    assert_eq!([0.02, 1.0 / 12.0, 1.0].map(cable_over_fibre), [50.0, 25.0, 13.0]);
}

#[test]
fn a_capacity_takes_no_room_in_a_peer_info_and_does_not_follow_jitter() {
    let (plain, capacity) = (crate::fixtures::info(1, true, 1000), Capacity::default().following(1e12));
    let measured = PeerInfo { capacity, disk_failed: true, ..plain.clone() };
    let bytes = postcard::to_stdvec(&measured).unwrap();
    assert_eq!((bytes.len(), postcard::from_bytes(&bytes)), (postcard::to_stdvec(&plain).unwrap().len(), Ok(measured)));
    let capacity = Capacity::default().following(32e6);
    assert_eq!([27e6, 39e6, 45e6].map(|speed| capacity.following(speed) == capacity), [true, true, false]);
}

#[test]
fn a_layout_fits_only_its_own_chunks_and_seats() {
    let layout = Layout::deal(6, &candidates(&[1; 3]), None);
    assert!(layout.fits(6, 3) && !layout.fits(6, 2) && !layout.fits(7, 3));
}

proptest! {
    #[test]
    fn only_a_dead_owners_chunks_move(
        chunks in 1..300u32,
        uplinks in vec(prop_oneof![0..3u32, 0..1_000_000u32, any::<u32>()], 2..40),
        dead: prop::sample::Index,
    ) {
        let mut candidates = candidates(&uplinks);
        let before = Layout::deal(chunks, &candidates, None);
        let (dead, _) = candidates.remove(dead.index(uplinks.len()));
        let after = Layout::deal(chunks, &candidates, Some(&before));
        prop_assert!(after.fits(chunks, uplinks.len()) && !after.owners().contains(&dead));
        prop_assert!((0..chunks).all(|chunk| before.owner(chunk) == dead || before.owner(chunk) == after.owner(chunk)));
    }
}
