//! The epochs that a peer has seen and who contributed to them, in bounded memory. It follows the peer's own history,
//! so the epochs of a discarded branch are taken out again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
use swarmstep_protocol::{
    AnchorBody, Charter, Checkpoint, Epoch, HOLDERS_TO_SAVE, KnownFloor, Lineage, PeerKey, Rank, Seal, Unproved,
    Weights,
};
use swarmstep_tensor::Stage;
use swarmstep_trust::Name;

use super::curves::Curves;
use super::report::{Contributor, EpochRecord, HeldOutLoss, Measures, Run, SavedCheckpoint, Status, Warning};
use super::spike;
use crate::disk::Jotting;
use crate::net::evaluations::Evaluation;

/// So many epochs are kept one by one, and at most as many again as a sample of those before.
const MAX_RECENT: usize = 500;
/// The newest epochs keep who gave what, so that they can be undone, up to so many shares in all. After a discarded
/// branch that is longer than that, the totals begin anew.
const MAX_SHARES: usize = 20_000;
/// Beyond so many contributors, those who gave least are forgotten.
const MAX_CONTRIBUTORS: usize = 20_000;
const SHOWN_CONTRIBUTORS: usize = 50;
/// No holder keeps more checkpoints than this, so no rollback goes further.
const MAX_EVER_SAVED: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    rank: Rank,
    record: EpochRecord,
    shares: Vec<(PeerKey, u64)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub(super) run: Run,
    me: PeerKey,
    /// The last seal that was entered.
    newest: (Rank, Lineage),
    /// Whether that was in this life.
    #[serde(skip)]
    has_moved: bool,
    recent: VecDeque<Entry>,
    /// Every `stride`th of the epochs that have left `recent`.
    older: Vec<EpochRecord>,
    stride: u64,
    /// How many of those are in the totals.
    retired: u64,
    totals: BTreeMap<PeerKey, u64>,
    names: BTreeMap<PeerKey, String>,
    /// Each with its holders, as they were last counted.
    checkpoints: VecDeque<(Checkpoint, u32)>,
    /// The epochs of those that are on this peer's disk. It cannot know that any other is still kept.
    #[serde(skip)]
    pub(super) stored: Vec<u64>,
    /// Why the peer left, if it has, and was not asked to.
    pub(super) ending: Option<String>,
    #[serde(deserialize_with = "or_default")]
    curves: Curves,
    /// That of the last seal that was entered.
    #[serde(deserialize_with = "or_default")]
    floor: KnownFloor,
    /// Epochs from before a gap that may have been discarded. They are in neither the history nor the totals.
    #[serde(deserialize_with = "or_default")]
    unproved: Unproved<Entry>,
    /// All the checkpoints that it has known to be saved, in that order. An order may go back to any of them.
    #[serde(deserialize_with = "or_default")]
    ever_saved: Arc<VecDeque<Checkpoint>>,
    /// The data sets' weights, and the epoch after which they have been so. Losses on other data cannot be compared.
    #[serde(deserialize_with = "or_default")]
    mixed: Option<(Weights, u64)>,
}

/// An earlier version's ledger ends before such a field.
fn or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

impl Ledger {
    pub(crate) fn file(folder: &Path) -> Jotting<Self> {
        Jotting::new(folder, "history")
    }

    /// The ledger in `folder`, or a new one.
    pub(super) fn open(folder: &Path, charter: &Charter, me: PeerKey) -> Self {
        let run = Run {
            name: charter.name.clone(),
            id: charter.id().to_string(),
            target_samples: charter.target.0,
            update_bytes: charter.bytes(Stage::Update),
            state_bytes: charter.model.state_values() * size_of::<f32>() as u64,
        };
        Self::file(folder)
            .read()
            .filter(|kept| (&kept.run.id, kept.me) == (&run.id, me))
            .map_or_else(|| Self::new(run, me), |kept| Self { ending: None, ..kept })
    }

