//! The one account of the disk's room, by which a peer decides what to write and what to keep.
//!
//! Its *capacity* is what is free, and what the states and updates take that the peer could delete. Nothing else in the
//! folder counts. Only a new state can replace a journal or a checkpoint, so a peer that has no room for one is stuck.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use swarmstep_tensor::{Hash, Stage};

use super::exports::Exports;
use super::scrub::LIST_EVERY;
use super::{Checkpoints, has_holders};
use crate::runtime::context::Context;
use crate::types::seal::Seal;
use crate::wire::event::Space;

/// Room that another program has taken costs no checkpoint until it has been gone for this long.
const LASTING_SHORTAGE: Duration = Duration::from_secs(600);
/// That time is counted in listings, so that it does not pass while the machine sleeps.
const LISTINGS_KEPT: usize = (LASTING_SHORTAGE.as_millis() / LIST_EVERY.as_millis()) as usize;

/// What a peer can do without leaves room for so many states: the next checkpoint, and the one that must fit for a mark
/// to be written. A peer with one state in memory puts up to another on its shelf.
fn spare_states(cx: &Context) -> u64 {
    2 + u64::from(cx.one_state)
}

#[derive(Default)]
pub(super) struct Room {
    /// What the driver last said.
    space: Option<Space>,
    /// For each recent listing since the disk last had room to spare, oldest first, the bytes that were free or in any of the peer's files.
    totals: VecDeque<u64>,
    exports: Exports,
    /// The capacity, if the disk says.
    present_bytes: Option<u64>,
    /// The same, with what other programs have taken only lately.
    lasting_bytes: Option<u64>,
    /// While another program has room that was lately free: how many states this peer had as that began.
    states_at_shortage: Option<u64>,
    /// The states that were deleted after the running listing began, and so are still in it.
    pub deleted: Vec<Hash>,
}

impl Room {
    /// Takes the room that other programs have now for gone. If they take more, that is a new shortage.
    pub fn give_up_waiting(&mut self) {
        self.totals.clear();
        (self.lasting_bytes, self.states_at_shortage) = (self.present_bytes, None);
    }
}

impl Checkpoints {
    /// Takes an [`Event::Space`](crate::Event::Space).
    pub fn on_space(&mut self, space: Option<Space>) {
        self.room.space = space;
    }

    /// Works out the capacity, from the states that were `listed` as the free space was measured.
    pub(super) fn measure_room(&mut self, cx: &Context, listed: &BTreeSet<Hash>) {
        let Some(space) = self.room.space else { return self.room = Room::default() };
        let own = self.stored.keys().map(|rank| &rank.seal).chain(&self.room.deleted);
        let states = own.filter(|seal| listed.contains(seal)).count() as u64;
        let updates = self.journal.synced_seals().filter(|seal| seal.update.is_some()).count() as u64;
        let (state_bytes, journal_bytes) = (self.file_bytes(cx), updates * cx.charter.bytes(Stage::Update));
        let older = self.optional().count() as u64;
        let total = space.free_bytes.saturating_add(states * state_bytes + space.log_bytes);
        let saves = cx.anchors.newest().floor.rank.closed / cx.charter.checkpoint_every.max(1);
        let exported_bytes = self.room.exports.on_listed(saves, total, state_bytes);
        let totals = &mut self.room.totals;
        totals.iter_mut().for_each(|total| *total = total.saturating_sub(exported_bytes));
        // With no shortage, the peer must not grow into room that others have taken. With a quota the earlier figures
        // were too high, and it is probably this peer's own files that have reached it.
        if space.free_bytes >= spare_states(cx) * state_bytes || space.is_over_quota {
            totals.clear();
        } else if !self.checks.has_listed && older > 0 {
            // The last life had room for these and the floor, and a shortage may have begun only just now.
            totals.push_back((older + 1 + spare_states(cx)) * state_bytes + space.log_bytes);
        }
        // On a disk that is nearly full it does not wait for room to grow into. Another peer may be waiting for the same.
        let spare_bytes = spare_states(cx) * state_bytes;
        let is_nearly_full = space.free_bytes < 3 * spare_bytes;
        let awaited_bytes = if is_nearly_full { space.free_bytes.min(spare_bytes) } else { space.free_bytes };
        totals.push_back(awaited_bytes.saturating_add(states * state_bytes + space.log_bytes));
        if totals.len() > LISTINGS_KEPT {
            totals.pop_front();
        }
        let highest = totals.iter().max().map(|total| (total - space.log_bytes).saturating_add(journal_bytes));
        self.room.present_bytes = Some(space.free_bytes.saturating_add(states * state_bytes + journal_bytes));
        self.room.lasting_bytes = highest.max(self.room.present_bytes);
        let is_short = highest > self.room.present_bytes.map(|bytes| bytes.saturating_add(state_bytes / 4));
        // Any more came after the room had begun to go, as to another peer. The half is for the logs' growth.
        let earlier =
            (highest.unwrap_or(0).saturating_sub(journal_bytes + spare_bytes) + state_bytes / 2) / state_bytes;
        self.room.states_at_shortage = self.room.states_at_shortage.or(Some(states.min(earlier))).filter(|_| is_short);
    }

