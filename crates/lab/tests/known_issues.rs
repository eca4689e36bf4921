//! Bugs that are still open, in the simulator. Each test fails in its last assertion, and its file in `journal/bugs` says why.

use swarmstep_lab::record::{Digest, Entry, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Intervention, Options, Played};
use swarmstep_protocol::Change;

use crate::full_disks::{answers_within, beside_a_busy_server};

pub const RUN: &str = "target_samples = 120, padding_mb = 0.1, checkpoint_every = 2";

/// Trainers on good links, some online at the launch and some not.
pub fn class(name: &str, count: usize, spare: usize) -> String {
    format!("{{ name = '{name}', count = {count}, spare = {spare}, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }}")
}

/// One play for each seed, of which a test takes only as many as show no bug. The first class has the founder.
pub fn plays(run: &str, classes: &[String], events: &str, duration_s: u32) -> impl Iterator<Item = Played> + use<> {
    plays_with(run, classes, events, duration_s, Options::default())
}

pub fn plays_with(
    run: &str,
    classes: &[String],
    events: &str,
    duration_s: u32,
    options: Options,
) -> impl Iterator<Item = Played> + use<> {
    plays_of(20, run, classes, events, duration_s, options)
}

fn plays_of(
    seeds: u32,
    run: &str,
    classes: &[String],
    events: &str,
    duration_s: u32,
    options: Options,
) -> impl Iterator<Item = Played> + use<> {
    let classes = classes.join(", ");
    let text = format!("duration_s = {duration_s}\nrun = {{ {run} }}\nclass = [{classes}]\nevent = [{events}]");
    (1..=seeds).map(move |seed| {
        let played = sim::play(&Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap(), &options);
        assert!(played.halt.is_none() && played.report.events_missed.is_empty(), "seed {seed}: {}", played.report);
        played
    })
}

fn is_of(line: &Line, class: &str) -> bool {
    line.peer.as_ref().is_some_and(|peer| peer.starts_with(class))
}

/// What peers of a class have told their users: when, the epoch, and its seal.
pub fn told<'a>(played: &'a Played, class: &'a str) -> impl Iterator<Item = (f64, u64, Digest)> {
    played.lines.iter().filter(move |line| is_of(line, class)).filter_map(|line| match line.entry {
        Entry::Applied { epoch, seal, .. } | Entry::CaughtUp { epoch, seal, .. } => Some((line.t, epoch, seal)),
        _ => None,
    })
}

/// The newest checkpoint that had been called saved by then: its epoch and its state.
pub fn saved(played: &Played, by_s: f64) -> (u64, Digest) {
    let saved = played.lines.iter().filter(|line| line.t <= by_s).filter_map(|line| match line.entry {
        Entry::Saved { epoch, state, .. } => Some((epoch, state)),
        _ => None,
    });
    saved.max_by_key(|&(epoch, _)| epoch).expect("something is saved")
}

fn saves_after(played: &Played, after_s: f64) -> bool {
    played.lines.iter().any(|line| line.t > after_s && matches!(line.entry, Entry::Saved { .. }))
}

#[test]
fn saving_begins_though_the_first_volunteer_has_quit() {
    let classes = [class("founder", 1, 0), class("first", 1, 0), class("later", 0, 6)];
    let events = "{ at_s = 60, do = 'quit', class = 'first' }, { at_s = 80, do = 'join', class = 'later', count = 6 }";
    let saves = plays(RUN, &classes, events, 300).take(4).all(|played| saves_after(&played, 200.0));
    assert!(saves, "seven peers save nothing");
}

#[test]
fn saving_goes_on_when_one_of_three_voters_is_back_with_an_empty_folder() {
    let events = "{ at_s = 60, do = 'empty', class = 'emptied', for_s = 5 }";
    let saves = plays(RUN, &[class("sound", 2, 0), class("emptied", 1, 0)], events, 300).take(4).all(|played| {
        assert!(saved(&played, 60.0).0 > 0);
        saves_after(&played, 200.0)
    });
    assert!(saves, "all three are online, and save nothing");
}

