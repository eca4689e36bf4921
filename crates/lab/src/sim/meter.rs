//! Counts what the report needs of one machine's traffic and writes.

use std::time::Duration;

use serde::Serialize;
use swarmstep_protocol::{Action, Payload, Work};

use super::exposure::Gauge;
use crate::report::{PeerLoad, PeerMeasurements};

/// What a sync costs beside the bytes: a partly filled block, and the file system's own records.
const SYNC_BYTES: u64 = 16 << 10;

#[derive(Default)]
pub struct Meter {
    measured: PeerMeasurements,
    pub gauge: Gauge,
    /// The link's total at the last reading.
    link_bytes: u64,
    second: u64,
    dht_requests: u64,
    written_bytes: u64,
}

impl Meter {
    /// Takes the link's total, and says how much is new.
    pub fn read_link(&mut self, sent_bytes: u64) -> u64 {
        let new_bytes = sent_bytes - std::mem::replace(&mut self.link_bytes, sent_bytes);
        self.measured.sent_bytes += new_bytes;
        new_bytes
    }

    pub fn count_state(&mut self, bytes: u64) {
        self.measured.state_sent_bytes += bytes;
    }

    pub fn count_dht_request(&mut self, now: Duration) {
        if self.second != now.as_secs() {
            (self.second, self.dht_requests) = (now.as_secs(), 0);
        }
        self.dht_requests += 1;
        self.measured.dht_requests_per_s = self.measured.dht_requests_per_s.max(self.dht_requests);
    }

    pub fn count_writes(&mut self, action: &Action) {
        let size = |chunks: &[Payload]| chunks.iter().map(Payload::bytes).sum::<u64>();
        self.written_bytes += match action {
            Action::Run(_, Work::Store { seal, state: chunks, .. } | Work::StoreUpdate { seal, update: chunks }) => {
                synced_size(&seal.unchecked()) + size(chunks)
            }
            Action::Run(_, Work::StoreDownload(Some((_, chunks)))) => chunks.iter().flatten().map(Payload::bytes).sum(),
            Action::Run(_, Work::Votes { file, handovers, .. }) => synced_size(&(file, handovers)),
            Action::Run(_, Work::Mark(epoch)) => synced_size(epoch),
            Action::Log(seal) => synced_size(&seal.unchecked()),
            Action::Remember(addresses) => synced_size(addresses),
            Action::Shelve(chunks) => size(chunks),
            _ => 0,
        };
    }

    /// Gives what it has measured, with the link's `load`, and starts afresh.
    pub fn take(&mut self, load: PeerLoad) -> PeerMeasurements {
        let load = Some(PeerLoad { written_bytes: std::mem::take(&mut self.written_bytes), ..load });
        PeerMeasurements { load, exposure: self.gauge.worst, ..std::mem::take(&mut self.measured) }
    }
}

fn synced_size(value: &impl Serialize) -> u64 {
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    SYNC_BYTES + size.expect("plain data always encodes") as u64
}
