//! Whether the run has ended. A checkpoint's own seal cannot say, since the run may have been resumed after it.

use std::net::SocketAddr;
use std::time::Duration;

use super::Visitor;
use crate::peer::finish::{LINGER, saving_patience};
use crate::types::branch::{HOLDERS_TO_SAVE, Rank};
use crate::types::charter::Halt;

/// What the peers in reach say of the run's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunEnd {
    /// Nobody is in reach, or some have yet to be heard.
    Unknown,
    /// It goes on, or is only paused.
    NotYet,
    /// All say that it has ended, on the state of this anchored seal.
    At(Rank),
}

impl Visitor {
    /// Whether the run has ended.
    pub fn run_end(&self) -> RunEnd {
        let head = self.survey.anchors.newest().head;
        let said = Vec::from_iter(self.survey.holdings().filter_map(|(_, it)| Some((it.halt, it.held?.1.closed))));
        if said.is_empty() || !self.survey.is_complete() {
            RunEnd::Unknown
        } else if said.iter().all(|&(halt, closed)| halt >= Some(Halt::Ended) && closed == head.closed) {
            RunEnd::At(head)
        } else {
            RunEnd::NotYet
        }
    }

    /// Whether any peer has ever answered.
    pub fn has_answer(&self) -> bool {
        self.survey.has_answer()
    }

    /// Where the peers in reach can be dialled, for a later visit.
    pub fn addresses_in_reach(&self) -> impl Iterator<Item = SocketAddr> {
        self.survey.addresses_in_reach()
    }

    /// How long after its end a run's last state may still come to be saved.
    pub fn saving_patience(&self) -> Duration {
        if self.survey.anchors.voters().list().len() < HOLDERS_TO_SAVE {
            LINGER
        } else {
            saving_patience(&self.charter)
        }
    }
}
