//! After a fault, peers that can reach each other do not wait for what they could do without.

use swarmstep_lab::record::{Digest, Entry, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Intervention, Options, Played};

const RUN: &str = "target_samples = 120, padding_mb = 0.1, checkpoint_every = 2";

/// Trainers on good links, some online at the launch and some not.
fn class(name: &str, count: usize, spare: usize) -> String {
    format!("{{ name = '{name}', count = {count}, spare = {spare}, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }}")
}

/// One play for each seed, of which a test takes only as many as show no bug. The first class has the founder.
fn plays(run: &str, classes: &[String], events: &str, duration_s: u32) -> impl Iterator<Item = Played> + use<> {
    plays_with(run, classes, events, duration_s, Options::default())
}

fn plays_with(
    run: &str,
    classes: &[String],
    events: &str,
    duration_s: u32,
    options: Options,
) -> impl Iterator<Item = Played> + use<> {
    let classes = classes.join(", ");
    let text = format!("duration_s = {duration_s}\nrun = {{ {run} }}\nclass = [{classes}]\nevent = [{events}]");
    (1..=20).map(move |seed| {
        let played = sim::play(&Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap(), &options);
        assert!(played.halt.is_none() && played.report.events_missed.is_empty(), "seed {seed}: {}", played.report);
        played
    })
}

fn is_of(line: &Line, class: &str) -> bool {
    line.peer.as_ref().is_some_and(|peer| peer.starts_with(class))
}

/// What peers of a class have told their users: when, the epoch, and its seal.
fn told<'a>(played: &'a Played, class: &'a str) -> impl Iterator<Item = (f64, u64, Digest)> {
    played.lines.iter().filter(move |line| is_of(line, class)).filter_map(|line| match line.entry {
        Entry::Applied { epoch, seal, .. } | Entry::CaughtUp { epoch, seal, .. } => Some((line.t, epoch, seal)),
        _ => None,
    })
}

fn hidden(name: &str, count: usize) -> String {
    class(name, count, 0).replace(" }", ", reachable = false }")
}

/// When each anchor was made, and how many voters it left.
fn anchors(played: &Played) -> impl Iterator<Item = (f64, usize)> {
    played.lines.iter().filter_map(|line| match &line.entry {
        Entry::Anchored(anchor) => Some((line.t, anchor.voters.len())),
        _ => None,
    })
}

fn first_answer_s(played: &Played, class: &str, after_s: f64) -> f64 {
    told(played, class).map(|told| told.0).find(|&t| t > after_s).unwrap_or(f64::INFINITY)
}

#[test]
fn a_quorum_meets_though_the_disk_of_the_only_dialable_peer_hangs_as_it_starts() {
    let classes = [class("server", 1, 0), class("hidden", 7, 0).replace(" }", ", reachable = false }")];
    let events = "{ at_s = 30, do = 'kill', share = 1.0, for_s = 5 },
                  { at_s = 35.001, do = 'stall', class = 'server', for_s = 150 }";
    let meet = plays(RUN, &classes, events, 180).all(|played| told(&played, "hidden").any(|(t, ..)| t > 35.0));
    assert!(meet, "seven of eight voters are back, and wait for a quorum");
}

/// The first anchor is followed by a skip, and so by another round in which everybody has just started.
#[test]
fn a_swarm_at_rest_goes_on_after_a_rollback_though_one_of_its_voters_misses_the_muster() {
    let far = class("far", 1, 0).replace("latency_ms = 10", "latency_ms = 400");
    let classes = [class("near", 6, 0), far, class("gone", 1, 0)];
    let waits = [10, 11, 12].into_iter().any(|nap_s| {
        let events = format!(
            "{{ at_s = 60, do = 'kill', class = 'gone' }}, {{ at_s = 60, do = 'kill', class = 'near', share = 1.0, for_s = 2 }},
             {{ at_s = 60, do = 'kill', class = 'far', for_s = 2 }}, {{ at_s = 71, do = 'sleep', class = 'far', for_s = {nap_s} }}"
        );
        let options = Options { interventions: vec![(70.0, Intervention::Rollback { back: 1 })], ..Options::default() };
        plays_with(RUN, &classes, &events, 160, options).any(|played| {
            let answered_at_s = told(&played, "near").find(|told| told.0 > 70.0).expect("they go on").0;
            answered_at_s > f64::from(71 + nap_s + 15)
        })
    });
    assert!(!waits, "all that the order names have been back for 15 s, and none has answered");
}

