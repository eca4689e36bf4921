//! Turns a peer's statuses into the lines that its user is told, each once.

use std::collections::HashMap;
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use swarmstep_node::Status;
use swarmstep_node::status::{CatchUp, Phase, Warning};

use crate::words::{bytes, count, harmless, hours_a_day};

/// Lines that stand in for a progress bar come no more often than this.
const GAP: Duration = Duration::from_secs(5);
/// To be without other peers for less than this is not worth a word.
const ALONE_GRACE: Duration = Duration::from_secs(20);
/// A warning that comes back after this long is told again.
const WARNING_GAP: Duration = Duration::from_secs(60);
/// Monthly traffic is forecast again if it changes by this factor.
const FORECAST_CHANGE: u64 = 2;

#[derive(Default)]
pub(crate) struct Narrator {
    /// Whether to tell of the download, and of epochs, for want of a bar that does.
    tells_download: bool,
    tells_epochs: bool,
    introduced: bool,
    /// When each kind of warning was last in force.
    warned: HashMap<Discriminant<Warning>, Duration>,
    in_swarm: bool,
    /// Whether it has been warned that no quorum backs the peer, and not yet told that one does.
    told_unbacked: bool,
    alone_since: Option<Duration>,
    told_alone: bool,
    told_halt: Option<Phase>,
    dialable: Option<bool>,
    forecast_bytes: Option<u64>,
    told_epoch: Option<u64>,
    told_at: Option<Duration>,
}

impl Narrator {
    pub(crate) fn new(tells_download: bool, tells_epochs: bool) -> Self {
        Self { tells_download, tells_epochs, ..Self::default() }
    }

    /// What is new in `status`, which was taken `now`.
    pub(crate) fn news(&mut self, now: Duration, status: &Status) -> Vec<String> {
        let mut lines = Vec::new();
        if !std::mem::replace(&mut self.introduced, true) {
            lines.push(introduction(status));
        }
        lines.extend(self.company(now, status));
        lines.extend(self.membership(status));
        lines.extend(self.backing(status));
        if self.told_at.is_none_or(|at| now - at >= GAP) {
            let download = status.catch_up.filter(|_| self.tells_download).map(|catch_up| download(status, catch_up));
            let sealed = self.tells_epochs && self.in_swarm && status.epoch > self.told_epoch;
            if let Some(line) = download.or_else(|| sealed.then(|| headline(status))) {
                (self.told_at, self.told_epoch) = (Some(now), status.epoch);
                lines.push(line);
            }
        }
        lines.extend(self.forecast(status));
        self.warned.retain(|_, at| now - *at < WARNING_GAP);
        // The node itself logs these as they happen.
        let lasting = status.warnings.iter().filter(|warning| {
            !matches!(
                warning,
                Warning::Discarded { .. }
                    | Warning::SameBatches
                    | Warning::OutlyingGradients
                    | Warning::MemberLeftOut { .. }
            )
        });
        let new = lasting.filter(|warning| self.warned.insert(discriminant(warning), now).is_none());
        lines.extend(new.map(|warning| match (warning, &status.away) {
            (Warning::NotBacked { .. }, Some(away)) => format!("Warning: {warning}. Away: {}.", harmless(away)),
            _ => format!("Warning: {warning}."),
        }));
        lines
    }

    fn company(&mut self, now: Duration, status: &Status) -> Option<String> {
        if status.peers_online > 1 || status.phase == Phase::CatchingUp {
            self.alone_since = None;
            return std::mem::take(&mut self.told_alone).then(|| "In touch with other peers again.".into());
        }
        let alone = now - *self.alone_since.get_or_insert(now) >= ALONE_GRACE;
        (alone && !std::mem::replace(&mut self.told_alone, true)).then(|| {
            "No other peer is online, or none can be reached. This one keeps looking: if others should be there, check \
             this machine's connection, or ask the organiser for a fresh invitation."
                .into()
        })
    }

