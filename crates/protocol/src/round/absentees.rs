//! Looks for the members that are missing from a long round.
//!
//! Peers greet only addresses that their roster does not give, and a roster lasts as long as its round. A member that
//! has lost its disk, and with it the way back, would wait all that time. So the round leader, which alone knows who
//! is missing, greets their addresses.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::Round;
use crate::runtime::context::Context;
use crate::types::time::ms;
use crate::wire::action::Action;

/// Most rounds are over by then, and in the others everybody who is there has checked in.
const BEGIN_AFTER: Duration = ms(20_000);
const GREET_EVERY: Duration = ms(5000);
const MAX_GREETED: usize = 64;

impl Round {
    pub(super) fn greet_absentees(&mut self, cx: &mut Context) {
        let is_due = cx.now - self.vouched_at >= BEGIN_AFTER && cx.now >= self.next_greeting_at;
        let Some(leader) = self.round_leader.as_ref().filter(|_| is_due) else { return };
        self.next_greeting_at = cx.now + GREET_EVERY;
        let members = self.plan.dialable().map(|info| info.contact);
        let absent = members.filter(|member| member.id != cx.me.id && !leader.register.has(member.id));
        let addresses = absent.filter_map(|member| member.address).sample(&mut cx.rng, MAX_GREETED);
        cx.actions.extend(addresses.into_iter().map(Action::Greet));
    }
}