    pub(super) fn new(run: Run, me: PeerKey) -> Self {
        Self {
            run,
            me,
            newest: Default::default(),
            has_moved: false,
            recent: VecDeque::new(),
            older: Vec::new(),
            stride: 1,
            retired: 0,
            totals: BTreeMap::new(),
            names: BTreeMap::new(),
            checkpoints: VecDeque::new(),
            stored: Vec::new(),
            ending: None,
            curves: Curves::default(),
            floor: KnownFloor::default(),
            unproved: Unproved::default(),
            ever_saved: Arc::default(),
            mixed: None,
        }
    }

    /// Takes the next seal of the peer's history. One that it has had before, as after a restart, changes nothing.
    pub(super) fn enter(
        &mut self,
        anchor: &AnchorBody,
        seal: &Seal,
        is_open: bool,
        duration: Option<Duration>,
        measures: Measures,
    ) {
        if self.has_had(seal.rank()) {
            return;
        }
        self.cross_gap(anchor, seal);
        self.floor = KnownFloor::of(seal);
        let update = seal.update.as_ref().map(|update| {
            let mut shares = BTreeMap::<PeerKey, u64>::new();
            for contribution in update.contributions() {
                *shares.entry(contribution.contributor).or_default() += contribution.samples().0;
            }
            let record = EpochRecord {
                loss: seal.mean_loss(is_open).map(f64::from),
                duration_s: duration.map(|duration| duration.as_secs_f64()),
                peers: seal.roster.0.len() as u32,
                ..EpochRecord::default()
            };
            (record, shares)
        });
        self.advance(seal.rank(), &seal.lineage, update);
        seal.eras.leases.iter().for_each(|leases| self.mix(leases.weights(), seal.epoch.0));
        self.curves.measures.insert(seal.epoch.0, measures);
        let unproved = self.unproved.ranks().map(|rank| rank.epoch.0);
        self.curves.keep_measures_of(&self.history().map(|record| record.epoch).chain(unproved).collect());
        // A roster is drawn up before its seal, so the first after a checkpoint may not list the holders yet.
        for (saved, holders) in self.checkpoints.iter_mut().filter(|(it, _)| it.rank.closed + 1 < seal.closed) {
            let holding = seal.roster.0.iter().filter(|member| member.info.checkpoints.contains(saved));
            *holders = holding.map(|member| member.info.contact.id.key).collect::<BTreeSet<_>>().len() as u32;
        }
    }

    /// Takes the data sets' weights after this epoch.
    pub(super) fn mix(&mut self, weights: Weights, epoch: u64) {
        match self.mixed {
            Some((before, _)) if before == weights => {}
            // At staleness 1 the next epoch has rows that were drawn before.
            Some(_) => self.mixed = Some((weights, epoch + 1)),
            None => self.mixed = Some((weights, 0)),
        }
    }

    fn history(&self) -> impl Iterator<Item = &EpochRecord> {
        self.older.iter().chain(self.recent.iter().map(|entry| &entry.record))
    }

    /// Takes a member's held-out loss, if that is news and is of this peer's history. Only then is the ledger copied.
    pub(super) fn evaluate(self: &mut Arc<Self>, name: &str, Evaluation { rank, loss }: Evaluation) -> bool {
        let is_news = self.newest.1.includes(self.newest.0, rank) && self.curves.is_news(name, rank.epoch.0);
        if is_news {
            Arc::make_mut(self).curves.add(name, HeldOutLoss { epoch: rank.epoch.0, loss: loss.into() });
        }
        is_news
    }

    pub(super) fn saved(&self) -> Option<Checkpoint> {
        self.checkpoints.back().map(|&(saved, _)| saved)
    }

    /// The newest saved checkpoint that the organiser's orders have kept. The log knows of none if they undid its last.
    pub(super) fn saved_despite_orders(&self, anchor: &AnchorBody) -> Option<Checkpoint> {
        let known = self.checkpoints.iter().map(|&(saved, _)| saved).chain(self.ever_saved.iter().copied());
        known.filter(|saved| anchor.id.era > 0 && anchor.has_passed(saved.rank) == Some(true)).max()
    }

