//! What a node counts, for other threads to read.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cpu_time::ThreadTime;
use swarmstep_protocol::{Time, Traffic};

use crate::status::Cpu;

/// The kinds of arithmetic whose processor time is counted.
#[derive(Clone, Copy)]
pub(crate) enum Labour {
    Encode,
    Sum,
    Decode,
    Step,
}

/// Totals since the node started.
#[derive(Debug, Default)]
pub struct Counters {
    sent_bytes: [AtomicU64; Traffic::State as usize + 1],
    received_bytes: AtomicU64,
    dht: Mutex<BusiestSecond>,
    cpu_ns: [AtomicU64; Labour::Step as usize + 1],
}

#[derive(Debug, Default)]
struct BusiestSecond {
    second: u64,
    requests: u64,
    most_requests: u64,
}

impl Counters {
    /// The bytes of the messages and chunks of one class that were written to connections, before encryption.
    pub fn sent_bytes(&self, traffic: Traffic) -> u64 {
        self.sent_bytes[traffic as usize].load(Relaxed)
    }

    /// The bytes of the messages and chunks that have arrived.
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes.load(Relaxed)
    }

    /// The most DHT requests, sent and served, in any one second. Kademlia's own requests count too.
    pub fn peak_dht_requests_per_second(&self) -> u64 {
        self.dht.lock().expect("counting cannot panic").most_requests
    }

    pub(crate) fn cpu(&self) -> Cpu {
        let [encode_s, sum_s, decode_s, step_s] = self.cpu_ns.each_ref().map(|ns| ns.load(Relaxed) as f64 / 1e9);
        Cpu { encode_s, sum_s, decode_s, step_s }
    }

    /// Does some work on this thread, and counts the processor time that it takes.
    pub(crate) fn charge<T>(&self, labour: Labour, work: impl FnOnce() -> T) -> T {
        let (began, result) = (ThreadTime::try_now(), work());
        let took = began.and_then(|began| began.try_elapsed()).unwrap_or_default();
        self.cpu_ns[labour as usize].fetch_add(took.as_nanos() as u64, Relaxed);
        result
    }

    pub(crate) fn count_sent(&self, traffic: Traffic, bytes: u64) {
        self.sent_bytes[traffic as usize].fetch_add(bytes, Relaxed);
    }

    pub(crate) fn count_received(&self, bytes: usize) {
        self.received_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub(crate) fn count_dht_requests(&self, now: Time, requests: u64) {
        let mut dht = self.dht.lock().expect("counting cannot panic");
        if dht.second != now.0.as_secs() {
            (dht.second, dht.requests) = (now.0.as_secs(), 0);
        }
        dht.requests += requests;
        dht.most_requests = dht.most_requests.max(dht.requests);
    }
}