/// A hung disk keeps the anchor off until the server has had its seat and its nap. No epoch can close without its sums.
#[test]
fn a_server_that_is_paused_between_its_seat_and_its_first_answer_does_not_wait_a_minute_for_a_new_roster() {
    let classes = [class("server", 1, 0), hidden("trainer", 1), hidden("hung", 1)];
    let events = "{ at_s = 60, do = 'stall', class = 'hung', for_s = 26 }, { at_s = 60, do = 'kill', class = 'server', for_s = 1 },
                  { at_s = 78, do = 'sleep', class = 'server', for_s = 2.5 }";
    let run = RUN.replace("120", "240");
    let times =
        Vec::from_iter(plays(&run, &classes, events, 170).map(|played| first_answer_s(&played, "server", 61.0)));
    assert!(times.iter().all(|&t| t < 115.0), "{times:?}");
}

/// The voters are locked on an anchor when its leader dies, and each then trains alone. The leader finishes that anchor when
/// it is back.
#[test]
fn an_anchor_that_is_finished_long_after_its_round_does_not_keep_its_voters_on_their_own_branches() {
    let classes =
        [class("server", 1, 0), hidden("hidden", 4)].map(|it| it.replace("latency_ms = 10", "latency_ms = 60"));
    let calm = plays(RUN, &classes, "", 70).next().unwrap();
    let (anchored_s, _) = anchors(&calm).find(|(t, _)| *t > 60.0).unwrap();
    let waits_s = Vec::from_iter((0..20).map(|away_s| {
        let (at_s, for_s) = (anchored_s - 0.1, 40 + away_s);
        let events = format!("{{ at_s = {at_s}, do = 'kill', class = 'server', for_s = {for_s} }}");
        let back_s = at_s + f64::from(for_s);
        first_answer_s(&plays(RUN, &classes, &events, 190).next().unwrap(), "server", back_s) - back_s
    }));
    assert!(waits_s.iter().all(|&wait_s| wait_s < 25.0), "{waits_s:?}");
}

/// Each update takes longer to reach the voters than a ballot lasts, and the next is sealed as soon as it has.
#[test]
fn a_voter_that_is_gone_is_replaced_though_the_others_are_always_fetching_the_newest_update() {
    let server = class("server", 1, 0).replace("up_mbit = 50", "up_mbit = 5");
    let classes = [server, hidden("hidden", 5), hidden("gone", 1)];
    let run = "target_samples = 160, padding_mb = 1.85, checkpoint_every = 6, staleness = 1";
    let events = "{ at_s = 100, do = 'kill', class = 'gone' }";
    let times = Vec::from_iter(plays(run, &classes, events, 260).map(|played| {
        assert_eq!(anchors(&played).take_while(|(t, _)| *t < 100.0).last().unwrap().1, 7);
        anchors(&played).find(|&(t, voters)| t > 100.0 && voters == 6).map_or(f64::INFINITY, |(t, _)| t)
    }));
    assert!(times.iter().all(|&t| t < 160.0), "{times:?}");
}

/// All who have the floor of an order could muster at that moment, each alone.
#[test]
fn peers_that_have_long_waited_for_a_state_muster_together_after_a_recovery() {
    let classes = [class("late", 31, 0), class("informer", 1, 0), class("early", 0, 60)];
    let events = "{ at_s = 10, do = 'join', class = 'early', count = 60 }, { at_s = 35, do = 'quit', class = 'early', share = 1.0 },
                  { at_s = 80, do = 'kill', class = 'late', share = 1.0 }, { at_s = 80, do = 'corrupt', class = 'informer', for_s = 5 },
                  { at_s = 90, do = 'join', class = 'early', count = 60 }";
    let options = Options { interventions: vec![(130.0, Intervention::Recovery)], ..Options::default() };
    let run = RUN.replace("120", "1200");
    let times = Vec::from_iter(
        plays_with(&run, &classes, events, 180, options).take(2).map(|played| first_answer_s(&played, "early", 90.0)),
    );
    assert!(times.iter().all(|t| (130.0..140.0).contains(t)), "{times:?}");
}