    pub(super) fn holders(&self) -> Option<u32> {
        self.checkpoints.back().map(|&(_, holders)| holders)
    }

    /// The saved checkpoints that it knows of, oldest first.
    pub(super) fn checkpoints(&self) -> impl Iterator<Item = Rank> {
        self.checkpoints.iter().map(|(saved, _)| saved.rank)
    }

    /// Takes a count of those who hold the saved checkpoint.
    pub(super) fn count_holders(&mut self, count: u32) {
        self.checkpoints.back_mut().into_iter().for_each(|(_, holders)| *holders = count);
    }

    /// Takes the newest saved checkpoint. Only the organiser's order makes that an older one, or none.
    /// Of the earlier ones it keeps those that the newest anchor names, since holders delete the others first.
    pub(super) fn save(&mut self, saved: Option<Checkpoint>, anchor: &AnchorBody) {
        let is_past = |known: &Checkpoint| anchor.past.iter().any(|past| past.seal == known.rank.seal);
        self.checkpoints.retain(|(known, _)| Some(*known) == saved || Some(*known) < saved && is_past(known));
        if let Some(saved) = saved.filter(|&saved| self.saved() != Some(saved)) {
            self.checkpoints.push_back((saved, HOLDERS_TO_SAVE as u32));
            let ever_saved = Arc::make_mut(&mut self.ever_saved);
            ever_saved.push_back(saved);
            ever_saved.drain(..ever_saved.len().saturating_sub(MAX_EVER_SAVED));
        }
    }

    /// Learns what it can of the contributors that have no name yet.
    pub(super) fn name(&mut self, name_of: impl Fn(&PeerKey) -> Option<String>) {
        self.names.retain(|key, _| self.totals.contains_key(key));
        for key in self.totals.keys() {
            if !self.names.contains_key(key) {
                self.names.extend(name_of(key).map(|name| (*key, name)));
            }
        }
    }

    pub(crate) fn names(&self) -> BTreeMap<PeerKey, Name> {
        self.names.iter().filter_map(|(key, name)| Some((*key, name.parse().ok()?))).collect()
    }

    /// Whether the seal of this rank is one of the past.
    fn has_had(&self, rank: Rank) -> bool {
        // A peer starts from a stored state of any age and branch. It announces nothing until it is as far as it was.
        let is_replayed = !self.has_moved && rank.epoch < self.newest.0.epoch;
        is_replayed || self.newest.1.includes(self.newest.0, rank)
    }

    /// Moves on to the seal of this rank and lineage, unless that is one of the past.
    pub(super) fn advance(
        &mut self,
        rank: Rank,
        lineage: &Lineage,
        update: Option<(EpochRecord, BTreeMap<PeerKey, u64>)>,
    ) {
        if self.has_had(rank) {
            return;
        }
        self.has_moved = true;
        self.take_back(rank, lineage, u64::MAX);
        self.newest = (rank, lineage.clone());
        let Some((record, shares)) = update else { return };
        let record = EpochRecord {
            epoch: rank.epoch.0,
            samples: shares.values().sum(),
            own_samples: shares.get(&self.me).copied().unwrap_or(0),
            after_gap: self.recent.back().map_or(0, |before| before.rank.closed) + 1 != rank.closed,
            ..record
        };
        self.count(Entry { rank, record, shares: shares.into_iter().collect() });
        self.forget();
    }

    fn count(&mut self, entry: Entry) {
        for &(key, samples) in &entry.shares {
            let total = self.totals.entry(key).or_default();
            *total = total.saturating_add(samples);
        }
        self.recent.insert(self.recent.partition_point(|it| it.rank.epoch < entry.rank.epoch), entry);
    }

    /// Takes the newest epoch out of the history and the totals, if this is true of it.
    fn uncount_if(&mut self, is_so: impl Fn(Rank) -> bool) -> Option<Entry> {
        let entry = self.recent.pop_back_if(|entry| is_so(entry.rank))?;
        for &(key, samples) in &entry.shares {
            self.totals.entry(key).and_modify(|total| *total = total.saturating_sub(samples));
        }
        self.totals.retain(|_, total| *total > 0);
        Some(entry)
    }

