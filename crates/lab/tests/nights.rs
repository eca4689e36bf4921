//! Small swarms whose volunteers keep their own hours, under default settings.

use std::collections::HashSet;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use swarmstep_lab::record::{Entry, History, Line, Wait};
use swarmstep_lab::scenario::{Activity, Scenario};
use swarmstep_lab::sim::{self, Intervention, Options, Played};

/// Each peer is a class of its own: a name, whether it is online at the launch, and whether it can be dialled. The first is
/// the founder.
fn play(seed: u64, peers: &[(&str, bool, bool)], events: &[String], duration_s: u32) -> Played {
    play_with_timer(seed, peers, events, duration_s, None, &[])
}

/// With a timer, the organiser does that every 45 s. The run may meet these open `bugs`, and no other.
fn play_with_timer(
    seed: u64,
    peers: &[(&str, bool, bool)],
    events: &[String],
    duration_s: u32,
    timer: Option<Intervention>,
    bugs: &[&str],
) -> Played {
    let class = |&(name, is_online, reachable): &(&str, bool, bool)| {
        let (count, spare) = (u8::from(is_online), u8::from(!is_online));
        format!(
            "{{ name = '{name}', count = {count}, spare = {spare}, reachable = {reachable}, \
             samples_per_s = 6, up_mbit = 50, latency_ms = 10 }}"
        )
    };
    let text = format!(
        "seed = {seed}
        duration_s = {duration_s}
        run = {{ target_samples = 120, padding_mb = 0.1, checkpoint_every = 2 }}
        class = [{}]
        event = [{}]",
        Vec::from_iter(peers.iter().map(class)).join(", "),
        events.join(", ")
    );
    let interventions = (45..duration_s).step_by(45).filter_map(|at_s| Some((f64::from(at_s), timer?))).collect();
    let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options { interventions, ..Options::default() });
    assert!(played.halt.is_none() && played.report.passed_but_for(bugs), "seed {seed}: {}", played.report);
    assert_nothing_saved_is_given_up(&played);
    played
}

fn event(at_s: u32, deed: &str, peer: &str) -> String {
    format!("{{ at_s = {at_s}, do = '{deed}', class = '{peer}' }}")
}

fn assert_nothing_saved_is_given_up(played: &Played) {
    let history = History::of(&played.lines);
    let last = history.last().pop().expect("there is a seal").sealed.seal;
    for line in &played.lines {
        let Entry::Saved { epoch, state, .. } = line.entry else { continue };
        assert!(history.descends(last, history.checkpoint(epoch, state).expect("a seal names it")), "{line:?}");
    }
}

/// The record's clock begins at the launch, and the scenario's at the first close.
fn lines_since(played: &Played, at_s: u32) -> impl Iterator<Item = &Line> {
    let first_close = played.lines.iter().find(|line| matches!(line.entry, Entry::Applied { .. })).expect("it runs");
    played.lines.iter().filter(move |line| line.t >= first_close.t + f64::from(at_s) - 1.0)
}

fn is_of(line: &Line, peer: &str) -> bool {
    line.peer.as_ref().is_some_and(|name| name.starts_with(&format!("{peer}-")))
}

fn saves_since(played: &Played, at_s: u32) -> bool {
    lines_since(played, at_s).any(|line| matches!(line.entry, Entry::Saved { .. }))
}

/// The voters at a time, by their classes.
fn voters_at(played: &Played, at_s: u32) -> Vec<&str> {
    let later = lines_since(played, at_s).count();
    let voters = played.lines.iter().rev().skip(later).find_map(|line| match &line.entry {
        Entry::Anchored(anchor) => Some(anchor.voters.iter().filter_map(|(name, _)| name.split('-').next()).collect()),
        _ => None,
    });
    voters.expect("there is an anchor")
}

/// For each stay of a peer: how long it was online, and for how long it had a state to train on.
fn stays_s(played: &Played, peer: &str) -> Vec<(f64, f64)> {
    let (mut stays, mut online_at, mut answered_at) = (Vec::new(), None, None);
    for line in played.lines.iter().filter(|line| is_of(line, peer)) {
        match line.entry {
            Entry::Online => (online_at, answered_at) = (Some(line.t), None),
            Entry::Applied { .. } | Entry::CaughtUp { .. } => answered_at = answered_at.or(Some(line.t)),
            Entry::Offline { .. } => {
                stays.extend(online_at.take().map(|at| (line.t - at, line.t - answered_at.unwrap_or(line.t))));
            }
            _ => {}
        }
    }
    stays
}