    /// How much a state takes on the disk.
    pub(super) fn file_bytes(&self, cx: &Context) -> u64 {
        self.room.space.map_or(1, |space| space.state_bytes).max(cx.charter.state_bytes())
    }

    pub(super) fn capacity_bytes(&self) -> Option<u64> {
        self.room.present_bytes
    }

    /// What its states and updates take, once those that are being written are there.
    fn taken_bytes(&self, cx: &Context) -> u64 {
        self.stored.len() as u64 * self.file_bytes(cx) + self.journal.bytes_after(cx, None)
    }

    fn free_bytes(&self, cx: &Context) -> Option<u64> {
        Some(self.capacity_bytes()?.saturating_sub(self.taken_bytes(cx)))
    }

    /// Whether no state fits now.
    pub(super) fn is_full(&self, cx: &Context) -> bool {
        self.free_bytes(cx).is_some_and(|free| free < self.file_bytes(cx))
    }

    /// Whether too few peers are left to save anything, and the room that it keeps for the next checkpoint is all that it
    /// has. It then stores no newer state until it leaves.
    pub fn keeps_last_room(&self, cx: &Context, tip: &Seal) -> bool {
        !has_holders(tip) && !self.is_writing() && self.would_fill_disk(cx, true)
    }

    /// Whether no state would fit even if the disk had all the room that it has lately had.
    pub(super) fn is_lastingly_full(&self, cx: &Context) -> bool {
        self.room.lasting_bytes.is_some_and(|bytes| bytes < self.taken_bytes(cx) + self.file_bytes(cx))
    }

    /// For how many older checkpoints there is room, beside the journal and so many states that are `staying`.
    pub(super) fn room_for_older(&self, cx: &Context, staying: usize) -> usize {
        let Some(bytes) = self.room.lasting_bytes else { return usize::MAX };
        let states = bytes.saturating_sub(self.journal.bytes_after(cx, None)) / self.file_bytes(cx);
        let states = states.saturating_sub(staying as u64 + spare_states(cx));
        // In a shortage an older one makes way only for the next, and not for journals or states that pile up meanwhile.
        let before = self.room.states_at_shortage.map_or(0, |before| before.saturating_sub(staying.min(2) as u64));
        usize::try_from(states.max(before)).unwrap_or(usize::MAX)
    }

    /// Whether so many more bytes would still leave the spare room.
    pub(super) fn can_spare(&self, cx: &Context, bytes: u64) -> bool {
        self.free_bytes(cx).is_none_or(|free| free >= bytes + spare_states(cx) * self.file_bytes(cx))
    }

    /// Whether a part of a state may be stored beside all else, while the last such is still there.
    pub fn has_room_for_download(&self, cx: &Context) -> bool {
        !self.has_disk_failed(cx) && self.can_spare(cx, 2 * self.file_bytes(cx))
    }

    /// Whether a state fits now, and would not after so many more bytes.
    pub(super) fn takes_last_room(&self, cx: &Context, bytes: u64) -> bool {
        let state_bytes = self.file_bytes(cx);
        self.free_bytes(cx).is_some_and(|free| (state_bytes..state_bytes + bytes).contains(&free))
    }

    /// Whether a new state would take the room of the next, even after what it replaces has gone.
    pub(super) fn would_fill_disk(&self, cx: &Context, checkpoint: bool) -> bool {
        self.takes_last_room(cx, self.file_bytes(cx).saturating_sub(self.journal.bytes_after(cx, None)))
            && !self.stored.values().any(|old| old.is_replaced_by_later(checkpoint, &self.records))
    }

    /// Whether the disk is so nearly full that the state should be stored whole, in place of the next update.
    pub(super) fn is_cramped(&self, cx: &Context) -> bool {
        let (base, state_bytes) = (self.journal.base(), self.file_bytes(cx));
        let update_bytes = cx.charter.bytes(Stage::Update);
        let margin_bytes = if self.journal.bytes_after(cx, base) + update_bytes >= state_bytes {
            // This is for the marks that are written while the next state is.
            state_bytes
        } else if base.and_then(|base| self.stored.get(&base)).is_some_and(|base| !base.checkpoint) {
            // A short journal is worth a whole state's writing only at the last moment. The eighth is for seals and logs.
            state_bytes / 8
        } else {
            // A checkpoint is not replaced, so no state will fit either, and the journal pauses until the next.
            0
        };
        // An update is written beside a state and sooner, so it would take that one's room.
        let is_in_the_way =
            self.is_writing() && self.free_bytes(cx).is_some_and(|free| free < update_bytes + state_bytes / 8);
        is_in_the_way || self.takes_last_room(cx, margin_bytes + update_bytes)
    }
}
