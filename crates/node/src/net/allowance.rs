//! What the machines of one invitation may take of a peer's memory, all together.
//!
//! A limit for each link would bound nothing, since an invitation can make as many keys and links as it likes.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use swarmstep_protocol::{MAX_MESSAGE_BYTES, PeerKey};
use swarmstep_trust::VolunteerKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::frame::Frame;
use crate::admission::Admission;
use crate::tuning::{MAX_LINKS_PER_INVITATION, MAX_LINKS_PER_STRANGER, QUEUE_SLACK_BYTES};

/// A body of up to this size is read at once, so that heartbeats never wait for another machine's long message.
const SHORT_BODY_BYTES: usize = 64 << 10;

/// A part of an allowance, which goes back when this is dropped.
pub(super) type Share = OwnedSemaphorePermit;

/// One for each invitation that has connected. Only the organiser can make more of those.
pub(super) struct Allowances {
    admission: Arc<Admission>,
    max_queued_bytes: u64,
    known: Mutex<HashMap<VolunteerKey, Allowance>>,
}

impl Allowances {
    pub(super) fn new(admission: Arc<Admission>, max_queued_bytes: u64) -> Self {
        Self { admission, max_queued_bytes, known: Mutex::default() }
    }

    /// The allowance of a peer that has been let in, and a place in it for one more link, if there is one.
    pub(super) fn claim(&self, peer: &PeerKey) -> Option<(Allowance, Share)> {
        let invitation = self.admission.present_with(peer)?;
        let is_stranger = self.admission.is_stranger(peer);
        let mut known = self.known.lock().expect("nothing panics while it holds this");
        let allowance = known.entry(invitation).or_insert_with(|| Allowance::new(self.max_queued_bytes, is_stranger));
        Some((allowance.clone(), allowance.links.clone().try_acquire_owned().ok()?))
    }
}

#[derive(Clone)]
pub(super) struct Allowance {
    links: Arc<Semaphore>,
    unsent_bytes: Arc<Semaphore>,
    /// The part of those that is not chunks.
    unsent_body_bytes: Arc<Semaphore>,
    /// Of long bodies that are being read, or have yet to be handled.
    received_bytes: Arc<Semaphore>,
}

impl Allowance {
    fn new(max_queued_bytes: u64, is_stranger: bool) -> Self {
        let longest = MAX_MESSAGE_BYTES as u64;
        let (links, unsent_body_bytes, received_bytes) = match is_stranger {
            false => (MAX_LINKS_PER_INVITATION, QUEUE_SLACK_BYTES, 2 * longest),
            true => (MAX_LINKS_PER_STRANGER, QUEUE_SLACK_BYTES / 2, longest),
        };
        let of = |count: u64| Arc::new(Semaphore::new(count.min(Semaphore::MAX_PERMITS as u64) as usize));
        Self {
            links: of(links as u64),
            unsent_bytes: of(max_queued_bytes),
            unsent_body_bytes: of(unsent_body_bytes),
            received_bytes: of(received_bytes),
        }
    }

    /// Room for a frame that waits to be sent, if there is any.
    pub(super) fn unsent(&self, frame: &Frame) -> Option<[Share; 2]> {
        let take = |from: &Arc<Semaphore>, bytes: u64| from.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok();
        let bytes = frame.weight_bytes();
        Some([take(&self.unsent_bytes, bytes)?, take(&self.unsent_body_bytes, bytes - frame.chunk_bytes())?])
    }

    /// Waits for room for a body that is about to be read. A short one needs none.
    pub(super) async fn received(&self, body_bytes: usize) -> Option<Share> {
        let bytes = u32::try_from(body_bytes).ok().filter(|_| body_bytes > SHORT_BODY_BYTES)?;
        self.received_bytes.clone().acquire_many_owned(bytes).await.ok()
    }
}
