//! What a peer of an open run remembers of each stranger's invitation.
//!
//! An invitation can make any number of keys, so every limit here is for the invitation. Only the organiser can add to those.

use std::collections::BTreeMap;

use crate::types::ids::{BytesPerSecond, InvitationId, PeerKey};
use crate::types::time::Time;
use crate::types::timing::SILENCE;

/// So many of an invitation's machines are heard at a time, beside the one that has its seat. That leaves room for its
/// commands, and bounds every table that has a line for each peer.
const MAX_MACHINES: usize = 3;
/// A question is small and its answer is not. An invitation gets answers at this pace, after so many bytes.
const ANSWERS: BytesPerSecond = BytesPerSecond(32 << 10);
const FIRST_ANSWER_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub(crate) struct Strangers(BTreeMap<InvitationId, Account>);

#[derive(Default)]
pub(crate) struct Account {
    /// Each with when it was last heard.
    machines: Vec<(PeerKey, Time)>,
    /// When the answers that it has had will have been earned.
    answered_until: Time,
    /// The chunks that it has been served in this round.
    pub served_bytes: u64,
}

impl Strangers {
    pub fn of(&mut self, invitation: InvitationId) -> &mut Account {
        self.0.entry(invitation).or_default()
    }

    pub fn on_new_round(&mut self) {
        self.0.values_mut().for_each(|account| account.served_bytes = 0);
    }
}

impl Account {
    /// Whether to listen to one of its machines. A silent one gives up its place.
    pub fn hears(&mut self, now: Time, machine: PeerKey) -> bool {
        self.machines.retain(|&(other, at)| other != machine && now - at < SILENCE);
        let has_room = self.machines.len() < MAX_MACHINES;
        self.machines.extend(has_room.then_some((machine, now)));
        has_room
    }

    pub fn may_ask(&self, now: Time) -> bool {
        self.answered_until - now < ANSWERS.time_for(FIRST_ANSWER_BYTES)
    }

    pub fn on_answered(&mut self, now: Time, bytes: u64) {
        self.answered_until = self.answered_until.max(now) + ANSWERS.time_for(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::peer;
    use crate::types::time::ms;

    #[test]
    fn only_a_few_of_an_invitations_machines_are_heard_until_one_falls_silent() {
        let mut account = Account::default();
        let mut heard = |at, machines: std::ops::Range<u32>| {
            Vec::from_iter(machines.filter(|&index| account.hears(Time(ms(at)), peer(index).key)))
        };
        assert_eq!(
            [heard(0, 0..20), heard(2000, 1..20), heard(4000, 1..20)],
            [vec![0, 1, 2], vec![1, 2], vec![1, 2, 3]]
        );
    }

    #[test]
    fn an_invitation_that_has_had_its_answers_waits_for_more() {
        let mut account = Account::default();
        account.on_answered(Time(ms(0)), FIRST_ANSWER_BYTES + 2 * u64::from(ANSWERS.0));
        assert_eq!([1000, 3000].map(|at| account.may_ask(Time(ms(at)))), [false, true]);
    }
}
