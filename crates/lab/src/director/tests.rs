//! The director, played against hand-written lines.

use std::collections::BTreeSet;

use super::cues::whole_ms;
use super::*;
use crate::record::script::{applied, caught_up, state};
use crate::scenario::Activity;

/// The first epoch closes this long after the launch.
const ZERO_S: f64 = 5.0;

/// A driver with no peers behind it. Times are on the scenario's clock.
struct Stage {
    director: Director,
    orders: Vec<(f64, usize, Order)>,
    lines: Vec<Line>,
    partitions: Partitions,
}

fn time(t: f64) -> Duration {
    whole_ms(t + ZERO_S)
}

impl Stage {
    /// Peers 0 to 5 are online and 6 and 7 are spares, unless `sets` say otherwise.
    fn launch(events: &str, sets: &[&str]) -> Self {
        let text = format!(
            "seed = 1\nduration_s = 100\nrun = {{ target_samples = 60, padding_mb = 0, checkpoint_every = 1, staleness = 0 }}\n\
             class = [{{ name = 'p', count = 6, spare = 2, samples_per_s = 8, up_mbit = 50 }}]\nevent = [{events}]"
        );
        let scenario = Scenario::parse(&text, &Vec::from_iter(sets.iter().map(|set| set.to_string()))).unwrap();
        let director = Director::new(&scenario);
        let mut stage = Self { director, orders: Vec::new(), lines: Vec::new(), partitions: Partitions::default() };
        stage.drain(Duration::ZERO);
        stage
    }

    fn playing(events: &str, sets: &[&str]) -> Self {
        let mut stage = Self::launch(events, sets);
        stage.orders.clear();
        stage.say(0.0, 0, applied("a1"));
        stage
    }

    fn drain(&mut self, now: Duration) {
        while let Some(output) = self.director.poll() {
            match output {
                Output::Order(peer, order) => self.orders.push((now.as_secs_f64() - ZERO_S, peer, order)),
                Output::Line(line) => self.lines.push(line),
                Output::Partitions(partitions) => self.partitions = partitions,
                Output::FirstClose => {}
            }
        }
    }

    fn until(&mut self, t: f64) -> &mut Self {
        while let Some(deadline) = self.director.deadline().filter(|deadline| *deadline <= time(t)) {
            self.director.advance(deadline);
            self.drain(deadline);
        }
        self
    }

    fn say(&mut self, t: f64, peer: usize, entry: Entry) {
        self.until(t).director.observe(time(t), peer, &Line { t: t + ZERO_S, entry, peer: None });
        self.drain(time(t));
    }

    fn begins(&mut self, t: f64, peer: usize, activity: Activity) {
        self.say(t, peer, Entry::Doing { activity, on: true });
    }

    fn given(&self, wanted: Order) -> Vec<(f64, usize)> {
        let is_wanted = |order: &Order| match wanted {
            Order::Stop(_) => *order == wanted,
            _ => mem::discriminant(order) == mem::discriminant(&wanted),
        };
        self.orders.iter().filter(|(_, _, order)| is_wanted(order)).map(|(t, peer, _)| (*t, *peer)).collect()
    }

    fn starts(&self) -> Vec<(f64, usize)> {
        self.given(Order::Start(Conditions {
            samples_per_s: 0.0,
            link: Default::default(),
            skew_s: 0.0,
            attack: None,
            poisoned: false,
            disk_full: false,
            disk_faults: Default::default(),
        }))
    }

    fn missed(&mut self) -> Vec<(usize, MissReason)> {
        let outcome = self.until(1e6).director.outcome().unwrap();
        outcome.events_missed.iter().map(|missed| (missed.event, missed.reason)).collect()
    }
}

#[test]
fn the_clock_starts_when_half_of_those_taking_part_have_applied() {
    let mut stage = Stage::launch("", &[]);
    assert_eq!(stage.starts().len(), 6);
    (0..6).for_each(|peer| stage.say(-1.0, peer, caught_up("a0")));
    (0..2).for_each(|peer| stage.say(1.0, peer, applied("a1")));
    assert_eq!(stage.director.first_close(), None);
    stage.say(2.0, 2, applied("a1"));
    assert_eq!(stage.until(1e6).director.outcome().map(|o| (o.zero(), o.ended)), Some((time(2.0), time(102.0))));
}

#[test]
fn a_first_epoch_that_few_apply_still_starts_the_clock() {
    let mut stage = Stage::launch("", &[]);
    (0..6).for_each(|peer| stage.say(-1.0, peer, caught_up("a0")));
    stage.say(1.0, 0, applied("a1"));
    assert_eq!(stage.until(20.0).director.first_close(), Some(time(1.0)));
}

