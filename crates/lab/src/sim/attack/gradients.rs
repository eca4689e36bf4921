//! Lies about an attacker's own gradient: `noise`, `flip` and `inflate`.

use std::collections::VecDeque;

use rand::RngExt;
use rand::seq::IteratorRandom;
use swarmstep_protocol::messages::{Label, Level, RoundMessage};
use swarmstep_protocol::{Charter, Contribution, Message, Samples, Seal, Span, Weight};
use swarmstep_tensor::Hash;

use super::{Attacker, in_round};
use crate::scenario::Attack;
use crate::sim::net::Letter;
use crate::sim::symbol::{self, Makeup, SOUND_PEAK};

/// More than a peer has in two epochs.
const CLAIMS_KEPT: usize = 16;
const NOISE: f32 = 1000.0;
const LEAST_INFLATION: f64 = 1.25;

/// What an attacker has said that its contributions are.
pub struct Lies {
    /// Each with the digest of the true one.
    claims: VecDeque<(Hash, Contribution)>,
    /// How many times its true work it claims. It rises while that passes, and falls when it does not.
    inflation: f64,
}

impl Default for Lies {
    fn default() -> Self {
        Self { claims: VecDeque::new(), inflation: 4.0 }
    }
}

impl Lies {
    pub fn learn_from(&mut self, seal: &Seal) {
        let counted = || seal.update.iter().flat_map(|update| update.contributions());
        let mut claims = self.claims.iter().map(|(_, claim)| claim).filter(|claim| claim.epoch == seal.epoch);
        if let Some(claim) = claims.find(|claim| !takes_others_rows(claim) && !claims_all_weight(claim)) {
            let factor = if counted().any(|it| it == claim) { 2.0 } else { 0.6 };
            self.inflation = (self.inflation * factor).clamp(LEAST_INFLATION, 1e3);
        }
    }

    /// What it has claimed for the contribution whose parts have this label.
    pub fn claim(&self, input: Hash) -> Option<&Contribution> {
        self.claims.iter().find(|(known, _)| *known == input).map(|(_, claim)| claim)
    }
}

/// The name under which a contribution's parts travel.
pub fn digest(contribution: &Contribution) -> Hash {
    Hash::of_value("contribution", contribution)
}

/// In one epoch of four an inflater takes others' rows, and in another it inflates only its weight.
fn takes_others_rows(contribution: &Contribution) -> bool {
    contribution.epoch.0 % 4 == 1
}

/// Every other time that weight is the whole target's, whatever has passed so far.
fn claims_all_weight(contribution: &Contribution) -> bool {
    contribution.epoch.0 % 8 == 7
}

impl Attacker {
    /// What it says that one of its process's contributions is. It sticks to that.
    pub(super) fn claim_for(&mut self, charter: &Charter, real: &Contribution) -> Contribution {
        let claim = if self.how == Attack::Inflate { self.inflated(charter, real) } else { real.clone() };
        let claims = &mut self.lies.claims;
        claims.push_back((digest(real), claim.clone()));
        claims.drain(..claims.len().saturating_sub(CLAIMS_KEPT));
        claim
    }

    fn inflated(&mut self, charter: &Charter, real: &Contribution) -> Contribution {
        let count = ((real.samples().0 as f64 * self.lies.inflation) as u64).min(charter.target.0);
        let Span { samples, state } = real.spans[0].clone();
        let last = self.heard.tip.iter().flat_map(|(tip, _)| &tip.update).flat_map(|update| update.contributions());
        let victim = last.filter(|it| it.contributor != self.me.key).choose(&mut self.rng);
        let (first, count) = match victim.and_then(|it| Some((it.spans.last()?.samples.end, it.samples().0))) {
            // The victim goes on from its last sealed sample.
            Some((next, usual)) if takes_others_rows(real) => (next, count.max(2 * usual)),
            _ if real.epoch.0 % 4 == 3 => {
                let weight = if claims_all_weight(real) { charter.target } else { Samples(count) };
                return Contribution { weight: Some(Weight::from(weight)), ..real.clone() };
            }
            _ => (samples.start, count),
        };
        Contribution { spans: vec![Span { samples: first..first + count, state }], ..real.clone() }
    }

    pub(super) fn lie_about_gradient(&mut self, charter: &Charter, letter: &mut Letter) {
        if let Some(RoundMessage::CheckIn(check_in)) = in_round(&mut letter.message) {
            for offered in &mut check_in.entry.offered {
                *offered = self.lies.claim(digest(offered)).unwrap_or(offered).clone();
            }
            if self.how == Attack::Inflate {
                // As an owner it would have its true contribution, which the other owners lack.
                check_in.entry.may_own = false;
                for pace in [&mut check_in.pace, &mut check_in.next_pace].into_iter().flatten() {
                    pace.batch = (f64::from(pace.batch) * self.lies.inflation) as u32;
                    pace.samples = Samples((pace.samples.0 as f64 * self.lies.inflation) as u64);
                }
            }
        }
        let (Message::Chunk(_, Label::Part(part)), Some(chunk)) = (&mut letter.message, &mut letter.payload) else {
            return;
        };
        let Some(claim) = self.lies.claim(part.input).filter(|_| part.level == Level::Group) else { return };
        let sound = SOUND_PEAK * claim.counted().weight().get() as f32;
        let peak = match self.how {
            Attack::Noise if part.input.prefix() % 3 > 0 => return,
            Attack::Noise => NOISE * sound,
            // If nothing limits it but the charter, it is as large as that allows. It tries less as well.
            Attack::Flip if part.input.prefix() % 2 == 0 => self.rng.random_range(1.5..4.0) * sound,
            Attack::Flip => charter.gradient_limit / SOUND_PEAK * sound / 2.0,
            _ => sound,
        };
        (part.input, part.weight) = (digest(claim), claim.weight);
        part.samples = part.samples.map(|_| claim.samples());
        *chunk = symbol::lie(chunk, Makeup::of(claim), peak, self.liar);
    }
}