/// Whether seven of twelve voters go on saving after these `events` have befallen the other five.
fn saves_without_five(events: &str) -> bool {
    plays(RUN, &[class("stay", 7, 0), class("five", 5, 0)], events, 260).all(|played| {
        assert!(saved(&played, 60.0).0 > 0);
        saves_after(&played, 200.0)
    })
}

#[test]
#[should_panic(expected = "known issue HANG 4")]
fn saving_goes_on_when_the_disks_of_two_fifths_of_the_voters_fill_together() {
    let events = "{ at_s = 60, do = 'quota', class = 'five', share = 1.0 }";
    assert!(saves_without_five(events), "known issue HANG 4: seven sound disks save nothing");
}

#[test]
#[should_panic(expected = "known issue HANG 4")]
fn saving_goes_on_when_two_fifths_of_the_voters_quit_while_they_are_cut_off() {
    let events = "{ at_s = 60, do = 'partition', class = 'five', share = 1.0, for_s = 15 },
                  { at_s = 62, do = 'quit', class = 'five', share = 1.0 }";
    assert!(saves_without_five(events), "known issue HANG 4: nobody has heard them resign");
}

/// Whether the other six and six newcomers save again once six of twelve voters have gone at once, in this way.
fn saves_without_half(exit: &str) -> bool {
    let classes = [class("stay", 6, 0), class("go", 6, 0), class("later", 0, 6)];
    let events = format!(
        "{{ at_s = 60, do = '{exit}', class = 'go', share = 1.0 }}, {{ at_s = 80, do = 'join', class = 'later', count = 6 }}"
    );
    plays(RUN, &classes, &events, 260).all(|played| {
        assert!(saved(&played, 60.0).0 > 0);
        saves_after(&played, 200.0)
    })
}

/// Not a known issue. It shows that the same case passes if the voters leave in good order.
#[test]
fn saving_goes_on_when_half_of_the_voters_quit_together() {
    assert!(saves_without_half("quit"), "twelve peers save nothing");
}

#[test]
#[should_panic(expected = "known issue HANG 8")]
fn a_round_ends_within_a_minute_though_peers_keep_dropping_out() {
    let class = |(name, count, up_mbit, reachable)| {
        let link = format!("up_mbit = {up_mbit}, down_mbit = 300, latency_ms = 25, reachable = {reachable}");
        format!("{{ name = '{name}', count = {count}, samples_per_s = 3, speed_spread = 0.3, {link} }}")
    };
    let classes = [("fibre", 10, 300, true), ("cable", 22, 35, true), ("dsl", 8, 10, true), ("hidden", 40, 35, false)];
    let run = "target_samples = 3300, padding_mb = 50, checkpoint_every = 10, codec = 'int8'";
    let events = "{ at_s = 10, do = 'sleep', count = 1, for_s = 6, every_s = 0.7 },
                  { at_s = 10, do = 'partition', count = 1, for_s = 20, every_s = 1 }";
    // Undisturbed, an epoch takes about 15 s. The peers that are there at any moment could fill one in 25.
    let stalls = plays(run, &classes.map(class), events, 110).any(|played| played.report.epoch_s.max > 60.0);
    assert!(!stalls, "known issue HANG 8: an epoch took over a minute");
}

#[test]
#[should_panic(expected = "known issue LATE 1")]
fn a_newcomer_gets_in_after_the_peers_that_its_invitation_names_have_gone() {
    let classes = [class("named", 1, 0), class("member", 0, 6), class("new", 0, 1)];
    let events = "{ at_s = 10, do = 'join', class = 'member', count = 6 },
                  { at_s = 100, do = 'quit', class = 'named' },
                  { at_s = 120, do = 'join', class = 'new' }";
    let gets_in = plays(RUN, &classes, events, 240).all(|played| {
        assert!(saves_after(&played, 120.0));
        told(&played, "new").next().is_some()
    });
    assert!(gets_in, "known issue LATE 1: after two minutes the newcomer has told no epoch");
}

