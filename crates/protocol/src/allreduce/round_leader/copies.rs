//! How many of those present hold the saved checkpoint, for every peer to show to its user.

use std::collections::BTreeSet;

use super::register::Register;
use crate::runtime::context::Context;
use crate::types::branch::Checkpoint;
use crate::types::ids::Epoch;
use crate::types::time::Time;
use crate::types::timing::{HEARTBEAT, SILENCE};

#[derive(Default)]
pub(super) struct Copies {
    /// The saved checkpoint, and when its copies are next to be counted.
    next: Option<(Checkpoint, Time)>,
    /// Its epoch, and the last count.
    pub count: Option<(Epoch, u32)>,
}

impl Copies {
    pub fn advance(&mut self, cx: &Context, register: &Register) {
        let Some(saved) = cx.anchors.saved() else { return *self = Self::default() };
        match self.next.filter(|(known, _)| *known == saved) {
            // The peer infos take a moment to arrive, and to follow a new anchor.
            None => *self = Self { next: Some((saved, cx.now + SILENCE)), count: None },
            Some((_, at)) if cx.now >= at => {
                let holding = register.present().filter(|info| info.checkpoints.contains(&saved));
                let count = holding.map(|info| info.contact.id.key).collect::<BTreeSet<_>>().len() as u32;
                *self = Self { next: Some((saved, cx.now + HEARTBEAT)), count: Some((saved.rank.epoch, count)) };
            }
            Some(_) => {}
        }
    }
}
