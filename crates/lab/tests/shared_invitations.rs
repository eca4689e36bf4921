//! Saving goes on as machines come and go, where some of them share an invitation.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_lab::record::Entry;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options, Played};

const STEP_S: usize = 30;

/// What happens at one moment, and to which machines.
type Step = (&'static str, Vec<usize>);

/// Each machine has the invitation of the one that `invitations` names, and the first `online` are there at the launch.
/// After the last step there is time for two more.
fn play(seed: u64, invitations: &[usize], online: usize, steps: &[Step]) -> Played {
    let classes = (0..invitations.len()).map(|index| {
        let (count, spare) = (usize::from(index < online), usize::from(index >= online));
        let link = "samples_per_s = 6, up_mbit = 50, latency_ms = 10";
        format!("{{ name = 'm{index}', count = {count}, spare = {spare}, {link} }}")
    });
    let events = steps.iter().zip(1..).flat_map(|((deed, machines), turn)| {
        let deed = if *deed == "restart" { "'quit', for_s = 6".into() } else { format!("'{deed}'") };
        machines.iter().map(move |index| format!("{{ at_s = {}, do = {deed}, class = 'm{index}' }}", turn * STEP_S))
    });
    let text = format!(
        "seed = {seed}
        duration_s = {}
        run = {{ target_samples = 60, padding_mb = 0.1, checkpoint_every = 2 }}
        class = [{}]
        event = [{}]",
        (steps.len() + 3) * STEP_S,
        Vec::from_iter(classes).join(", "),
        Vec::from_iter(events).join(", ")
    );
    let options = Options { invitations: invitations.to_vec(), ..Options::default() };
    let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &options);
    assert!(played.halt.is_none() && played.report.events_missed.is_empty(), "seed {seed}: {}", played.report);
    played
}

/// The machines that vote when the step of this number comes. The first is 1.
fn voters(played: &Played, turn: usize) -> BTreeSet<String> {
    let before = played.lines.iter().filter(|line| line.t < (turn * STEP_S) as f64);
    let mut anchors = before.filter_map(|line| match &line.entry {
        Entry::Anchored(anchor) => Some(anchor.voters.iter().map(|(name, _)| name.to_string()).collect()),
        _ => None,
    });
    anchors.next_back().expect("there is an anchor")
}

fn saves_after(played: &Played, turn: usize) -> bool {
    played.lines.iter().any(|line| line.t > (turn * STEP_S) as f64 && matches!(line.entry, Entry::Saved { .. }))
}

fn assert_saves(seed: u64, invitations: &[usize], online: usize, steps: &[Step]) -> Played {
    let (played, end) = (play(seed, invitations, online, steps), steps.len() + 1);
    let story = format!("seed {seed}, {invitations:?}, {steps:?}: the voters are {:?}", voters(&played, end));
    assert!(saves_after(&played, end) && played.report.violations.is_empty(), "{story}\n{}", played.report);
    played
}

#[test]
fn three_machines_of_one_invitation_go_on_saving_when_the_other_two_invitations_have_quit() {
    assert_saves(1, &[0, 1, 2, 2, 2], 5, &[("quit", vec![1]), ("quit", vec![0])]);
}

#[test]
fn machines_of_one_invitation_replace_each_other_when_the_other_two_invitations_have_quit() {
    let turnover = (2..5).flat_map(|old| [("join", vec![old + 6]), ("kill", vec![old])]);
    let steps = Vec::from_iter([("quit", vec![1]), ("quit", vec![0])].into_iter().chain(turnover));
    assert_saves(1, &[0, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2], 8, &steps);
}

#[test]
fn invitations_that_have_gone_do_not_make_a_newcomer_the_fourth() {
    let invitations = [0, 1, 2, 2, 2, 2, 2, 2, 8];
    let restart = [("quit", vec![1]), ("quit", vec![0]), ("join", vec![8]), ("restart", vec![6, 7])];
    assert_saves(1, &invitations, 8, &restart);
    assert_saves(1, &invitations, 8, &[("quit", vec![1]), ("join", vec![8]), ("quit", vec![8])]);
}

#[test]
fn once_four_invitations_have_met_one_of_them_gains_no_votes_when_the_others_leave() {
    let mut steps = vec![("join", vec![8]), ("quit", vec![8]), ("restart", vec![0, 1])];
    // The two that have restarted wait five minutes for the one that has quit.
    steps.resize(steps.len() + 300 / STEP_S, ("rest", Vec::new()));
    let played = assert_saves(1, &[0, 1, 2, 2, 2, 2, 2, 2, 8], 8, &steps);
    for line in played.lines.iter().filter(|line| line.t > 2.0 * STEP_S as f64) {
        let Entry::Anchored(anchor) = &line.entry else { continue };
        let shares = |name: &str| !["m0-0", "m1-0", "m8-0"].contains(&name);
        assert_eq!(anchor.voters.iter().filter(|(name, _)| shares(name)).count(), 1, "{anchor:?}");
    }
}

