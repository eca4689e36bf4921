//! Chunks that an attacker has no business sending: `forge_part`, `wrong_sum` and `hoard`.

use std::sync::Arc;

use rand::RngExt;
use rand::seq::IndexedRandom;
use swarmstep_protocol::messages::{Holding, Label, Layout, Level, Part, Plan, RoundMessage, Set, SliceId, Tally};
use swarmstep_protocol::{Charter, FakeSigner, Message, Payload, PeerKey, RoundId, Samples, Signer, Voucher};
use swarmstep_tensor::{Hash, Stage};

use super::{Attacker, in_round, roles};
use crate::sim::net::Letter;
use crate::sim::symbol::{self, Makeup};

/// So many chunks in a turn.
const FORGED_PARTS: usize = 8;
/// As many as an owner takes from one seat.
const HOARDED_INPUTS: usize = 6;

/// An owner's signed word that these are the sums of a set.
pub fn voucher(owner: PeerKey, set: Hash, chunks: &[Payload]) -> Voucher {
    let sums = Vec::from_iter((0_u32..).zip(chunks.iter().map(|chunk| chunk.hash())));
    let signature = FakeSigner(owner).sign(&Hash::of_value("voucher", &(set, &sums)));
    Voucher { owner, set, sums: Arc::from(sums), signature }
}

/// A whole sum or update that is within every limit, and the sum of nothing.
pub fn made_up(charter: &Charter, stage: Stage) -> Vec<Payload> {
    Vec::from_iter((0..charter.model.gradient_chunks()).map(|index| symbol::made_up(charter, stage, index)))
}

impl Attacker {
    /// A few chunks of its own contribution are far larger than the rest, and the sums that it sends are not those that
    /// it has vouched for.
    pub(super) fn alter_part(&mut self, charter: &Charter, letter: &mut Letter) {
        roles::claim_huge_uplink(&mut letter.message);
        let (Message::Chunk(_, Label::Part(part)), Some(chunk)) = (&letter.message, &mut letter.payload) else {
            return;
        };
        match self.lies.claim(part.input) {
            Some(claim) if part.level == Level::Group && part.index % 8 == 0 => {
                let peak = charter.gradient_limit * claim.counted().weight().get() as f32 / 2.0;
                *chunk = symbol::lie(chunk, Makeup::of(claim), peak, self.liar);
            }
            _ if part.level == Level::Swarm => *chunk = symbol::falsified(chunk),
            _ => {}
        }
    }

    /// Sends parts under the names of its group's contributions and of their sum, ahead of the true ones if it can.
    pub(super) fn send_others_parts(&mut self, charter: &Charter, plan: &Plan) {
        let Some((round, notice)) = self.heard.notice.clone().filter(|(round, _)| *round == plan.id) else { return };
        let Some(set) = &notice.orders.set else { return };
        for _ in 0..FORGED_PARTS {
            let index = self.rng.random_range(0..charter.model.gradient_chunks());
            if let Some(&input) = set.inputs.choose(&mut self.rng) {
                self.send_part(charter, plan, &notice.orders.layout, part(round, Level::Group, input, index));
            }
            if let Some(layout) = &notice.swarm_layout {
                self.send_part(charter, plan, layout, part(round, Level::Swarm, set.id(), index));
            }
        }
    }

    /// Once in each round it sends the largest owner of each level parts of inputs that will never be named.
    pub(super) fn hoard(&mut self, charter: &Charter, plan: &Plan) {
        let Some((round, notice)) = self.heard.notice.clone().filter(|(round, _)| *round == plan.id) else { return };
        for (level, layout) in
            [(Level::Group, Some(&notice.orders.layout)), (Level::Swarm, notice.swarm_layout.as_ref())]
        {
            let Some(layout) = layout.filter(|_| self.hoarded_in[level as usize] != Some(round)) else { continue };
            self.hoarded_in[level as usize] = Some(round);
            let Some((owner, _)) = layout.slices().into_iter().max_by_key(|(_, slice)| slice.len()) else { continue };
            for _ in 0..HOARDED_INPUTS {
                let input = Hash(self.rng.random());
                for index in layout.slice_of(owner) {
                    self.send_part(charter, plan, layout, part(round, level, input, index));
                }
            }
        }
    }

    fn send_part(&mut self, charter: &Charter, plan: &Plan, layout: &Layout, part: Part) {
        let chunk = symbol::made_up(charter, part.level.parts(), part.index);
        let format = charter.upload_formats().next().filter(|_| part.level == Level::Group);
        self.send_chunk(plan.contact(layout.owner(part.index)), Label::Part(Part { format, ..part }), chunk);
    }

    /// Bids for every chunk. While it owns none, it says that it has summed them all.
    pub(super) fn vouch_unasked(&mut self, charter: &Charter, message: &mut Message) {
        roles::claim_huge_uplink(message);
        let set = self.heard.notice.as_ref().and_then(|(_, notice)| notice.orders.set.as_ref());
        if let (Some(RoundMessage::CheckIn(check_in)), Some(set)) = (in_round(message), set) {
            check_in.entry.may_own = true;
            check_in.entry.holding.get_or_insert_with(|| holding(charter, self.me.key, set, Stage::GroupSum));
        }
    }

    /// Does the same under the swarm's key, and pushes chunks of a step at the deciders.
    pub(super) fn push_wrong_steps(&mut self, charter: &Charter, plan: &Plan) {
        let set = self.heard.notice.as_ref().and_then(|(_, notice)| notice.orders.set.clone());
        let (Some(set), Some(tally)) = (set, self.tally()) else { return };
        if plan.seat_of(self.me).is_some_and(|seat| plan.swarm_owners.contains(&seat)) {
            return;
        }
        let deciders = Vec::from_iter(plan.deciders.iter().map(|&seat| plan.contact(seat)));
        let holding = Some(holding(charter, self.me.key, &set, Stage::Update));
        self.send_in_round(deciders.clone(), plan.id, RoundMessage::Tally(Tally { holding, ..tally }));
        for decider in deciders {
            let index = self.rng.random_range(0..charter.model.gradient_chunks());
            self.send_chunk(
                decider,
                Label::Step { round: plan.id, index },
                symbol::made_up(charter, Stage::Update, index),
            );
        }
    }
}

fn part(round: RoundId, level: Level, input: Hash, index: u32) -> Part {
    Part { round, level, input, samples: Some(Samples(64)), weight: None, format: None, index }
}

/// What an owner of every chunk would say.
fn holding(charter: &Charter, owner: PeerKey, set: &Set, stage: Stage) -> Holding {
    let mut inputs = set.inputs.clone();
    inputs.sort_unstable();
    let slice = SliceId::of(&Vec::from_iter(0..charter.model.gradient_chunks()));
    Holding { slice, inputs, voucher: Some(voucher(owner, set.id(), &made_up(charter, stage))) }
}
