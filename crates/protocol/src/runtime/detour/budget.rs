//! Limits what a peer carries for others to a small multiple of what it moves for itself.
//!
//! It may be paying for each byte, or have a monthly cap. So it earns the right to carry as epochs close, and only a
//! trickle while they do not.
//!
//! The carrier cannot tell which end is to blame for an envelope: it may be junk, or an answer that was drawn. So it
//! charges both, and no invitation can use up the share of another, or all that there is.

use std::collections::BTreeMap;

use swarmstep_tensor::Stage;

use crate::types::charter::Charter;
use crate::types::ids::InvitationId;
use crate::types::time::Time;

/// Each closed epoch earns two invitations a contribution, an update, and this much for papers and reports.
const CONTROL_BYTES_PER_EPOCH: u64 = 256 << 10;
/// Enough for heartbeats, however long an epoch takes.
const BYTES_PER_SECOND: u64 = 4 << 10;
/// It can save up what so many epochs earn.
const SAVED_EPOCHS: u64 = 4;

/// The invitations of an envelope's sender and receiver. That of a peer that is not connected is unknown.
pub(super) type Ends = [Option<InvitationId>; 2];

/// Some of the envelopes that are carried, in both directions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    Between(Ends),
    ToOrFrom(Option<InvitationId>),
    All,
}

impl Account {
    /// Those that pay for an envelope.
    fn of(mut ends: Ends) -> impl Iterator<Item = Self> {
        ends.sort_unstable();
        let second = (ends[0] != ends[1]).then_some(Self::ToOrFrom(ends[1]));
        [Self::Between(ends), Self::ToOrFrom(ends[0]), Self::All].into_iter().chain(second)
    }

    /// What it gets when two invitations get `bytes`. Each kind gets more than the one before it can take.
    fn share_bytes(self, bytes: u64) -> u64 {
        match self {
            Self::Between(_) => bytes,
            Self::ToOrFrom(_) => bytes + bytes / 2,
            Self::All => 2 * bytes,
        }
    }
}

/// What has been carried, and has yet to be earned back.
#[derive(Default)]
pub(super) struct Budget {
    /// Only the organiser can make more invitations.
    owed_bytes: BTreeMap<Account, u64>,
    earned_at: Time,
    /// The tip's count when it last earned. A rollback lowers that, and so does a longer branch that loses.
    closed: u64,
}

impl Budget {
    /// `closed` is the count of this peer's tip.
    pub fn earn(&mut self, charter: &Charter, now: Time, closed: u64) {
        let for_time = (BYTES_PER_SECOND as f64 * (now - self.earned_at).as_secs_f64()) as u64;
        let bytes = for_time + if closed > self.closed { epoch_bytes(charter) } else { 0 };
        (self.earned_at, self.closed) = (now, closed);
        self.owed_bytes.retain(|account, owed| {
            *owed = owed.saturating_sub(account.share_bytes(bytes));
            *owed > 0
        });
    }

    /// Whether it would carry so much more between the machines of these invitations.
    pub fn allows(&self, charter: &Charter, ends: Ends, bytes: u64) -> bool {
        let most = SAVED_EPOCHS * epoch_bytes(charter);
        Account::of(ends).all(|it| self.owed_bytes.get(&it).unwrap_or(&0) + bytes <= it.share_bytes(most))
    }

    pub fn spend(&mut self, ends: Ends, bytes: u64) {
        Account::of(ends).for_each(|account| *self.owed_bytes.entry(account).or_default() += bytes);
    }
}

/// What one epoch earns. A gradient with zeros all over it has a bit more for each value, where the codec needs gains.
pub(super) fn epoch_bytes(charter: &Charter) -> u64 {
    let masks = |stage| charter.model.parameters() / 8 * u64::from(charter.codec.format(stage).max_gain_bytes(1) > 0);
    let bytes = |stage| charter.bytes(stage) + masks(stage);
    bytes(Stage::Contribution) + bytes(Stage::Update) + CONTROL_BYTES_PER_EPOCH
}
