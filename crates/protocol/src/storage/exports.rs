//! Tells a program that takes some of the disk with every save, as `export --follow` does, from a passing shortage.
//!
//! Such a program gives no room back, so a holder that waited for that would pause again and again.

use std::collections::VecDeque;

/// The room must have shrunk over this many floors, twice in a row.
const FLOORS: usize = 2;
/// An export of the weights alone is no smaller a share of a state than one in so many.
const LEAST_SHARE: u64 = 8;

#[derive(Default)]
pub(super) struct Exports {
    /// For each of the last floors, oldest first: how many checkpoints lead to it, and the most room that was seen under it.
    floors: VecDeque<(u64, u64)>,
    /// The room at the last listing.
    last_bytes: u64,
    /// How much the exports of the last saves may yet take.
    due_bytes: u64,
}

impl Exports {
    /// Takes the room that other programs leave after so many `saves`. Gives how much exports have taken since the last call.
    pub fn on_listed(&mut self, saves: u64, room_bytes: u64, state_bytes: u64) -> u64 {
        match self.floors.back_mut() {
            Some((last, most)) if *last == saves => *most = room_bytes.max(*most),
            last => {
                let new_saves = last.map_or(0, |(last, _)| saves.saturating_sub(*last));
                self.due_bytes = self.due_bytes.min(state_bytes).saturating_add(new_saves.saturating_mul(state_bytes));
                self.floors.push_back((saves, room_bytes));
                self.floors.drain(..self.floors.len().saturating_sub(2 * FLOORS + 2));
            }
        }
        let taken_bytes = std::mem::replace(&mut self.last_bytes, room_bytes).saturating_sub(room_bytes);
        let exported_bytes = if self.is_steady(state_bytes) { taken_bytes.min(self.due_bytes) } else { 0 };
        self.due_bytes -= exported_bytes;
        exported_bytes
    }

    /// Whether the room has been shrinking at the pace of the saves.
    fn is_steady(&self, state_bytes: u64) -> bool {
        [0, FLOORS].into_iter().all(|at| {
            self.floors.get(at).zip(self.floors.get(at + FLOORS)).is_some_and(|(before, after)| {
                let most_bytes = (after.0.saturating_sub(before.0) + 1).saturating_mul(state_bytes);
                (state_bytes.div_ceil(LEAST_SHARE)..=most_bytes).contains(&before.1.saturating_sub(after.1))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How much is put down to exports, if this is the room after each save of a state of 100 bytes.
    fn exported(rooms: impl IntoIterator<Item = u64>) -> u64 {
        let mut exports = Exports::default();
        (0..).zip(rooms).map(|(saves, room)| exports.on_listed(saves, room, 100)).sum()
    }

    #[test]
    fn only_room_that_goes_at_the_pace_of_the_saves_is_put_down_to_exports() {
        let shrinking = |each: u64| (0..15).map(move |saves| 100_000 - saves * each);
        assert_eq!([100, 33, 0, 1000].map(|each| exported(shrinking(each))), [1100, 363, 0, 0]);
        assert_eq!(exported([[1000; 8], [900; 8]].concat()), 0);
        assert_eq!(exported(shrinking(100).chain([0])), 1300);
    }
}
