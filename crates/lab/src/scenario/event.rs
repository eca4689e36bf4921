//! A scenario's events: what is done, to whom and when.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One `[[event]]` of a scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    /// Counted from the close of the first epoch.
    pub at_s: f64,
    /// What happens.
    #[serde(rename = "do")]
    pub deed: Deed,
    /// How many victims. With neither this nor `share`, one.
    pub count: Option<usize>,
    /// How many victims, as a share of the online peers (the offline ones for `join`).
    pub share: Option<f64>,
    /// Draw only from this class.
    pub class: Option<String>,
    /// Which peers may be drawn.
    #[serde(default)]
    pub pick: Pick,
    /// Wait until the victim is doing this.
    pub during: Option<Activity>,
    /// Undo after this long.
    pub for_s: Option<f64>,
    /// Repeat with a fresh draw.
    pub every_s: Option<f64>,
    /// Repeat until then.
    pub until_s: Option<f64>,
    /// For `attack`: in what way.
    pub how: Option<Attack>,
    /// For `slow`: how many times slower. 10 if not given.
    pub factor: Option<f64>,
    /// For `throttle`. If not given, that direction stays as it is.
    pub up_mbit: Option<f64>,
    /// For `throttle`. If not given, that direction stays as it is.
    pub down_mbit: Option<f64>,
    /// For `partition`: into how many sets the victims are cut. 1 if not given.
    pub islands: Option<u32>,
    /// For `partition`: whether the victims still hear the rest.
    // Tests a cut that only one side notices. Off because an ordinary cut goes both ways. Turn it on to test how peers
    // detect failures. How many bugs it finds was not measured. It has no journal entry.
    pub one_way: Option<bool>,
    /// For `skew`: the jump of the wall clock.
    pub by_s: Option<f64>,
    /// For `restore`: how far back the disk goes.
    pub age_s: Option<f64>,
    /// For `restore`: whether the files are copied back, which a peer can notice. If not, it is a snapshot of the disk.
    // Tests that a copied folder loses its vote. Off because a snapshot, which a peer cannot notice, is the harder
    // fault. Turn it on to play a restore from a backup. How many bugs it finds was not measured. See
    // journal/bugs/lost-07-old-disks-vote.md.
    pub by_copy: Option<bool>,
}

impl Event {
    /// An event with everything else as the file format's defaults have it.
    pub fn new(at_s: f64, deed: Deed) -> Self {
        Self {
            at_s,
            deed,
            count: None,
            share: None,
            class: None,
            pick: Pick::Random,
            during: None,
            for_s: None,
            every_s: None,
            until_s: None,
            how: None,
            factor: None,
            up_mbit: None,
            down_mbit: None,
            islands: None,
            one_way: None,
            by_s: None,
            age_s: None,
            by_copy: None,
        }
    }
}

/// What an event does: the value of its `do`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Deed {
    /// SIGTERM.
    Quit,
    /// SIGKILL.
    Kill,
    /// SIGKILL, and its machine's memory is lost, so it cannot tell its disk from a snapshot.
    Reboot,
    /// SIGKILL, and its disk is emptied but for its identity and invitation.
    Wipe,
    /// SIGKILL, and its folder is really emptied. It comes back with a new key, and the same invitation.
    Empty,
    /// SIGKILL, and bytes are flipped in the state that it has stored.
    Corrupt,
    /// SIGKILL, and its files are left as if cut off in mid-write.
    Tear,
    /// SIGKILL, and its disk is put back as it was `age_s` earlier.
    Restore,
    /// Its disk is full: every write fails.
    Fill,
    /// Its disk has no room for a new file, and says so only when one is written. The mark can still be overwritten.
    Quota,
    /// Its disk hangs: no read or write ends.
    Stall,
    /// The next state or update that it reads fails to read, once. The file is sound.
    Misread,
    /// Frozen and silent, its connections left open.
    Sleep,
    /// It computes more slowly.
    Slow,
    /// Its link changes.
    Throttle,
    /// The victims reach each other and nobody else.
    Partition,
    /// The victims are paired off. The two of a pair cannot reach each other, and do reach everybody else.
    Sever,
    /// It carries on at a new address.
    Readdress,
    /// Its wall clock jumps.
    Skew,
    /// Its trainer turns in NaN, infinite and enormous gradients.
    Poison,
    /// It turns hostile.
    Attack,
    /// Offline peers come online.
    Join,
    /// No stay ends and nobody arrives.
    Calm,
}