#[test]
fn a_run_that_closes_no_epoch_is_given_up() {
    let mut stage = Stage::launch("{ at_s = 1, do = 'kill' }", &[]);
    assert_eq!(stage.missed(), [(0, MissReason::NeverDue)]);
    assert_eq!(stage.director.outcome().unwrap().first_close, None);
}

#[test]
fn the_end_waits_for_an_epoch_that_is_being_applied() {
    let mut stage = Stage::playing("", &[]);
    (1..6).for_each(|peer| stage.say(1.0, peer, applied("a1")));
    stage.say(99.0, 0, applied("a2"));
    (1..6).for_each(|peer| stage.say(102.1, peer, applied("a2")));
    assert_eq!(stage.until(1e6).director.outcome().unwrap().ended, time(102.25));
}

#[test]
fn each_exit_is_ordered_at_its_time_and_undone_after_for_s() {
    use Order::{Freeze, Stop};
    for (deed, order) in [
        ("quit", Stop(Exit::Quit)),
        ("kill", Stop(Exit::Kill)),
        ("wipe", Stop(Exit::Wipe)),
        ("corrupt", Stop(Exit::Corrupt)),
        ("sleep", Freeze),
    ] {
        let mut stage = Stage::playing(&format!("{{ at_s = 10, do = '{deed}', share = 0.5, for_s = 4 }}"), &[]);
        assert_eq!(stage.missed(), []);
        let (gone, back) =
            (stage.given(order), if order == Freeze { stage.given(Order::Wake) } else { stage.starts() });
        assert!(gone.len() == 3 && gone.iter().all(|(t, _)| *t == 10.0), "{gone:?}");
        assert_eq!(back, Vec::from_iter(gone.iter().map(|(_, peer)| (14.0, *peer))));
    }
}

#[test]
fn an_event_repeats_with_fresh_draws_until_until_s() {
    let mut stage = Stage::playing("{ at_s = 10, do = 'readdress', every_s = 5, until_s = 50 }", &[]);
    let (times, victims): (Vec<f64>, BTreeSet<usize>) = stage.until(1e6).given(Order::Readdress).into_iter().unzip();
    assert_eq!(times, [10.0, 15.0, 20.0, 25.0, 30.0, 35.0, 40.0, 45.0, 50.0]);
    assert!(victims.len() > 1);
}

#[test]
fn during_strikes_the_drawn_victim_at_once_whoever_begins_first() {
    let victims = [[0, 1, 2, 3, 4, 5], [5, 4, 3, 2, 1, 0]].map(|order| {
        let mut stage = Stage::playing("{ at_s = 10, do = 'kill', during = 'averaging' }", &[]);
        (0..6).for_each(|peer| stage.begins(11.0, peer, Activity::Matching));
        order.iter().zip(20..).for_each(|(peer, t)| stage.begins(f64::from(t), *peer, Activity::Averaging));
        let [(t, victim)] = stage.given(Order::Stop(Exit::Kill))[..] else { panic!("{:?}", stage.orders) };
        assert_eq!(order[t as usize - 20], victim);
        victim
    });
    assert_eq!(victims[0], victims[1]);
}

#[test]
fn a_drawn_victim_that_never_does_it_gives_way_to_one_that_does() {
    for only in 0..6 {
        let mut stage = Stage::playing("{ at_s = 10, do = 'kill', during = 'averaging' }", &[]);
        stage.say(20.0, only, applied("a2"));
        stage.say(30.0, only, applied("a3"));
        stage.begins(31.0, only, Activity::Averaging);
        assert_eq!(stage.given(Order::Stop(Exit::Kill)), [(31.0, only)]);
    }
}

#[test]
fn events_that_find_no_victim_or_no_moment_are_missed() {
    let events = "{ at_s = 1, do = 'kill', during = 'serving' }, { at_s = 1, do = 'kill', pick = 'holder' }, \
                  { at_s = 1, do = 'kill', during = 'catching_up' }, { at_s = 500, do = 'kill' }, { at_s = 500, do = 'calm' }";
    let mut stage = Stage::playing(events, &[]);
    stage.begins(0.2, 3, Activity::Serving);
    stage.say(0.5, 3, Entry::Doing { activity: Activity::Serving, on: false });
    stage.begins(50.0, 4, Activity::CatchingUp);
    assert_eq!(stage.missed(), [(0, MissReason::NoVictim), (1, MissReason::NoVictim), (3, MissReason::NeverDue)]);
    assert_eq!(stage.given(Order::Stop(Exit::Kill)), [(50.0, 4)]);
}

