//! The preview: a step that spreads shard by shard while keepers take it, before a draft has named its chunks.
//!
//! Nobody can check these chunks yet, so they are kept under a root that no manifest has, and only passed on. The draft
//! takes those that it names, and fetches the rest as usual (promise 4). A wrong preview costs only its bytes.
//! journal/wavefront.md has the measurements.

use swarmstep_tensor::{Hash, Stage};

use super::Exchange;
use super::fetching::{LINGER, ORDER_TIME};
use crate::runtime::context::Context;
use crate::transfer::blob::Blob;
use crate::types::ids::PeerId;
use crate::types::payload::Payload;
use crate::types::time::Time;

#[derive(Clone, Copy)]
pub(super) struct Preview {
    pub root: Hash,
    /// The draft that has taken over from it, and when.
    draft: Option<(Hash, Time)>,
}

impl Exchange {
    /// As [`want`](Self::want), for the step that keepers are taking with `set`. It takes the place of any other preview,
    /// and is only served unless this peer `fetches`. Gives its root, and whether it is new.
    pub fn want_preview(&mut self, cx: &Context, set: Hash, fetches: bool) -> (Hash, bool) {
        let root = Hash::of_value("preview", &set);
        let before = self.preview.replace(Preview { root, draft: None }).map(|before| before.root);
        if before != Some(root) {
            before.and_then(|before| self.blobs.remove(&before));
            self.add(cx, root, Blob::unnamed(root, cx.charter.model.gradient_chunks() as usize, cx.now));
        }
        self.wanted.extend(fetches.then_some(root));
        self.blobs.get_mut(&root).into_iter().for_each(|blob| blob.wanted_at = Some(cx.now));
        (root, before != Some(root))
    }

    pub fn preview_root(&self) -> Option<Hash> {
        self.preview.map(|preview| preview.root)
    }

    /// Gives a draft, which has just been wanted, the chunks of the preview that it names: those that are here, and those
    /// that are still to come.
    pub fn take_from_preview(&mut self, cx: &Context, draft: Hash) {
        let Some(preview) = &mut self.preview else { return };
        preview.draft = Some((draft, cx.now));
        let root = preview.root;
        let chunks = self.arrived(root);
        self.seed(cx, draft, (0..).zip(&chunks).filter_map(|(index, chunk)| Some((index, chunk.as_ref()?))));
    }

    /// Whether a chunk may go to the blob that its sender names. One of the preview must fit, and have been ordered.
    pub(super) fn admit(
        &mut self,
        cx: &mut Context,
        from: PeerId,
        (root, index): (Hash, u32),
        chunk: &Payload,
    ) -> bool {
        let Some(preview) = self.preview.filter(|preview| preview.root == root) else { return true };
        if let Some((draft, _)) = preview.draft.filter(|&(draft, _)| self.whole(draft).is_none()) {
            self.seed(cx, draft, [(index, chunk)]);
            self.whole(draft).into_iter().for_each(|_| cx.wake_soon());
        }
        self.blobs.get(&root).is_some_and(|blob| blob.has_ordered(from, index))
            && cx.charter.fits(Stage::Update, index, chunk)
    }

    /// Keeps the draft from ordering what is about to come as the preview, and drops that once nobody asks for it.
    pub(super) fn sweep_preview(&mut self, cx: &mut Context) {
        let Some((preview, blob)) = self.preview.and_then(|it| Some((it, self.blobs.get(&it.root)?))) else { return };
        if blob.wanted_at.is_none_or(|at| cx.now - at > LINGER) {
            self.blobs.remove(&preview.root);
            self.preview = None;
        } else if let Some((draft, at)) = preview.draft.filter(|&(_, at)| cx.now - at < ORDER_TIME) {
            self.skip(cx, draft, Vec::from_iter(blob.orders()));
            cx.wake_by(at + ORDER_TIME);
        }
    }
}
