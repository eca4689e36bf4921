//! What a member's dashboard and metrics show of the training, and of trouble on other members' machines.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use serde_json::Value;
use swarmstep_node::audit::Audit;
use swarmstep_node::disk::{read_votes, state_files};
use swarmstep_node::status::Warning;
use swarmstep_node::{Batch, Computed, Loss, Trainer};

use crate::browser::Browser;
use crate::program::eventually;
use crate::swarm::{Bowl, PARAMETERS, Slope, Swarm};

const EVALUATOR: &str = "Zoë O'Brien";

const READ_PAGE: &str = r##"
    const text = (selector) => document.querySelector(selector).innerText;
    const all = (selector) => [...document.querySelectorAll(selector)];
    const readout = (chart) => document.querySelector(chart).parentElement.querySelector("output").innerText;
    return {
        notices: text("#notices"), legend: text("#loss-legend"), stages: text("#time-legend"), left: text("#left-note"),
        rate: readout("#rate-chart"), norm: readout("#norm-chart"), dots: all("#loss-chart .dots").length,
        ticks: all("#loss-chart .tick").map((tick) => [Number(tick.textContent), Number(tick.getAttribute("y"))]),
    };
"##;

/// Its losses and its gradients are so many times too large.
struct Faulty(Arc<[AtomicU8; 2]>);

impl Trainer for Faulty {
    type Gradient = Slope;

    fn compute(&mut self, batch: Batch) -> (Computed, Slope) {
        let ((computed, slope), [loss, gradient]) = (Bowl.compute(batch), self.0.each_ref().map(|it| it.load(Relaxed)));
        let loss = computed.loss.map(|true_loss| Loss::new(true_loss.get() * f32::from(loss)));
        (Computed { loss, ..computed }, Slope(slope.0.iter().map(|value| value * f32::from(gradient)).collect()))
    }
}

fn has(page: &Value, part: &str, words: &str) -> bool {
    page[part].as_str().unwrap().contains(words)
}

#[test]
fn the_page_and_the_metrics_show_another_members_held_out_loss_a_spike_and_who_is_left_out() {
    let (mut swarm, factors) = (Swarm::found("troubled"), Arc::new([1, 1].map(AtomicU8::new)));
    let evaluator = swarm.train_with(swarm.config(EVALUATOR), Faulty(factors.clone()));
    let cy = swarm.train(swarm.config("cy"));
    let published = swarmstep_watch::publish(cy.clone(), &swarm.folder("cy"), 0).unwrap();
    let browser = Browser::open(&published.url(), READ_PAGE);
    let metric = |name: &str, label: &str| {
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        let text = agent.get(published.url() + "metrics").call().unwrap().body_mut().read_to_string().unwrap();
        let line =
            text.lines().find(|line| line.starts_with(&format!("swarmstep_{name}{{")) && line.contains(label))?;
        line.rsplit(' ').next()?.parse::<f64>().ok()
    };

    let status =
        eventually("a calm stretch", || Some(cy.status()).filter(|it| it.epochs_seen > 15 && it.checkpoints.len() > 1));
    let timed = status.history.iter().filter_map(|it| Some((it.duration_s?, status.measures[&it.epoch].time.unwrap())));
    for (duration_s, time) in timed {
        assert!((time.updating_s + time.gathering_s + time.closing_s + time.waiting_s - duration_s).abs() < 1e-6);
    }
    // The bowl's gradient is its parameters, whose norm follows from the loss.
    let normed =
        |record: &swarmstep_node::status::EpochRecord| record.loss.zip(status.measures[&record.epoch].gradient_norm);
    let (loss, norm) = status.history.iter().rev().find_map(normed).unwrap();
    let share = norm / (2.0 * loss * PARAMETERS as f64).sqrt();
    assert!((0.99..1.5).contains(&share), "a trainer's usual norm is the largest of its last 256 samples: {share}");
    let page = browser.page_when("the measures", |page| has(page, "rate", ": 0.02") && has(page, "norm", "epoch"));
    assert!(has(&page, "stages", "%") && has(&page, "left", "no last epoch") && page["dots"] == 0, "{page}");
    assert!(!has(&page, "notices", "loss"), "{page}");
    assert_eq!(metric("learning_rate", ""), Some(0.02));
    eventually("their metrics", || metric("epoch_stage_seconds", "gathering").and(metric("gradient_norm", "")));

    let seal = Audit::of(&swarm.folder(EVALUATOR)).unwrap().kept().last().unwrap().seal.clone();
    evaluator.report_held_out_loss(&seal, 1.25);
    let legend = format!("{EVALUATOR} held out: 1.2500 at epoch {}", seal.epoch);
    browser.page_when("the held-out loss", |page| has(page, "legend", &legend) && page["dots"] == 1);
    assert_eq!(metric("held_out_loss", &format!("evaluator=\"{EVALUATOR}\"")), Some(1.25));

    let calm = cy.status().history.last().unwrap().epoch;
    factors[0].store(200, Relaxed);
    let page = browser.page_when("the spike", |page| has(page, "notices", "rollback --to"));
    let after = |words| -> u64 {
        let (_, rest) = page["notices"].as_str().unwrap().split_once(words).unwrap();
        rest.split([',', '.']).next().unwrap().parse().unwrap()
    };
    assert!((1..after(" to epoch ")).contains(&after("--to ")), "{page}");
    eventually("the warning to name the last sound checkpoint that `rollback --to` takes", || {
        let (status, files) = (cy.status(), state_files(&swarm.folder("ada")).unwrap());
        let anchor = read_votes(&swarm.folder("ada")).ok()?.0?.newest()?.body.clone();
        let is_held = |epoch: &u64| files.iter().any(|file| file.to_string_lossy().contains(&format!("{epoch:012}-")));
        let is_anchored =
            |&epoch: &u64| anchor.floor.rank.epoch.0 == epoch || anchor.past.iter().any(|it| it.epoch.0 == epoch);
        let listed = || status.checkpoints.iter().map(|it| it.epoch);
        let is_right = |warning: &Warning| {
            matches!(*warning, Warning::LossSpike { sound, checkpoint: Some(named), .. }
                if sound + 2 >= calm && is_held(&named) && Some(named) == listed().rfind(|&epoch| epoch <= sound))
        };
        (listed().all(|epoch| is_anchored(&epoch)) && status.warnings.iter().any(is_right)).then_some(())
    });
    eventually("its metric", || metric("warning", "loss_spike"));

    browser.click("#log");
    browser.page_when("a log scale", |page| {
        let height = |tick: u64| page["ticks"].as_array()?.iter().find(|it| it[0] == tick)?[1].as_f64();
        let decades = || Some((height(2)? - height(20)?, height(1)? - height(10)?));
        decades().is_some_and(|(one, other)| (one - other).abs() < 0.1)
    });

    factors[0].store(1, Relaxed);
    factors[1].store(40, Relaxed);
    let left_out = format!("The samples of {EVALUATOR} were left out");
    browser.page_when("who is left out", |page| has(page, "notices", &left_out) && !has(page, "notices", "has risen"));
    assert_eq!(metric("warning", "member_left_out"), Some(1.0));

    evaluator.leave();
    eventually("the evaluator's end", || (!evaluator.status().phase.is_live()).then_some(()));
    let newcomer = swarm.train(swarm.config("dee"));
    eventually("others to pass it on", || newcomer.status().held_out.contains_key(EVALUATOR).then_some(()));
}
