//! Peers that know no live address, in runs that use the public DHT.

use std::collections::{HashMap, HashSet};

use swarmstep_lab::check::Excuse;
use swarmstep_lab::record::Entry;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options};

use crate::known_issues::{RUN, class};

/// So many peers tell one and the same seal within a minute of `at_s`, and no promise is broken.
fn assert_found(classes: &[String], events: &str, at_s: f64, peers: usize) {
    for seed in 1..=3 {
        let (classes, duration_s) = (classes.join(", "), at_s + 100.0);
        let text = format!(
            "seed = {seed}\nduration_s = {duration_s}\nrendezvous = true\nrun = {{ {RUN} }}\nclass = [{classes}]\nevent = [{events}]"
        );
        let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default());
        let report = &played.report;
        assert!(played.halt.is_none() && report.events_missed.is_empty(), "{report}");
        // Those behind a cut cannot reach the DHT, and are rightly excused while it lasts.
        let has_cut = events.contains("partition");
        let is_excused =
            report.excuses.iter().any(|it| matches!(it.excuse, Excuse::NoAddress | Excuse::NewcomerShutOut));
        assert!(report.violations.is_empty() && (has_cut || !is_excused), "seed {seed}: {report}");
        let mut tellers: HashMap<_, HashSet<_>> = HashMap::new();
        // What was under way at `at_s` has ended within seconds.
        for line in played.lines.iter().filter(|line| (at_s + 10.0..at_s + 60.0).contains(&line.t)) {
            if let Entry::Applied { seal, .. } | Entry::CaughtUp { seal, .. } = line.entry {
                tellers.entry(seal).or_default().insert(&line.peer);
            }
        }
        assert_eq!(tellers.values().map(HashSet::len).max(), Some(peers), "seed {seed}");
    }
}

#[test]
fn newcomers_get_in_after_the_peers_that_their_invitation_names_have_gone() {
    let classes = [class("named", 1, 0), class("member", 0, 6), class("new", 0, 3)];
    let events = "{ at_s = 10, do = 'join', class = 'member', count = 6 },
                  { at_s = 100, do = 'quit', class = 'named' },
                  { at_s = 120, do = 'join', class = 'new', count = 3 }";
    assert_found(&classes, events, 120.0, 9);
}

#[test]
fn a_swarm_that_is_mostly_behind_nats_meets_again_after_everybody_has_moved_at_once() {
    let classes = [class("open", 2, 0), class("hidden", 12, 0).replace(" }", ", reachable = false }")];
    assert_found(&classes, "{ at_s = 40, do = 'readdress', share = 1.0 }", 40.0, 14);
}

#[test]
fn islands_merge_though_everybody_has_moved_while_they_were_apart() {
    let events = "{ at_s = 30, do = 'partition', count = 3, for_s = 150 },
                  { at_s = 60, do = 'readdress', share = 1.0 }";
    assert_found(&[class("peer", 10, 0)], events, 180.0, 10);
}
