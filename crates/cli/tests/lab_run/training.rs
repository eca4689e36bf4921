//! Swarms of real processes train, and get the answer that one process gets.

use std::fs::File;

use swarmstep_lab::recompute::recompute;
use swarmstep_lab::record::{Digest, Entry};
use swarmstep_lab::standin::StandIn;
use swarmstep_tensor::{Chunk, checkpoint};

use crate::lab::{Lab, swarm};

const CHURN: &str = r#"
[[class]]
name = "nat"
count = 3
spare = 2
samples_per_s = 30
speed_spread = 0.3
up_mbit = 50
down_mbit = 300
latency_ms = 5
reachable = false
stay_s = 15

[[event]]
at_s = 2
do = "kill"
class = "open"
during = "averaging"
for_s = 2
every_s = 8
"#;

fn assert_trains(peers: usize) {
    let report = Lab::new(&swarm(peers, 10)).pass();
    let loss = report.loss.expect("the loss was evaluated");
    assert!(report.epochs > 0 && loss.last < loss.first, "{report}");
    assert_eq!(report.checkpoints_saved > 0, peers >= 3, "saved means on three peers");
    assert!(report.peak_rss_mb.is_some_and(|rss_mb| rss_mb.count == peers && rss_mb.min > 1.0));
}

#[test]
fn one_peer_trains() {
    assert_trains(1);
}

#[test]
fn two_peers_train() {
    assert_trains(2);
}

#[test]
fn three_peers_train() {
    assert_trains(3);
}

#[test]
fn an_open_run_learns_and_saves_with_a_noisy_stranger_among_its_trainers() {
    let trusted = swarm(4, 25).replace("[[class]]", "open = true\n[[class]]\ntrusted = true");
    let strangers = "[[class]]\nname = 'stranger'\ncount = 4\nsamples_per_s = 64\n";
    let attack = "[[event]]\nat_s = 1\ndo = 'attack'\nhow = 'noise'\nclass = 'stranger'";
    let lab = Lab::new(&[&trusted, strangers, attack].concat());
    let report = lab.pass();
    let (loss, attacks) =
        (report.loss.expect("the loss was evaluated"), report.attacks.as_ref().expect("one has attacked"));
    assert!(loss.last < loss.first && report.checkpoints_saved > 0 && attacks.attackers.len() == 1, "{report}");
    assert!(report.by_class["stranger"].samples_used_share > 0.0, "{report}");
    for line in lab.record() {
        let Entry::Anchored(anchor) = line.entry else { continue };
        assert!(anchor.voters.iter().all(|(name, _)| name.starts_with("open")), "{anchor:?}");
    }
}

fn assert_one_process_agrees(settings: &str) {
    let lab = Lab::new(&(swarm(5, 25).replace("staleness = 0", settings) + CHURN));
    let report = lab.pass();
    let (stand_in, record) = (StandIn::of(&lab.scenario()), lab.record());
    let recomputed = recompute(&stand_in, &record).unwrap();
    assert_eq!(recomputed.mismatches, []);
    assert!(report.epochs > 1 && recomputed.epochs.len() > report.epochs, "{report}");
    assert!(recomputed.hashes_compared > 4 * report.epochs);
    assert!(record.iter().any(|line| matches!(line.entry, Entry::CaughtUp { epoch: 1.., .. })), "somebody came back");

    let file = File::open(lab.out().join("checkpoint.safetensors")).unwrap();
    let saved = Digest(Chunk::root(&checkpoint::read(file, stand_in.model()).unwrap().state));
    assert!(recomputed.epochs[1..].iter().any(|epoch| epoch.state == saved));
}

#[test]
fn one_process_recomputes_a_churning_swarm_bit_for_bit_at_staleness_0() {
    assert_one_process_agrees("staleness = 0");
}

#[test]
fn one_process_recomputes_a_churning_swarm_bit_for_bit_at_staleness_1() {
    assert_one_process_agrees("staleness = 1");
}

#[test]
fn one_process_recomputes_a_churning_swarm_bit_for_bit_through_a_lossy_codec() {
    assert_one_process_agrees("staleness = 1\ncodec = \"rot2-4\"");
}

#[test]
fn one_process_recomputes_a_churning_swarm_bit_for_bit_with_clipping() {
    assert_one_process_agrees("staleness = 1\ncodec = \"rot2-4\"\nclip_norm = 0.05");
}

#[test]
fn a_rough_day_breaks_no_promise() {
    let report =
        Lab::new(include_str!("../../../../scenarios/rough-day.toml")).pass_with(&["--set", "run.staleness=0"]);
    assert!(report.epochs > 0 && report.checkpoints_saved > 0, "{report}");
}
