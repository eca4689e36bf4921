//! The most epochs an hour that the online peers' links and cards allow together, whatever the protocol.
//!
//! In an epoch of `T` seconds a peer has `min(T, (1 + staleness) T - L)` seconds of its computing counted. `L` is a fixed
//! time for the sums and the vote, plus its upload in the smallest format, plus the update's spreading. Links are as the
//! classes give them, so throttles and partitions are left out.

use swarmstep_tensor::{Codec, Stage};

use super::Participant;
use crate::scenario::{Enrolled, Scenario};
use crate::standin;

const FIXED_S: f64 = 3.5;
/// The share of a link's rate that is left for payload.
const USABLE: f64 = 0.85;
/// The ceiling is averaged over this many moments of the run.
const MOMENTS: u32 = 400;

/// What each epoch needs.
struct Needs {
    samples: f64,
    upload_bytes: f64,
    update_bytes: f64,
    staleness: f64,
}

pub(super) fn per_hour(scenario: &Scenario, peers: &[Participant]) -> f64 {
    let (run, model) = (&scenario.run, standin::model_of(&scenario.run));
    let smallest = match (run.codec, run.codec.uploads().last()) {
        (Codec::Fitted { .. }, Some(finest)) => Codec::Fitted { finest },
        (codec, _) => codec,
    };
    let needs = Needs {
        samples: run.target_samples as f64,
        upload_bytes: model.coded_bytes(smallest, Stage::Contribution) as f64,
        update_bytes: model.coded_bytes(run.codec, Stage::Update) as f64,
        staleness: f64::from(run.staleness),
    };
    let speeds = peers.iter().map(|peer| super::ratio(peer.attendee.capacity_samples, peer.attendee.online_s()));
    let speeds = Vec::from_iter(speeds);
    let rate_at = |moment: u32| {
        let t = scenario.duration_s * (f64::from(moment) + 0.5) / f64::from(MOMENTS);
        let is_online = |peer: &Participant| peer.attendee.stays_s.iter().any(|&(from, until)| from <= t && t < until);
        let online = peers.iter().zip(&speeds).filter(|(peer, _)| is_online(peer));
        3600.0 / needs.shortest_epoch_s(&Vec::from_iter(online.map(|(peer, &speed)| (peer.enrolled, speed))))
    };
    (0..MOMENTS).map(rate_at).sum::<f64>() / f64::from(MOMENTS)
}

impl Needs {
    /// Among these peers, each with its samples a second.
    fn shortest_epoch_s(&self, online: &[(&Enrolled, f64)]) -> f64 {
        let speed: f64 = online.iter().map(|(_, speed)| speed).sum();
        if speed <= 0.0 {
            return f64::INFINITY;
        }
        let spreading_s = self.spreading_s(online);
        let lost_s = |peer: &Enrolled| {
            let download_s = self.update_bytes / bytes_per_s(peer.link.down_mbit);
            FIXED_S + self.upload_bytes / bytes_per_s(peer.link.up_mbit) + spreading_s.max(download_s)
        };
        let peers = Vec::from_iter(online.iter().map(|&(peer, speed)| (speed, lost_s(peer))));
        let counted = |epoch_s: f64| -> f64 {
            let each =
                |&(speed, lost_s): &(f64, f64)| speed * ((1.0 + self.staleness) * epoch_s - lost_s).clamp(0.0, epoch_s);
            peers.iter().map(each).sum()
        };
        let mut short_s = (self.samples / speed).max(spreading_s);
        let mut long_s = short_s + peers.iter().map(|&(_, lost_s)| lost_s).fold(0.0, f64::max);
        for _ in 0..40 {
            let middle_s = (short_s + long_s) / 2.0;
            *(if counted(middle_s) >= self.samples { &mut long_s } else { &mut short_s }) = middle_s;
        }
        long_s
    }

    /// How long all uplinks need to give everybody an update. A peer that cannot be dialled is served only by those who
    /// can, and through the holes that can be punched. If nobody can be dialled, the ceiling takes no account of that.
    fn spreading_s(&self, online: &[(&Enrolled, f64)]) -> f64 {
        let uplinks = |share: fn(&Enrolled) -> f64| -> f64 {
            let serving = online.iter().filter(|(peer, _)| share(peer) > 0.0);
            serving.map(|(peer, _)| share(peer) * bytes_per_s(peer.link.up_mbit)).sum()
        };
        let undialable = online.iter().filter(|(peer, _)| !peer.reachable).count() as f64;
        let for_undialable = uplinks(|peer| if peer.reachable { 1.0 } else { peer.punchability.share });
        let for_all = (online.len() - 1) as f64 / uplinks(|_| 1.0);
        self.update_bytes * for_all.max(super::ratio(undialable, for_undialable))
    }
}

fn bytes_per_s(mbit: Option<f64>) -> f64 {
    mbit.map_or(f64::INFINITY, |mbit| USABLE * mbit * 1e6 / 8.0)
}