#[test]
#[should_panic(expected = "known issue LATE 9")]
fn peers_meet_though_the_only_one_that_could_introduce_them_dies_during_a_handshake() {
    let far = |name, count, spare| class(name, count, spare).replace("latency_ms = 10", "latency_ms = 100");
    let classes = [far("founder", 1, 0), far("hidden", 3, 0).replace(" }", ", reachable = false }"), far("new", 0, 1)];
    // A one-way trip takes 0.2 s, so by each of these moments the newcomer's first packet has arrived.
    let meet = [60.5, 60.7, 60.9].into_iter().all(|at_s| {
        let events =
            format!("{{ at_s = 60, do = 'join', class = 'new' }}, {{ at_s = {at_s}, do = 'kill', class = 'founder' }}");
        plays(RUN, &classes, &events, 180).all(|played| told(&played, "new").next().is_some())
    });
    assert!(meet, "known issue LATE 9: after two minutes the newcomer has told no epoch");
}

/// The server sleeps while the other five each go on alone or, having just restarted, wait. An update takes 3.5 s of its uplink, or more.
#[test]
#[should_panic(expected = "known issue LATE 47")]
fn restarted_peers_answer_within_a_minute_of_their_only_servers_return() {
    let run = "target_samples = 237, padding_mb = 5.2, padding_optimizer = 'sgd', checkpoint_every = 4, codec = 'f32'";
    let classes = [
        "name = 'server', count = 1, samples_per_s = 7, batch = 1, up_mbit = UP, latency_ms = 120",
        "name = 'far', count = 3, samples_per_s = 7, batch = 1, up_mbit = 23, latency_ms = 120, reachable = false",
        "name = 'slow', count = 2, samples_per_s = 0.5, up_mbit = 35, latency_ms = 25, reachable = false",
    ];
    let events = "{ at_s = 52, do = 'kill', class = 'slow', share = 1.0, for_s = 3 },
                  { at_s = 57, do = 'sleep', class = 'server', for_s = 107 }";
    let swarms = ["9", "12"].map(|up_mbit| classes.map(|class| format!("{{ {} }}", class.replace("UP", up_mbit))));
    let mut all = swarms.iter().flat_map(|classes| plays_of(100, run, classes, events, 260, Options::default()));
    let is_late = all.any(|played| {
        let back = played.lines.iter().rfind(|line| is_of(line, "server") && matches!(line.entry, Entry::Online));
        let back_s = back.expect("it wakes").t;
        let (answered_s, ..) = told(&played, "slow").find(|told| told.0 > back_s).expect("it answers in the end");
        answered_s > back_s + 60.0
    });
    assert!(!is_late, "known issue LATE 47: after a minute neither has told an epoch");
}

/// An update takes 4 s of the server's uplink, and the state 12 s. The checker allows a peer 10 s once its disk has room.
#[test]
#[should_panic(expected = "known issue LATE 48")]
fn a_peer_that_fell_far_behind_on_a_full_disk_is_in_step_ten_seconds_after_it_has_room() {
    let is_in_time = [80, 110, 100].into_iter().flat_map(beside_a_busy_server).all(|it| answers_within(&it, 10.0));
    assert!(is_in_time, "known issue LATE 48: it is still downloading");
}

#[test]
fn a_trainer_on_a_thin_link_that_leaves_as_it_applies_an_epoch_leaves_that_epoch_to_the_other() {
    assert_last_epoch_is_left("up_mbit = 2", "up_mbit = 2", 200);
}

#[test]
fn so_does_the_only_dialable_trainer_though_its_update_takes_a_minute() {
    assert_last_epoch_is_left("up_mbit = 0.5", "up_mbit = 50, reachable = false", 1200);
}

