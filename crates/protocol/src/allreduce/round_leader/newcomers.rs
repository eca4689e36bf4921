//! Checks that the newcomers on a roll exist, before their addresses go into the next roster.
//!
//! Any member can send a roll, and nobody signs its lines. Every role goes to those who can be dialled, so a round whose
//! roster is full of invented addresses has no deciders. The leader greets a few of each roll's newcomers, chosen by a secret of
//! its own. If those answer it believes the roll, and otherwise only the newcomers that it has heard itself.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use swarmstep_tensor::Hash;

use crate::runtime::context::Context;
use crate::types::ids::PeerId;
use crate::types::plan::Plan;
use crate::types::roster::PeerInfo;
use crate::types::time::Time;
use crate::types::timing::HEARTBEAT;
use crate::wire::action::Action;

/// How many of a roll's newcomers must answer.
const SAMPLE: usize = 3;
/// One that does not is greeted again after this long.
const GREET_EVERY: Duration = HEARTBEAT.saturating_mul(5);
/// The most that are greeted in that time.
const MAX_GREETED: usize = 256;

#[derive(Default)]
pub(crate) struct Newcomers {
    secret: Option<u64>,
    greeted: BTreeMap<PeerId, Time>,
}

impl Newcomers {
    /// Greets the sample of a roll that has just come, as far as it has not been heard.
    pub fn greet<'a>(&mut self, cx: &mut Context, plan: &Plan, roll: impl Iterator<Item = &'a PeerInfo> + Clone) {
        if self.secret.is_none() && roll.clone().any(|info| is_new(plan, info)) {
            self.secret = Some(cx.rng.random());
        }
        self.greeted.retain(|_, at| cx.now - *at < GREET_EVERY);
        for info in self.sample(plan, roll) {
            let is_due = !self.greeted.contains_key(&info.contact.id) && self.greeted.len() < MAX_GREETED;
            if is_due && !is_heard(cx, info) {
                self.greeted.insert(info.contact.id, cx.now);
                cx.actions.extend(info.contact.address.map(Action::Greet));
            }
        }
    }

    /// Whether the first of its recent greetings may be about to be answered. That is so for one second in four at most.
    pub fn may_soon_hear(&self, cx: &Context) -> bool {
        let is_awaited = |(peer, at): (&PeerId, &Time)| cx.now - *at < HEARTBEAT && !cx.has_heard_lately(*peer);
        self.greeted.iter().min_by_key(|(_, at)| **at).is_some_and(is_awaited)
    }

    /// A roll's peer infos as they may go into a roster. A newcomer that is not believed has its seat, and no address.
    pub fn believe<'a>(
        &self,
        cx: &Context,
        plan: &Plan,
        roll: impl Iterator<Item = &'a PeerInfo> + Clone,
    ) -> Vec<PeerInfo> {
        let is_true = self.sample(plan, roll.clone()).into_iter().all(|info| is_heard(cx, info));
        let believed = |info: &PeerInfo| {
            let mut believed = info.clone();
            believed.contact.address.take_if(|_| !is_true && is_new(plan, info) && !is_heard(cx, info));
            believed
        };
        roll.map(believed).collect()
    }

    fn sample<'a>(&self, plan: &Plan, roll: impl Iterator<Item = &'a PeerInfo>) -> Vec<&'a PeerInfo> {
        let mut new = Vec::from_iter(roll.filter(|info| is_new(plan, info)));
        new.sort_by_cached_key(|info| Hash::of_value("newcomer", &(self.secret, info.contact.id)));
        new.dedup_by_key(|info| info.contact.id);
        new.truncate(SAMPLE);
        new
    }
}

/// Whether a peer info has an address that could bring it roles, and the roster has none for that life of its peer.
fn is_new(plan: &Plan, info: &PeerInfo) -> bool {
    info.is_server() && plan.seat_of(info.contact.id).is_none_or(|seat| plan.contact(seat).address.is_none())
}

fn is_heard(cx: &Context, info: &PeerInfo) -> bool {
    cx.has_heard_lately(info.contact.id) && cx.is_own(info.contact.id, info)
}
