//! Each attack does its harm in a run that trusts everybody, and none as a stranger's in an open run.

use swarmstep_lab::report::Report;
use swarmstep_lab::scenario::{Attack, Scenario};
use swarmstep_lab::sim::{self, Options};

/// A short form of scenarios/bad-company.toml. An epoch takes 7 s.
const SWARM: &str = "
    seed = 1
    duration_s = 200
    run = { target_samples = 1200, padding_mb = 1, checkpoint_every = 3 }
    class = [
      { name = 'known', trusted = true, count = 10, samples_per_s = 6, speed_spread = 0.3, up_mbit = 35, down_mbit = 300, latency_ms = 20 },
      { name = 'nat', count = 18, samples_per_s = 6, speed_spread = 0.3, up_mbit = 35, down_mbit = 300, latency_ms = 20, reachable = false },
      { name = 'rogue', count = 2, samples_per_s = 6, up_mbit = 300, down_mbit = 500, latency_ms = 10 },
    ]";

/// What happens to the two rogues, and what else that needs to be dangerous.
fn scenario(deed: &str, how: Attack, is_open: bool, seed: u64) -> Scenario {
    let (also, set) = match how {
        // While a quorum is in touch, no run follows a forgery.
        Attack::ForgeSeal => (
            "{ at_s = 40, do = 'kill', share = 0.6, for_s = 60, class = 'known' }, { at_s = 40, do = 'kill', share = 0.6, for_s = 60, class = 'nat' }",
            &[][..],
        ),
        // The fewer the owners, the more each takes.
        Attack::Hoard => ("", &["class.known.count=5", "class.rogue.reachable=false"][..]),
        _ => ("", &[][..]),
    };
    let text = format!("{SWARM}\nevent = [{{ at_s = 20, class = 'rogue', count = 2, {deed} }}, {also}]");
    let overrides = set.iter().map(|it| it.to_string()).chain([format!("run.open={is_open}"), format!("seed={seed}")]);
    Scenario::parse(&text, &Vec::from_iter(overrides)).unwrap()
}

/// The reports of a run with the attack, and of one whose rogues just leave. What `garble` does is left to chance, so it is
/// held to its line on several seeds.
fn plays(how: Attack, is_open: bool) -> impl Iterator<Item = [Report; 2]> {
    (1..=if how == Attack::Garble { 6 } else { 1 }).map(move |seed| {
        [format!("do = 'attack', how = '{how}'"), "do = 'kill'".into()]
            .map(|deed| sim::play(&scenario(&deed, how, is_open, seed), &Options::default()).report)
    })
}

#[derive(Clone, Copy)]
enum Harm {
    /// A violation has one of these in its evidence.
    Breaks(&'static [&'static str]),
    /// A fifth of the rate is lost.
    Slows,
    /// See `is_held_up`.
    HoldsUp,
}

/// Whether some epoch takes a quarter longer than the longest without the attack, or twice as long as the usual one.
fn is_held_up(attacked: &Report, honest: &Report) -> bool {
    attacked.epoch_s.max > f64::min(1.25 * honest.epoch_s.max, 2.0 * honest.epoch_s.p50)
}

fn harms_a_closed_run(harm: Harm, [attacked, honest]: [Report; 2]) {
    assert!(honest.passed() && honest.attacks.is_none(), "{honest}");
    assert!(attacked.crashed.is_empty() && attacked.events_missed.is_empty(), "{attacked}");
    let is_done = match harm {
        Harm::Breaks(words) => {
            attacked.violations.iter().any(|it| words.iter().any(|words| it.evidence.contains(words)))
        }
        Harm::Slows => attacked.epochs_per_hour < 0.8 * honest.epochs_per_hour,
        Harm::HoldsUp => is_held_up(&attacked, &honest),
    };
    assert!(is_done, "{attacked}\n{honest}");
}

fn spares_an_open_run(how: Attack, [attacked, honest]: [Report; 2]) {
    assert!(honest.passed(), "{honest}");
    assert!(attacked.passed() && attacked.attacks.is_some() && attacked.checkpoints_saved >= 3, "{attacked}");
    assert!(attacked.epochs_per_hour >= 0.9 * honest.epochs_per_hour, "{attacked}\n{honest}");
    assert!(how != Attack::Garble || !is_held_up(&attacked, &honest), "{attacked}\n{honest}");
}

macro_rules! attacks {
    ($($name:ident: $how:ident, $harm:expr;)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn harms_a_run_that_trusts_everybody() {
                plays(Attack::$how, false).for_each(|reports| harms_a_closed_run($harm, reports));
            }

            #[test]
            fn does_no_harm_as_a_strangers() {
                plays(Attack::$how, true).for_each(|reports| spares_an_open_run(Attack::$how, reports));
            }
        }
    )*};
}

attacks! {
    noise: Noise, Harm::Breaks(&["stepped with a lie"]);
    flip: Flip, Harm::Breaks(&["stepped with a lie"]);
    inflate: Inflate, Harm::Breaks(&["stepped with a lie"]);
    forge_part: ForgePart, Harm::Breaks(&["stepped with a lie"]);
    wrong_sum: WrongSum, Harm::Breaks(&["out of place"]);
    stall: Stall, Harm::Slows;
    forge_seal: ForgeSeal, Harm::Breaks(&["came from nowhere", "does not name", "out of place"]);
    sybil: Sybil, Harm::Slows;
    usurp: Usurp, Harm::Slows;
    dawdle: Dawdle, Harm::Slows;
    slander: Slander, Harm::Breaks(&["nothing has been saved"]);
    leech: Leech, Harm::Slows;
    hoard: Hoard, Harm::Breaks(&["kept the bytes of"]);
    ambush: Ambush, Harm::Slows;
    garble: Garble, Harm::HoldsUp;
}

#[test]
fn an_attacker_is_drawn_for_no_second_attack_and_is_honest_again_when_its_time_is_up() {
    let text = format!(
        "{SWARM}\nevent = [{{ at_s = 5, do = 'attack', how = 'sybil', class = 'rogue', for_s = 20 }},
                           {{ at_s = 6, do = 'attack', how = 'wrong_sum', class = 'rogue', count = 2, for_s = 20 }}]"
    );
    let scenario = Scenario::parse(&text, &["run.open=true".into(), "duration_s=120".into()]).unwrap();
    let report = sim::play(&scenario, &Options::default()).report;
    let attackers = report.attacks.as_ref().map(|it| Vec::from_iter(it.attackers.iter().map(|it| it.how)));
    assert_eq!(attackers, Some([vec![Attack::Sybil; 21], vec![Attack::WrongSum]].concat()));
    let late = report.closed_at_s.iter().filter(|at_s| **at_s > 60.0).count();
    assert!(report.passed() && late >= 8, "{report}");
}