    fn membership(&mut self, status: &Status) -> Option<String> {
        // The node itself logs what it waits for. The end of a wait is told like a start.
        self.in_swarm &= status.waiting.is_none();
        if matches!(status.phase, Phase::Paused | Phase::Ended) {
            self.in_swarm = false;
            let what = if status.phase == Phase::Paused { "been paused by its organiser" } else { "ended" };
            let epoch = status.epoch.filter(|&epoch| epoch == status.swarm_epoch)?;
            let is_news = self.told_halt.replace(status.phase) != Some(status.phase);
            return is_news.then(|| format!("The run has {what}, at epoch {epoch}."));
        }
        if !matches!(status.phase, Phase::Training | Phase::Helping | Phase::Averaging) {
            return None;
        }
        self.told_halt = None;
        let epoch = status.epoch?;
        if !std::mem::replace(&mut self.in_swarm, true) {
            let online = count(status.peers_online.into(), "peer");
            return Some(format!("In step with the swarm at epoch {epoch}, with {online} online."));
        }
        // Alone, a peer has nobody to try its door.
        let dialable = status.dialable_at.is_some();
        let news = (dialable || status.peers_online > 1) && self.dialable.replace(dialable) != Some(dialable);
        news.then(|| match status.dialable_at {
            Some(address) if status.traffic.max_monthly_bytes.is_some() => format!(
                "Others can dial this peer at {address}. It sums and serves for them only while no peer without a \
                 monthly cap can."
            ),
            Some(address) => format!("Others can dial this peer at {address}, so it helps to carry their traffic too."),
            None if status.trains => "Others cannot dial this peer. It trains all the same.".into(),
            None => "Others cannot dial this peer, so it can help very little: forward its port on your router.".into(),
        })
    }

    fn backing(&mut self, status: &Status) -> Option<String> {
        self.told_unbacked |= status.warnings.iter().any(|warning| {
            matches!(warning, Warning::NotBacked { .. } | Warning::LacksBacked { .. } | Warning::NoSeat)
        });
        (status.backed_epoch.is_some() && std::mem::take(&mut self.told_unbacked))
            .then(|| "A quorum backs this peer's epochs now.".into())
    }

    fn forecast(&mut self, status: &Status) -> Option<String> {
        let expected = status.traffic.expected_monthly_bytes?;
        if self.forecast_bytes.is_some_and(|told| told.max(expected) / FORECAST_CHANGE <= told.min(expected)) {
            return None;
        }
        self.forecast_bytes = Some(expected);
        let limit = match status.traffic.max_monthly_bytes.zip(status.traffic.affordable_hours_a_day) {
            None => "There is no monthly cap.".into(),
            Some((cap, 24.0..)) => format!("That is within your cap of {}.", bytes(cap)),
            Some((cap, hours)) => format!("Your cap of {} affords about {}.", bytes(cap), hours_a_day(hours)),
        };
        Some(format!("Around the clock, this peer would move about {} a month. {limit}", bytes(expected)))
    }
}

fn introduction(status: &Status) -> String {
    format!(
        "Peer {:.8} of the run \"{}\". Its whole state is {}, and each epoch downloads at least {}{}.",
        status.peer,
        harmless(&status.run.name),
        bytes(status.run.state_bytes),
        bytes(status.run.update_bytes),
        if status.trains { " and uploads as much" } else { "" },
    )
}

fn download(status: &Status, catch_up: CatchUp) -> String {
    format!(
        "Catching up with the swarm, which is at epoch {}: {} of {}.",
        status.swarm_epoch,
        bytes(catch_up.done_bytes),
        bytes(catch_up.total_bytes)
    )
}

/// This peer's epoch, and its part so far, on one line.
pub(crate) fn headline(status: &Status) -> String {
    let mut parts = vec![status.epoch.map_or("no epoch yet".into(), |epoch| format!("epoch {epoch}"))];
    if status.epoch.is_some() {
        let backing = || status.backed_epoch.map_or("not backed".into(), |epoch| format!("backed to {epoch}"));
        parts.extend((!status.backed).then(backing));
        parts.push(status.saved.map_or("none saved".into(), |saved| format!("saved {saved}")));
    }
    parts.extend(status.waiting.is_some().then(|| "waiting".into()));
    let record = status.history.iter().rfind(|record| Some(record.epoch) <= status.epoch);
    parts.extend(record.and_then(|record| record.loss).map(|loss| format!("loss {loss:.3}")));
    // A peer that is in no round, such as one that has left, does not know how many are.
    parts.extend((status.peers_online > 0).then(|| count(status.peers_online.into(), "peer")));
    parts.extend(status.trains.then(|| format!("{} counted", count(status.samples_counted, "sample"))));
    parts.push(format!("{} up, {} down", bytes(status.traffic.sent_bytes), bytes(status.traffic.received_bytes)));
    parts.join(", ")
}

#[cfg(test)]
mod tests {
    use swarmstep_node::status::Traffic;

