//! Epochs that the planner schedules: short ones on uneven links, and long ones that newcomers keep joining.

use swarmstep_lab::report::Report;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{Options, play};

/// At this size cable needs about 1.5 s for the coarsest format and 7 s for the usual one, and mobile 10 s for the coarsest.
fn homes(target_samples: u64, duration_s: u64, events: &str) -> Report {
    let text = format!(
        "seed = 1
        duration_s = {duration_s}
        run = {{ target_samples = {target_samples}, padding_mb = 800, padding_width = 1024, padding_optimizer = 'muon', \
                 codec = 'factored', checkpoint_every = 10 }}
        class = [{{ name = 'fibre', count = 8, spare = 8, samples_per_s = 8, up_mbit = 300, down_mbit = 500, latency_ms = 10 }},
                 {{ name = 'cable', count = 12, samples_per_s = 8, up_mbit = 35, down_mbit = 300, latency_ms = 25 }},
                 {{ name = 'mobile', count = 2, samples_per_s = 8, up_mbit = 5, down_mbit = 60, latency_ms = 50 }}]
        event = [{events}]"
    );
    let report = play(&Scenario::parse(&text, &[]).unwrap(), &Options::default()).report;
    assert!(report.passed(), "{report}");
    report
}

#[test]
fn in_short_epochs_cable_counts_and_a_link_that_fits_no_format_uploads_nothing() {
    let report = homes(700, 90, "");
    let [cable, mobile] = ["cable", "mobile"].map(|name| &report.by_class[name]);
    assert!(cable.fair_share > 0.5 && cable.uploads_counted_share > Some(0.9), "{report}");
    assert!(mobile.uploads_counted_share.is_none() && report.epochs_per_hour > 500.0, "{report}");
}

#[test]
fn new_rosters_in_a_long_epoch_do_not_make_peers_probe_their_links() {
    let report = homes(30_000, 520, "{ at_s = 100, do = 'join', count = 1, every_s = 45, until_s = 420 }");
    assert!(report.epochs >= 2 && report.epoch_s.max < 200.0, "{report}");
    // An upload of 31 MB and a few sums and steps in each epoch of three minutes. Newcomers' states come from fibre.
    assert!(report.by_class["cable"].sent_gb_per_hour < 1.0, "{:?}", report.by_class["cable"]);
}
