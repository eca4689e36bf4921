//! Spreads trainers' word that they cannot get the job's data, by gossip, so that the organiser hears of it.
//!
//! A trainer repeats its word while that holds, and others believe it for a minute. So nothing stays of one that has left.
//! Each second a peer tells one link, and in a swarm that has its data nothing is sent.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant, UNIX_EPOCH};

use arrayvec::ArrayString;
use libp2p::swarm::ConnectionId;
use rand::seq::IteratorRandom;
use swarmstep_protocol::{PeerKey, Signer, Verifier};
use swarmstep_tensor::Hash;
use swarmstep_trust::{Gate, Run};

use super::Network;
pub use super::frame::Shortage;
use super::frame::{Signal, SignedShortage};
use crate::Ed25519Verifier;
use crate::status::Warning;

const MAX_REPORTS: usize = 16;
const REPEAT_EVERY: Duration = Duration::from_secs(20);
const BELIEVED_FOR: Duration = Duration::from_secs(60);

/// What the network shares with the trainer's thread and the status.
#[derive(Default)]
pub(crate) struct Shortages(Mutex<State>);

#[derive(Default)]
struct State {
    /// What this peer's trainer says, and when that was last signed.
    own: (Option<Shortage>, Option<Instant>),
    /// The number of its last report, which is 0 if it has made none.
    serial: u64,
    heard: BTreeMap<PeerKey, Heard>,
}

struct Heard {
    report: SignedShortage,
    at: Instant,
    /// The links that have it.
    told: HashSet<ConnectionId>,
}

fn digest(run: &Run, shortage: Option<Shortage>, serial: u64) -> Hash {
    Hash::of_value("shortage", &(run, shortage, serial))
}

impl Shortages {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds this")
    }

    /// What this peer's trainer lacks from now on.
    pub(crate) fn report(&self, shortage: Option<Shortage>) {
        let own = &mut self.state().own;
        if own.0 != shortage {
            *own = (shortage, None);
        }
    }

    pub(crate) fn warning(&self) -> Option<Warning> {
        self.state().warning(Instant::now())
    }
}

impl State {
    fn learn(&mut self, report: SignedShortage, from: Option<ConnectionId>, gate: &Gate, now: Instant) {
        let SignedShortage { ref pass, shortage, serial, ref signature } = report;
        if let Some(known) = self.heard.get_mut(&pass.peer).filter(|it| it.report.serial >= serial) {
            return known.told.extend(from.filter(|_| known.report.serial == serial));
        }
        let is_genuine = Ed25519Verifier.verify(&pass.peer, &digest(gate.run(), shortage, serial), signature);
        if !is_genuine || gate.judge(&pass.peer, pass).is_err() {
            return;
        }
        self.heard.retain(|_, it| now - it.at < BELIEVED_FOR);
        // One volunteer's machines cannot keep the others out.
        let of_volunteer = self.heard.values().filter(|it| it.report.pass.volunteer.key == pass.volunteer.key).count();
        if self.heard.contains_key(&pass.peer) || self.heard.len() < MAX_REPORTS && of_volunteer < 2 {
            self.heard.insert(pass.peer, Heard { report, at: now, told: from.into_iter().collect() });
        }
    }

    fn warning(&self, now: Instant) -> Option<Warning> {
        let recent = self.heard.values().filter(|it| now - it.at < BELIEVED_FOR);
        let all =
            BTreeSet::from_iter(recent.filter_map(|it| Some((it.report.shortage?, &it.report.pass.volunteer.name))));
        let &(Shortage { waits, data_set }, name) = all.last()?;
        let others = BTreeSet::from_iter(all.iter().map(|(_, name)| name)).len() as u32 - 1;
        Some(Warning::LacksData { name: ArrayString::from(name.as_str()).ok()?, others, data_set, waits })
    }
}

impl Network {
    /// Call each second.
    pub(super) fn spread_shortages(&mut self) {
        let (admission, now) = (self.admission.clone(), Instant::now());
        let mut state = admission.shortages.state();
        let (shortage, signed_at) = state.own;
        if signed_at.map_or(shortage.is_some() || state.serial > 0, |at| shortage.is_some() && now - at >= REPEAT_EVERY)
        {
            // The clock only puts this peer's lives in order.
            let serial = (state.serial + 1).max(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
            (state.serial, state.own.1) = (serial, Some(now));
            admission.gate(|gate| {
                let signature = self.identity.sign(&digest(gate.run(), shortage, serial));
                state.learn(
                    SignedShortage { pass: admission.pass().clone(), shortage, serial, signature },
                    None,
                    gate,
                    now,
                );
            });
        }
        // Older peers do not know the signal. A report is passed on for less long than it is kept, so it does not come back.
        let is_fresh = |it: &&mut Heard| now - it.at < REPEAT_EVERY && admission.requires(3003);
        let fresh = Vec::from_iter(state.heard.values_mut().filter(is_fresh));
        let lacks_some = |link: &ConnectionId| fresh.iter().any(|it| !it.told.contains(link));
        let Some(link) = self.greeted_links().filter(lacks_some).choose(&mut rand::rng()) else { return };
        for heard in fresh {
            if heard.told.insert(link) {
                self.sessions.signal(link, Signal::Shortage(Box::new(heard.report.clone())));
            }
        }
    }

    pub(super) fn on_shortage(&mut self, link: ConnectionId, report: SignedShortage) {
        let mut state = self.admission.shortages.state();
        self.admission.gate(|gate| state.learn(report, Some(link), gate, Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::rig::invitation;
    use super::*;
    use crate::Identity;

    #[test]
    fn a_members_own_word_is_shown_until_it_is_taken_back_or_is_old() {
        let (mut state, gate, now) = (State::default(), Gate::new(invitation("ours", "ada").run()), Instant::now());
        let (ada, ben, waits) = (Identity::generate(), Identity::generate(), Shortage { waits: true, data_set: 1 });
        let signed = |identity: &Identity, run, name, shortage, serial| {
            let (invitation, signature) = (invitation(run, name), identity.sign(&digest(gate.run(), shortage, serial)));
            SignedShortage { pass: invitation.pass(identity.key(), identity), shortage, serial, signature }
        };
        let mut after = |report, seconds| {
            state.learn(report, None, &gate, now);
            match state.warning(now + Duration::from_secs(seconds))? {
                Warning::LacksData { name, others, .. } => Some(format!("{name} and {others}")),
                other => panic!("{other}"),
            }
        };
        assert_eq!(after(signed(&ada, "theirs", "ada", Some(waits), 1), 0), None);
        assert_eq!(after(SignedShortage { shortage: Some(waits), ..signed(&ada, "ours", "ada", None, 1) }, 0), None);
        assert_eq!(after(signed(&ada, "ours", "ada", Some(waits), 1), 59).unwrap(), "ada and 0");
        let leaves_out = Some(Shortage { waits: false, ..waits });
        assert_eq!(after(signed(&ben, "ours", "ben", leaves_out, 1), 0).unwrap(), "ada and 1");
        assert_eq!(after(signed(&ada, "ours", "ada", None, 2), 0).unwrap(), "ben and 0");
        assert_eq!(after(signed(&ada, "ours", "ada", Some(waits), 1), 0).unwrap(), "ben and 0");
        assert_eq!(after(signed(&ben, "ours", "ben", leaves_out, 1), 60), None);
    }
}