/// Four friends leave the server one by one, and the risers join it in the morning. They must train at once. Gives whether
/// they save.
fn early_risers_save(seed: u64, exit: &str, risers: &[&str]) -> bool {
    let evening = ["ada", "ben", "cleo", "dev"];
    let peers = [&[("server", true, true), ("eve", false, false)], &evening.map(|it| (it, true, false))[..]].concat();
    let bedtimes = (0..).zip(evening).map(|(turn, peer)| event(30 + 40 * turn, exit, peer));
    let events = Vec::from_iter(bedtimes.chain(risers.iter().map(|peer| event(240, "join", peer))));
    let played = play(seed, &peers, &events, 340);
    for peer in risers {
        let (online_s, trained_s) = *stays_s(&played, peer).last().expect("it has come");
        println!("{exit}, {peer}: waited {:.1} s of {online_s:.0}", online_s - trained_s);
        assert!(online_s - trained_s < 20.0, "seed {seed}: {peer} waited {:.1} s", online_s - trained_s);
    }
    saves_since(&played, 240)
}

#[test]
fn early_risers_and_a_newcomer_train_beside_the_peer_that_stayed_on_and_save_with_two_of_the_last_voters() {
    // Ada leaves first, so the last voters are the other three. Saving takes two of those.
    let mornings = [
        ("quit", &["ada", "ben", "eve"][..], false),
        ("quit", &["eve", "ada"], false),
        ("kill", &["ada", "ben", "cleo", "eve"], true),
        ("kill", &["eve", "ada"], false),
        ("quit", &["eve", "dev", "ben"], true),
    ];
    for (seed, (exit, risers, saves)) in (1..).zip(mornings) {
        assert_eq!(early_risers_save(seed, exit, risers), saves, "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known issue HANG 2100")]
fn early_risers_save_without_the_last_voters_if_those_have_quit() {
    let saves = early_risers_save(1, "quit", &["ada", "ben", "eve"]) && early_risers_save(2, "quit", &["eve", "ada"]);
    assert!(saves, "known issue HANG 2100: the absent keep their places");
}

const PARTIES: [usize; 4] = [2, 3, 6, 11];

/// The peers and the events of a party that quits together beside the server, after which two newcomers come.
fn party(leavers: usize) -> (Vec<(&'static str, bool, bool)>, Vec<String>) {
    let party = &TWELVE[..leavers];
    let mut peers = vec![("server", true, true), ("newcomer", false, false), ("other", false, false)];
    peers.extend(party.iter().map(|name| (*name, true, false)));
    let mut events = Vec::from_iter(party.iter().map(|peer| event(40, "quit", peer)));
    events.extend([event(100, "join", "newcomer"), event(130, "join", "other")]);
    (peers, events)
}

#[test]
#[should_panic(expected = "known issue HANG 2100")]
fn after_a_party_two_newcomers_train_and_save_beside_the_peer_that_stays_on() {
    for (seed, (peers, events)) in (1..).zip(PARTIES.map(party)) {
        let played = play(seed, &peers, &events, 180);
        let (online_s, trained_s) = stays_s(&played, "newcomer")[0];
        assert!(online_s - trained_s < 20.0 && saves_since(&played, 130), "known issue HANG 2100: seed {seed}");
    }
}

#[test]
fn after_a_party_a_newcomer_trains_beside_the_peer_that_stays_on_and_saves_when_the_party_is_back() {
    for (seed, leavers) in (1..).zip(PARTIES) {
        let (peers, mut events) = party(leavers);
        let night = play(seed, &peers, &events, 180);
        let voters = voters_at(&night, 90);
        assert!(voters.len() == (leavers + 1).min(4) && !saves_since(&night, 50), "seed {seed}: {voters:?}");
        // Among three the steward is not pinned. It needs one of the others, and then signs a warrant.
        let back = voters.iter().filter(|voter| **voter != "server").take(if leavers == 2 { 1 } else { 2 });
        events.extend(back.map(|peer| event(if leavers == 2 { 100 } else { 150 }, "join", peer)));
        let played = play(seed, &peers, &events, 200);
        let (online_s, trained_s) = stays_s(&played, "newcomer")[0];
        assert!(online_s - trained_s < 20.0, "seed {seed}: it waited {:.1} s", online_s - trained_s);
        assert!(saves_since(&played, 150), "seed {seed}: the voters are {:?}", voters_at(&played, 190));
    }
}

/// An hour of the friends' days.
const HOUR_S: u32 = 60;
/// From when to when each friend is online. At most three are at once, and at times nobody is.
const HOURS: [(&str, &[(u32, u32)]); 5] = [
    ("ada", &[(6, 9), (18, 22)]),
    ("ben", &[(8, 13)]),
    ("cleo", &[(14, 20)]),
    ("dev", &[(11, 15), (19, 23)]),
    ("eve", &[(1, 4), (12, 17)]),
];

#[derive(Clone, Copy, Default)]
struct Days {
    server_reboots: bool,
    have_met: bool,
    timer: Option<Intervention>,
    bugs: &'static [&'static str],
}

/// Plays two days, and gives the share of the friends' hours in which they could train, and whether the last evening is saved.
///
/// Those who `have_met` were all online for a moment at the launch.
fn friends_days(seed: u64, exit: &str, Days { server_reboots, have_met, timer, bugs }: Days) -> (f64, bool) {
    // After a reboot three voters wait five minutes for the fourth, which must not be five of their hours.
    let hour_s = if have_met && server_reboots && timer.is_none() { 10 * HOUR_S } else { HOUR_S };
    let peers = [&[("server", true, true)], &HOURS.map(|(name, _)| (name, have_met, false))[..]].concat();
    let goodbyes = (0..).zip(HOURS.iter().rev()).map(|(turn, (peer, _))| event(10 + 10 * turn, exit, peer));
    let mut events = Vec::from_iter(goodbyes.filter(|_| have_met));
    for day in [0, 24] {
        for (peer, (from, until)) in HOURS.iter().flat_map(|(peer, hours)| hours.iter().map(move |it| (peer, it))) {
            events.extend([event((day + from) * hour_s, "join", peer), event((day + until) * hour_s, exit, peer)]);
        }
        let at_s = (day + 5) * hour_s;
        events
            .extend(server_reboots.then(|| format!("{{ at_s = {at_s}, do = 'reboot', class = 'server', for_s = 5 }}")));
    }
    let played = play_with_timer(seed, &peers, &events, 48 * hour_s, timer, bugs);
    // The long hours must hide no later wait. The quorum meets when Cleo comes, and its five minutes begin.
    for (peer, hours) in HOURS.iter().filter(|_| hour_s > HOUR_S) {
        for ((from, _), (online_s, trained_s)) in
            hours.iter().cycle().zip(stays_s(&played, peer).iter().rev().take(2 * hours.len()).rev())
        {
            let most_s = if *peer == "cleo" { 320.0 } else { 20.0 };
            assert!(*from < 14 || online_s - trained_s < most_s, "{peer} waits {} s at {from}", online_s - trained_s);
        }
    }
    let stays = HOURS.iter().flat_map(|(peer, _)| stays_s(&played, peer));
    let (online_s, trained_s) = stays.fold((0.0, 0.0), |sum, stay| (sum.0 + stay.0, sum.1 + stay.1));
    let saves = saves_since(&played, 42 * hour_s);
    println!("{exit}, reboots {server_reboots}: {:.1}% of the hours, saves {saves}", 100.0 * trained_s / online_s);
    (trained_s / online_s, saves)
}

#[test]
fn five_friends_who_quit_at_different_hours_train_beside_a_peer_that_stays_on() {
    let (share, saves) = friends_days(1, "quit", Days::default());
    assert!(share >= 0.9 && saves);
}

#[test]
fn five_friends_who_switch_off_without_a_word_train_beside_a_peer_that_stays_on() {
    for timer in [None, Some(Intervention::Recovery)] {
        let (share, saves) = friends_days(2, "kill", Days { timer, ..Days::default() });
        assert!(share >= 0.9 && saves);
    }
}

/// A steward that has rebooted may be on an old disk. So the first to come wait until two of the last three voters are there.
#[test]
fn five_friends_lose_only_the_morning_and_save_if_the_peer_that_stays_on_reboots_each_night() {
    for (exit, bugs) in [("quit", &["HANG 2100"][..]), ("kill", &[])] {
        let (share, saves) = friends_days(3, exit, Days { server_reboots: true, have_met: true, timer: None, bugs });
        assert!(share >= 0.7 && saves);
    }
}

#[test]
#[should_panic(expected = "known issue HANG 2102")]
fn so_they_do_if_they_have_never_met() {
    let (share, saves) =
        friends_days(3, "quit", Days { server_reboots: true, bugs: &["HANG 2102"], ..Days::default() });
    assert!(share >= 0.7 && saves, "known issue HANG 2102: it seats nobody until it is claimed");
}

#[test]
fn five_friends_train_beside_a_peer_that_reboots_each_night_if_the_organiser_forces_a_recovery() {
    let days = Days { server_reboots: true, timer: Some(Intervention::Recovery), ..Days::default() };
    let (share, saves) = friends_days(3, "quit", days);
    assert!(share >= 0.9 && saves);
}

const TWELVE: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
const MORNING_S: u32 = 200;

/// Twelve peers go off in a random order, each as `night` says for its turn, and six to nine of them return.
fn mornings(bugs: &[&str], night: impl Fn(u32, &str) -> String) {
    for (seed, returning) in (1..).zip([6, 7, 8, 9, 6]) {
        let (mut rng, mut order) = (ChaCha8Rng::seed_from_u64(seed), TWELVE);
        order.shuffle(&mut rng);
        let mut events = Vec::from_iter((0..).zip(order).map(|(turn, peer)| night(turn, peer)));
        order.shuffle(&mut rng);
        let back = &order[..returning];
        events.extend((0..).zip(back).map(|(turn, peer)| event(MORNING_S + 2 * turn, "join", peer)));
        let play_for = |morning_s, timer| {
            play_with_timer(seed, &TWELVE.map(|name| (name, true, true)), &events, MORNING_S + morning_s, timer, bugs)
        };
        let play = |timer| play_for(150, timer);
        let played = play(None);

        let voters = voters_at(&played, MORNING_S);
        let present = voters.iter().filter(|voter| back.contains(voter)).count();
        let quorum = if voters.len() <= 3 { voters.len() } else { voters.len() * 3 / 5 + 1 };
        // Three of four first wait five minutes for the fourth.
        let played = match (present, voters.len()) {
            (3, 4) => &play_for(150 + 300, None),
            _ => &played,
        };
        let last = |peer: &str, is_wanted: fn(&Entry) -> bool| {
            lines_since(played, MORNING_S).filter(|line| is_of(line, peer) && is_wanted(&line.entry)).last()
        };
        let trains = back.iter().all(|peer| last(peer, |it| matches!(it, Entry::Applied { .. })).is_some());
        let (saves, of) = (saves_since(played, MORNING_S), voters.len());
        println!("{returning} return, {present} of {of} voters {voters:?}: trains {trains}, saves {saves}");

        // A short list with the founder in it needs the founder.
        let lacks_steward = of <= 7 && voters.contains(&TWELVE[0]) && !back.contains(&TWELVE[0]);
        assert!(trains && saves || present < quorum, "seed {seed}: they could save");
        for peer in back.iter().filter(|_| !trains) {
            let wait = last(peer, |it| matches!(it, Entry::Waiting { .. })).map(|line| &line.entry);
            let is_named = matches!(wait, Some(Entry::Waiting { wait: Some(Wait::Quorum | Wait::State) }));
            assert!(is_named, "seed {seed}: {peer} gives its wait as {wait:?}");
        }
        if !saves {
            // It takes `--force` if those who are away could train by themselves, or those who are there have none to spare.
            let is_forced = present < quorum - 1 || present <= of - quorum + 1;
            let timer = if is_forced { Intervention::Recovery } else { Intervention::Warrant };
            let played = play(Some(timer));
            assert!(saves_since(&played, MORNING_S) || present <= of - quorum || lacks_steward, "seed {seed}");
            let has_order =
                played.lines.iter().any(|line| line.peer.is_none() && matches!(line.entry, Entry::Anchored(_)));
            assert!(!has_order || present <= of - quorum || lacks_steward, "seed {seed}: a warrant would have done");
            println!("with a timer: saves {}", saves_since(&played, MORNING_S));
        }
    }
}

#[test]
fn twelve_peers_quit_together_and_some_return() {
    mornings(&["HANG 2100"], |_, peer| event(40, "quit", peer));
}

#[test]
fn twelve_peers_quit_one_by_one_and_some_return() {
    mornings(&["HANG 2100"], |turn, peer| event(40 + 10 * turn, "quit", peer));
}

#[test]
fn half_of_twelve_peers_are_killed_as_the_rest_quit_and_some_return() {
    mornings(&["HANG 2100", "HANG 2104"], |turn, peer| event(40, if turn % 2 == 0 { "kill" } else { "quit" }, peer));
}

/// Four voters miss what the others save. With a fifth, on a disk as old as theirs, they would meet every quorum.
#[test]
fn voters_who_meet_every_quorum_only_with_one_old_disk_tell_no_epoch() {
    let (stale, old, sound) = (&TWELVE[8..], TWELVE[7], &TWELVE[..7]);
    let mut events = Vec::from_iter(stale.iter().flat_map(|peer| [event(40, "kill", peer), event(100, "join", peer)]));
    events.extend(sound.iter().map(|peer| event(90, "kill", peer)));
    events.push(format!("{{ at_s = 90, do = 'restore', class = '{old}', age_s = 55, for_s = 10 }}"));
    let played = play(1, &TWELVE.map(|name| (name, true, true)), &events, 250);
    assert!(saves_since(&played, 50));
    let is_answer = |line: &&Line| matches!(line.entry, Entry::Applied { .. } | Entry::CaughtUp { .. });
    assert_eq!(lines_since(&played, 95).find(is_answer), None);
}

/// Thirteen who are away could have been given a warrant.
#[test]
fn twenty_restarted_voters_of_a_large_swarm_let_everybody_train_and_nineteen_do_not() {
    for (back, trains) in [(20, true), (19, false)] {
        let link = "samples_per_s = 6, up_mbit = 50, latency_ms = 10";
        let text = format!(
            "seed = 1
            duration_s = 200
            run = {{ target_samples = 1200, padding_mb = 0.1, checkpoint_every = 2 }}
            class = [{{ name = 'open', count = 4, {link} }},
                     {{ name = 'home', count = 28, reachable = false, {link} }},
                     {{ name = 'later', count = 0, spare = 60, {link} }}]
            event = [{{ at_s = 20, do = 'join', class = 'later', count = 60 }},
                     {{ at_s = 50, do = 'kill', class = 'home', count = {} }},
                     {{ at_s = 50.01, do = 'kill', share = 1.0, for_s = 10 }}]",
            32 - back
        );
        let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default());
        let bugs = if trains { &[][..] } else { &["HANG 2104"] };
        assert!(played.halt.is_none() && played.report.passed_but_for(bugs), "{}", played.report);
        let applying = lines_since(&played, 60).filter(|line| matches!(line.entry, Entry::Applied { .. }));
        let count = HashSet::<_>::from_iter(applying.map(|line| &line.peer)).len();
        assert_eq!(count, if trains { 60 + back } else { 0 });
        assert_eq!(saves_since(&played, 60), trains);
    }
}