fn assert_last_epoch_is_left(link: &str, others_link: &str, duration_s: u32) {
    let thin = |name, link| class(name, 1, 0).replace("up_mbit = 50", link);
    let run = "target_samples = 120, padding_mb = 4, checkpoint_every = 100";
    let classes = [thin("one", link), thin("other", others_link)];
    let is_left = plays(run, &classes, "", duration_s).enumerate().all(|(index, calm)| {
        // The same play again, in which whoever is first with an epoch stops there.
        let (at_s, _, last) = told(&calm, "").find(|told| told.1 == 6).expect("it gets so far");
        let is_one = told(&calm, "one").any(|told| told.0 == at_s);
        let (leaver, stayer) = if is_one { ("one", "other") } else { ("other", "one") };
        let events = format!("{{ at_s = {}, do = 'quit', class = '{leaver}' }}", at_s + 0.01);
        let played = plays(run, &classes, &events, duration_s + 100).nth(index).expect("it has the same seeds");
        assert!(told(&played, leaver).any(|(_, _, seal)| seal == last));
        told(&played, stayer).any(|(_, _, seal)| seal == last)
    });
    assert!(is_left, "the other never gets the leaver's last state");
}

#[test]
#[should_panic(expected = "known issue LIMIT 3")]
fn saving_goes_on_when_half_of_the_voters_vanish_without_a_word() {
    assert!(saves_without_half("kill"), "known issue LIMIT 3: twelve peers save nothing");
}

#[test]
fn after_a_blackout_all_are_in_step_well_within_a_minute_though_a_voter_stays_away() {
    let events = "{ at_s = 60, do = 'kill', class = 'away' },
                  { at_s = 60, do = 'kill', class = 'back', share = 1.0, for_s = 10 }";
    let is_in_time = plays(RUN, &[class("back", 5, 0), class("away", 1, 0)], events, 160).all(|played| {
        let first_s = told(&played, "back").map(|(t, ..)| t).find(|&t| t > 70.0);
        first_s.expect("they go on") <= 115.0
    });
    assert!(is_in_time, "45 s after their start they have told no epoch");
}

/// Four peers on good links, and one that joins at 30 s on a link that takes 80 s for the state.
fn with_a_thin_link() -> impl Iterator<Item = Played> {
    let thin = class("thin", 0, 1).replace("up_mbit = 50", "up_mbit = 0.1, down_mbit = 0.4");
    let run = "target_samples = 120, padding_mb = 4, checkpoint_every = 10";
    plays(run, &[class("good", 4, 0), thin], "{ at_s = 30, do = 'join', class = 'thin' }", 330)
}

#[test]
#[should_panic(expected = "known issue LIMIT 4")]
fn a_newcomer_on_a_thin_link_is_in_step_within_a_minute() {
    let is_in_time = with_a_thin_link().all(|played| told(&played, "thin").any(|(t, ..)| t <= 90.0));
    assert!(is_in_time, "known issue LIMIT 4: after a minute it has told no epoch");
}

#[test]
#[should_panic(expected = "known issue LIMIT 5")]
fn peers_find_each_other_after_all_their_addresses_have_changed_at_once() {
    let events = "{ at_s = 60, do = 'readdress', share = 1.0 }";
    let meet = plays(RUN, &[class("peer", 5, 0)], events, 240).all(|played| {
        assert!(saved(&played, 60.0).0 > 0);
        saves_after(&played, 120.0)
    });
    assert!(meet, "known issue LIMIT 5: five peers are online, and save nothing");
}

