//! What a peer could not write while its disk was full is written once there is room.

use swarmstep_lab::record::Entry;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Mischief, Options, Played, Trick};

/// The class `next` is the only way back into the swarm, and `full` hears of it while it can write nothing.
#[test]
fn an_address_that_came_while_the_disk_was_full_is_written_down_afterwards() {
    for seed in 1..=6 {
        let text = format!(
            r#"
            seed = {seed}
            duration_s = 400
            run = {{ target_samples = 120, padding_mb = 0.1, checkpoint_every = 4 }}
            class = [
                {{ name = "first", count = 1, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }},
                {{ name = "mates", count = 3, samples_per_s = 6, up_mbit = 50, latency_ms = 10, reachable = false }},
                {{ name = "full", count = 1, samples_per_s = 6, up_mbit = 50, latency_ms = 10, reachable = false }},
                {{ name = "next", count = 0, spare = 1, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }},
            ]
            event = [
                {{ at_s = 15, do = "join", class = "next" }},
                {{ at_s = 200, do = "kill", class = "full", for_s = 20 }},
                {{ at_s = 201, do = "kill", class = "first" }},
            ]
            "#
        );
        let mischief = vec![Mischief { trick: Trick::FullDisk, machines: vec![4], during_s: 10.0..100.0 }];
        let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options { mischief, ..Options::default() });
        assert!(
            played.report.passed_but_for(&["LIMIT 570"]) && played.halt.is_none(),
            "seed {seed}: {}",
            played.report
        );
    }
}

/// An update takes 4 s of the server's uplink, and the state 12 s. So a peer that no seal waits for falls ever further behind.
pub fn beside_a_busy_server(full_for_s: u32) -> impl Iterator<Item = Played> {
    [false, true].into_iter().flat_map(move |overtaking| beside_a_busy_server_with(full_for_s, overtaking, 8.0))
}

/// A line that carries 8 Mbit/s beside its packets' headers. The server's uplink alone then allows 17 seals.
const EIGHT_OF_PAYLOAD: f64 = 8.0 * 1.056;

fn beside_a_busy_server_with(full_for_s: u32, overtaking: bool, up_mbit: f64) -> impl Iterator<Item = Played> {
    (1..=20).map(move |seed| {
        let text = format!(
            r#"
            seed = {seed}
            duration_s = 240
            overtaking = {overtaking}
            run = {{ target_samples = 95, padding_mb = 4, padding_optimizer = "adamw", checkpoint_every = 5, codec = "f32" }}
            class = [
                {{ name = "server", count = 1, samples_per_s = 5, up_mbit = {up_mbit}, latency_ms = 10 }},
                {{ name = "sound", count = 3, samples_per_s = 5, up_mbit = 300, latency_ms = 10, reachable = false }},
                {{ name = "full", count = 1, samples_per_s = 5, up_mbit = 300, latency_ms = 10, reachable = false }},
            ]
            event = [{{ at_s = 30, do = "fill", class = "full", for_s = {full_for_s} }}]
            "#
        );
        let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default());
        assert!(played.halt.is_none() && played.report.events_missed.is_empty(), "seed {seed}: {}", played.report);
        played
    })
}

/// Whether the peer whose disk was full tells an epoch within so long of having room.
pub fn answers_within(played: &Played, limit_s: f64) -> bool {
    let freed = played.lines.iter().find(|line| matches!(line.entry, Entry::Disturbed { on: false, .. }));
    let freed_s = freed.expect("it has room again").t;
    let own = played.lines.iter().filter(|line| line.peer.as_ref().is_some_and(|peer| peer.starts_with("full")));
    own.filter(|line| matches!(line.entry, Entry::Applied { .. } | Entry::CaughtUp { .. }))
        .any(|line| line.t > freed_s && line.t <= freed_s + limit_s)
}

#[test]
fn a_peer_that_fell_behind_on_a_full_disk_catches_up_from_a_busy_server_once_it_has_room() {
    let catches_up = beside_a_busy_server(80).all(|played| answers_within(&played, 60.0));
    assert!(catches_up, "a minute after its disk has room it has told no epoch");
}

#[test]
fn but_no_seal_waits_for_it_while_its_disk_stays_full() {
    for played in beside_a_busy_server_with(1000, false, EIGHT_OF_PAYLOAD).take(4) {
        let seals = played.lines.iter().filter(|line| matches!(line.entry, Entry::Sealed { .. })).count();
        assert!(seals >= 17, "only {seals} epochs have closed");
    }
}

#[test]
#[should_panic(expected = "known issue LATE 1144")]
fn as_many_epochs_close_where_messages_overtake_chunks() {
    for played in beside_a_busy_server_with(1000, true, EIGHT_OF_PAYLOAD) {
        let seals = played.lines.iter().filter(|line| matches!(line.entry, Entry::Sealed { .. })).count();
        assert!(seals >= 17, "known issue LATE 1144: only {seals} epochs have closed");
    }
}
