//! The peers as the director knows them, and the orders and lines that each change to one brings.

use std::collections::VecDeque;
use std::time::Duration;

use super::backups::BackupTimes;
use super::{Conditions, DiskFaults, Order, Output, Partitions};
use crate::record::{Digest, Entry, Exit, Line};
use crate::scenario::{Activity, Deed, Enrolled, Event, Link, Scenario};

/// "Lately" is the current window and the one before it, which together span an epoch of the usual scenarios.
const SENT_WINDOW_S: u64 = 20;
const DEFAULT_SLOW_FACTOR: f64 = 10.0;

/// What may bring an offline peer back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Return {
    /// An arrival or a `join`: it is a spare, or its stay has ended.
    Freely,
    /// Only the undoing of the event that took it.
    OnUndo,
    /// Only a `join` that runs out of others: an event took it for good.
    LastResort,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Presence {
    Online,
    Asleep(Return),
    Stopped(Return),
}

pub(super) struct Member {
    pub enrolled: Enrolled,
    pub presence: Presence,
    /// How often it has come online, which tells one stay from the next.
    pub stays: u32,
    pub epoch: Option<u64>,
    pub is_decider: bool,
    pub doing: Vec<Activity>,
    pub checkpoints: Vec<Digest>,
    /// The events that bear on its machine, oldest first, by the firing that started each.
    burdens: Vec<(u32, Event)>,
    backups: BackupTimes,
    sent: Sent,
}

#[derive(Default)]
struct Sent {
    window: u64,
    bytes: u64,
    bytes_before: u64,
}

impl Sent {
    fn at(&self, now: Duration) -> Self {
        let window = now.as_secs() / SENT_WINDOW_S;
        match window.saturating_sub(self.window) {
            0 => Self { ..*self },
            1 => Self { window, bytes: 0, bytes_before: self.bytes },
            _ => Self { window, bytes: 0, bytes_before: 0 },
        }
    }
}

impl Member {
    pub fn is_online(&self) -> bool {
        self.presence == Presence::Online
    }

    pub fn is_hostile(&self) -> bool {
        self.burdens.iter().any(|(_, event)| event.deed == Deed::Attack)
    }

    /// `None` while it is online.
    pub fn returns(&self) -> Option<Return> {
        match self.presence {
            Presence::Online => None,
            Presence::Asleep(returns) | Presence::Stopped(returns) => Some(returns),
        }
    }

    pub fn add_sent(&mut self, now: Duration, bytes: u64) {
        self.sent = self.sent.at(now);
        self.sent.bytes += bytes;
    }

    pub fn sent_lately_bytes(&self, now: Duration) -> u64 {
        let sent = self.sent.at(now);
        sent.bytes + sent.bytes_before
    }

    /// Slowdowns multiply, skews add up, and the newest throttle of each direction holds.
    fn conditions(&self) -> Conditions {
        let Enrolled { samples_per_s, link, .. } = self.enrolled;
        let disk_faults = DiskFaults::default();
        let mut conditions = Conditions {
            samples_per_s,
            link,
            skew_s: 0.0,
            poisoned: false,
            attack: None,
            disk_full: false,
            disk_faults,
        };
        for (firing, event) in &self.burdens {
            if event.deed == Deed::Slow {
                conditions.samples_per_s /= event.factor.unwrap_or(DEFAULT_SLOW_FACTOR);
            }
            conditions.link.up_mbit = event.up_mbit.or(conditions.link.up_mbit);
            conditions.link.down_mbit = event.down_mbit.or(conditions.link.down_mbit);
            conditions.skew_s += event.by_s.unwrap_or(0.0);
            conditions.poisoned |= event.deed == Deed::Poison;
            conditions.attack = conditions.attack.or(event.how);
            conditions.disk_full |= event.deed == Deed::Fill;
            let faults = &mut conditions.disk_faults;
            faults.over_quota |= event.deed == Deed::Quota;
            faults.stalled |= event.deed == Deed::Stall;
            faults.misread = faults.misread.max((event.deed == Deed::Misread).then_some(*firing));
        }
        conditions
    }
}

/// All the peers, and the outputs that the driver has yet to take.
pub(super) struct Cast {
    pub now: Duration,
    pub members: Vec<Member>,
    /// The epoch and the state of the newest checkpoint that anybody has called saved.
    pub newest_saved: Option<(u64, Digest)>,
    pub partitions: Partitions,
    /// Whether the driver has yet to hear of a change to `partitions`. One event makes hundreds.
    pub partitions_changed: bool,
    /// Who has come or gone since the director last looked.
    pub moved: VecDeque<usize>,
    pub outputs: VecDeque<Output>,
}

