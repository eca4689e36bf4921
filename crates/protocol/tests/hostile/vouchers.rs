//! An owner's voucher names each of its chunks once, so it cannot swell the seal.

use serde_json::json;
use swarmstep_protocol::{FakeSigner, Signer, Voucher};
use swarmstep_tensor::Hash;

use crate::swarm::{PEERS, charter, id};
use crate::{RECOVERY, edited, settled};

#[test]
fn a_voucher_that_repeats_its_sums_gets_into_no_seal() {
    for member in 0..PEERS {
        let mut swarm = settled(member as u64);
        swarm.tamper = Box::new(move |sent| {
            let padded = edited(&sent, "/Round/1/Tally/holding/voucher", |value| {
                let Ok(own) = serde_json::from_value::<Voucher>(value.clone()) else { return };
                let sums: Vec<_> = own.sums.iter().copied().cycle().take(100).collect();
                let signature = FakeSigner(id(member).key).sign(&Hash::of_value("voucher", &(own.set, &sums)));
                *value = json!(Voucher { sums: sums.into(), signature, ..own });
            });
            Some(padded.filter(|_| sent.from == member).unwrap_or(sent))
        });
        assert!(swarm.closes(6, RECOVERY));
        for update in swarm.history.values().filter_map(|seal| seal.update.as_ref()) {
            let sums: usize = update.vouchers.iter().map(|voucher| voucher.sums.len()).sum();
            assert_eq!(sums, charter().model.gradient_chunks() as usize);
        }
    }
}
