//! Serving past seals and updates from the journal, to peers that have missed more than anybody keeps in memory.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmstep_tensor::{Hash, Stage};

use super::Checkpoints;
use crate::replica::reach;
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::payload::Payload;
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::wire::action::{JobId, Work};

/// The updates that were read for others may take one part in so many of the state's size.
const MEMORY_SHARE: u64 = 8;
/// Each is kept for this long after it was read or last asked for.
const KEPT_FOR: Duration = ms(2000);

#[derive(Default)]
pub(super) struct Archive {
    reading: Option<(JobId, Seal)>,
    /// By root, when each was read. One that could not be is here too, so that it is not tried again at once.
    read: BTreeMap<Hash, Time>,
}

impl Checkpoints {
    /// The seal of an update in the journal.
    pub fn journaled_seal(&self, hash: Hash) -> Option<&Seal> {
        self.journal.synced_seals().find(|seal| seal.hash() == hash)
    }

    /// Reads the oldest update that somebody asks for, if there is room for it.
    pub(super) fn advance_archive(&mut self, cx: &mut Context, exchange: &mut Exchange) {
        let Archive { reading, read } = &mut self.archive;
        read.retain(|&root, &mut at| cx.now - exchange.asked_at(root).unwrap_or(at).max(at) < KEPT_FOR);
        read.keys().for_each(|&root| exchange.keep(root));
        let asked = Vec::from_iter(exchange.asked_in_vain().filter(|root| !read.contains_key(root)));
        let is_full = || read.len() as u64 * cx.charter.bytes(Stage::Update) > cx.charter.state_bytes() / MEMORY_SHARE;
        if asked.is_empty() || reading.is_some() || reach(cx) == 0 || is_full() {
            return;
        }
        let seal = self.journal.synced_seals().find(|seal| seal.update_root().is_some_and(|it| asked.contains(&it)));
        *reading = seal.map(|seal| (cx.run(Work::LoadUpdate(seal.clone())), seal.clone()));
    }
}

impl Archive {
    /// Takes a job's result if the job is such a read. The exchange checks each chunk.
    pub fn on_finished(&mut self, cx: &Context, exchange: &mut Exchange, job: JobId, output: Option<&[Payload]>) {
        let Some((_, seal)) = self.reading.take_if(|(ours, _)| *ours == job) else { return };
        let Some((root, manifest)) = seal.update_root().zip(seal.update_manifest()) else { return };
        self.read.insert(root, cx.now);
        exchange.lend(cx, root, manifest, output.unwrap_or_default());
    }
}
