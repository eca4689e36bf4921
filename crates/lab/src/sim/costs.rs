//! How many core-seconds a simulated machine's arithmetic takes.
//!
//! They are fitted to real peers at 400M, as [`Format::costs`] are. A real peer logs each job's time under
//! `RUST_LOG=swarmstep_node=debug`.

use std::time::Duration;

use swarmstep_protocol::{Charter, Payload};
use swarmstep_tensor::{Format, Shard, Stage};

/// Making, checking and hashing what a job gives. In `f32`, and where replicas run the optimizer, that sets its pace.
const OUTPUT_BYTES_PER_S: f64 = 1e9;
/// One core's nanoseconds to subtract one value of the owners' step from a weight, and to hash that weight.
const SUBTRACT_NS: f64 = 0.7;
const HASH_NS: f64 = 0.6;
/// The network's thread takes this for each byte of a chunk, at either end.
const CARRY_NS: u64 = 13;

/// How many times a benchmark's figure real peers paid, where owners step.
const REAL_MUON: f64 = 1.5;
const REAL_STEPPING: f64 = 2.1;

/// As many as the real peers had to which such a run's costs were fitted. Where owners step, three shared eight.
pub fn cores(charter: &Charter) -> f64 {
    if charter.model.steps_at_owners() { 8.0 / 3.0 } else { 4.0 }
}

/// Encoding a pile.
pub fn gather(charter: &Charter, named: Option<Format>) -> Duration {
    Duration::from_secs_f64(encoding_s(charter.upload_format(named), charter.model.parameters() as usize))
}

/// Summing each column's parts, and encoding the sums in `format`.
pub fn sum(charter: &Charter, columns: &[Vec<Payload>], format: Format) -> Duration {
    let Some(first) = columns.iter().flatten().next() else { return Duration::ZERO };
    let parts = first.format().costs();
    // A part that has a rotation of its own is decoded by itself.
    let is_decoded = charter.upload_formats().next().is_some();
    let add_ns = |part: &Payload| if is_decoded { part.format().costs().decode_ns } else { parts.add_ns };
    let added_ns: f64 = columns.iter().flatten().map(|part| part.value_count() as f64 * add_ns(part)).sum();
    let given: usize = columns.iter().filter_map(|parts| parts.first()).map(|part| part.value_count()).sum();
    Duration::from_secs_f64((added_ns + given as f64 * parts.decode_ns) / 1e9 + encoding_s(format, given))
}

/// Decoding each of these parts by itself, for its length.
pub fn measure<'a>(parts: impl Iterator<Item = &'a Payload>) -> Duration {
    Duration::from_secs_f64(
        parts.map(|part| part.value_count() as f64 * part.format().costs().decode_ns).sum::<f64>() / 1e9,
    )
}

/// The optimizer on one shard.
pub fn optimize(shard: &Shard) -> Duration {
    Duration::from_nanos(shard.cost()).mul_f64(REAL_MUON)
}

/// Decoding an update, and stepping.
pub fn step(charter: &Charter) -> Duration {
    if charter.model.steps_at_owners() {
        return replay(charter, 1);
    }
    let decode_s = charter.model.parameters() as f64 * charter.codec.format(Stage::Update).costs().decode_ns / 1e9;
    let state_bytes = Format::F32.bytes(charter.model.state_values() as usize);
    Duration::from_secs_f64(decode_s + state_bytes as f64 / OUTPUT_BYTES_PER_S)
}

/// So many steps of the owners, with the state hashed only after the last.
pub fn replay(charter: &Charter, steps: usize) -> Duration {
    let each_ns = charter.codec.format(Stage::Update).costs().decode_ns + SUBTRACT_NS;
    let value_ns = REAL_STEPPING * (steps as f64 * each_ns + HASH_NS);
    Duration::from_secs_f64(charter.model.parameters() as f64 * value_ns / 1e9)
}

/// Sending a chunk, or receiving it. Where replicas step, the other costs were fitted to wall times, which include that.
pub fn carry(charter: &Charter, chunk: &Payload) -> Duration {
    Duration::from_nanos(if charter.model.steps_at_owners() { CARRY_NS * chunk.bytes() } else { 0 })
}

fn encoding_s(format: Format, values: usize) -> f64 {
    values as f64 * format.costs().encode_ns / 1e9 + format.bytes(values) as f64 / OUTPUT_BYTES_PER_S
}
