//! A status as Prometheus scrapes it. What is not known is left out, and never given as zero.

use std::sync::atomic::{AtomicI64, AtomicU64};

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{Atomic, ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde_json::{Value, json};
use swarmstep_node::Status;
use swarmstep_node::status::{DropReason, EpochTime, Measures, Phase, Warning};

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The only labels that somebody chose are a few evaluators' names. A name has no quote, backslash or line break.
pub(crate) fn encode(status: &Status) -> String {
    let labels = [("run", &status.run.id), ("peer", &status.peer)];
    let labels = labels.into_iter().map(|(label, hex)| (label.into(), format!("{hex:.8}").into()));
    let mut registry = Registry::with_prefix_and_labels("swarmstep", labels);
    for (name, help, value) in gauges(status) {
        value.into_iter().for_each(|value| registry.register(name, help, ConstGauge::new(value)));
    }
    let traffic = &status.traffic;
    registry.register("sent_bytes", "Bytes sent since the peer started", ConstCounter::new(traffic.sent_bytes));
    registry.register("received_bytes", "Bytes received since then", ConstCounter::new(traffic.received_bytes));
    let word = |json: &Value| json.as_str().unwrap_or_default().to_owned();
    let phases = Phase::ALL.map(|phase| (word(&json!(phase)), (phase == status.phase).into()));
    registry.register("phase", "1 for what the peer is doing", counts("phase", phases));
    let dropped = |reason| (word(&json!(reason)), status.drop_reasons.get(&reason).map_or(0, |&count| count as i64));
    let drops = counts("reason", DropReason::ALL.map(dropped));
    registry.register("drop_reasons", "Its dropped batches for each reason since it started", drops);
    let waits = status.waits_for.iter().map(|wait| (word(&json!(wait)["kind"]), 1));
    registry.register("waits_for", "1 for what the peer waits for", counts("kind", waits));
    let warnings = status.warnings.iter().map(|warning| (word(&json!(warning)["kind"]), 1));
    registry.register("warning", "1 for each of its warnings", counts("kind", warnings));
    let newest = status.held_out.iter().filter_map(|(name, points)| Some((name.clone(), points.last()?)));
    let losses = amounts("evaluator", newest.clone().map(|(name, last)| (name, last.loss)));
    let epochs = amounts("evaluator", newest.map(|(name, last)| (name, last.epoch as f64)));
    registry.register("held_out_loss", "The last loss that a member reported on data of their own", losses);
    registry.register("held_out_epoch", "The epoch that it is of", epochs);
    let stages = measures(status).and_then(|it| it.time).into_iter().flat_map(|time| {
        let EpochTime { updating_s, gathering_s, closing_s, waiting_s } = time;
        [("updating", updating_s), ("gathering", gathering_s), ("closing", closing_s), ("waiting", waiting_s)]
    });
    let stages = stages.map(|(stage, seconds)| (stage.into(), seconds));
    registry.register("epoch_stage_seconds", "Where the last seen epoch's time went", amounts("stage", stages));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes anything");
    text
}

type Labelled<N, A> = Family<[(&'static str, String); 1], Gauge<N, A>>;

fn labelled<N, A: Atomic<N> + Default>(
    label: &'static str,
    values: impl IntoIterator<Item = (String, N)>,
) -> Labelled<N, A> {
    let family = Labelled::default();
    values.into_iter().for_each(|(key, value)| _ = family.get_or_create(&[(label, key)]).set(value));
    family
}

fn counts(label: &'static str, values: impl IntoIterator<Item = (String, i64)>) -> Labelled<i64, AtomicI64> {
    labelled(label, values)
}

fn amounts(label: &'static str, values: impl IntoIterator<Item = (String, f64)>) -> Labelled<f64, AtomicU64> {
    labelled(label, values)
}

fn measures(status: &Status) -> Option<&Measures> {
    status.measures.get(&status.history.last()?.epoch)
}

fn gauges(status: &Status) -> impl IntoIterator<Item = (&'static str, &'static str, Option<f64>)> {
    let (last, saved, traffic) = (status.history.last(), status.checkpoints.last(), &status.traffic);
    let number = |value: u64| Some(value as f64);
    let lacking = status.catch_up.map_or(0, |catch_up| catch_up.total_bytes.saturating_sub(catch_up.done_bytes));
    let has_conflict = status.warnings.contains(&Warning::Conflict);
    [
        ("up", "Whether the peer is running, and answers", number(status.phase.is_live().into())),
        ("epoch", "The last epoch that the peer announced", status.epoch.and_then(number)),
        ("backed", "Whether a quorum of the voters has reached that epoch", number(status.backed.into())),
        ("backed_epoch", "The newest epoch that a quorum backs", status.backed_epoch.and_then(number)),
        (
            "waiting",
            "Whether the peer waits for other peers before it may go on",
            number(status.waiting.is_some().into()),
        ),
        ("conflict", "Whether it has lately met anchors that conflict with its own", number(has_conflict.into())),
        ("swarm_epoch", "The newest epoch that it knows the swarm to have sealed", number(status.swarm_epoch)),
        ("epochs_discarded", "The epochs of lost branches since it started", number(status.epochs_discarded)),
        ("batches_dropped", "Its batches that went into no epoch since it started", number(status.batches_dropped)),
        ("epochs_seen", "How many closed epochs the peer has seen", number(status.epochs_seen)),
        ("epoch_progress_ratio", "The next epoch's way to its target", status.progress.map(|next| next.fraction)),
        ("epoch_loss", "The last seen epoch's mean loss", last.and_then(|last| last.loss)),
        ("epoch_duration_seconds", "How long that epoch took", last.and_then(|last| last.duration_s)),
        ("epoch_samples", "The samples in that epoch", last.and_then(|last| number(last.samples))),
        ("learning_rate", "That epoch's learning rate", measures(status).map(|it| it.learning_rate)),
        ("gradient_norm", "Its median trainer's gradient norm", measures(status).and_then(|it| it.gradient_norm)),
        ("epochs_left", "How many epochs the run has to go", status.epochs_left.and_then(number)),
        ("time_left_seconds", "How long they take at this pace", status.time_left_s),
        ("peers_online", "The peers in this peer's round", number(status.peers_online.into())),
        ("dialable", "Whether others can dial the peer", number(status.dialable_at.is_some().into())),
        ("catch_up_remaining_bytes", "What it has yet to download to catch up", number(lacking)),
        ("samples_counted", "Its own samples in the epochs that it has seen", number(status.samples_counted)),
        ("saved_checkpoint_epoch", "The newest saved checkpoint", status.saved.and_then(number)),
        ("saved_checkpoint_holders", "The peers online that hold it", saved.map(|saved| saved.holders.into())),
        ("uplink_bytes_per_second", "Its measured uplink", traffic.uplink_bytes_per_s.and_then(number)),
        ("month_bytes", "Bytes sent and received in this month", number(traffic.month_bytes)),
        ("month_cap_bytes", "Its cap on those", traffic.max_monthly_bytes.and_then(number)),
        ("month_expected_bytes", "What thirty days at this pace move", traffic.expected_monthly_bytes.and_then(number)),
        ("warnings", "How many warnings it has for its user", number(status.warnings.len() as u64)),
    ]
}