impl Deed {
    /// Whether the lab has no way to do this to a real process.
    pub fn is_only_simulated(self) -> bool {
        matches!(self, Self::Quota | Self::Stall | Self::Misread | Self::Sever)
    }
}

impl fmt::Display for Deed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// What an attacker does: the value of its event's `how`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Attack {
    /// Now and then it turns in a finite gradient that is a thousand times too large.
    Noise,
    /// It turns in the opposite of its gradient, as large as will pass.
    Flip,
    /// It claims as many samples as will pass, others' included, and computes none.
    Inflate,
    /// It sends parts and sums under others' names, and parts that differ from what it announced.
    ForgePart,
    /// It signs wrong sums and steps.
    WrongSum,
    /// It claims a huge uplink, takes every role that it is given, and does nothing.
    Stall,
    /// It offers histories of its own.
    ForgeSeal,
    /// It runs twenty more peers on its invitation. They all stall.
    Sybil,
    /// It speaks as a leader and as a trusted peer, musters rounds of its own, and invents members.
    Usurp,
    /// It says that it is behind, that its link is thin and that its upload is nearly done, so as to be waited for.
    Dawdle,
    /// It says that no owner takes its parts, and that the run has been much further.
    Slander,
    /// It asks the busiest peers for chunks without end, and serves damaged ones or none.
    Leech,
    /// It runs twenty more peers on its invitation, and they all send one owner as many parts as it will keep.
    Hoard,
    /// It promises twice its work and breaks off its upload, whenever it is not under suspicion.
    Ambush,
    /// It changes numbers and flags in its messages at random, to extremes.
    Garble,
}

impl Attack {
    /// Every one.
    pub const ALL: [Self; 15] = {
        use Attack::*;
        [
            Noise, Flip, Inflate, ForgePart, WrongSum, Stall, ForgeSeal, Sybil, Usurp, Dawdle, Slander, Leech, Hoard,
            Ambush, Garble,
        ]
    };

    /// Whether the lab has no way to have a real process do this. It controls only that one's trainer.
    pub fn is_only_simulated(self) -> bool {
        !matches!(self, Self::Noise | Self::Flip)
    }

    /// Whether it runs further peers.
    pub fn has_sybils(self) -> bool {
        matches!(self, Self::Sybil | Self::Hoard)
    }
}

impl fmt::Display for Attack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// Which peers an event may draw.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pick {
    /// Any.
    #[default]
    Random,
    /// Those that sent the most bytes lately.
    Busiest,
    /// Those with a say in closing this epoch.
    Decider,
    /// Those that hold the newest saved checkpoint.
    Holder,
    /// Those named in the invitation.
    Bootstrap,
}

/// Something that a peer does for a while, and that an event can wait for. Several may go on at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    /// Looking for its group.
    Matching,
    /// Some but not all of its bytes for the round have moved.
    Averaging,
    /// Stepping its state with a sealed update.
    Applying,
    /// Sending state to a peer that is behind.
    Serving,
    /// Fetching and verifying state.
    CatchingUp,
    /// Writing a checkpoint.
    Checkpointing,
    /// Sending its contribution to the chunks' owners.
    Contributing,
    /// Summing chunks that it owns.
    Reducing,
    /// Naming the set to be summed.
    Proposing,
    /// Agreeing on a seal.
    Voting,
}