impl Cast {
    pub fn new(peers: Vec<Enrolled>) -> Self {
        let member = |enrolled| Member {
            enrolled,
            presence: Presence::Stopped(Return::Freely),
            stays: 0,
            epoch: None,
            is_decider: false,
            doing: Vec::new(),
            checkpoints: Vec::new(),
            burdens: Vec::new(),
            backups: BackupTimes::default(),
            sent: Sent::default(),
        };
        Self {
            now: Duration::ZERO,
            members: peers.into_iter().map(member).collect(),
            newest_saved: None,
            partitions: Partitions::default(),
            partitions_changed: false,
            moved: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }

    /// Takes in a peer's line. Says whether it may have made the peer a victim for a waiting event.
    pub fn observe(&mut self, peer: usize, entry: &Entry) -> bool {
        let member = &mut self.members[peer];
        if matches!(member.presence, Presence::Stopped(_)) {
            return false;
        }
        match *entry {
            Entry::Applied { epoch, .. } | Entry::CaughtUp { epoch, .. } => member.epoch = Some(epoch),
            Entry::Dropped { state, .. } => member.checkpoints.retain(|held| *held != state),
            Entry::Stored { state, .. } => member.checkpoints.push(state),
            Entry::Decider { on } => member.is_decider = on,
            Entry::Doing { activity, on } => {
                member.doing.retain(|other| *other != activity);
                member.doing.extend(on.then_some(activity));
            }
            _ => {}
        }
        matches!(entry, Entry::Stored { .. } | Entry::Decider { on: true } | Entry::Doing { on: true, .. })
    }

    /// Starts or wakes an offline peer.
    pub fn bring(&mut self, peer: usize) {
        let member = &mut self.members[peer];
        let order = match member.presence {
            Presence::Online => return,
            Presence::Asleep(_) => Order::Wake,
            Presence::Stopped(_) => Order::Start(member.conditions()),
        };
        member.presence = Presence::Online;
        member.stays += 1;
        if member.stays == 1 {
            self.link_line(peer);
            if self.members[peer].enrolled.is_stranger {
                self.line(peer, Entry::Stranger);
            }
        }
        self.line(peer, Entry::Online);
        self.outputs.push_back(Output::Order(peer, order));
        self.moved.push_back(peer);
    }

    /// Takes a peer offline.
    pub fn remove(&mut self, peer: usize, how: Exit, returns: Return) {
        self.write_off(peer, how, returns);
        let order = if how == Exit::Sleep { Order::Freeze } else { Order::Stop(how) };
        self.outputs.push_back(Output::Order(peer, order));
    }

    /// Counts a peer as offline, and orders nothing.
    pub fn write_off(&mut self, peer: usize, how: Exit, returns: Return) {
        let member = &mut self.members[peer];
        if how == Exit::Sleep {
            member.presence = Presence::Asleep(returns);
        } else {
            member.presence = Presence::Stopped(returns);
            (member.epoch, member.is_decider, member.sent) = (None, false, Sent::default());
            member.doing.clear();
        }
        if how.harms_disk() {
            member.checkpoints.clear();
        }
        self.line(peer, Entry::Offline { how });
        self.moved.push_back(peer);
    }

    /// Copies the disk of every peer that an event may draw.
    pub fn back_up(&mut self, scenario: &Scenario, event: usize) {
        let class = scenario.events[event].class.as_ref();
        for (peer, member) in self.members.iter_mut().enumerate() {
            if class.is_none_or(|name| *name == scenario.classes[member.enrolled.class].name) {
                self.outputs.push_back(Output::Order(peer, member.backups.take(self.now, &scenario.events)));
            }
        }
    }

    /// Does an event's deed to the `nth` victim of a firing.
    pub fn strike(&mut self, peer: usize, event: &Event, firing: u32, nth: usize) {
        let returns = if event.for_s.is_some() { Return::OnUndo } else { Return::LastResort };
        let harm = |cast: &mut Self, how| {
            cast.remove(peer, how, returns);
            cast.disturbed(peer, event.deed, true);
        };
        match event.deed {
            Deed::Quit => self.remove(peer, Exit::Quit, returns),
            Deed::Kill => self.remove(peer, Exit::Kill, returns),
            Deed::Reboot => self.remove(peer, Exit::Reboot, returns),
            Deed::Sleep => self.remove(peer, Exit::Sleep, returns),
            Deed::Wipe => harm(self, Exit::Wipe),
            Deed::Empty => {
                harm(self, Exit::Empty);
                // They have the old key.
                self.members[peer].backups = BackupTimes::default();
            }
            Deed::Corrupt => harm(self, Exit::Corrupt),
            Deed::Tear => harm(self, Exit::Tear),
            Deed::Restore => {
                harm(self, Exit::Restore);
                let at = self.members[peer].backups.nearest(self.now, event.age_s.unwrap_or(0.0));
                self.line(peer, Entry::Restored { age_s: (self.now - at).as_secs_f64() });
                let by_copy = event.by_copy.unwrap_or(false);
                if by_copy {
                    self.line(peer, Entry::Copied);
                }
                self.outputs.push_back(Output::Order(peer, Order::Restore { at, by_copy }));
            }
            Deed::Slow
            | Deed::Throttle
            | Deed::Skew
            | Deed::Poison
            | Deed::Attack
            | Deed::Fill
            | Deed::Quota
            | Deed::Stall
            | Deed::Misread => {
                event.how.into_iter().for_each(|how| self.line(peer, Entry::Hostile { how }));
                self.members[peer].burdens.push((firing, event.clone()));
                self.reconditioned(peer, event.deed, true);
            }
            Deed::Partition => {
                let (island, one_way) = (nth as u32 % event.islands.unwrap_or(1), event.one_way.unwrap_or(false));
                self.partitions.cut(peer, firing, island, one_way);
                self.partitions_changed = true;
                self.line(peer, Entry::Cut { partition: firing, island, one_way });
            }
            Deed::Sever => {
                self.partitions.sever(peer, firing, nth as u32 / 2);
                self.partitions_changed = true;
                self.disturbed(peer, event.deed, true);
            }
            Deed::Readdress => {
                // The invitation still names its old address.
                self.members[peer].enrolled.bootstrap = false;
                self.disturbed(peer, event.deed, true);
                self.link_line(peer);
                self.outputs.push_back(Output::Order(peer, Order::Readdress));
            }
            Deed::Join => self.bring(peer),
            Deed::Calm => {}
        }
    }

    /// Undoes what one firing did to a peer, and leaves what others did.
    pub fn undo(&mut self, peer: usize, deed: Deed, firing: u32) {
        match deed {
            Deed::Quit | Deed::Kill | Deed::Reboot | Deed::Sleep => self.bring(peer),
            Deed::Wipe | Deed::Empty | Deed::Corrupt | Deed::Tear | Deed::Restore => {
                self.disturbed(peer, deed, false);
                self.bring(peer);
            }
            Deed::Slow
            | Deed::Throttle
            | Deed::Skew
            | Deed::Poison
            | Deed::Attack
            | Deed::Fill
            | Deed::Quota
            | Deed::Stall
            | Deed::Misread => {
                self.members[peer].burdens.retain(|(started_by, _)| *started_by != firing);
                self.reconditioned(peer, deed, false);
            }
            Deed::Partition => {
                self.partitions.heal(peer, firing);
                self.partitions_changed = true;
                self.line(peer, Entry::Healed { partition: firing });
            }
            Deed::Sever => {
                self.partitions.mend(peer, firing);
                self.partitions_changed = true;
                self.disturbed(peer, deed, false);
            }
            Deed::Join if self.members[peer].is_online() => self.remove(peer, Exit::Quit, Return::Freely),
            Deed::Join | Deed::Readdress | Deed::Calm => {}
        }
    }

    fn reconditioned(&mut self, peer: usize, deed: Deed, on: bool) {
        self.disturbed(peer, deed, on);
        if deed == Deed::Throttle {
            self.link_line(peer);
        }
        if !matches!(self.members[peer].presence, Presence::Stopped(_)) {
            self.outputs.push_back(Output::Order(peer, Order::Set(self.members[peer].conditions())));
        }
    }

    fn disturbed(&mut self, peer: usize, deed: Deed, on: bool) {
        let samples_per_s = (deed == Deed::Slow).then(|| self.members[peer].conditions().samples_per_s);
        self.line(peer, Entry::Disturbed { deed, on, samples_per_s });
    }

    fn link_line(&mut self, peer: usize) {
        let Link { up_mbit, down_mbit, latency_ms, .. } = self.members[peer].conditions().link;
        let Enrolled { reachable, bootstrap, .. } = self.members[peer].enrolled;
        self.line(peer, Entry::Link { up_mbit, down_mbit, latency_ms, reachable, bootstrap });
    }

    fn line(&mut self, peer: usize, entry: Entry) {
        let peer = Some(self.members[peer].enrolled.name.clone());
        self.outputs.push_back(Output::Line(Line { t: self.now.as_secs_f64(), entry, peer }));
    }
}