#[test]
fn a_peer_that_fetches_a_large_state_from_a_slow_uplink_says_so() {
    let text = "seed = 1
        duration_s = 700
        run = { target_samples = 300, padding_mb = 100, codec = 'int8', checkpoint_every = 2 }
        class = [{ name = 'server', count = 1, samples_per_s = 6, up_mbit = 10 },
                 { name = 'ada', count = 0, spare = 1, samples_per_s = 6, down_mbit = 10 }]
        event = [{ at_s = 300, do = 'join', class = 'ada' }]";
    let played = sim::play(&Scenario::parse(text, &[]).unwrap(), &Options::default());
    let at_s =
        |is_it: fn(&Entry) -> bool| played.lines.iter().find(|it| is_of(it, "ada") && is_it(&it.entry)).unwrap().t;
    let came_s = at_s(|it| *it == Entry::Online);
    assert!(at_s(|it| *it == Entry::Waiting { wait: Some(Wait::Download) }) - came_s < 25.0);
    assert!(at_s(|it| matches!(it, Entry::CaughtUp { .. })) - came_s > 60.0);
}

/// Whether the steward is pinned after so many friends have switched off, one every `gap_s`, in a long epoch.
fn ends_pinned(friends: u32, gap_s: u32, seed: u32) -> bool {
    let (target, from_s) = (256 * friends, 100 + 7 * seed);
    let (until_s, end_s) = (from_s + (friends - 1) * gap_s + 1, from_s + friends * gap_s + 30);
    let link = "up_mbit = 35, down_mbit = 300, latency_ms = 25, reachable = false";
    let text = format!(
        "seed = {seed}
        duration_s = {end_s}
        class = [{{ name = 'first', count = 1, samples_per_s = 0.001, up_mbit = 300, latency_ms = 10 }},
                 {{ name = 'friend', count = {friends}, samples_per_s = 6, {link} }}]
        event = [{{ at_s = {from_s}, do = 'kill', class = 'friend', every_s = {gap_s}, until_s = {until_s} }}]
        [run]
        target_samples = {target}
        padding_mb = 1600
        padding_width = 1024
        padding_optimizer = 'muon'
        codec = 'trellis'
        checkpoint_every = 2"
    );
    let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default());
    assert!(played.halt.is_none() && played.report.passed(), "{}", played.report);
    let voters = voters_at(&played, end_s);
    voters.len() == 4 && voters.contains(&"first")
}

