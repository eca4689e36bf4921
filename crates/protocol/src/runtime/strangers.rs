//! What a peer of an open run remembers of each stranger's invitation.
//!
//! An invitation can make any number of keys, so every limit here is for the invitation. Only the organiser can add to those.

use std::collections::BTreeMap;

use crate::types::ids::{BytesPerSecond, Epoch, InvitationId, PeerKey};
use crate::types::roster::Roster;
use crate::types::time::Time;
use crate::types::timing::SILENCE;

/// So many of an invitation's machines are heard at a time, beside the one that has its seat. That leaves room for its
/// commands, and bounds every table that has a line for each peer.
const MAX_MACHINES: usize = 3;
/// A question is small and its answer is not. An invitation gets answers at this pace, after so many bytes.
const ANSWERS: BytesPerSecond = BytesPerSecond(32 << 10);
const FIRST_ANSWER_BYTES: u64 = 16 << 20;

/// Nobody counts on a defaulter for so many epochs, and so many times as long after each further default.
const DOUBT: u64 = 4;
const LONGEST_DOUBT: u64 = 1024;
/// Its defaults are forgotten once it has been counted on for so many epochs without one.
const FORGIVEN_AFTER: u64 = 256;

#[derive(Default)]
pub(crate) struct Strangers {
    accounts: BTreeMap<InvitationId, Account>,
    /// How many epochs this peer has had a round in, and the last.
    epochs: (u64, Epoch),
}

#[derive(Default)]
pub(crate) struct Account {
    /// Each with when it was last heard.
    machines: Vec<(PeerKey, Time)>,
    /// When the answers that it has had will have been earned.
    answered_until: Time,
    /// The chunks that it has been served in this round.
    pub served_bytes: u64,
    /// For how many of this peer's epochs it was last doubted, and until which.
    doubt: (u64, u64),
}

impl Strangers {
    pub fn of(&mut self, invitation: InvitationId) -> &mut Account {
        self.accounts.entry(invitation).or_default()
    }

    /// This peer has entered a round after this epoch. Its roster names the last round's defaulters.
    pub fn on_new_round(&mut self, epoch: Epoch, roster: &Roster) {
        self.accounts.values_mut().for_each(|account| account.served_bytes = 0);
        let now = self.epochs.0 + u64::from(epoch != self.epochs.1);
        self.epochs = (now, epoch);
        for defaulter in roster.0.iter().filter_map(|member| member.info.stranger).filter(|it| it.has_defaulted) {
            let doubt = &mut self.of(defaulter.invitation).doubt;
            let epochs = match now.checked_sub(doubt.1) {
                None => continue,
                Some(FORGIVEN_AFTER..) => DOUBT,
                Some(_) => (DOUBT * doubt.0).clamp(DOUBT, LONGEST_DOUBT),
            };
            *doubt = (epochs, now + epochs);
        }
    }

    /// Whether it has lately promised samples that did not come.
    pub fn is_doubted(&self, invitation: InvitationId) -> bool {
        self.accounts.get(&invitation).is_some_and(|account| self.epochs.0 < account.doubt.1)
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
    use crate::fixtures::{info, peer};
    use crate::types::roster::{PeerInfo, Stranger};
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
    fn a_defaulter_is_doubted_for_longer_each_time_until_it_has_long_kept_its_word() {
        let (mut strangers, invitation, mut epoch) = (Strangers::default(), InvitationId(7), 0);
        let mut is_doubted_after = |has_defaulted| {
            let info = PeerInfo { stranger: Some(Stranger { invitation, has_defaulted }), ..info(1, true, 1) };
            epoch += 1;
            strangers.on_new_round(Epoch(epoch), &Roster::default().succeed([info], Epoch(0)));
            strangers.is_doubted(invitation)
        };
        let doubted_for = [0, 0, 10, FORGIVEN_AFTER].map(|sound| {
            assert!((0..sound).all(|_| !is_doubted_after(false)));
            (0..).take_while(|&nth| is_doubted_after(nth == 0)).count()
        });
        assert_eq!(doubted_for, [4, 16, 64, 4]);
    }

    #[test]
    fn an_invitation_that_has_had_its_answers_waits_for_more() {
        let mut account = Account::default();
        account.on_answered(Time(ms(0)), FIRST_ANSWER_BYTES + 2 * u64::from(ANSWERS.0));
        assert_eq!([1000, 3000].map(|at| account.may_ask(Time(ms(at)))), [false, true]);
    }
}
