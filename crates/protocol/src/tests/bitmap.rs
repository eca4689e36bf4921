//! Sets of chunk indexes.

use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;

use crate::types::bitmap::Bitmap;

const LEN: u32 = 200;

fn both(edits: &[(u32, bool)]) -> (Bitmap, BTreeSet<u32>) {
    let (mut bitmap, mut set) = (Bitmap::new(LEN as usize), BTreeSet::new());
    for &(index, present) in edits {
        bitmap.set(index, present);
        _ = if present { set.insert(index) } else { set.remove(&index) };
    }
    (bitmap, set)
}

proptest! {
    #[test]
    fn a_bitmap_behaves_as_a_set(a in vec((0..LEN, any::<bool>()), 0..300), b in vec((0..LEN, any::<bool>()), 0..300)) {
        let ((a, a_set), (b, b_set)) = (both(&a), both(&b));
        prop_assert_eq!(a.count(), a_set.len());
        prop_assert!(a.without(&b).eq(a_set.difference(&b_set).copied()));
    }
}

#[test]
fn a_bitmap_fits_only_a_length_that_has_all_its_chunks() {
    let (last, _) = both(&[(LEN - 1, true)]);
    assert_eq!([0, 192, 199, 200, 256, 257].map(|len| last.fits(len)), [false, false, false, true, true, false]);
}
