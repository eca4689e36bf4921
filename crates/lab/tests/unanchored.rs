//! A swarm with no quorum trains until it may not, and is then still whole.

use swarmstep_lab::record::{Entry, History, Line, Wait};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options};

/// Two of three voters are away while the third closes 65,536 epochs. A newcomer arrives, and then they return.
#[test]
fn a_swarm_stops_at_the_limit_says_so_takes_newcomers_and_goes_on_when_its_voters_return() {
    let text = "
        seed = 1
        duration_s = 19300
        run = { target_samples = 4, padding_mb = 0.001, checkpoint_every = 1000, steward = false }
        class = [{ name = 'trainer', count = 1, samples_per_s = 400, up_mbit = 50, latency_ms = 1 },
                 { name = 'voter', count = 2, samples_per_s = 0.001, up_mbit = 50, latency_ms = 1 },
                 { name = 'newcomer', count = 0, spare = 1, samples_per_s = 400, up_mbit = 50, latency_ms = 1 }]
        event = [{ at_s = 40, do = 'quit', class = 'voter', share = 1.0, for_s = 19160 },
                 { at_s = 19100, do = 'join', class = 'newcomer' }]";
    let played = sim::play(&Scenario::parse(text, &[]).unwrap(), &Options::default());
    let (lines, history) = (&played.lines, History::of(&played.lines));
    let told = |class: &str, before_s: f64| {
        let answer = |line: &Line| match line.entry {
            Entry::Applied { seal, backed, .. } | Entry::CaughtUp { seal, backed, .. } => Some((seal, backed)),
            _ => None,
        };
        let own =
            lines.iter().filter(|line| line.t < before_s && line.peer.as_ref().is_some_and(|it| it.starts_with(class)));
        own.rev().find_map(answer)
    };
    assert_eq!(told("newcomer", 19_200.0), None, "the other two voters may be saving under a warrant");
    let told = |class, before_s| told(class, before_s).unwrap();
    let (head, (stop, _)) = (history.anchors(f64::MIN..=100.0).last().unwrap().1.head, told("trainer", 19_200.0));
    assert_eq!(history.closed(stop) - history.closed(head), 65_536);
    assert_eq!(told("trainer", 19_100.0).0, stop);
    let newcomer = || lines.iter().filter(|line| line.t < 19_200.0 && line.peer.as_deref() == Some("newcomer-0"));
    // Only a peer that has caught up with a running round says so.
    assert!(newcomer().any(|line| line.entry == Entry::Waiting { wait: Some(Wait::Seat) }));
    let last_wait = newcomer().map(|line| &line.entry).rfind(|entry| matches!(entry, Entry::Waiting { .. }));
    assert_eq!(last_wait, Some(&Entry::Waiting { wait: Some(Wait::Quorum) }));
    let waits = lines.iter().filter(|line| line.entry == Entry::Waiting { wait: Some(Wait::Unanchored) });
    assert_eq!(waits.filter(|line| line.t < 19_200.0).count(), 1, "the trainer says so once");
    for class in ["trainer", "voter", "newcomer"] {
        let (last, is_backed) = told(class, 19_260.0);
        assert!(is_backed && last != stop && history.descends(last, stop), "{class}");
    }
    // The newcomer waits for voters who have quit in good order.
    assert!(played.report.passed_but_for(&["HANG 2100"]), "{}", played.report);
}
