//! The keys of a run's [records](swarmstep_protocol::rendezvous) in the public DHT.

use serde::{Deserialize, Serialize};
use swarmstep_protocol::rendezvous::RECORDS;
use swarmstep_tensor::Hash;

use crate::charter::Run;
use crate::key::Secret;
use crate::name::Name;

/// Lets one volunteer read all the records, and write one. They are Ed25519 keys that sign nothing else.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RecordKeys {
    /// The public key of each record.
    pub public: [[u8; 32]; RECORDS],
    /// The secret key of one, which is shared with an eighth of the other volunteers.
    pub secret: [u8; 32],
}

impl RecordKeys {
    /// A name always gets the same record, so being revoked and invited again gains nobody a second.
    pub(crate) fn issue(run: &Run, organiser: &Secret, name: &Name) -> Self {
        let secret = |record: u64| Secret(Hash::of_value("record's secret", &(organiser, run, record)).0);
        let own = Hash::of_value("volunteer's record", &(organiser, run, name)).prefix() % RECORDS as u64;
        Self { public: std::array::from_fn(|record| secret(record as u64).public()), secret: secret(own).0 }
    }
}