#[test]
fn a_decider_is_struck_only_while_it_decides_and_does_what_during_asks() {
    let mut stage = Stage::playing("{ at_s = 1, do = 'sleep', pick = 'decider', during = 'averaging' }", &[]);
    stage.say(2.0, 1, Entry::Decider { on: true });
    stage.say(3.0, 1, Entry::Decider { on: false });
    (0..6).for_each(|peer| stage.begins(4.0, peer, Activity::Averaging));
    stage.say(5.0, 2, Entry::Decider { on: true });
    assert_eq!(stage.given(Order::Freeze), [(5.0, 2)]);
}

#[test]
fn a_holder_is_one_with_the_newest_saved_checkpoint() {
    let mut stage = Stage::playing("{ at_s = 10, do = 'wipe', pick = 'holder', count = 6 }", &[]);
    for (peer, epoch, label) in [(1, 1, "a1"), (2, 2, "a2"), (3, 3, "a3")] {
        stage.say(1.0, peer, Entry::Stored { epoch, state: state(label) });
    }
    for (epoch, label) in [(2, "a2"), (1, "a1")] {
        stage.say(2.0, 0, Entry::Saved { epoch, state: state(label), holders: Vec::new() });
    }
    assert_eq!(stage.until(1e6).given(Order::Stop(Exit::Wipe)), [(10.0, 2)]);
}

#[test]
fn the_busiest_is_who_sent_most_lately_and_bootstrap_peers_are_the_invitations() {
    let events = "{ at_s = 70, do = 'readdress', pick = 'busiest' }, { at_s = 60, do = 'sleep', pick = 'bootstrap', count = 6, for_s = 1 }";
    let mut stage = Stage::playing(events, &[]);
    for (t, peer, bytes) in [(1.0, 1, 9000), (65.0, 4, 300), (66.0, 2, 200)] {
        stage.until(t).director.add_sent(time(t), peer, bytes);
    }
    assert_eq!(stage.until(1e6).given(Order::Readdress), [(70.0, 4)]);
    let listed = stage.director.scenario.enrol().into_iter().filter(|peer| peer.bootstrap).map(|peer| peer.index);
    assert_eq!(BTreeSet::from_iter(stage.given(Order::Freeze).into_iter().map(|(_, peer)| peer)), listed.collect());
}

#[test]
fn overlapping_events_compose_outlast_a_restart_and_end_one_by_one() {
    let events = "{ at_s = 1, do = 'slow', factor = 2, for_s = 20 }, { at_s = 2, do = 'slow', factor = 4, for_s = 8 }, \
                  { at_s = 3, do = 'throttle', up_mbit = 5, for_s = 20 }, { at_s = 4, do = 'skew', by_s = -9, for_s = 20 }, \
                  { at_s = 5, do = 'poison', for_s = 20 }, { at_s = 6, do = 'kill', for_s = 6 }";
    let mut stage = Stage::playing(events, &["class.p.count=1"]);
    let seen = stage.until(1e6).orders.iter().filter_map(|(t, _, order)| match order {
        Order::Set(c) | Order::Start(c) => Some((*t, c.samples_per_s, c.link.up_mbit?, c.skew_s, c.poisoned)),
        _ => None,
    });
    let expected = [
        (1.0, 4.0, 50.0, 0.0, false),
        (2.0, 1.0, 50.0, 0.0, false),
        (3.0, 1.0, 5.0, 0.0, false),
        (4.0, 1.0, 5.0, -9.0, false),
        (5.0, 1.0, 5.0, -9.0, true),
        (12.0, 4.0, 5.0, -9.0, true),
        (21.0, 8.0, 5.0, -9.0, true),
        (23.0, 8.0, 50.0, -9.0, true),
        (24.0, 8.0, 50.0, 0.0, true),
        (25.0, 8.0, 50.0, 0.0, false),
    ];
    assert_eq!(Vec::from_iter(seen), expected);
}

#[test]
fn join_brings_spares_before_the_killed_and_they_quit_again() {
    let mut stage =
        Stage::playing("{ at_s = 1, do = 'kill', count = 5 }, { at_s = 2, do = 'join', count = 2, for_s = 3 }", &[]);
    let joined = stage.until(1e6).starts();
    assert_eq!(BTreeSet::from_iter(joined.iter().map(|(_, peer)| *peer)), BTreeSet::from([6, 7]));
    assert_eq!(stage.given(Order::Stop(Exit::Quit)), Vec::from_iter(joined.iter().map(|(_, peer)| (5.0, *peer))));
}

