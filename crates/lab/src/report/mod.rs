//! report.json: a run's figures, worked out from its record and the driver's measurements.

mod attacks;
mod attendance;
mod ceiling;
mod epochs;
mod footprint;
mod healings;
mod hosts;
mod load;
mod measurements;
mod phases;
mod spread;
mod summary;
#[cfg(test)]
pub(crate) mod tests;
mod worth;

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io::{self, BufWriter};
use std::path::Path;

pub use attacks::{Attacker, Attacks, Expulsion};
use attendance::{Attendance, Attendee};
use epochs::Epochs;
pub use footprint::{Footprint, Trend, Window};
pub use healings::Healing;
pub use hosts::{FaultKind, Hosts, OutsideFault};
pub use load::Load;
pub use measurements::{Exposure, Machine, Measurements, PeerLoad, PeerMeasurements};
pub use phases::Phase;
pub(crate) use phases::{Phased, mean_s};
use serde::{Deserialize, Serialize};
pub use spread::Spread;
pub use worth::FormatUse;
use worth::Given;

use crate::check::{self, Excused, Violation};
use crate::director::{MissedEvent, Outcome};
use crate::record::{self, Entry, Exit, History, Line, Name};
use crate::scenario::{Enrolled, Scenario};

/// A run's figures. It prints as a short summary. A share or a ratio of nothing is 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Epochs closed after the first and within `duration_s`, on the history that the swarm ends on.
    pub epochs: usize,
    /// The number that matters most.
    pub epochs_per_hour: f64,
    /// What the online peers' compute alone would allow.
    pub compute_limit_per_hour: f64,
    /// What their links allow with that compute, whatever the protocol.
    #[serde(default)]
    pub link_ceiling_per_hour: f64,
    /// When each of those epochs closed.
    pub closed_at_s: Vec<f64>,
    /// From one close to the next. The open gap at the end counts if it is above the median.
    pub epoch_s: Spread,
    /// The mean seconds of each phase of an epoch, from seal to seal.
    #[serde(default)]
    pub phases_s: BTreeMap<Phase, f64>,
    /// From the launch to the first close. `None` if no epoch closed.
    pub first_epoch_s: Option<f64>,
    /// Epochs sealed on branches that were abandoned.
    pub epochs_discarded: usize,
    /// How often a shard's optimizer started from zero in the counted epochs. Only where owners run it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard_resets: Option<usize>,
    /// Samples counted in each epoch.
    pub samples_per_epoch: Spread,
    /// Their mean, with each over 1 plus the variance that its format adds.
    #[serde(default)]
    pub effective_samples_per_epoch: f64,
    /// All those, over the samples that the online peers could have computed.
    #[serde(default)]
    pub worth: f64,
    /// Of the bytes of contributions that were sent for the counted epochs, the share that counted.
    #[serde(default)]
    pub uploads_counted_share: Option<f64>,
    /// The mean epoch's contributions, by the format that they name.
    #[serde(default)]
    pub formats: BTreeMap<String, FormatUse>,
    /// The share of the connected peers' online time spent within one epoch of the newest.
    pub in_sync_share: f64,
    /// From a start, waking or healing until that peer is within one epoch.
    pub catch_up_s: Spread,
    /// The rate of epochs around each partition that healed.
    #[serde(default)]
    pub healings: Vec<Healing>,
    /// Over epochs, the largest first-round group's size over the smallest's.
    pub group_imbalance: Spread,
    /// The share of rostered, in-sync peers that found no group in time.
    pub ungrouped_share: f64,
    /// Over peers, each one's busiest second.
    pub dht_requests_per_s: Spread,
    /// Bytes sent, in gradients a peer and epoch.
    pub sent_per_payload: f64,
    /// Over peers, what each sent to catch others up.
    pub state_sent_mb: Spread,
    /// Bytes, control traffic and connections. Simulator only.
    pub load: Option<Load>,
    /// Over peers. Real processes only.
    pub peak_rss_mb: Option<Spread>,
    /// Over peers. Real processes only.
    pub cpu_s_per_epoch: Option<Spread>,
    /// Memory and open files over time. Real processes only.
    pub footprint: Option<Footprint>,
    /// By the class's name.
    pub by_class: BTreeMap<String, ClassReport>,
    /// The small network's held-out loss. Real processes only.
    pub loss: Option<Loss>,
    /// How many distinct checkpoints were called saved.
    pub checkpoints_saved: usize,
    /// Only for a run with attackers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attacks: Option<Attacks>,
    /// Whom the swarm has expelled. That is nobody, since only the organiser can revoke an invitation.
    #[serde(default)]
    pub expelled: Vec<Expulsion>,
    /// Events that never fired.
    pub events_missed: Vec<MissedEvent>,
    /// Each broken promise.
    pub violations: Vec<Violation>,
    /// What the checker let pass, and how often.
    #[serde(default)]
    pub excuses: Vec<Excused>,
    /// Peers whose process ended though the lab had not told it to.
    pub crashed: Vec<Name>,
    /// Real processes only. Of many hosts, the busiest.
    pub machine: Option<Machine>,
    /// Only for a run on many hosts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hosts: Option<Hosts>,
}

