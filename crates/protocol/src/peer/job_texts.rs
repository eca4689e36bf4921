//! How the texts of a replaced job reach every peer, so that a newcomer can ask any of them. A peer that lacks one asks the
//! others in turn.

use std::time::Duration;

use rand::seq::IteratorRandom;
use swarmstep_tensor::Hash;

use super::Peer;
use crate::runtime::report_timer::ReportTimer;
use crate::types::charter::JobText;
use crate::types::ids::{Contact, PeerId};
use crate::types::time::Time;
use crate::types::timing::{HEARTBEAT, SILENCE};
use crate::wire::message::AnchorMessage;

/// A question is small and its answer is not, so a peer answers no more often than this.
const ANSWER_GAP: Duration = HEARTBEAT.checked_div(4).unwrap();

#[derive(Default)]
pub(super) struct JobTexts {
    question: ReportTimer<Hash>,
    answered_at: Option<Time>,
}

impl Peer {
    pub(super) fn ask_for_job_texts(&mut self) {
        let (cx, Some(round)) = (&mut self.cx, &self.round) else { return };
        let wanted = cx.anchors.amendments().jobs_from(round.parent.epoch.next());
        let Some(digest) = wanted.into_iter().find(|&it| cx.anchors.job_text(it).is_none()) else { return };
        if cx.charter.speaks_3003() && self.job_texts.question.is_due(cx, SILENCE, digest, false) {
            let me = cx.me;
            let is_in_reach = |it: &Contact| it.id != me.id && (it.address.is_some() || me.address.is_some());
            if let Some(other) =
                round.plan.roster.0.iter().map(|it| it.info.contact).filter(is_in_reach).choose(&mut cx.rng)
            {
                cx.send_anchoring(other, AnchorMessage::AskJob(digest));
            }
        }
    }

    pub(super) fn on_ask_job(&mut self, from: PeerId, digest: Hash) {
        let (cx, answered_at) = (&mut self.cx, &mut self.job_texts.answered_at);
        let may_answer =
            answered_at.is_none_or(|at| cx.now - at >= ANSWER_GAP) && !cx.anchors.has_unwritten_amendments();
        if let Some(text) = cx.anchors.job_text(digest).filter(|_| may_answer).cloned() {
            *answered_at = Some(cx.now);
            cx.send_anchoring(from.into(), AnchorMessage::Job(text));
        }
    }

    pub(super) fn on_job(&mut self, text: JobText) {
        if text.0.len() <= JobText::MAX_BYTES {
            self.cx.anchors.keep_job_text(text);
            self.cx.wake_soon();
        }
    }
}
