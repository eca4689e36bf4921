//! A member sends parts that are not what their labels say. The swarm asserts that every adopted state is right.

use serde_json::json;

use crate::swarm::{CHUNK_LEN, Letter, charter, filled};
use crate::{RECOVERY, edited, settled};

const MEMBER: usize = 1;
const SEEDS: std::ops::Range<u64> = 0..4;

fn is_part(letter: &Letter, level: &str) -> bool {
    json!(letter.message)["Chunk"][1]["Part"]["level"] == level
}

/// Runs three epochs in which the member sends a twin of every other peer's parts, just ahead of the true one.
fn impersonate(seed: u64, level: &str) {
    let mut swarm = settled(seed);
    let goal = swarm.closed() + 3;
    let closed = swarm.run(
        RECOVERY,
        |swarm| swarm.closed() >= goal,
        |swarm, sent| {
            if is_part(sent, level) && sent.from != MEMBER && sent.to != MEMBER {
                swarm.inject(Letter { from: MEMBER, payload: Some(filled(666.0, CHUNK_LEN)), ..sent.clone() });
            }
        },
    );
    assert!(closed);
}

#[test]
fn parts_of_a_contribution_are_taken_only_from_its_contributor() {
    SEEDS.for_each(|seed| impersonate(seed, "Group"));
}

#[test]
fn parts_of_a_groups_sum_are_taken_only_as_its_receipt_names_them() {
    SEEDS.for_each(|seed| impersonate(seed, "Swarm"));
}

#[test]
fn parts_are_bounded_by_their_true_samples_and_not_by_what_their_label_says() {
    for seed in SEEDS {
        let mut swarm = settled(seed);
        // Its contributions have about 16 samples, so this is over ten times the limit.
        let enormous = charter().gradient_limit * 250.0;
        swarm.tamper = Box::new(move |sent| {
            let is_own = sent.from == MEMBER && is_part(&sent, "Group");
            let label = edited(&sent, "/Chunk/1/Part/samples", |it| *it = json!(u64::MAX)).filter(|_| is_own);
            Some(label.map_or(sent, |it| Letter { payload: Some(filled(enormous, CHUNK_LEN)), ..it }))
        });
        assert!(swarm.closes(3, RECOVERY));
    }
}