    use super::*;

    #[test]
    fn a_lasting_warning_and_a_steady_forecast_are_each_told_once() {
        let mut narrator = Narrator::new(true, false);
        let status = |second: u64| Status {
            warnings: vec![Warning::UplinkTooSlow { bytes_per_s: 1000 + second, needed_bytes_per_s: 9000 }],
            traffic: Traffic { expected_monthly_bytes: Some(3_000_000_000_000 + second), ..Traffic::default() },
            peers_online: 2,
            ..Status::default()
        };
        let lines: Vec<String> = (0..60).flat_map(|at| narrator.news(Duration::from_secs(at), &status(at))).collect();
        assert_eq!(lines.len(), 3, "{lines:?}");
        assert!(lines[1].contains("about 3.0 TB a month") && lines[2].contains("not being counted"), "{lines:?}");
    }

    #[test]
    fn a_peer_that_stays_alone_says_so_once_and_a_short_spell_passes_unmentioned() {
        let mut narrator = Narrator::new(true, false);
        let alone = |second| (10..20).contains(&second) || (30..200).contains(&second);
        let status = |second| Status { peers_online: if alone(second) { 1 } else { 5 }, ..Status::default() };
        let told = (0..300).filter(|&second| !narrator.news(Duration::from_secs(second), &status(second)).is_empty());
        assert_eq!(told.collect::<Vec<_>>(), [0, 50, 200]);
    }

    #[test]
    fn a_run_that_stands_still_a_second_time_is_warned_of_again() {
        let mut narrator = Narrator::new(true, false);
        let status = |second| Status {
            warnings: Vec::from_iter((second % 200 >= 100).then_some(Warning::Standstill { lacks_trainers: true })),
            peers_online: 2,
            ..Status::default()
        };
        let told = (0..400).filter(|&second| !narrator.news(Duration::from_secs(second), &status(second)).is_empty());
        assert_eq!(told.collect::<Vec<_>>(), [0, 100, 300]);
    }

    #[test]
    fn the_swarms_epoch_is_never_told_as_the_peers() {
        let mut narrator = Narrator::new(true, true);
        let mut news = |second, epoch| {
            let status =
                Status { phase: Phase::Helping, epoch, swarm_epoch: 70 + second, peers_online: 2, ..Status::default() };
            narrator.news(Duration::from_secs(second), &status).join("\n")
        };
        assert!(!news(0, None).contains("In step"));
        let told = news(10, Some(6));
        assert!(told.contains("In step with the swarm at epoch 6,") && told.contains("\nepoch 6,"), "{told}");
        assert!(!news(20, Some(6)).contains("epoch"));
    }

    #[test]
    fn an_epoch_is_told_with_what_is_saved_and_whether_it_is_backed() {
        let status = Status { epoch: Some(12), saved: Some(10), ..Status::default() };
        assert!(headline(&status).starts_with("epoch 12, not backed, saved 10,"));
        assert!(headline(&Status { backed_epoch: Some(11), ..status.clone() }).starts_with("epoch 12, backed to 11,"));
        assert!(headline(&Status { phase: Phase::Stopped, ..status.clone() }).starts_with("epoch 12, not backed,"));
        assert!(headline(&Status { backed: true, saved: None, ..status }).starts_with("epoch 12, none saved,"));
    }

    #[test]
    fn the_return_of_a_quorum_is_told_only_after_a_warning() {
        let mut narrator = Narrator::new(true, false);
        let status = |second| Status {
            backed_epoch: (!matches!(second, 10..20 | 100..200)).then_some(0),
            warnings: Vec::from_iter((130..200).contains(&second).then_some(Warning::NotBacked {
                present: 1,
                needed: 2,
                voters: 2,
            })),
            peers_online: 2,
            ..Status::default()
        };
        let told = (0..300).filter(|&second| !narrator.news(Duration::from_secs(second), &status(second)).is_empty());
        assert_eq!(told.collect::<Vec<_>>(), [0, 130, 200]);
    }

    #[test]
    fn a_peer_that_has_left_does_not_say_that_the_swarm_is_empty() {
        assert!(!headline(&Status { phase: Phase::Stopped, ..Status::default() }).contains("peers"));
    }

    #[test]
    fn a_runs_name_cannot_steer_the_terminal() {
        let mut status = Status::default();
        status.run.name = "\x1b[2Jx\r".into();
        assert!(!introduction(&status).contains(char::is_control));
    }
}
