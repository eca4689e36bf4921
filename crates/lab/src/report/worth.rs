//! What the counted samples are worth, given their formats' noise, and how much was uploaded in vain.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Format;

use super::epochs::Epochs;
use super::ratio;
use crate::record::{Entry, Line, Name};

/// What some peers gave to the counted epochs.
#[derive(Default)]
pub(super) struct Given {
    pub samples: f64,
    /// Each sample over 1 plus the variance that its format adds.
    pub effective_samples: f64,
    uploaded_bytes: f64,
    counted_bytes: f64,
    /// The contributions and their samples, by the format that they name.
    formats: BTreeMap<String, (f64, f64)>,
}

/// One format's part in the mean epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormatUse {
    /// How many contributions name it.
    pub contributions: f64,
    /// The samples in one of them.
    pub samples_each: f64,
}

impl Given {
    /// By the peers that `is_among` picks.
    pub fn by(is_among: impl Fn(&Name) -> bool, lines: &[Line], epochs: &Epochs) -> Self {
        let mut given = Self::default();
        // The bytes of each contribution that have counted so far. Those that are sent again do not.
        let mut counted: HashMap<&Name, u64> = HashMap::new();
        let contributions = epochs.counted.iter().flat_map(|(sealed, _)| epochs.contributions(sealed));
        for (_, offered) in contributions.filter(|(peer, _)| is_among(peer)) {
            let samples = offered.sample_count() as f64;
            given.samples += samples;
            given.effective_samples += samples / f64::from(offered.format.map_or(1.0, Format::discount));
            if let Some(format) = offered.format {
                let (count, total) = given.formats.entry(format.to_string()).or_default();
                (*count, *total) = (*count + 1.0, *total + samples);
            }
            counted.insert(&offered.id, 0);
        }
        let numbers: HashSet<u64> = epochs.counted.iter().map(|(sealed, _)| sealed.epoch).collect();
        for line in lines {
            if let Entry::Uploaded { id, epoch, bytes, whole_bytes } = &line.entry
                && numbers.contains(epoch)
                && line.peer.as_ref().is_some_and(&is_among)
            {
                given.uploaded_bytes += *bytes as f64;
                if let Some(so_far) = counted.get_mut(id) {
                    let more = whole_bytes.saturating_sub(*so_far).min(*bytes);
                    *so_far += more;
                    given.counted_bytes += more as f64;
                }
            }
        }
        given
    }

    /// `None` if nothing was uploaded.
    pub fn uploads_counted_share(&self) -> Option<f64> {
        (self.uploaded_bytes > 0.0).then(|| self.counted_bytes / self.uploaded_bytes)
    }

    pub fn formats(&self, epochs: &Epochs) -> BTreeMap<String, FormatUse> {
        let usage = |&(count, samples)| FormatUse {
            contributions: ratio(count, epochs.counted.len() as f64),
            samples_each: ratio(samples, count),
        };
        self.formats.iter().map(|(name, totals)| (name.clone(), usage(totals))).collect()
    }
}
