//! Writes the vote file, and tells which votes have reached the disk.

use std::time::Duration;

use rand::RngExt;

use crate::format::checkpoint_record::Records;
use crate::format::vote_file::VoteFile;
use crate::runtime::context::Context;
use crate::types::anchor::body::Anchor;
use crate::types::anchor::voters::Voter;
use crate::types::anchor::votes::Votes;
use crate::types::branch::Checkpoint;
use crate::types::ids::FileId;
use crate::types::time::{Time, ms};
use crate::types::timing::work_patience;
use crate::wire::action::{JobId, Work};
use crate::wire::note::Note;

/// A write that failed, on a full disk say, is tried again after this long.
const RETRY: Duration = ms(1000);
/// A voter whose writes have failed or hung for this long gives up its place.
const OUT_OF_ORDER_AFTER: Duration = ms(15_000);

/// Keeps the disk up to date with the file, one write at a time.
pub(super) struct FileWriter {
    wanted: VoteFile,
    /// What the disk surely has.
    synced: Option<VoteFile>,
    /// The disk's file, while the log lacks the handovers that lead to its anchor. Nothing is written or sent until it has them.
    ahead: Option<VoteFile>,
    writing: Option<(JobId, VoteFile)>,
    /// How many of the log's unwritten anchors go with that write.
    extras: usize,
    /// When the newest write began, and how long the last one to succeed took.
    began: Time,
    took: Duration,
    failed_at: Option<Time>,
    /// When the first write began since the last that succeeded.
    trying_since: Option<Time>,
}

impl FileWriter {
    pub fn open(cx: &mut Context, mut found: Option<VoteFile>, handovers: Vec<Anchor>) -> Self {
        cx.anchors.restore_all(handovers);
        // Without its handovers the log is further back than the votes, and they could be cast again.
        let ahead = found.take_if(|file| file.newest.clone().is_some_and(|newest| !cx.anchors.restore(newest)));
        let synced = found.clone().filter(|file| !file.is_copy);
        let wanted = synced.clone().unwrap_or_else(|| {
            let id = FileId(cx.rng.random_range(1..=u64::MAX));
            let Some(copy) = found else { return VoteFile::blank(id) };
            VoteFile { id, former: listed(cx, Some(copy.id)).or(listed(cx, copy.former)), is_copy: false, ..copy }
        });
        cx.anchors.restore_saved(wanted.still_saved(&cx.anchors));
        synced.iter().for_each(|file| cx.note(Note::VoteFile(file.id)));
        let mut writer = Self {
            wanted,
            synced,
            ahead: ahead.filter(|file| !file.is_copy),
            writing: None,
            extras: 0,
            began: cx.now,
            took: Duration::ZERO,
            failed_at: None,
            trying_since: None,
        };
        if writer.wanted.anchor_id() < cx.anchors.id() {
            writer.on_new_anchor(cx);
        }
        writer
    }

    pub fn id(&self) -> FileId {
        self.wanted.id
    }

    /// Whether it would be a voter's file if it had not been copied.
    pub fn is_unclaimed(&self) -> bool {
        self.wanted.former.is_some()
    }

    pub fn records(&self) -> &Records {
        &self.wanted.records
    }

    pub fn synced_records(&self) -> Option<&Records> {
        self.synced.as_ref().filter(|_| !self.is_failing()).map(|file| &file.records)
    }

    pub fn set_records(&mut self, cx: &mut Context, records: &Records) {
        if self.wanted.records != *records {
            self.wanted.records = records.clone();
            cx.wake_soon();
        }
    }

    pub fn votes(&self) -> &Votes {
        &self.wanted.votes
    }

    pub fn votes_mut(&mut self) -> &mut Votes {
        &mut self.wanted.votes
    }

    /// This peer as a voter, if its invitation may vote and its file is on the disk.
    pub fn voter(&self, cx: &Context) -> Option<Voter> {
        Some(Voter { peer: cx.me.id.key, file: self.synced.as_ref()?.id, invitation: cx.invitation? })
    }

    /// The newest saved checkpoint that the disk knows of, unless a later order may have given it up.
    pub fn saved(&self, cx: &Context) -> Option<Checkpoint> {
        self.synced.as_ref()?.still_saved(&cx.anchors)
    }

    pub fn is_failing(&self) -> bool {
        self.failed_at.is_some()
    }

    /// Whether the present write takes far too long even for this disk.
    pub fn hangs(&self, cx: &Context) -> bool {
        self.writing.is_some() && cx.since(self.began) > work_patience(0).max(2 * self.took)
    }

