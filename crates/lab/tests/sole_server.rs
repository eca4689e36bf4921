//! A swarm in which one peer serves all, and cannot tell its own troubles from its stragglers'.

use swarmstep_lab::record::{Entry, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Mischief, Options, Played, Trick};

fn play(seed: u64, event: &str, mischief: Vec<Mischief>) -> [Played; 2] {
    play_with(1.5, seed, event, mischief)
}

/// One play in which messages wait behind chunks, as over TCP, and one in which they overtake them, as over QUIC.
fn play_with(padding_mb: f64, seed: u64, event: &str, mischief: Vec<Mischief>) -> [Played; 2] {
    [false, true].map(|overtaking| play_in_order(overtaking, padding_mb, seed, event, mischief.clone()))
}

fn play_in_order(overtaking: bool, padding_mb: f64, seed: u64, event: &str, mischief: Vec<Mischief>) -> Played {
    let text = format!(
        r#"
        seed = {seed}
        duration_s = 400
        overtaking = {overtaking}
        run = {{ target_samples = 40, padding_mb = {padding_mb}, checkpoint_every = 10, staleness = 1 }}
        class = [
            {{ name = "server", count = 1, samples_per_s = 6.0, up_mbit = 35, down_mbit = 300, latency_ms = 25 }},
            {{ name = "nat", count = 2, samples_per_s = 3.0, up_mbit = 35, down_mbit = 300, latency_ms = 60, reachable = false }},
        ]
        event = [{event}]
        "#
    );
    let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options { mischief, ..Options::default() });
    // The server is the steward of three, so nothing is saved once it has lost its votes.
    let bugs = if event.contains("wipe") { &["HANG 2103"][..] } else { &[] };
    assert!(
        played.report.passed_but_for(bugs) && played.halt.is_none(),
        "seed {seed}, {overtaking}: {}",
        played.report
    );
    played
}

