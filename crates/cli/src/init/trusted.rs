//! What `init` says of an open run's trusted machines.

use std::io::{self, Write};

use swarmstep_organiser::{Volunteers, trusted_machines};
use swarmstep_protocol::Charter;

/// For an organiser who has not said how many will train.
const SOME_SIZES: [u64; 2] = [100, 1000];

pub(super) fn advise(out: &mut impl Write, charter: &Charter, volunteers: &Volunteers) -> io::Result<()> {
    if !charter.is_open() {
        return Ok(());
    }
    writeln!(out, "\nThis run takes strangers, so trusted machines sum every gradient. Keep online, and dialable:")?;
    for trainers in volunteers.trainers.map_or(SOME_SIZES.into(), |trainers| vec![trainers]) {
        let machines = trusted_machines(charter, volunteers, trainers);
        writeln!(out, "  {machines} trusted machines on fibre (300 Mbit/s up, 500 down) for {trainers} trainers")?;
    }
    writeln!(out, "With half as many, the pace can fall by a third or more. Some of them must train.")?;
    writeln!(
        out,
        "Invite their owners with `invite NAME --trusted`, and strangers with `invite --stock` (docs/strangers.md)."
    )
}

#[cfg(test)]
mod tests {
    use swarmstep_lab::scenario::Scenario;
    use swarmstep_lab::standin::StandIn;
    use swarmstep_protocol::PeerKey;

    use super::*;

    fn said(is_open: bool, trainers: Option<u64>, samples_per_s: Option<f64>) -> String {
        let text = include_str!("../../../../scenarios/lexicon-400m.toml");
        let sets = [format!("run.open={is_open}"), "class.fibre.trusted=true".into(), "run.target_samples=8192".into()];
        let scenario = Scenario::parse(text, &sets).unwrap();
        let (charter, mut out) = (StandIn::of(&scenario).charter(&scenario.run, &[], PeerKey([0; 32])), Vec::new());
        advise(&mut out, &charter, &Volunteers { trainers, samples_per_s, ..Volunteers::default() }).unwrap();
        String::from_utf8(out).unwrap()
    }

    fn machines(trainers: u64, samples_per_s: f64) -> u64 {
        let said = said(true, Some(trainers), Some(samples_per_s));
        said.split_whitespace().find_map(|word| word.parse().ok()).expect("it names a number")
    }

    /// In the simulator 20 are too few for these 200 trainers, and 50 are enough.
    #[test]
    fn an_open_run_of_400m_parameters_needs_about_a_fifth_trusted_and_fewer_if_it_is_slow() {
        assert!((30..=50).contains(&machines(200, 545.0)), "{}", machines(200, 545.0));
        assert!(machines(200, 100.0) < 12 && machines(5, 10.0) == 4);
        assert!(said(true, None, None).contains("for 1000 trainers") && said(false, None, None).is_empty());
    }
}