/// Four invitations have met, and two of them stay, with seven machines. The steward is machine 0.
fn assert_two_invitations_save_without(leaver: usize) {
    let steps = [("join", vec![8]), ("quit", vec![8]), ("quit", vec![leaver])];
    let played = play(1, &[0, 1, 2, 2, 2, 2, 2, 2, 8], 8, &steps);
    assert!(saves_after(&played, 4), "known issue HANG 24: each of the two has one vote, and it takes three");
}

#[test]
#[should_panic(expected = "known issue HANG 24")]
fn saving_goes_on_when_four_invitations_have_met_and_two_stay_with_seven_machines() {
    assert_two_invitations_save_without(1);
}

#[test]
#[should_panic(expected = "known issue HANG 24")]
fn and_if_the_steward_is_not_one_of_the_two() {
    assert_two_invitations_save_without(0);
}

/// The first four of these machines are online, and the invitations name them. One of those always stays, and so do
/// three that may have a place: any three machines, or three invitations once four have met.
fn random_steps(rng: &mut ChaCha8Rng, invitations: &[usize]) -> (Vec<Step>, Vec<usize>) {
    let distinct = |machines: &[usize]| BTreeSet::from_iter(machines.iter().map(|&it| invitations[it])).len();
    let (mut online, mut steps, mut have_met) = (vec![0, 1, 2, 3], Vec::new(), false);
    while steps.len() < 16 {
        have_met |= distinct(&online) >= 4;
        let places = |machines: &[usize]| if have_met { distinct(machines) } else { machines.len() };
        let machine = rng.random_range(0..invitations.len());
        if !online.contains(&machine) {
            // The first two seldom come back.
            if machine < 2 && rng.random_bool(0.8) {
                continue;
            }
            online.push(machine);
            steps.push(("join", vec![machine]));
            continue;
        }
        let deed = *["quit", "quit", "kill", "restart"].choose(rng).unwrap();
        let with_it = online.choose(rng).filter(|_| deed != "kill" && rng.random_bool(0.4));
        let going = Vec::from_iter(BTreeSet::from_iter([machine].into_iter().chain(with_it.copied())));
        let rest = Vec::from_iter(online.iter().copied().filter(|it| !going.contains(it)));
        // One that is killed hands nothing over, so the others must be a quorum as they are.
        let are_enough = deed == "restart" || places(&rest) >= 3 && (deed != "kill" || places(&online) >= 4);
        if are_enough && rest.iter().any(|&it| it < 4) {
            online = if deed == "restart" { online } else { rest };
            steps.push((deed, going));
        }
    }
    (steps, online)
}

fn come_and_go(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // Half of the machines or more are one volunteer's. There are three to five invitations.
        let invitations =
            [0, 1, 2, 2, 2, 2, *[1, 2, 2, 6].choose(&mut rng).unwrap(), *[2, 7].choose(&mut rng).unwrap()];
        let (mut steps, online) = random_steps(&mut rng, &invitations);
        // When they have had time to save, all are switched off together.
        let last = steps.len();
        steps.extend([("", vec![]), ("", vec![]), ("quit", online)]);
        let played = play(seed, &invitations, 4, &steps);
        let (before, after) = (voters(&played, last + 3), voters(&played, last + 5));
        let story = format!("seed {seed}, {invitations:?}, {steps:?}: the voters are {before:?}");
        assert!(saves_after(&played, last + 1) && played.report.violations.is_empty(), "{story}\n{}", played.report);
        assert_eq!(before, after, "{story}");
    }
}

#[test]
fn saving_outlasts_random_joins_quits_and_restarts_and_switching_off_changes_no_voter() {
    come_and_go(0..12);
}

#[test]
#[ignore = "takes minutes"]
fn saving_outlasts_many_more_random_joins_quits_and_restarts() {
    come_and_go(12..300);
}

#[test]
fn once_four_invitations_have_voted_the_evening_gives_none_of_them_a_second_place() {
    let night = [("quit", vec![4]), ("quit", vec![5]), ("", vec![]), ("kill", vec![1, 2, 3]), ("join", vec![4, 5])];
    for seed in 1..=3 {
        let played = assert_saves(seed, &[0, 1, 1, 1, 4, 5], 6, &night);
        let (before, after) = (voters(&played, 1), voters(&played, 4));
        assert!(before.len() == 4 && before == after, "seed {seed}: {after:?}");
    }
}

#[test]
fn the_steward_gets_its_place_back_from_another_machine_of_its_invitation() {
    for seed in 1..=3 {
        let played = play(seed, &[0, 0, 2, 3, 4], 5, &[("kill", vec![0]), ("restart", vec![4]), ("join", vec![0])]);
        let has_steward = |turn| voters(&played, turn).iter().any(|name| name.starts_with("m0"));
        assert_eq!([has_steward(3), has_steward(6)], [false, true], "seed {seed}");
    }
}
