//! Scenarios and records that have been damaged are refused with a reason, or read as something that can be written.

use std::sync::LazyLock;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use swarmstep_lab::record::{self, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim;

const SCENARIOS: [&str; 2] =
    [include_str!("../../../scenarios/demo.toml"), include_str!("../../../scenarios/rough-day.toml")];
const SPLINTERS: &[&str] = &["", "-", "0", "9", "e400", "99999999999999999999", "nan", "\"", "[", "{", "\n", "é", "."];

static LINES: LazyLock<Vec<Line>> = LazyLock::new(|| {
    sim::play(&Scenario::parse(SCENARIOS[0], &["run.staleness=0".into()]).unwrap(), &sim::Options::default()).lines
});

fn blows() -> impl Strategy<Value = Vec<(Index, &'static str)>> {
    vec((any::<Index>(), select(SPLINTERS)), 1..4)
}

fn mangle(text: &str, blows: &[(Index, &str)]) -> String {
    let mut pieces: Vec<&str> = text.split_inclusive(|_| true).collect();
    blows.iter().for_each(|(place, splinter)| *place.get_mut(&mut pieces) = splinter);
    pieces.concat()
}

proptest! {
    #[test]
    fn a_mangled_scenario_is_refused_or_survives_a_round_trip(text in select(&SCENARIOS[..]), blows in blows()) {
        match Scenario::parse(&mangle(text, &blows), &[]) {
            Ok(scenario) => prop_assert_eq!(Scenario::parse(&scenario.to_toml(), &[]).unwrap(), scenario),
            Err(error) => prop_assert!(!error.to_string().is_empty()),
        }
    }

    #[test]
    fn a_mangled_line_is_refused_or_can_be_written_again(line: Index, blows in blows()) {
        match record::read(mangle(&line.get(&LINES).to_json(), &blows).as_bytes()) {
            Ok(lines) => prop_assert!(lines.iter().all(|line| Line::from_json(&line.to_json()).is_ok())),
            Err(error) => prop_assert!(error.to_string().starts_with("line ")),
        }
    }
}