#[test]
fn nobody_is_left_behind_while_the_server_is_throttled_or_serves_wrong_bytes() {
    for seed in 1..=3 {
        play(seed, r#"{ at_s = 70, do = "throttle", class = "server", up_mbit = 0.7, for_s = 25 }"#, Vec::new());
        play(seed, "", vec![Mischief { trick: Trick::WrongBytes, machines: vec![0], during_s: 70.0..95.0 }]);
    }
}

#[test]
fn nobody_is_left_behind_while_its_words_wait_behind_its_chunks_for_the_servers_downlink() {
    for at_s in 70..78 {
        let event = r#"do = "throttle", class = "server", up_mbit = 0.6, down_mbit = 0.6, for_s = 28"#;
        for seed in 1..=2 {
            play(seed, &format!("{{ at_s = {at_s}, {event} }}"), Vec::new());
        }
    }
}

#[test]
fn a_seal_waits_for_those_to_whom_the_last_one_is_still_queued() {
    for at_s in 70..78 {
        let event = format!(r#"{{ at_s = {at_s}, do = "throttle", class = "server", up_mbit = 0.6, for_s = 30 }}"#);
        play_with(0.35, 1, &event, Vec::new());
    }
}

#[test]
fn a_peer_that_stays_slow_holds_the_others_up_only_once() {
    let seals = |played: Played| {
        played.lines.iter().filter(|line| line.t > 100.0 && matches!(line.entry, Entry::Sealed(_))).count()
    };
    let slow = play(1, r#"{ at_s = 20, do = "throttle", class = "nat", down_mbit = 0.3 }"#, Vec::new()).map(seals);
    let gone = play(1, r#"{ at_s = 20, do = "kill", class = "nat" }"#, Vec::new()).map(seals);
    for (slow, gone) in slow.into_iter().zip(gone) {
        assert!(10 * slow >= 9 * gone, "{slow} seals beside a slow peer, and {gone} without it");
    }
}

/// Plays one server, and a class that cannot be dialled.
fn play_pair(seed: u64, run: &str, server: &str, nat: &str, events: &str) {
    let text = format!(
        r#"
        seed = {seed}
        duration_s = 300
        run = {{ target_samples = 8, checkpoint_every = 4, {run} }}
        class = [{{ name = "server", count = 1, {server} }}, {{ name = "nat", reachable = false, {nat} }}]
        event = [{events}]
        "#
    );
    let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default());
    assert!(played.report.passed() && played.halt.is_none(), "seed {seed}: {}", played.report);
}

#[test]
fn a_server_that_cannot_send_an_update_in_an_epoch_waits_for_its_only_receiver() {
    let server = "samples_per_s = 4.0, up_mbit = 11, down_mbit = 1000, latency_ms = 1";
    let nat = "count = 1, samples_per_s = 0.5, up_mbit = 1000, down_mbit = 1000, latency_ms = 1";
    for (seed, deed) in [(1, "sleep"), (2, "kill"), (3, "wipe")] {
        let event = format!(r#"{{ at_s = 30, do = "{deed}", class = "nat", for_s = 40 }}"#);
        play_pair(seed, "padding_mb = 6.5", server, nat, &event);
    }
}

#[test]
fn a_distant_server_catches_up_with_a_peer_that_went_on_alone_in_short_epochs() {
    // In the second, an epoch is shorter than a round trip.
    for latency_ms in [120, 200] {
        let server = format!("samples_per_s = 0.5, up_mbit = 7, down_mbit = 100, latency_ms = {latency_ms}");
        let nat = "count = 1, samples_per_s = 24.0, up_mbit = 35, down_mbit = 300, latency_ms = 25";
        let event = r#"{ at_s = 30, do = "kill", class = "server", for_s = 60 }"#;
        play_pair(1, r#"padding_mb = 3.0, codec = "rot1-1", staleness = 1"#, &server, nat, event);
    }
}

fn assert_passes_on_six_seeds(text: &str) {
    for seed in 1..=6 {
        let played = sim::play(&Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap(), &Options::default());
        assert!(played.report.passed() && played.halt.is_none(), "seed {seed}: {}", played.report);
    }
}

/// The three states take 24 s of the server's uplink.
const THREE_SLEEPERS: &str = "duration_s = 300
        run = { target_samples = 120, padding_mb = 6, checkpoint_every = 1000 }
        class = [{ name = 'server', count = 1, samples_per_s = 5, speed_spread = 0.2, up_mbit = 6, latency_ms = 60 },
                 { name = 'stays', count = 1, samples_per_s = 5, up_mbit = 50, latency_ms = 60, reachable = false },
                 { name = 'back', count = 3, samples_per_s = 0.1, up_mbit = 20, latency_ms = 60, reachable = false }]
        event = [{ at_s = 10, do = 'sleep', class = 'back', share = 1.0, for_s = 120 }]";

#[test]
fn three_sleepers_get_a_state_within_the_minute() {
    assert_passes_on_six_seeds(THREE_SLEEPERS);
}

#[test]
fn three_sleepers_get_a_state_within_the_minute_whatever_the_seed() {
    let scenario = |seed| Scenario::parse(&format!("seed = {seed}\n{THREE_SLEEPERS}"), &[]).unwrap();
    let plays = (7..=100).map(|seed| sim::play(&scenario(seed), &Options::default()));
    let breach = plays.flat_map(|played| played.report.violations).next().map(|breach| breach.to_string());
    assert!(breach.iter().all(|words| words.contains("after any churn")), "{breach:?}");
    assert!(breach.is_none(), "{breach:?}");
}

#[test]
fn newcomers_do_not_replay_three_updates_where_the_state_is_the_size_of_one() {
    assert_passes_on_six_seeds(
        "duration_s = 330
        run = { target_samples = 450, padding_mb = 6, checkpoint_every = 1000 }
        class = [{ name = 'server', count = 1, samples_per_s = 5, up_mbit = 6, latency_ms = 25 },
                 { name = 'stays', count = 1, samples_per_s = 5, up_mbit = 50, latency_ms = 25, reachable = false },
                 { name = 'new', count = 0, spare = 4, samples_per_s = 0.1, up_mbit = 20, latency_ms = 25, reachable = false }]
        event = [{ at_s = 100, do = 'join', class = 'new', count = 4 }]",
    );
}

#[test]
fn peers_do_not_wait_for_their_round_to_stall_when_its_only_server_has_restarted() {
    for (seed, deed, limit_s) in [(1, "kill", 14.0), (2, "kill", 14.0), (3, "wipe", 11.0), (4, "wipe", 11.0)] {
        let took_s = restart_s(seed, deed);
        assert!(took_s < limit_s, "seed {seed}: the server was in step {took_s:.1} s after its start");
    }
}

#[test]
#[should_panic(expected = "known issue CHECK 572")]
fn and_a_killed_server_is_in_step_as_soon_as_a_wiped_one() {
    assert!((1..=2).all(|seed| restart_s(seed, "kill") < 11.0), "known issue CHECK 572: its anchor comes 8 s late");
}

/// How long after its start the server is in step again, in the slower of the two orders.
fn restart_s(seed: u64, deed: &str) -> f64 {
    let plays = play(seed, &format!(r#"{{ at_s = 70, do = "{deed}", class = "server", for_s = 1 }}"#), Vec::new());
    let [over_tcp_s, over_quic_s] = plays.map(|played| {
        let back = played.lines.iter().rfind(|line| matches!(line.entry, Entry::Online)).unwrap();
        let is_in_step = |line: &&Line| line.t > back.t && matches!(line.entry, Entry::CaughtUp { .. });
        played.lines.iter().filter(is_in_step).find(|line| line.peer == back.peer).unwrap().t - back.t
    });
    over_tcp_s.max(over_quic_s)
}