#[test]
fn friends_who_switch_off_soon_after_one_another_in_a_long_epoch_leave_the_steward_pinned() {
    let of_five = [10, 20, 40].into_iter().flat_map(|gap_s| (1..=8).map(move |seed| (5, gap_s, seed)));
    Vec::from_iter(of_five.chain([(12, 20, 1), (12, 20, 2)])).into_par_iter().for_each(|(friends, gap_s, seed)| {
        assert!(ends_pinned(friends, gap_s, seed), "{friends} friends, {gap_s} s apart, seed {seed}");
    });
}

/// One evening in eight does not, so this plays until it finds one.
#[test]
#[should_panic(expected = "known issue HANG 4")]
fn so_do_twelve_on_any_seed() {
    for (gap_s, seed) in (1..=30).flat_map(|seed| [(10, seed), (20, seed)]) {
        assert!(ends_pinned(12, gap_s, seed), "known issue HANG 4: {gap_s} s apart, seed {seed}");
    }
}

/// The one who stayed up has 35 Mbit/s. The updates of its evening take a minute and a half, and a state takes six.
#[test]
fn a_friend_who_left_early_replays_the_evening_and_downloads_no_state() {
    let text = "duration_s = 760
        rendezvous = true
        class = [{ name = 'early', count = 1, samples_per_s = 6, up_mbit = 300, latency_ms = 10 },
                 { name = 'late', count = 1, samples_per_s = 6, up_mbit = 35, down_mbit = 300, latency_ms = 25 },
                 { name = 'others', count = 3, samples_per_s = 6, up_mbit = 300, latency_ms = 10 }]
        event = [{ at_s = 30, do = 'kill', class = 'early', for_s = 520 },
                 { at_s = 500, do = 'kill', class = 'others', share = 1.0 },
                 { at_s = 500, do = 'kill', class = 'late', for_s = 100 }]
        [run]
        target_samples = 600
        padding_mb = 1600
        padding_width = 1024
        padding_optimizer = 'muon'
        codec = 'trellis'
        checkpoint_every = 2";
    for seed in 1..=3 {
        let played = sim::play(&Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap(), &Options::default());
        assert!(played.halt.is_none() && played.report.passed(), "seed {seed}: {}", played.report);
        let (saved, _) = crate::known_issues::saved(&played, 500.0);
        let own = played.lines.iter().filter(|line| line.peer.as_deref() == Some("early-0"));
        let (mut is_behind, mut has_saved) = (true, false);
        for line in own {
            match line.entry {
                Entry::Doing { activity: Activity::CatchingUp, on } => is_behind = on,
                Entry::Stored { epoch, .. } => has_saved |= epoch == saved,
                _ => {}
            }
        }
        assert!(!is_behind && has_saved, "seed {seed}: behind {is_behind}, has the saved checkpoint {has_saved}");
    }
}