    /// Whether no write has succeeded for so long that another peer had better be the voter.
    pub fn is_out_of_order(&self, cx: &Context) -> bool {
        self.trying_since.is_some_and(|at| cx.since(at) > OUT_OF_ORDER_AFTER)
    }

    /// The votes on the next anchor that are on the disk. No others may be sent.
    pub fn synced_votes(&self) -> Option<&Votes> {
        self.synced.as_ref().filter(|file| file.anchor_id() == self.wanted.anchor_id()).map(|file| &file.votes)
    }

    pub fn on_new_anchor(&mut self, cx: &mut Context) {
        if let Some(file) = self.ahead.take_if(|file| file.newest.clone().is_some_and(|it| cx.anchors.restore(it))) {
            // It counts as synced only once the handovers have been written again.
            self.wanted = file;
            if self.wanted.anchor_id() == cx.anchors.id() {
                return cx.anchors.restore_saved(self.wanted.still_saved(&cx.anchors));
            }
        }
        let (newest, saved) = (Some(cx.anchors.anchor().clone()), cx.anchors.saved());
        let records = std::mem::take(&mut self.wanted.records);
        let former = listed(cx, self.wanted.former);
        let is_alone = matches!(cx.anchors.voters().list(), [only] if only.peer == cx.me.id.key);
        self.wanted = VoteFile { newest, saved, records, is_alone, former, ..VoteFile::blank(self.wanted.id) };
    }

    /// See [`Work::Votes::is_vouched`].
    pub fn advance(&mut self, cx: &mut Context, is_vouched: bool) {
        let rested = self.failed_at.is_none_or(|at| cx.now - at >= RETRY);
        let lacks_warrant = cx.anchors.written_warrants().count() < cx.anchors.warrants().len();
        // Only a write that succeeds ends a failure, so one is made even if nothing is left to change.
        let is_due = self.is_failing()
            || self.synced.as_ref() != Some(&self.wanted)
            || lacks_warrant
            || cx.anchors.has_unwritten_amendments();
        if self.writing.is_none() && self.ahead.is_none() && rested && is_due {
            let written = self.synced.as_ref().map(VoteFile::anchor_id).unwrap_or_default();
            let handovers = [&cx.anchors.unwritten, cx.anchors.handovers_after(written)].concat();
            let file = Box::new(self.wanted.clone());
            self.extras = cx.anchors.unwritten.len();
            self.trying_since.get_or_insert(cx.now);
            self.writing = Some((cx.run(Work::Votes { file, handovers, is_vouched }), self.wanted.clone()));
            self.began = cx.now;
        }
    }

    pub fn on_finished(&mut self, cx: &mut Context, job: JobId, succeeded: bool) {
        match self.writing.take_if(|(ours, _)| *ours == job) {
            Some((_, file)) if succeeded => {
                if self.synced.is_none() {
                    cx.note(Note::VoteFile(file.id));
                }
                (self.synced, self.failed_at, self.took) = (Some(file), None, cx.now - self.began);
                self.trying_since = None;
                cx.anchors.unwritten.drain(..self.extras);
            }
            Some(_) => self.failed_at = Some(cx.now),
            None => {}
        }
    }
}

/// The id, if the voters list this peer with it.
fn listed(cx: &Context, id: Option<FileId>) -> Option<FileId> {
    id.filter(|&id| cx.anchors.voters().get(&cx.me.id.key).is_some_and(|voter| voter.file == id))
}

#[cfg(test)]
mod tests {
    use swarmstep_tensor::Hash;

    use super::*;
    use crate::fixtures::{context, peer};
    use crate::format::checkpoint_record::Record;
    use crate::wire::action::Action;

    fn write(writer: &mut FileWriter, cx: &mut Context, succeeds: bool) {
        writer.advance(cx, false);
        while let Some(action) = cx.actions.pop_front() {
            if let Action::Run(job, Work::Votes { .. }) = action {
                writer.on_finished(cx, job, succeeds);
            }
        }
    }

    /// On a full disk, the record of a checkpoint comes with its write and goes when that fails.
    #[test]
    fn a_failed_write_is_tried_again_though_its_change_has_been_taken_back() {
        let mut cx = context(peer(0));
        let mut writer = FileWriter::open(&mut cx, Some(VoteFile::founders()), Vec::new());
        writer.set_records(&mut cx, &[(Hash::of(b"seal"), Record::MaybeSaved)].into());
        write(&mut writer, &mut cx, false);
        assert!(writer.is_failing());
        writer.set_records(&mut cx, &Records::new());
        cx.now = cx.now + RETRY;
        write(&mut writer, &mut cx, true);
        assert!(!writer.is_failing(), "it would never vote again");
    }
}
