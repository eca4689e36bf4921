//! How long a simulated machine's arithmetic takes.
//!
//! A real peer logs each job's time under `RUST_LOG=swarmstep_node=debug`. At 400M these costs lie about halfway between the
//! median and the 90th percentile of a hundred real peers with four cores each, since a round waits for its slower members.
//! journal/real-400m.md has the figures.

use std::time::Duration;

use swarmstep_node::threads_for;
use swarmstep_protocol::{Charter, Payload};
use swarmstep_tensor::{Bits, Format, Shard, Stage};

/// Making, checking and hashing what a job gives. In `f32`, and where replicas run the optimizer, that sets its pace.
const OUTPUT_BYTES_PER_S: f64 = 1e9;
/// One core's nanoseconds to subtract one value of the owners' step from a weight, and to hash that weight.
const SUBTRACT_NS: f64 = 0.7;
const HASH_NS: f64 = 0.6;
/// How many times as long as on an idle machine a factored format takes in mid-round, when the network wants the same cores.
/// An upload's encoding took 0.6 s at the median and 1.0 s at the 90th percentile, where the rates then gave 0.5 s.
const FACTORED_ENCODING_IN_ROUND: f64 = 1.6;
/// The same for sums, which took 4.5 and 8.0 ns for each value of each part, where the rates then gave 2.
const FACTORED_SUMS_IN_ROUND: f64 = 3.1;

/// One core's nanoseconds for one value.
struct Rates {
    encode_ns: f64,
    /// For each part of a sum.
    add_ns: f64,
    decode_ns: f64,
}

impl Rates {
    /// As the tensor crate's `codec_costs` and `epoch_costs` examples measure them, without 512-bit vectors.
    fn of(format: Format) -> Self {
        let (encode_ns, add_ns, decode_ns) = match format {
            Format::F32 => (0.0, 1.0, 0.0),
            Format::Bf16 => (1.5, 0.13, 0.26),
            Format::Int8 => (1.5, 0.11, 0.28),
            Format::Rot(Bits::One) => (2.0, 0.17, 1.2),
            Format::Rot(Bits::Two) => (2.1, 0.24, 1.3),
            Format::Rot(Bits::Three) => (2.4, 0.35, 1.4),
            Format::Rot(Bits::Four) => (2.9, 0.52, 1.5),
            Format::OneOf(_) => (2.0, 0.17, 0.8),
            Format::Factored(_) => {
                let rest = Self::of(format.of_blocks());
                (rest.encode_ns + 2.3, rest.add_ns + 0.6, rest.decode_ns + 0.6)
            }
            // The search takes a step for each bit, but finer rates have less else to do.
            Format::Trellis(size) => ((2.2 + 6.8 * size.bits()).min(10.5), 1.2, 1.2 + 0.15 * size.bits()),
        };
        Self { encode_ns, add_ns, decode_ns }
    }
}

/// Encoding a pile.
pub fn gather(charter: &Charter, named: Option<Format>) -> Duration {
    let format = charter.upload_format(named);
    let in_round =
        if matches!(format, Format::Factored(_) | Format::Trellis(_)) { FACTORED_ENCODING_IN_ROUND } else { 1.0 };
    shared(charter, in_round * encoding_s(format, charter.model.parameters() as usize))
}

/// Summing each column's parts, and encoding the sums in `format`.
pub fn sum(charter: &Charter, columns: &[Vec<Payload>], format: Format) -> Duration {
    let Some(first) = columns.iter().flatten().next() else { return Duration::ZERO };
    let parts = Rates::of(first.format());
    // A part that has a rotation of its own is decoded by itself.
    let is_decoded = charter.upload_formats().next().is_some();
    let add_ns = |part: &Payload| if is_decoded { Rates::of(part.format()).decode_ns } else { parts.add_ns };
    let added_ns: f64 = columns.iter().flatten().map(|part| part.value_count() as f64 * add_ns(part)).sum();
    let given: usize = columns.iter().filter_map(|parts| parts.first()).map(|part| part.value_count()).sum();
    let in_round =
        if matches!(format, Format::Factored(_) | Format::Trellis(_)) { FACTORED_SUMS_IN_ROUND } else { 1.0 };
    let adding_s = (added_ns + given as f64 * parts.decode_ns) / 1e9;
    shared(charter, in_round * (adding_s + encoding_s(format, given)))
}

/// Decoding each of these parts by itself, for its length.
pub fn measure<'a>(charter: &Charter, parts: impl Iterator<Item = &'a Payload>) -> Duration {
    shared(charter, parts.map(|part| part.value_count() as f64 * Rates::of(part.format()).decode_ns).sum::<f64>() / 1e9)
}

/// The optimizer on one shard. Four cores are twice as fast as one on a lone shard. On several they are 2.6 times as fast
/// for the median owner, and 1.7 times for the slowest tenth.
pub fn optimize(charter: &Charter, shard: &Shard) -> Duration {
    Duration::from_nanos(shard.cost()).div_f64((threads_for(&charter.model) as f64).sqrt())
}

/// Decoding an update, and stepping.
pub fn step(charter: &Charter) -> Duration {
    if charter.model.steps_at_owners() {
        return replay(charter, 1);
    }
    let decode_s = charter.model.parameters() as f64 * Rates::of(charter.codec.format(Stage::Update)).decode_ns / 1e9;
    let state_bytes = Format::F32.bytes(charter.model.state_values() as usize);
    shared(charter, decode_s + state_bytes as f64 / OUTPUT_BYTES_PER_S)
}

/// So many steps of the owners, with the state hashed only after the last.
pub fn replay(charter: &Charter, steps: usize) -> Duration {
    let each_ns = Rates::of(charter.codec.format(Stage::Update)).decode_ns + SUBTRACT_NS;
    shared(charter, charter.model.parameters() as f64 * (steps as f64 * each_ns + HASH_NS) / 1e9)
}

fn encoding_s(format: Format, values: usize) -> f64 {
    values as f64 * Rates::of(format).encode_ns / 1e9 + format.bytes(values) as f64 / OUTPUT_BYTES_PER_S
}

/// A simulated machine has all the cores that a node would use.
fn shared(charter: &Charter, core_s: f64) -> Duration {
    Duration::from_secs_f64(core_s / threads_for(&charter.model) as f64)
}