/// The figures of one class.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassReport {
    /// Samples counted, over those that it could have computed.
    pub samples_used_share: f64,
    /// Its share of the counted samples, over its share of the compute.
    #[serde(default)]
    pub fair_share: f64,
    /// See [`Report::uploads_counted_share`].
    #[serde(default)]
    pub uploads_counted_share: Option<f64>,
    /// See [`Report::formats`].
    #[serde(default)]
    pub formats: BTreeMap<String, FormatUse>,
    /// By one peer, in an hour online.
    pub sent_gb_per_hour: f64,
}

/// The small network's held-out loss.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    /// At the lowest epoch that has one.
    pub first: f64,
    /// At the highest.
    pub last: f64,
}

impl Report {
    /// Checks a merged record and works out its figures.
    pub fn new(scenario: &Scenario, lines: &[Line], outcome: &Outcome, measurements: &Measurements) -> Self {
        let (enrolled, lines) = (scenario.enrol(), &*record::honest(lines));
        let history = History::of(lines);
        let epochs = Epochs::of(&history, scenario.duration_s);
        let attendance = Attendance::of(lines, &enrolled, scenario.duration_s);
        let peers: Vec<Participant> = (enrolled.iter().zip(&attendance.peers))
            .filter(|(_, attendee)| attendee.was_ever_online)
            .map(|(enrolled, attendee)| {
                let measured = measurements.peers.get(enrolled.index).copied().unwrap_or_default();
                Participant { enrolled, attendee, measured }
            })
            .collect();

        let total = |of: fn(&Participant) -> f64| peers.iter().map(of).sum::<f64>();
        let mean_online = total(|peer| peer.attendee.online_s()) / scenario.duration_s;
        let mean_samples_per_s = total(|peer| peer.attendee.capacity_samples) / scenario.duration_s;
        let plain_bytes =
            history.start().and_then(|start| start.payload_bytes.or(start.update_bytes)).unwrap_or(0) as f64;
        let payload_bytes = plain_bytes * mean_online * epochs.counted.len() as f64;
        let if_measured = |spread: Spread| (spread.count > 0).then_some(spread);
        let launch_s = -outcome.zero().as_secs_f64();
        let regulars = peers.iter().filter(|peer| 2.0 * peer.attendee.online_s() >= scenario.duration_s);
        let epochs_online = |peer: &Participant| (peer.attendee.online_s() * epochs.per_hour() / 3600.0).max(1.0);
        let loads: Vec<_> = regulars.filter_map(|peer| Some((peer.measured.load?, epochs_online(peer)))).collect();
        let resets = record::Resets::of(lines);
        let given = Given::by(|_| true, lines, &epochs);
        let capacity_samples = total(|peer| peer.attendee.capacity_samples);
        let (mut violations, excuses) = check::examine(lines);
        violations.extend(peers.iter().flat_map(|peer| attacks::violations(peer, scenario.duration_s)));

        Self {
            epochs: epochs.counted.len(),
            epochs_per_hour: epochs.per_hour(),
            compute_limit_per_hour: 3600.0 * mean_samples_per_s / scenario.run.target_samples as f64,
            link_ceiling_per_hour: ceiling::per_hour(scenario, &peers),
            closed_at_s: epochs.closed_at_s().collect(),
            epoch_s: epochs.lengths_s(),
            phases_s: mean_s(&Phased::all(lines, &history)),
            first_epoch_s: history.first_close_s().map(|at_s| at_s - launch_s),
            epochs_discarded: epochs.discarded,
            shard_resets: (!resets.is_empty())
                .then(|| epochs.counted.iter().map(|(sealed, _)| resets.in_seal(sealed).len()).sum()),
            samples_per_epoch: epochs.samples(),
            effective_samples_per_epoch: ratio(given.effective_samples, epochs.counted.len() as f64),
            // By rates, so that the open epoch at the end does not count against it.
            worth: ratio(given.effective_samples, epochs.counted.len() as f64)
                * ratio(epochs.per_hour() / 3600.0, mean_samples_per_s),
            uploads_counted_share: given.uploads_counted_share(),
            formats: given.formats(&epochs),
            in_sync_share: ratio(attendance.in_sync_s, attendance.connected_s),
            catch_up_s: attendance.catch_ups_s.iter().copied().collect(),
            healings: healings::healings(lines, &epochs, scenario.duration_s),
            group_imbalance: epochs.group_imbalance(lines),
            ungrouped_share: ungrouped_share(lines, &epochs),
            dht_requests_per_s: peers.iter().map(|peer| peer.measured.dht_requests_per_s as f64).collect(),
            sent_per_payload: ratio(total(|peer| peer.measured.sent_bytes as f64), payload_bytes),
            state_sent_mb: peers.iter().map(|peer| peer.measured.state_sent_bytes as f64 / 1e6).collect(),
            load: Load::of(&loads),
            peak_rss_mb: if_measured(peers.iter().filter_map(Participant::peak_rss_mb).collect()),
            cpu_s_per_epoch: if_measured(peers.iter().filter_map(|peer| peer.cpu_s_per_epoch(&epochs)).collect()),
            footprint: Footprint::of(lines),
            by_class: by_class(scenario, &peers, lines, &epochs, ratio(given.samples, capacity_samples)),
            loss: loss(lines),
            checkpoints_saved: checkpoints_saved(lines),
            attacks: Attacks::of(lines, &peers, scenario.duration_s),
            expelled: Vec::new(),
            events_missed: outcome.events_missed.clone(),
            violations,
            excuses,
            crashed: crashed(lines),
            machine: measurements.machine.clone(),
            hosts: None,
        }
    }