    /// Takes out the epochs that `seal` lacks, and sets aside those that it may lack, if its lineage no longer tells.
    fn cross_gap(&mut self, anchor: &AnchorBody, seal: &Seal) {
        let kept = anchor.kept_after_long_parting(self.newest.0, &self.newest.1, seal);
        self.take_back(seal.rank(), &seal.lineage, kept.unwrap_or(u64::MAX));
        if self.newest.1.last_shared(self.newest.0, seal.rank(), &seal.lineage).is_some() {
            return;
        }
        let (floor, mut unproved) = (self.floor, Vec::new());
        while let Some(entry) = self.uncount_if(|own| !floor.proves(own, seal, anchor)) {
            unproved.push((entry.rank, entry));
        }
        unproved.reverse();
        self.unproved.insert(unproved, seal);
    }

    pub(super) fn has_unproved(&self) -> bool {
        self.unproved.ranks().next().is_some()
    }

    /// Takes a seal from a gap. Gives how many of the epochs before that it shows to have been discarded.
    pub(super) fn enter_earlier(&mut self, seal: &Seal) -> u64 {
        let [kept, lost] = self.unproved.judge(seal);
        kept.into_iter().for_each(|entry| self.count(entry));
        self.curves.discard(|epoch| lost.iter().any(|entry| entry.rank.epoch.0 == epoch));
        if lost.iter().any(|entry| entry.shares.is_empty()) {
            self.count_anew();
        }
        lost.len() as u64
    }

    /// Takes out the epochs that are not in the history of `tip`, which has `kept` so many updates at most. If it no longer
    /// knows who gave what to one of them, it counts from now on, as a newcomer does.
    fn take_back(&mut self, tip: Rank, lineage: &Lineage, kept: u64) {
        let (old_tip, shared) = (self.newest.0, self.newest.1.last_shared(self.newest.0, tip, lineage));
        // After a rollback only that stays which is known to.
        let is_rollback = tip.rollback != old_tip.rollback;
        let is_gone = |old: Rank| {
            old.closed > kept || is_discarded(old, tip, lineage) || is_rollback && !lineage.includes(tip, old)
        };
        let (mut has_discarded, mut is_exact) = (is_rollback, true);
        self.unproved.retain(|old| !is_gone(old));
        while let Some(discarded) = self.uncount_if(is_gone) {
            has_discarded = true;
            is_exact &= !discarded.shares.is_empty();
        }
        let shared = shared.or(has_discarded.then_some(Epoch(0)));
        if let Some(shared) = shared.filter(|_| self.recent.is_empty()) {
            is_exact &= self.older.last().is_none_or(|record| record.epoch <= shared.0);
            self.older.retain(|record| record.epoch <= shared.0);
        }
        if has_discarded {
            let last = self.history().last().map_or(0, |record| record.epoch);
            self.curves.discard(|epoch| epoch > last);
        }
        if !is_exact {
            self.count_anew();
        }
    }

    fn count_anew(&mut self) {
        std::mem::take(&mut self.recent).into_iter().for_each(|entry| self.retire(entry.record));
        (self.retired, self.unproved) = (0, Unproved::default());
        self.totals.clear();
    }

    fn forget(&mut self) {
        let mut shares = 0;
        for entry in self.recent.iter_mut().rev() {
            shares += entry.shares.len();
            if shares > MAX_SHARES {
                entry.shares = Vec::new();
            }
        }
        if self.recent.len() > MAX_RECENT
            && let Some(entry) = self.recent.pop_front()
        {
            self.unproved.retain(|unproved| unproved.epoch > entry.rank.epoch);
            self.retire(entry.record);
        }
        if self.totals.len() > MAX_CONTRIBUTORS {
            let kept = self.ranking().into_iter().take(MAX_CONTRIBUTORS * 9 / 10);
            self.totals = kept.chain(self.totals.get(&self.me).map(|&own| (self.me, own))).collect();
        }
    }

