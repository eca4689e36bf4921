//! Keeping a long download on the disk as it goes, so that a restart does not throw it away.
//!
//! What is stored is a part of one seal's state. After a start it is [carried](super::in_place) on by the updates since.

use super::fetch::{is_in_reach, longest_backlog};
use super::{Replica, reach};
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::payload::Payload;
use crate::types::seal::Seal;
use crate::types::time::Time;
use crate::types::timing::CATCH_UP_TIME;
use crate::wire::action::{JobId, Work};

/// Nor before so much more of the state has come, or once no more than twice that is missing. That bounds the writing
/// to under two states.
const STORED_STEP: f64 = 0.15;

#[derive(Default)]
#[cfg_attr(test, derive(Clone))]
pub(super) struct Partial {
    /// The seal of what was on the disk at the start, until that has been read.
    found: Option<Seal>,
    reading: Option<JobId>,
    read: Option<Vec<Payload>>,
    /// When the download began or was last stored, and how much of it was there.
    stored: Option<(Time, f64)>,
    has_file: bool,
}

impl Partial {
    pub fn on_finished(&mut self, job: JobId, output: Option<&[Payload]>) {
        if self.reading.take_if(|ours| *ours == job).is_some() {
            self.read = Some(output.unwrap_or_default().to_vec());
        }
    }
}

impl Replica {
    /// Notes that the disk has a part of this seal's state.
    pub fn find_download(&mut self, seal: Seal) {
        self.partial = Partial { found: Some(seal), has_file: true, ..Partial::default() };
    }

    /// The seal of that, if it can still be carried to the tip.
    pub fn found_download(&self, cx: &Context) -> Option<&Seal> {
        let is_near = |seal: &&Seal| is_in_reach(reach(cx).min(longest_backlog(cx)), seal, self.tip());
        self.partial.found.as_ref().filter(is_near).filter(|_| cx.one_state && self.target.is_none())
    }

    /// Has it read, if the seals since are here. False if a new download is needed.
    pub(super) fn read_download(&mut self, cx: &mut Context) -> bool {
        let is_usable = self.found_download(cx).is_some_and(|seal| self.chain.get(seal.hash()).is_some());
        if is_usable {
            self.partial.reading.get_or_insert_with(|| cx.run(Work::LoadDownload));
        }
        is_usable
    }

    /// Goes on from it once it has been read. The exchange checks each chunk.
    pub(super) fn resume_download(&mut self, cx: &Context, exchange: &mut Exchange) {
        let Some(chunks) = self.partial.read.take() else { return };
        let is_wanted = self.target.is_none() && !self.is_ready();
        if let Some(seal) = self.partial.found.take().filter(|it| is_wanted && self.chain.get(it.hash()).is_some()) {
            exchange.want_state(cx, &seal, true);
            exchange.seed(cx, seal.state_root(), (0..).zip(&chunks));
            self.target = Some(seal);
        }
    }

    /// Stores the download if that is due and the disk `has_room`, and deletes the file once the peer has caught up.
    pub fn keep_download(&mut self, cx: &mut Context, exchange: &Exchange, has_room: impl Fn(&Context) -> bool) {
        let Some(target) = self.target.as_ref().filter(|_| cx.one_state && reach(cx) > 0) else {
            self.partial.stored = None;
            if self.partial.has_file && self.is_ready() && self.tip().closed > 0 {
                self.partial = Partial::default();
                cx.run(Work::StoreDownload(None));
            }
            return;
        };
        let share = exchange.share_of(target.state_root());
        let (at, stored_share) = self.partial.stored.get_or_insert((cx.now, share));
        let is_worth_it = (*stored_share + STORED_STEP..1.0 - 2.0 * STORED_STEP).contains(&share);
        // A download that meets the minute is nearly whole by then, and so costs no writing.
        if is_worth_it && cx.since(*at) >= CATCH_UP_TIME * 2 / 3 && self.carry.is_none() && has_room(cx) {
            self.partial = Partial { stored: Some((cx.now, share)), has_file: true, ..Partial::default() };
            cx.run(Work::StoreDownload(Some((target.clone(), exchange.arrived(target.state_root())))));
        }
    }
}
