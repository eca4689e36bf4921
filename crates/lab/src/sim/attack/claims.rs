//! Lies about where an attacker and the others stand: `dawdle`, `ambush`, `slander` and `leech`.

use std::time::Duration;

use rand::RngExt;
use swarmstep_protocol::messages::{Have, Label, Lag, Plan, Request, RoundMessage, Urgency};
use swarmstep_protocol::{BytesPerSecond, Charter, Epoch, Message, Seal};

use super::{Attacker, in_round, roles};
use crate::sim::net::Letter;
use crate::sim::symbol;

const LONG: Duration = Duration::from_secs(50);
/// As far ahead as a mark is believed.
const FALSE_MARK: u64 = 60_000;
/// For so many epochs nobody counts on a defaulter. Those who lie in ambush take turns.
const SUSPICION: u64 = 17;
/// A leech asks each of so many peers for so many chunks in a turn.
const LEECHED: (usize, usize) = (8, 32);

impl Attacker {
    /// It asks everybody to wait for it: it is behind, its link is thin, and its upload is nearly done. Gives whether to
    /// send this.
    pub(super) fn dawdle(&mut self, message: &mut Message) -> bool {
        match in_round(message) {
            Some(RoundMessage::CheckIn(check_in)) => {
                (check_in.entry.lag, check_in.sending_for) = (Some(Lag::Starved), (LONG / 10).into());
                for pace in [&mut check_in.pace, &mut check_in.next_pace].into_iter().flatten() {
                    (pace.batch, pace.upload) = (pace.batch.saturating_mul(20), (LONG / 10).into());
                }
            }
            Some(RoundMessage::Means(means)) => {
                (means.speed, means.rate) = (BytesPerSecond(means.speed.0 / 100), 20.0 * means.rate);
                (means.lag, means.tail, means.delay) = (LONG.into(), Some(LONG.into()), LONG.into());
            }
            _ => {}
        }
        !matches!(message, Message::Chunk(_, Label::Part(part)) if part.index == 0)
    }

    /// Gives whether to send this.
    pub(super) fn ambush(&mut self, message: &mut Message) -> bool {
        let (epoch, turn) = (self.heard.tip.as_ref().map_or(0, |(tip, _)| tip.epoch.0), self.liar as u64 % SUSPICION);
        let is_open = self.heard.info.as_ref().is_some_and(|info| info.is_stranger());
        if is_open && (epoch % SUSPICION != turn || self.caught_in.is_some_and(|caught| epoch < caught + SUSPICION - 1))
        {
            return true;
        }
        if let Some(RoundMessage::CheckIn(check_in)) = in_round(message) {
            check_in.pace.iter_mut().for_each(|pace| pace.batch = pace.batch.saturating_mul(2));
        }
        !matches!(message, Message::Chunk(_, Label::Part(part)) if part.index == 0)
    }

    /// It says that no owner takes its parts, and that the run has been much further.
    pub(super) fn slander(&mut self, message: &mut Message) {
        let (Some((tip, _)), Some((_, notice))) = (&self.heard.tip, &self.heard.notice) else { return };
        if let Some(RoundMessage::CheckIn(check_in)) = in_round(message) {
            let entry = &mut check_in.entry;
            entry.stuck_in_group = Vec::from_iter(notice.orders.layout.owners());
            entry.stuck_in_swarm = Vec::from_iter(notice.swarm_layout.iter().flat_map(|layout| layout.owners()));
            entry.mark = Epoch(tip.epoch.0 + FALSE_MARK);
        }
        if let Message::Hail(hail) = message {
            hail.standing.tip.epoch.0 += FALSE_MARK;
        }
    }

    /// It offers itself as the best source of every chunk, and then sends few of them, and those damaged.
    pub(super) fn feign_serving(&mut self, letter: &mut Letter) -> bool {
        match (&mut letter.message, &mut letter.payload) {
            (message @ Message::Have(_), _) => roles::claim_huge_uplink(message),
            (Message::Chunk(_, Label::Piece { .. }), Some(chunk)) => {
                *chunk = symbol::damaged(chunk, self.rng.random());
                return self.rng.random_ratio(1, 4);
            }
            (Message::Decline(_) | Message::Busy(_) | Message::Spent(_), _) => return false,
            _ => {}
        }
        true
    }

    /// Asks those with the most to do for the state and the update, again and again, and ahead of everybody else.
    pub(super) fn leech(&mut self, charter: &Charter, tip: &Seal, plan: &Plan) {
        let busiest = Vec::from_iter(plan.swarm_owners.iter().take(LEECHED.0).map(|&seat| plan.contact(seat)));
        let wanted = [
            (tip.update_root(), charter.model.gradient_chunks()),
            (Some(tip.state_root()), charter.model.state_chunks()),
        ];
        for (root, count) in wanted.into_iter().filter_map(|(root, count)| Some((root?, count))) {
            let chunks = rand::seq::index::sample(&mut self.rng, count as usize, LEECHED.1.min(count as usize));
            let (chunks, urgency) = (chunks.iter().map(|index| index as u32).collect(), Urgency::Deciding);
            let request =
                Request { root, chunks, urgency, worth: u32::MAX, catching_up: self.rng.random(), insists: true };
            self.send(busiest.clone(), &Message::Have(Box::new(self.having(root, count, false))));
            self.send(busiest.clone(), &Message::Request(request));
        }
    }

    /// Says that it has all of `count` chunks, or none.
    pub(super) fn having(&self, root: swarmstep_tensor::Hash, count: u32, has_all: bool) -> Have {
        let mut chunks = swarmstep_protocol::messages::Bitmap::new(count as usize);
        (0..count).for_each(|index| _ = chunks.set(index, has_all));
        let address = self.heard.info.as_ref().and_then(|info| info.contact.address);
        Have { root, chunks, address, uplink: BytesPerSecond(u32::MAX), catching_up: false, others: Vec::new() }
    }
}