    /// Whether an epoch closed, every promise was kept, every event fired, and no peer crashed or host vanished.
    pub fn passed(&self) -> bool {
        self.passed_but_for(&[])
    }

    /// The same, but these open bugs may have broken a promise.
    pub fn passed_but_for(&self, issues: &[&str]) -> bool {
        self.is_as_expected() && self.known_issues().all(|issue| issues.contains(&issue))
    }

    /// The open bugs that it has met.
    pub fn known_issues(&self) -> impl Iterator<Item = &'static str> {
        self.excuses.iter().filter_map(|used| used.excuse.known_issue())
    }

    /// Whether it has passed, or has failed only by open bugs.
    pub fn is_as_expected(&self) -> bool {
        self.first_epoch_s.is_some()
            && self.violations.is_empty()
            && self.events_missed.is_empty()
            && self.crashed.is_empty()
            && self.hosts.as_ref().is_none_or(|hosts| hosts.unaccounted.is_empty())
    }

    /// Reads DIR/report.json.
    pub fn read(dir: &Path) -> io::Result<Self> {
        Ok(serde_json::from_slice(&fs::read(dir.join("report.json"))?)?)
    }

    /// Writes DIR/record.jsonl and then DIR/report.json, making the folder if need be.
    pub fn write(&self, dir: &Path, lines: &[Line]) -> io::Result<()> {
        fs::create_dir_all(dir)?;
        record::write(BufWriter::new(File::create(dir.join("record.jsonl"))?), lines)?;
        fs::write(dir.join("report.json"), serde_json::to_string_pretty(self)? + "\n")
    }
}

