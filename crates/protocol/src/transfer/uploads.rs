//! Times a peer's uploads from the first part sent to the last acknowledged, to foretell the next.
//!
//! The link's speed is read over two seconds, so it is some percent off at any moment, and it leaves out what TCP takes
//! to get going after a rest. For a fast link that is a quarter of the upload.

use swarmstep_tensor::Hash;

use crate::types::ids::BytesPerSecond;
use crate::types::time::{Time, ms};

/// Past uploads correct the link's speed by no more than this. Beyond it, the link has changed since.
const CORRECTION: (f64, f64) = (0.7, 1.15);

#[derive(Default)]
pub(super) struct Uploads {
    /// The contribution that is being sent, when that began, and the bytes acknowledged.
    newest: Option<(Hash, Time, u64)>,
    /// The bytes a second of the newest upload that is half done, and of the one before.
    paces: [f64; 2],
}

impl Uploads {
    pub fn sent(&mut self, now: Time, contribution: Hash) {
        if self.newest.is_none_or(|(newest, ..)| newest != contribution) {
            self.newest = Some((contribution, now, 0));
        }
    }

    pub fn acknowledged(&mut self, now: Time, contribution: Hash, bytes: u64, whole_bytes: u64) {
        let Some((_, began, total)) = self.newest.as_mut().filter(|(newest, ..)| *newest == contribution) else {
            return;
        };
        let was_half_done = 2 * *total >= whole_bytes;
        *total += bytes;
        if 2 * *total >= whole_bytes {
            let before = self.paces[usize::from(was_half_done)];
            self.paces = [*total as f64 / (now - *began).max(ms(1)).as_secs_f64(), before];
        }
    }

    /// The speed to expect of the next. It goes by the better of two, since a dead owner spoils any one.
    pub fn speed(&self, link: BytesPerSecond) -> BytesPerSecond {
        let (best, link_bytes_per_s) = (self.paces[0].max(self.paces[1]), f64::from(link.0));
        if best == 0.0 {
            return link;
        }
        BytesPerSecond(best.clamp(link_bytes_per_s * CORRECTION.0, link_bytes_per_s * CORRECTION.1) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: BytesPerSecond = BytesPerSecond(1000);

    /// What is expected after uploads of 10,000 bytes that took so many seconds each.
    fn after(seconds: &[u64]) -> u32 {
        let mut uploads = Uploads::default();
        for (number, seconds) in (0..).zip(seconds) {
            let (id, began) = (Hash::of(&[number]), Time(ms(100_000 * u64::from(number))));
            uploads.sent(began, id);
            (1..=10).for_each(|part| uploads.acknowledged(began + ms(100 * seconds * part), id, 1000, 10_000));
        }
        uploads.speed(LINK).0
    }

    #[test]
    fn uploads_that_keep_taking_longer_than_the_link_suggests_are_expected_to_and_one_alone_is_not() {
        assert_eq!([after(&[]), after(&[10, 13]), after(&[10, 13, 13]), after(&[13, 13, 10])], [1000, 1000, 769, 1000]);
    }

    #[test]
    fn past_uploads_do_not_hide_a_link_that_has_changed() {
        assert_eq!([after(&[1]), after(&[50])], [1150, 700]);
    }
}
