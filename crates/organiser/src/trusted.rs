//! How many trusted machines an open run needs. They take in and sum every gradient.
//!
//! journal/attacks-and-signing-up.md compares this with the simulator.

use swarmstep_protocol::Charter;
use swarmstep_tensor::Stage;

use crate::estimate::Volunteers;

/// What a machine with four cores on fibre (300 Mbit/s up, 500 down) takes in and sums, counted in the finest format.
const SUMMED_BYTES_PER_S: f64 = 35e6;
/// The rest of an epoch goes to steps that more machines do not shorten.
const SUMMING_SHARE: f64 = 0.5;
/// With fewer voters, the loss of one can end the saving.
const FEWEST: u64 = 4;

/// How many such machines must be trusted, dialable and online for so many `trainers` to keep nearly the pace of a run
/// that trusts them all.
pub fn trusted_machines(charter: &Charter, volunteers: &Volunteers, trainers: u64) -> u64 {
    let summing_s = trainers as f64 * charter.bytes(Stage::Contribution) as f64 / SUMMED_BYTES_PER_S;
    let machines = summing_s / (SUMMING_SHARE * volunteers.estimate(charter).epoch.as_secs_f64());
    (machines.ceil() as u64).max(FEWEST)
}