#[test]
fn a_swarm_trains_though_the_disk_of_the_only_dialable_peer_hangs_as_it_starts() {
    let classes = [class("server", 1, 0), class("hidden", 7, 0).replace(" }", ", reachable = false }")];
    let events = "{ at_s = 30, do = 'kill', share = 1.0, for_s = 5 },
                  { at_s = 35.001, do = 'stall', class = 'server', for_s = 250 }";
    let is_step = |line: &Line| line.t > 35.0 && matches!(line.entry, Entry::Applied { .. });
    let trains = plays(RUN, &classes, events, 280).all(|played| played.lines.iter().any(is_step));
    assert!(trains, "seven of eight voters have been back for four minutes, and close no epoch");
}

#[test]
#[should_panic(expected = "known issue LIMIT 9")]
fn samples_of_a_trainer_on_a_thin_link_count() {
    let count = with_a_thin_link().all(|played| played.report.by_class["thin"].samples_used_share > 0.0);
    assert!(count, "known issue LIMIT 9: in five minutes none of its samples has counted");
}

#[test]
#[should_panic(expected = "known issue LIMIT 10")]
fn no_peer_serves_ten_times_the_lookups_of_the_median_one() {
    let hidden = class("hidden", 0, 100).replace(" }", ", reachable = false }");
    let events = "{ at_s = 5, do = 'join', class = 'hidden', count = 100 }";
    let run = "target_samples = 6000, padding_mb = 0.1, checkpoint_every = 10";
    let is_even = plays(run, &[class("open", 20, 0), hidden], events, 20).all(|played| {
        let load = played.report.dht_requests_per_s;
        load.max <= 10.0 * load.p50.max(1.0)
    });
    assert!(is_even, "known issue LIMIT 10: the load of lookups is uneven");
}

#[test]
fn a_swarm_goes_on_after_a_rollback_to_a_checkpoint_that_was_being_deleted_and_a_recovery() {
    crate::pinned::replay(&[140_001_062]);
}

/// The four would need 20 s for a state each.
#[test]
fn peers_fetch_one_state_in_place_of_larger_updates_from_before_a_change_of_codec() {
    let run = "target_samples = 300, padding_mb = 4.2, checkpoint_every = 100, codec = 'f32'";
    let classes = [
        "{ name = 'server', count = 1, samples_per_s = 20, up_mbit = 7 }",
        "{ name = 'hidden', count = 0, spare = 4, samples_per_s = 1, up_mbit = 35, reachable = false }",
    ];
    let change = Change::Codec("rot1-1".parse().unwrap());
    let options =
        Options { interventions: vec![(62.0, Intervention::Amend { change, ahead: 1 })], ..Options::default() };
    for played in plays_of(3, run, &classes.map(String::from), "{ at_s = 95, do = 'join', count = 4 }", 260, options) {
        let catch_up_s = &played.report.catch_up_s;
        assert_eq!(catch_up_s.count, 4, "{}", played.report);
        assert!(catch_up_s.max < 45.0, "it took {:.0} s", catch_up_s.max);
    }
}

#[test]
#[should_panic(expected = "known issue LIMIT 8")]
fn the_two_sides_of_a_cut_give_no_number_to_two_states() {
    let run = "target_samples = 120, padding_mb = 0.1, checkpoint_every = 2";
    let events = "{ at_s = 60, do = 'partition', class = 'few', share = 1.0, for_s = 90 }";
    let played = plays(run, &[class("most", 7, 0), class("few", 3, 0)], events, 180).next().expect("there is a seed");
    let history = swarmstep_lab::record::History::of(&played.lines);
    let mut numbers = std::collections::BTreeSet::new();
    let are_distinct = history.seals().filter(|seal| seal.is_step()).all(|seal| numbers.insert(seal.epoch));
    assert!(are_distinct, "known issue LIMIT 8: both sides have closed an epoch of one number");
}

#[test]
fn no_peer_waits_for_a_state_without_cause_after_an_order() {
    let failure = swarmstep_lab::fuzz::Case::parse(include_str!("cases/81000367.toml")).unwrap().play().1;
    assert_eq!(failure.map(|it| it.to_string()), None);
}