#[test]
fn a_partition_cuts_its_victims_into_islands_until_it_heals() {
    let mut stage = Stage::playing("{ at_s = 1, do = 'partition', count = 4, islands = 2, for_s = 5 }", &[]);
    let partitions = stage.until(2.0).partitions.clone();
    let reach = |from| (0..6).filter(|to| partitions.can_send(from, *to)).count();
    assert_eq!(Vec::from_iter((0..6).map(reach)), [2; 6]);
    assert!(stage.until(6.0).partitions.is_empty());
    assert_eq!(stage.lines.iter().filter(|line| matches!(line.entry, Entry::Healed { .. })).count(), 4);
}

#[test]
fn one_way_victims_still_hear_the_rest_and_overlapping_partitions_both_hold() {
    let mut partitions = Partitions::default();
    partitions.cut(0, 7, 0, true);
    partitions.cut(1, 7, 1, true);
    assert!(partitions.can_send(2, 0) && !partitions.can_send(0, 2) && !partitions.can_send(0, 1));
    partitions.cut(0, 8, 0, false);
    assert!(!partitions.can_send(2, 0));
    partitions.heal(0, 8);
    assert!(partitions.can_send(2, 0) && !partitions.can_send(0, 2));
}

const CHURN: &[&str] = &["class.p.count=200", "class.p.spare=200", "class.p.stay_s=50", "duration_s=500"];

#[test]
fn churn_keeps_about_count_online_and_orders_only_what_a_peer_can_do() {
    let events = "{ at_s = 1, do = 'sleep', count = 5, for_s = 3, every_s = 7 }, { at_s = 2, do = 'join', for_s = 30, every_s = 9 }";
    let mut stage = Stage::playing(events, CHURN);
    let mut last: Vec<Order> =
        (0..400).map(|peer| if peer < 200 { Order::Wake } else { Order::Stop(Exit::Kill) }).collect();
    for (_, peer, order) in &stage.until(1e6).orders {
        let is_possible = match mem::replace(&mut last[*peer], *order) {
            Order::Freeze => *order == Order::Wake,
            Order::Stop(Exit::Quit | Exit::Kill) => matches!(order, Order::Start(_)),
            _ => matches!(order, Order::Stop(Exit::Quit | Exit::Kill) | Order::Freeze),
        };
        assert!(is_possible, "{order:?} for {peer}");
    }
    let online = last.iter().filter(|order| matches!(order, Order::Wake | Order::Start(_))).count();
    assert!((155..245).contains(&online), "{online}");
    // 200 peers for 500 s in stays of 50 s make 2,000 exits, three in ten of them kills.
    assert!(
        (520..680).contains(&stage.given(Order::Stop(Exit::Kill)).len()),
        "{}",
        stage.given(Order::Stop(Exit::Kill)).len()
    );
}

#[test]
fn nobody_comes_or_goes_in_a_calm() {
    let mut stage = Stage::playing("{ at_s = 100, do = 'calm', for_s = 100 }", CHURN);
    stage.until(1e6);
    let orders_in = |from_s: f64| stage.orders.iter().filter(|(t, ..)| (from_s..from_s + 100.0).contains(t)).count();
    assert!(orders_in(0.0) > 600 && orders_in(100.0) == 0 && orders_in(200.0) > 600);
}

#[test]
fn a_seed_gives_the_same_churn_whenever_the_first_epoch_closes() {
    let churn = |first_close_s: f64, seed: &str| -> Vec<(usize, Order)> {
        let mut stage = Stage::launch("", &[CHURN, &[seed]].concat());
        stage.say(first_close_s, 0, applied("a1"));
        stage.until(1e6).orders.iter().map(|(_, peer, order)| (*peer, *order)).collect()
    };
    assert_eq!(churn(0.0, "seed=1"), churn(17.123, "seed=1"));
    assert_ne!(churn(0.0, "seed=1"), churn(0.0, "seed=2"));
}

#[test]
fn a_restore_goes_back_to_a_copy_of_its_age_and_never_needs_one_that_was_dropped() {
    let mut stage =
        Stage::playing("{ at_s = 30, do = 'restore', age_s = 25, for_s = 1, every_s = 10, until_s = 60 }", &[]);
    stage.until(1e6);
    let mut disks: Vec<Backups<Option<f64>>> = (0..8).map(|_| Backups::default()).collect();
    let mut restored = Vec::new();
    for &(t, peer, order) in &stage.orders {
        match order {
            Order::BackUp { at, keep_from } => disks[peer].add(at, keep_from, Some(t)),
            Order::Restore { at, .. } => restored.push((t, disks[peer].get(at))),
            _ => {}
        }
    }
    assert_eq!(restored, [30.0, 40.0, 50.0, 60.0].map(|t| (t, Some(t - 25.0))));
    assert_eq!(stage.lines.iter().filter(|line| line.entry == Entry::Restored { age_s: 25.0 }).count(), 4);
}
