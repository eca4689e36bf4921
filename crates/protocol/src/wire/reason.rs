//! The reasons that the protocol's decisions give. They go into [notes](super::note), and are never sent to other peers.

/// Why a round's leader begins it again with a new roster. Where several hold, the first is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RestartReason {
    /// Most of its deciders are lost.
    LostQuorum,
    /// The checkers dispute the result of the leader's step.
    Disputed,
    /// Most deciders got another result from the step than the leader.
    Outvoted,
    /// It waits for an anchor, and its roster no longer says who is there.
    Outdated,
    /// Its branch may go no further without an anchor, and holders or voters have gone.
    UpkeepAtLimit,
    /// A rollback has come since its parent.
    Rollback,
    /// So many guests are waiting that seating them is worth the loss.
    Guests,
    /// Nobody can dial its leader, and a member has become dialable.
    Unreachable,
    /// Its guests bring the quorum that its members wait for.
    GuestsBringQuorum,
    /// Holders or voters have gone, and no seal will replace them soon.
    Upkeep,
    /// A peer has come, woken or lost its address, and no seal will say so soon.
    NewInfos,
}

impl RestartReason {
    /// Every one, so that those which never fire can be counted too.
    pub const ALL: [Self; 11] = [
        Self::LostQuorum,
        Self::Disputed,
        Self::Outvoted,
        Self::Outdated,
        Self::UpkeepAtLimit,
        Self::Rollback,
        Self::Guests,
        Self::Unreachable,
        Self::GuestsBringQuorum,
        Self::Upkeep,
        Self::NewInfos,
    ];
}

/// Why a peer turns from a leader to the next in line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Demotion {
    /// The leader would be this peer itself, which may not take its seat.
    Unseated,
    /// It left, or fell silent.
    Absent,
    /// It has not answered, and has already failed this peer in another role.
    Mute,
    /// It says that all is well, and does not close the round.
    Idle,
    /// It is this peer itself, which was found too slow to own chunks.
    Evicted,
    /// It is this peer itself, whose uplink is too slow for so many followers.
    Outclassed,
}

impl Demotion {
    /// Every one.
    pub const ALL: [Self; 6] = [Self::Unseated, Self::Absent, Self::Mute, Self::Idle, Self::Evicted, Self::Outclassed];
}

/// Why a seal is held back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hold {
    /// Some members have not yet had the time to say that they are behind.
    Unheard,
    /// A straggler's orders are refused by donors whose uplinks are full.
    Starved,
    /// A straggler is receiving more than an update in an epoch, and so will catch up.
    Gaining,
    /// A straggler is slow, but any that is seated gets a few seconds.
    Grace,
    /// A straggler is slow or unheard, and so few peers can be dialled that the fault may be its donor's.
    Doubt,
    /// A stranger says that it is behind, and such waits have not used up their share of the run's time.
    Stranger,
}

impl Hold {
    /// Every one.
    pub const ALL: [Self; 6] = [Self::Unheard, Self::Starved, Self::Gaining, Self::Grace, Self::Doubt, Self::Stranger];
}

/// Why an owner's chunks were given to others in mid-round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failing {
    /// It left, or fell silent.
    Gone,
    /// Others could not feed it, or it could not feed the second round.
    Stuck,
    /// Its uplink fell far more than the others'.
    Collapsed,
    /// It did not serve what it had vouched for, or that was unsound.
    Barren,
    /// It had not summed its chunks long after another owner had.
    Overdue,
    /// It did not report parts that their senders said it had taken.
    Silent,
    /// Its voucher was not its own, or not for its own chunks.
    Forged,
}

impl Failing {
    /// Every one.
    pub const ALL: [Self; 7] =
        [Self::Gone, Self::Stuck, Self::Collapsed, Self::Barren, Self::Overdue, Self::Silent, Self::Forged];
}

/// The claim by which a chunk gets the uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SendClass {
    /// It is for a peer that is catching up, and such peers have their turn.
    CatchUpTurn,
    /// It is of a state that is lent to a visitor, who has waited too long.
    StarvedLoan,
    /// It is for a peer that is starved of an update, while this peer uploads a contribution.
    StarvedOrder,
    /// This peer is leaving. Its own parts can be made up for, and the last copy of an update cannot.
    Parting,
    /// It is of the running round's contributions, sums or draft.
    Round,
    /// It is for a peer that is catching up, and such peers have had less than their share.
    OwedCatchUp,
    /// It is for a peer that is in step.
    Update,
    /// It is for a peer that is catching up.
    CatchUp,
    /// It is of a state that is lent to a visitor.
    Loan,
    /// It is sent only to time the uplink.
    Filler,
}

impl SendClass {
    /// The order in which they are served.
    pub const ALL: [Self; 10] = [
        Self::CatchUpTurn,
        Self::StarvedLoan,
        Self::StarvedOrder,
        Self::Parting,
        Self::Round,
        Self::OwedCatchUp,
        Self::Update,
        Self::CatchUp,
        Self::Loan,
        Self::Filler,
    ];
}