#[test]
#[should_panic(expected = "known issue LATE 1660")]
fn strangers_who_were_further_than_any_trusted_peer_remembers_say_so_and_catch_up() {
    play_known_case("LATE 1660", 94_000_123, "waits for mark without cause");
}

/// Plays a stored case, which must fail with these words or not at all.
fn play_known_case(bug: &str, seed: u64, words: &str) {
    let path = format!("{}/tests/cases/{seed}.toml", env!("CARGO_MANIFEST_DIR"));
    let failure = swarmstep_lab::fuzz::Case::parse(&std::fs::read_to_string(path).unwrap()).unwrap().play().1;
    assert!(failure.as_ref().is_none_or(|it| it.to_string().contains(words)), "{failure:?}");
    assert!(failure.is_none(), "known issue {bug}: {failure:?}");
}

#[test]
fn a_warrant_that_only_a_pinned_steward_signs_hands_over_to_three_who_have_lost_their_files() {
    crate::pinned::replay(&[96_005_330]);
}

#[test]
fn a_restarted_steward_and_three_who_have_lost_their_files_go_on_after_a_recovery() {
    crate::pinned::replay(&[95_000_209]);
}

#[test]
fn a_running_steward_and_three_who_have_lost_their_files_go_on_after_a_recovery() {
    crate::pinned::replay(&[96_004_709]);
}

#[test]
fn a_warrant_ends_the_wait_for_a_claim_of_a_next_voter_who_cannot_sign_it() {
    crate::pinned::replay(&[96_003_266]);
}

#[test]
#[should_panic(expected = "known issue HOLE 1761")]
fn no_strangers_lie_counts_as_more_than_eight_honest_peers() {
    play_known_case("HOLE 1761", 101_000_010, "a lie that counts as");
}

#[test]
fn the_larger_side_of_a_cut_keeps_its_pace_after_many_folders_were_emptied() {
    crate::pinned::replay(&[97_000_782]);
}

#[test]
fn a_peer_keeps_a_checkpoint_that_it_has_fetched_from_the_other_side_of_a_forked_log() {
    crate::pinned::replay(&[110_003_888]);
}

/// In the first case the voters still wait for the holder, since their steward could have signed a warrant. The second has none.
#[test]
fn a_holder_that_returns_just_as_the_voters_give_it_up_keeps_its_epochs() {
    crate::pinned::replay(&[110_003_346, 1_860]);
}

#[test]
fn a_steward_with_one_other_voter_and_many_strangers_goes_on_after_a_recovery() {
    crate::pinned::replay(&[378]);
}

#[test]
#[should_panic(expected = "known issue LATE 1660")]
fn strangers_keep_up_though_the_trusted_uplinks_are_thin() {
    play_known_case("LATE 1660", 294, "is at epoch");
}

#[test]
#[should_panic(expected = "known issue LATE 1660")]
fn so_they_do_in_another_storm() {
    play_known_case("LATE 1660", 687, "is at epoch");
}

#[test]
fn a_run_of_version_3000_resumes_though_a_later_halt_was_taken_back() {
    crate::pinned::replay(&[110_006_284]);
}

/// Any change to the round may take one of these past the bug, so it is enough that one shows it.
#[test]
#[should_panic(expected = "known issue LATE 2111")]
fn every_trainer_that_has_the_time_counts_now_and_then() {
    [118, 322, 410].into_iter().for_each(|seed| play_known_case("LATE 2111", seed, "left out"));
}

#[test]
#[should_panic(expected = "known issue LATE 2268")]
fn a_peer_behind_a_router_keeps_up_beside_a_thin_server_and_a_garbling_stranger() {
    play_known_case("LATE 2268", 93_000_014, "is at epoch");
}

#[test]
#[should_panic(expected = "known issue LATE 2268")]
fn a_peer_that_has_started_in_a_storm_is_seated_within_a_minute() {
    play_known_case("LATE 2268", 93_000_116, "waits for seat");
}