/// A peer that was online at some time.
struct Participant<'a> {
    enrolled: &'a Enrolled,
    attendee: &'a Attendee,
    measured: PeerMeasurements,
}

impl Participant<'_> {
    fn peak_rss_mb(&self) -> Option<f64> {
        Some(self.measured.peak_rss_bytes? as f64 / 1e6)
    }

    /// Over the epochs that closed while it was online, or over one if none did.
    fn cpu_s_per_epoch(&self, epochs: &Epochs) -> Option<f64> {
        let was_online = |at_s: &f64| self.attendee.stays_s.iter().any(|(from, until)| from < at_s && at_s <= until);
        Some(self.measured.cpu_s? / epochs.closed_at_s().filter(was_online).count().max(1) as f64)
    }
}

fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { part / whole } else { 0.0 }
}

/// `used_share` is the whole swarm's [`ClassReport::samples_used_share`].
fn by_class(
    scenario: &Scenario,
    peers: &[Participant],
    lines: &[Line],
    epochs: &Epochs,
    used_share: f64,
) -> BTreeMap<String, ClassReport> {
    let report = |class: usize| {
        let members = Vec::from_iter(peers.iter().filter(|peer| peer.enrolled.class == class));
        let total = |of: fn(&Participant) -> f64| members.iter().copied().map(of).sum::<f64>();
        let names: HashSet<&Name> = members.iter().map(|peer| &peer.enrolled.name).collect();
        let given = Given::by(|name| names.contains(name), lines, epochs);
        let samples_used_share = ratio(given.samples, total(|peer| peer.attendee.capacity_samples));
        let sent_gb = total(|peer| peer.measured.sent_bytes as f64 / 1e9);
        ClassReport {
            samples_used_share,
            fair_share: ratio(samples_used_share, used_share),
            uploads_counted_share: given.uploads_counted_share(),
            formats: given.formats(epochs),
            sent_gb_per_hour: ratio(sent_gb, total(|peer| peer.attendee.online_s() / 3600.0)),
        }
    };
    scenario.classes.iter().enumerate().map(|(index, class)| (class.name.clone(), report(index))).collect()
}

fn ungrouped_share(lines: &[Line], epochs: &Epochs) -> f64 {
    let counted: HashSet<u64> = epochs.counted.iter().map(|(sealed, _)| sealed.epoch).collect();
    let (mut ungrouped, mut all) = (0.0, 0.0);
    for line in lines {
        if let Entry::Matched { epoch, found } = line.entry
            && counted.contains(&epoch)
        {
            ungrouped += f64::from(!found);
            all += 1.0;
        }
    }
    ratio(ungrouped, all)
}

fn loss(lines: &[Line]) -> Option<Loss> {
    let losses = lines.iter().filter_map(|line| match line.entry {
        Entry::Loss { epoch, value } => Some((epoch, value)),
        _ => None,
    });
    let (_, first) = losses.clone().min_by_key(|(epoch, _)| *epoch)?;
    let (_, last) = losses.max_by_key(|(epoch, _)| *epoch)?;
    Some(Loss { first, last })
}

fn checkpoints_saved(lines: &[Line]) -> usize {
    let saved = lines.iter().filter_map(|line| match line.entry {
        Entry::Saved { epoch, state, .. } => Some((epoch, state)),
        _ => None,
    });
    saved.collect::<HashSet<_>>().len()
}

fn crashed(lines: &[Line]) -> Vec<Name> {
    let crashes = lines.iter().filter(|line| line.entry == Entry::Offline { how: Exit::Crash });
    crashes.filter_map(|line| line.peer.clone()).collect()
}
