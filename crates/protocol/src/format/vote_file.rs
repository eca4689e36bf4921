//! The vote file: the newest anchor and this peer's votes on the next, which reach the disk together.

use serde::{Deserialize, Serialize};

use super::checkpoint_record::{Record, Records};
use crate::types::anchor::votes::Votes;
use crate::types::anchor::{Anchor, AnchorId, AnchorLog};
use crate::types::branch::Checkpoint;
use crate::types::ids::FileId;

/// What a peer must remember in order to vote. Losing it makes the peer a new voter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteFile {
    pub(crate) id: FileId,
    /// `None` while it is the charter's.
    pub(crate) newest: Option<Anchor>,
    pub(crate) saved: Option<Checkpoint>,
    /// What its peer knows of the checkpoints on its disk.
    pub(crate) records: Records,
    /// On the anchor after `newest`.
    pub(crate) votes: Votes,
    /// Whether its peer is the only voter.
    pub(crate) is_alone: bool,
    /// The id that it had before it was found to be a copy, for as long as the voters list that one.
    pub(crate) former: Option<FileId>,
    /// Whether its driver has just found it elsewhere than where it was written.
    #[serde(skip)]
    pub(crate) is_copy: bool,
}

impl VoteFile {
    /// The file with which the charter's founder begins. Only one copy may ever be used.
    pub fn founders() -> Self {
        Self { is_alone: true, ..Self::blank(FileId::FOUNDER) }
    }

    /// Its name.
    pub fn id(&self) -> FileId {
        self.id
    }

    /// The newest anchor, unless that is the charter's.
    pub fn newest(&self) -> Option<&Anchor> {
        self.newest.as_ref()
    }

    /// The newest checkpoint that its peer knew to be saved.
    pub fn saved(&self) -> Option<Checkpoint> {
        self.saved
    }

    /// The format that a folder needs for its records and its lock, if not every format has them.
    pub fn format_of_records(&self) -> Option<u32> {
        let format = |record: &Record| match record {
            Record::Reserved { .. } => Some(6),
            Record::Spare => Some(7),
            _ => None,
        };
        let of_lock = self.votes.lock().is_some_and(|lock| lock.body.states_stewardship()).then_some(8);
        self.records.values().filter_map(format).chain(of_lock).max()
    }

    /// Whether it is the file of the only voter, so that any copy of it could make anchors with nobody's help.
    pub fn is_only_voters(&self) -> bool {
        self.is_alone
    }

    /// The same file, found elsewhere than where it was written. It may be an old one, so its peer gives it a new id and
    /// votes as one that has lost its file. What it says of anchors is still true.
    pub fn copied(self) -> Self {
        Self { is_copy: true, ..self }
    }

    /// The same file under the id that it had, on its user's word that it was moved and so has every vote that was cast
    /// under that id. `None` if it has lost no id.
    pub fn claimed(&self) -> Option<Self> {
        let id = self.former.or(self.is_copy.then_some(self.id))?;
        Some(Self { id, former: None, is_copy: false, ..self.clone() })
    }

    pub(crate) fn blank(id: FileId) -> Self {
        Self {
            id,
            newest: None,
            saved: None,
            records: Records::new(),
            votes: Votes::default(),
            is_alone: false,
            former: None,
            is_copy: false,
        }
    }

    /// What it calls saved, unless an order may have given that up.
    pub(crate) fn still_saved(&self, log: &AnchorLog) -> Option<Checkpoint> {
        let own = &self.newest.as_ref()?.body;
        let is_final = |saved: &Checkpoint| own.id.era == log.id().era && saved.rank.epoch <= own.floor.rank.epoch;
        self.saved.filter(|saved| is_final(saved) || log.first().keeps(saved) || log.newest().keeps(saved))
    }

    pub(crate) fn anchor_id(&self) -> AnchorId {
        self.newest.as_ref().map(|anchor| anchor.body.id).unwrap_or_default()
    }
}
