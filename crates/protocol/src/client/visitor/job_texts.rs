//! A visit for the text of a replaced job: to fetch it, or to leave it on some peers' disks.

use std::collections::BTreeSet;

use swarmstep_tensor::Hash;

use super::Visitor;
use crate::types::branch::HOLDERS_TO_SAVE;
use crate::types::charter::JobText;
use crate::types::ids::{PeerId, PeerKey};
use crate::wire::message::{AnchorMessage, Message};

/// The first [`VERSION`](crate::VERSION) that knows of such texts.
const VERSION: u32 = 3003;

pub(super) struct WantedText {
    digest: Hash,
    text: Option<JobText>,
    is_handing_out: bool,
    /// Those who have answered with it.
    keepers: BTreeSet<PeerKey>,
}

impl Visitor {
    /// Begins to ask the peers for the text with this digest.
    pub fn ask_for_job_text(&mut self, digest: Hash) {
        self.job_text = Some(WantedText { digest, text: None, is_handing_out: false, keepers: BTreeSet::new() });
        self.survey.hurry();
    }

    /// That text, once it has come.
    pub fn job_text(&self) -> Option<&JobText> {
        self.job_text.as_ref()?.text.as_ref()
    }

    /// Begins to hand a text to every peer in reach. They take it once they have an amendment that names it.
    pub fn deliver_job_text(&mut self, text: JobText) {
        let (digest, keepers) = (text.digest(), BTreeSet::new());
        self.job_text = Some(WantedText { digest, text: Some(text), is_handing_out: true, keepers });
        self.survey.hurry();
    }

    /// How many have it on their disks, and whether that is as many as a checkpoint takes, or else all that are in reach.
    pub fn keepers_of_job_text(&self) -> (usize, bool) {
        let keepers = self.job_text.as_ref().map_or(0, |it| it.keepers.len());
        let able = self.survey.holdings().filter(|(_, it)| it.version >= VERSION).count();
        (keepers, keepers >= able.clamp(1, HOLDERS_TO_SAVE))
    }

    /// Follows up a peer's catalogue.
    pub(super) fn exchange_job_text(&mut self, peer: PeerId) {
        let knows_texts = self.survey.holdings().any(|(other, it)| other == peer && it.version >= VERSION);
        let Some(wanted) = self.job_text.as_ref().filter(|it| knows_texts && !it.keepers.contains(&peer.key)) else {
            return;
        };
        let mut say = |message| self.survey.send(peer, Message::Anchoring(Box::new(message)));
        match &wanted.text {
            Some(text) if wanted.is_handing_out => say(AnchorMessage::Job(text.clone())),
            Some(_) => return,
            None => {}
        }
        say(AnchorMessage::AskJob(wanted.digest));
    }

    pub(super) fn on_job_text(&mut self, from: PeerId, text: JobText) {
        if let Some(wanted) = self.job_text.as_mut().filter(|it| it.digest == text.digest()) {
            wanted.keepers.insert(from.key);
            wanted.text = Some(text);
        }
    }
}