    /// Each record in `older` stands for `stride` epochs: it is the last of them, and tells of a gap before any.
    fn retire(&mut self, record: EpochRecord) {
        let merged = |first: &EpochRecord, last: &EpochRecord| EpochRecord {
            after_gap: first.after_gap || last.after_gap,
            ..*last
        };
        if self.older.len() == MAX_RECENT && self.retired.is_multiple_of(self.stride) {
            self.older = self.older.chunks_exact(2).map(|pair| merged(&pair[0], &pair[1])).collect();
            self.stride *= 2;
        }
        match self.older.last_mut() {
            Some(last) if !self.retired.is_multiple_of(self.stride) => *last = merged(last, &record),
            _ => self.older.push(record),
        }
        self.retired += 1;
    }

    fn ranking(&self) -> Vec<(PeerKey, u64)> {
        let mut ranking: Vec<_> = self.totals.iter().map(|(&key, &samples)| (key, samples)).collect();
        ranking.sort_by_key(|&(_, samples)| std::cmp::Reverse(samples));
        ranking
    }

    /// The ranking, with each volunteer's peers added up.
    fn volunteers(&self) -> Vec<Contributor> {
        let mut volunteers = BTreeMap::new();
        for (key, samples) in self.ranking() {
            let name = self.names.get(&key);
            let first = || Contributor { name: name.cloned(), peer: key.to_string(), peers: 0, samples: 0, own: false };
            let volunteer = volunteers.entry(name.ok_or(key)).or_insert_with(first);
            volunteer.peers += 1;
            volunteer.samples = volunteer.samples.saturating_add(samples);
            volunteer.own |= key == self.me;
        }
        let mut volunteers: Vec<Contributor> = volunteers.into_values().collect();
        volunteers.sort_by_key(|volunteer| std::cmp::Reverse(volunteer.samples));
        volunteers
    }

    /// The status of a peer that is not running.
    pub(super) fn status(&self) -> Status {
        let mut contributors = self.volunteers();
        let contributor_count = contributors.len() as u64;
        contributors.truncate(SHOWN_CONTRIBUTORS);
        let checkpoint = |&(saved, holders): &(Checkpoint, u32)| SavedCheckpoint {
            epoch: saved.rank.epoch.0,
            state: saved.state.to_string(),
            holders,
        };
        let losses = self.recent.iter().filter_map(|Entry { record, .. }| Some((record.epoch, record.loss?)));
        let mixed_after = self.mixed.map_or(0, |(_, epoch)| epoch);
        let spike = spike::find(losses.filter(|&(epoch, _)| epoch > mixed_after), self.stored.iter().copied());
        let unproved = self.unproved.ranks().count() as u64;
        Status {
            run: self.run.clone(),
            peer: self.me.to_string(),
            phase: super::Phase::Stopped,
            stopped_because: self.ending.clone(),
            saved: self.saved().map(|saved| saved.rank.epoch.0),
            swarm_epoch: self.newest.0.epoch.0,
            epochs_closed: self.newest.0.closed,
            epochs_seen: self.retired + self.recent.len() as u64,
            samples_counted: self.totals.get(&self.me).copied().unwrap_or(0),
            history: self.history().copied().collect(),
            measures: self.curves.measures.clone(),
            held_out: self.curves.held_out.clone(),
            warnings: spike
                .into_iter()
                .chain((unproved > 0).then_some(Warning::Unproved { epochs: unproved }))
                .collect(),
            checkpoints: self.checkpoints.iter().map(checkpoint).collect(),
            contributors,
            contributor_count,
            samples_seen: self.totals.values().fold(0, |sum, &samples| sum.saturating_add(samples)),
            ..Status::default()
        }
    }
}

/// Whether the seal of rank `old` is known not to be an ancestor of `tip`, whose lineage this is.
fn is_discarded(old: Rank, tip: Rank, lineage: &Lineage) -> bool {
    old.epoch >= tip.epoch || lineage.reaches_back_to(old.epoch) && !lineage.includes(tip, old)
}
