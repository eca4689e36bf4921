//! Hands batches to the trainer, and cuts what it has computed into contributions.
//!
//! A batch gets its epoch tag here, when it is handed out, and keeps it: an accumulator that misses its epoch is discarded,
//! never retagged (promise 1). The sample ids on offer only count up, from a random start in each life, so none is used
//! twice. A trainer may use ids of its own instead, or have them follow from [`Fingerprints`], and those that collide
//! with another peer's do not count.

pub(crate) mod drops;
pub(crate) mod fingerprints;
pub(crate) mod formats;
mod open_times;
mod own_norms;
pub(crate) mod quota;
pub(crate) mod rows;

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use swarmstep_tensor::{Codec, Format, Hash, Stage};

use self::drops::{DropReason, Drops, Unsealed};
use self::fingerprints::{Fingerprints, Ids};
use self::formats::{Part, is_in_reach};
use self::open_times::OpenTimes;
use self::own_norms::OwnNorms;
use self::quota::{FORECAST_ERROR, Shares, last_top_up, limit, quota};
use crate::runtime::context::Context;
use crate::types::chain::Chain;
use crate::types::charter::{Charter, Staleness};
use crate::types::contribution::{Computed, Contribution, MAX_CONTRIBUTIONS, MAX_SPANS, Unsound};
use crate::types::ids::{Epoch, Samples};
use crate::types::norms::{MedianNorm, Norm, NormReport};
use crate::types::payload::Payload;
use crate::types::progress::{Outlook, Pace};
use crate::types::ration::{self, Ration};
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::types::timing::{SILENCE, work_patience};
use crate::wire::action::{AccumulatorId, Action, JobId, Work};
use crate::wire::note::{Note, Refusal};

/// Ids stay below 2^53, so that any program can read them from JSON.
const FIRST_SAMPLES: std::ops::Range<u64> = 0..1 << 52;

/// After a refused contribution a peer stays out of the forecast for this long, and longer if it keeps happening. Not
/// for good: if all stayed out, nobody would be asked for the sound gradient that ends it.
const DISTRUST: Duration = ms(8000);
/// So many unsound batches in a row put a peer out of the forecast too. Fewer cost only themselves.
const UNSOUND_BATCHES: u32 = 3;

/// A trainer that has left out every batch for so long, and for so many of its periods, is forecast to have no more.
const FRUITLESS_TIME: Duration = ms(60_000);
const FRUITLESS_PERIODS: u32 = 32;

/// A trainer is no longer taken to be at work once a batch has taken this long, and so many of its periods.
const OVERDUE_TIME: Duration = ms(10_000);
const OVERDUE_PERIODS: u32 = 4;

/// With no forecast for this long, which is time to go past three silent leaders, a trainer no longer stops at its quota.
const FORECAST_PATIENCE: Duration = SILENCE.saturating_mul(4);

/// A further contribution is cut no earlier than this before the last has left.
const CUT_AHEAD: Duration = ms(500);

/// With so many contributions to the next epoch on the disk, a trainer works ahead no further. Each costs an upload.
const MAX_KEPT_AHEAD: usize = 2;

/// No more than one in so many of its samples for an epoch are dropped, to spare it that upload and the owners its sum.
const LEAST_SET_ASIDE: u64 = 8;

/// In a data set of so many epochs' samples, a guest's rows meet another's about once in five hundred times.
const GUESTS_TARGETS: u64 = 1000;

/// What the trainer may do now.
pub(crate) struct Task<'a> {
    /// The newest state that this peer has announced.
    pub state: Option<(&'a Seal, &'a Arc<[Payload]>)>,
    /// Whether its mark allows it to offer under this epoch's tag.
    pub may_offer: bool,
    pub outlook: Outlook,
    /// See [`Notice::share`](crate::wire::message::Notice::share).
    pub share: Option<Samples>,
    /// How many peers its roster has.
    pub seats: usize,
    /// The format that a contribution cut now would name.
    pub format: Option<Format>,
    /// How long it would take to reach its owners.
    pub upload: Duration,
    /// The same for one that is begun too late to be well under way by the head start.
    pub least_upload: Duration,
    /// How much of that it would spend waiting behind this peer's earlier ones.
    pub backlog: Duration,
    /// For how long uploads may go on after the epoch has begun to close.
    pub head_start: Duration,
    /// Its part in this epoch and in the next.
    pub parts: [Part; 2],
    /// How much is left of this epoch's window, if it has one.
    pub window: Option<Duration>,
    /// In how long to cut for the next epoch, if that cannot wait for this one's seal.
    pub next_cut_in: Option<Duration>,
}

/// A contribution with its gradient, which the peer keeps until the epoch is sealed (promise 3).
pub(crate) struct Offer {
    pub id: Hash,
    pub digest: Hash,
    pub contribution: Contribution,
    pub chunks: Vec<Payload>,
    bytes: u64,
    norm: Option<Norm>,
    /// See [`Event::Proved`](crate::Event::Proved).
    is_proved: bool,
}

impl Offer {
    fn new(contribution: Contribution, chunks: &[Payload], norm: Option<Norm>, is_proved: bool) -> Self {
        let (id, digest, bytes) = (contribution.id(), contribution.digest(), chunks.iter().map(Payload::bytes).sum());
        Self { id, digest, contribution, chunks: chunks.to_vec(), bytes, norm, is_proved }
    }

    /// Whether its chunks have the formats and the lengths that the charter asks for.
    fn fits(&self, charter: &Charter) -> bool {
        let fits = |(index, chunk)| charter.fits_input(Stage::Contribution, self.contribution.format, index, chunk);
        self.chunks.len() == charter.model.gradient_chunks() as usize && (0..).zip(&self.chunks).all(fits)
    }

    fn is_finite(&self) -> bool {
        self.chunks.iter().all(|chunk| chunk.peak().is_finite())
    }
}

/// Whether a sum can count in `epoch`, whose gradients may be computed on `bases`, or in the next. A view change on the
/// same tip does not spoil what was computed ahead.
fn can_count(sum: &Contribution, epoch: Epoch, bases: &[Hash]) -> bool {
    sum.check(epoch, bases).is_ok() || sum.check(epoch.next(), &bases[..1]).is_ok()
}

struct Batch {
    epoch: Epoch,
    state: Hash,
    began: Time,
}

/// Unsound gradients in a row.
#[derive(Clone, Copy)]
struct Streak {
    length: u32,
    last: (Unsound, Time),
}

impl Streak {
    fn after(before: Option<Self>, unsound: Unsound, now: Time) -> Self {
        Self { length: before.map_or(1, |streak| streak.length.saturating_add(1)), last: (unsound, now) }
    }

    fn is_recent(&self, now: Time) -> bool {
        now - self.last.1 < DISTRUST * self.length.min(4)
    }
}

pub(crate) struct Training {
    trains: bool,
    next_sample: u64,
    /// Only a stranger has one.
    pub ration: Option<Ration>,
    /// The epoch being closed, and the states that its gradients may be computed on, the newest first.
    epoch: Epoch,
    bases: Vec<Hash>,
    running: Option<Batch>,
    /// The size of the last batch that counted, and how long it takes to get one, with those that are left out between.
    rhythm: Option<(u32, Duration)>,
    /// The time that has gone on batches since that one.
    fruitless: Duration,
    /// How many spans its last batch had, of those that had any.
    batch_spans: usize,
    shares: Shares,
    /// The [`last_top_up`] by the latest request for one.
    last_top_up: Samples,
    /// Its share of what that request said was lacking.
    part_of_top_up: Samples,
    /// Whether it has cut a top-up for this epoch.
    has_topped_up: bool,
    pub open_times: OpenTimes,
    /// When it last had a forecast, or turned to a new epoch.
    forecast_at: Time,
    accumulators: Vec<(AccumulatorId, Contribution)>,
    accumulator_count: u64,
    gathering: Option<(JobId, Contribution)>,
    /// The norm of what is being gathered, once that is known.
    measured: Option<Norm>,
    /// The last gathering whose sum the trainer has proved.
    proved: Option<JobId>,
    /// A sum that is gathered though it is not for this epoch: for its norm, or to be kept `ahead`. The trainer gathers one
    /// sum at a time.
    aside: Option<(JobId, Contribution)>,
    /// Contributions that were computed ahead, and had to make room beside a large state. They wait on the disk.
    ahead: Vec<Offer>,
    pub own_norms: OwnNorms,
    cut_at: Time,
    /// How long the last cut took.
    encoding: Duration,
    /// For how long it will begin no batch for this epoch, and whether it has all that the next has use for.
    rest: (Duration, bool),
    /// The last epoch for which it cut before the seal.
    cut_ahead: Option<Epoch>,
    /// How long after the seal the last two states came, and when this epoch's seal did if its state is still to come.
    lags: [Duration; 2],
    lacks_state_since: Option<Time>,
    offered_at: Time,
    offers: Vec<Offer>,
    /// That of the offers. Two branches can be at one epoch and one state, and have different amendments.
    codec: Codec,
    /// Batches that the trainer itself found unsound, and contributions that had one which it did not.
    unsound_batches: Option<Streak>,
    unsound_contributions: Option<Streak>,
    pub batches_dropped: Drops,
    unsealed: Unsealed,
    fingerprints: Fingerprints,
    /// How many seals have counted a batch of another peer's that this peer had computed too.
    pub shared_epochs: u64,
    /// See [`Start::is_capped`](crate::Start::is_capped).
    pub is_capped: bool,
}

impl Training {
    pub fn new(cx: &mut Context, trains: bool) -> Self {
        Self {
            trains,
            is_capped: cx.is_capped,
            next_sample: cx.rng.random_range(cx.stranger.map_or(FIRST_SAMPLES, ration::first_ids)),
            ration: None,
            epoch: Epoch(0),
            bases: Vec::new(),
            running: None,
            rhythm: None,
            fruitless: Duration::ZERO,
            batch_spans: 0,
            shares: Shares::default(),
            last_top_up: Samples(0),
            part_of_top_up: Samples(0),
            has_topped_up: false,
            open_times: OpenTimes::default(),
            forecast_at: cx.now,
            accumulators: Vec::new(),
            accumulator_count: 0,
            gathering: None,
            measured: None,
            proved: None,
            aside: None,
            ahead: Vec::new(),
            own_norms: OwnNorms::default(),
            cut_at: cx.now,
            encoding: Duration::ZERO,
            rest: Default::default(),
            cut_ahead: None,
            lags: Default::default(),
            lacks_state_since: None,
            offered_at: cx.now,
            offers: Vec::new(),
            codec: cx.charter.codec,
            unsound_batches: None,
            unsound_contributions: None,
            batches_dropped: Drops::default(),
            unsealed: Unsealed::default(),
            fingerprints: Fingerprints::new(cx.charter.target),
            shared_epochs: 0,
        }
    }

    /// Turns to the epoch after the chain's tip, and drops whatever can no longer count.
    pub fn follow(&mut self, cx: &mut Context, chain: &Chain) {
        let tip = chain.tip();
        let own = self
            .offers
            .iter()
            .map(|offer| &offer.contribution)
            .chain(self.accumulators.iter().map(|(_, accumulator)| accumulator));
        let counted = tip.update.iter().flat_map(|update| update.contributions());
        self.shared_epochs +=
            u64::from(self.fingerprints.shares_a_batch(own.filter(|own| own.epoch == tip.epoch), counted));
        if self.epoch != tip.epoch.next() {
            self.shares.on_new_epoch();
            (self.part_of_top_up, self.has_topped_up) = (Samples(0), false);
            self.open_times.open(cx.now);
            self.lacks_state_since.get_or_insert(cx.now);
        }
        self.forecast_at = cx.now;
        (self.epoch, self.bases) = (tip.epoch.next(), tip.next_bases(cx.charter.staleness));
        self.fingerprints.begin(self.epoch);
        self.fingerprints.target = cx.charter.target;
        if std::mem::replace(&mut self.codec, cx.charter.codec) != self.codec {
            (self.offers, self.aside) = (Vec::new(), self.aside.take().or(self.gathering.take()));
        }
        self.offers.retain(|offer| offer.contribution.check(self.epoch, &self.bases).is_ok());
        self.ahead.retain(|offer| can_count(&offer.contribution, self.epoch, &self.bases));
        let spent = self.accumulators.extract_if(.., |(_, sum)| !can_count(sum, self.epoch, &self.bases));
        for (accumulator, sum) in Vec::from_iter(spent) {
            self.give_up(cx, accumulator, sum);
        }
        self.settle(cx, chain);
    }

    /// Counts the batches that the chain shows to be in no epoch.
    pub fn settle(&mut self, cx: &Context, chain: &Chain) {
        let aside = self.aside.as_ref().map(|(_, sum)| sum);
        self.unsealed.settle(chain, cx.me.id.key, aside, &mut self.batches_dropped);
    }

    /// Counts the batches whose epochs the state that is `held` has left behind on another branch.
    pub fn count_lost(&mut self, cx: &Context, held: &Seal) {
        self.unsealed.count_lost(cx.anchors.newest(), held, &mut self.batches_dropped);
    }

    /// The same for those that a seal from a gap in its log shows to be lost.
    pub fn on_earlier_seal(&mut self, seal: &Seal) {
        self.unsealed.on_earlier_seal(seal, &mut self.batches_dropped);
    }

    fn gather(&mut self, cx: &mut Context, accumulator: AccumulatorId, sum: Contribution) -> (JobId, Contribution) {
        self.cut_at = cx.now;
        (cx.run(Work::Gather { accumulator, contribution: sum.clone(), charter: cx.charter.clone() }), sum)
    }

    fn is_gathering(&self) -> bool {
        self.gathering.is_some() || self.aside.is_some()
    }

    fn may_probe(&self, cx: &Context) -> bool {
        let has_room = !cx.one_state || self.accumulators.is_empty();
        has_room && !self.is_gathering() && self.own_norms.wants_probe(cx, self.epoch)
    }

    /// Ends an accumulator that can no longer count.
    fn give_up(&mut self, cx: &mut Context, accumulator: AccumulatorId, sum: Contribution) {
        if !self.may_probe(cx) {
            return cx.act(Action::Discard(accumulator));
        }
        self.aside = Some(self.gather(cx, accumulator, sum));
    }

    /// The part of the target that this peer was last dealt.
    pub fn last_share(&self) -> Option<Samples> {
        Some(self.shares.dealt).filter(|share| share.0 > 0)
    }

    /// See [`Means`](crate::types::schedule::Means): its rate, its lag and its encoding. A trainer that has had to stop
    /// has lost half a batch besides.
    pub fn timings(&self) -> (f32, Duration, Duration) {
        let (batch, period) = self.rhythm.unwrap_or_default();
        (batch as f32 / period.max(ms(1)).as_secs_f32(), (self.lags[0] + self.lags[1]) / 2 + period / 2, self.encoding)
    }

    /// About how large its next contribution will be, if it has offered one to this epoch already. That must not change
    /// as the contribution fills, or its upload would grow, and it would be cut before the forecast has counted on.
    pub fn top_up(&self) -> Option<Samples> {
        let batch = Samples(self.rhythm.map_or(0, |(batch, _)| batch.into()));
        (!self.offers.is_empty()).then(|| self.part_of_top_up.max(batch))
    }

    /// What it has computed for the next epoch, and not cut.
    pub fn samples_ahead(&self) -> Samples {
        self.accumulated(self.epoch.next())
    }

    /// The size of what it has set aside for this epoch and for the next, and will send with the rest.
    pub fn bytes_set_aside(&self) -> [u64; 2] {
        [self.epoch, self.epoch.next()].map(|epoch| {
            let kept = self.ahead.iter().filter(|it| it.contribution.epoch == epoch && self.cut_ahead != Some(epoch));
            kept.map(|offer| offer.bytes).sum()
        })
    }

    /// Whether it has samples for this epoch beyond those that it has cut or set aside.
    pub fn has_more_than_it_has_cut(&self) -> bool {
        self.accumulated(self.epoch) > Samples(0) && self.has_cut()
    }

    pub fn offers(&self) -> &[Offer] {
        &self.offers
    }

    /// How many of its gradients have been refused in a row, and why the last was.
    pub fn refusals(&self) -> Option<(u32, Unsound)> {
        self.unsound_batches.or(self.unsound_contributions).map(|streak| (streak.length, streak.last.0))
    }

    fn accumulated(&self, epoch: Epoch) -> Samples {
        self.accumulators
            .iter()
            .filter(|(_, accumulator)| accumulator.epoch == epoch)
            .map(|(_, accumulator)| accumulator.samples())
            .sum()
    }

    /// Whether an epoch's accumulator should take no more batches: it has the target, or may lack room for another's spans.
    fn is_full(&self, cx: &Context, epoch: Epoch) -> bool {
        let is_full = |accumulator: &Contribution| {
            accumulator.samples() >= cx.charter.target || accumulator.spans.len() + self.batch_spans > MAX_SPANS
        };
        self.accumulators.iter().any(|(_, accumulator)| accumulator.epoch == epoch && is_full(accumulator))
            || self.rhythm.is_some_and(|(batch, _)| self.would_exceed_ration(epoch, batch) && self.total(epoch).0 > 0)
    }

    /// All its samples for an epoch, cut or not.
    fn total(&self, epoch: Epoch) -> Samples {
        self.accumulated(epoch) + self.kept(epoch) + if epoch == self.epoch { self.cut_samples() } else { Samples(0) }
    }

    fn would_exceed_ration(&self, epoch: Epoch, batch: u32) -> bool {
        self.ration.as_ref().is_some_and(|ration| self.total(epoch) + Samples(batch.into()) > ration.samples)
    }

    /// Whether a batch would have a stranger's whole contribution refused.
    fn is_beyond_ration(&self, cx: &Context, epoch: Epoch, computed: &Computed) -> bool {
        self.ration.as_ref().zip(cx.stranger).is_some_and(|(ration, invitation)| {
            !computed.ids.iter().all(|ids| ration.deal.has(&cx.me.id.key, invitation, ids))
                || self.total(epoch) + computed.samples() > ration.samples
        })
    }

    /// The samples for an epoch that have been cut before their time, and not yet offered.
    fn kept(&self, epoch: Epoch) -> Samples {
        let kept = self.ahead.iter().map(|offer| &offer.contribution).chain(self.aside.iter().map(|(_, sum)| sum));
        kept.filter(|sum| sum.epoch == epoch).map(Contribution::samples).sum()
    }

    /// Whether it has all that an epoch's schedule has use for, and the forecast does not ask for more.
    fn has_done_its_part(&self, task: &Task, epoch: Epoch) -> bool {
        let has = |part: Part| part.samples.is_some_and(|it| self.accumulated(epoch) + self.kept(epoch) >= it);
        if epoch != self.epoch {
            return has(task.parts[1]) || self.cut_ahead == Some(epoch);
        }
        let is_on_time = |left: Duration| task.outlook.within().is_none_or(|within| within < left + FORECAST_ERROR);
        has(task.parts[0]) && task.window.is_some_and(|left| !left.is_zero() && is_on_time(left))
    }

    /// Whether an epoch's accumulator has reached this peer's [`quota`].
    fn has_quota(&self, cx: &Context, task: &Task, epoch: Epoch) -> bool {
        let (target, accumulated) = (cx.charter.target, self.accumulated(epoch));
        if epoch != self.epoch {
            let kept = self.kept(epoch);
            return accumulated + kept >= limit(target, self.shares.next_epoch) || self.ahead.len() >= MAX_KEPT_AHEAD;
        }
        // A peer stops only if a forecast could ask it to go on, and if it has a further contribution left for that.
        let may_stop = cx.since(self.forecast_at) < FORECAST_PATIENCE && self.offers.len() + 1 < MAX_CONTRIBUTIONS;
        let pace = self.pace(cx, task.upload).filter(|_| may_stop);
        let quota =
            pace.and_then(|pace| quota(target, task.seats, self.shares.this_epoch, self.has_cut(), task.outlook, pace));
        quota.is_some_and(|quota| accumulated >= quota.max(self.least_samples(cx)))
    }

    fn cut_samples(&self) -> Samples {
        let cut = self.offers.iter().map(|offer| &offer.contribution).chain(self.gathering.iter().map(|(_, cut)| cut));
        cut.map(Contribution::samples).sum()
    }

    fn has_cut(&self) -> bool {
        let has_cut_ahead = self.cut_ahead == Some(self.epoch) && self.kept(self.epoch) > Samples(0);
        !self.offers.is_empty() || self.gathering.is_some() || has_cut_ahead
    }

    pub fn on_computed(&mut self, cx: &mut Context, computed: &Computed) {
        let Some(batch) = self.running.take() else { return };
        self.fruitless += cx.since(batch.began);
        if let Some(unsound) = computed.unsound {
            self.unsound_batches = Some(Streak::after(self.unsound_batches, unsound, cx.now));
            self.batches_dropped.count(unsound.into());
            return cx.refuse(None, Refusal::UnsoundGradient);
        }
        let Ok(samples @ 1..) = u32::try_from(computed.samples().0) else { return };
        (self.unsound_batches, self.batch_spans) = (None, computed.ids.len());
        if self.is_beyond_ration(cx, batch.epoch, computed) {
            return self.batches_dropped.count(DropReason::NotDealt);
        }
        let accumulator = self
            .accumulators
            .iter()
            .map(|(_, accumulator)| accumulator)
            .find(|accumulator| accumulator.epoch == batch.epoch);
        let ids = computed
            .fingerprint
            .filter(|_| cx.stranger.is_none())
            .map(|fingerprint| self.fingerprints.ids(fingerprint, batch.epoch, samples, accumulator));
        let renamed = match ids.unwrap_or(Ids::Kept) {
            Ids::Kept => {
                self.next_sample += u64::from(samples);
                None
            }
            Ids::Replaced(ids) => Some(Computed { ids: vec![ids], ..*computed }),
            Ids::Repeated => return self.batches_dropped.count(DropReason::Repeated),
        };
        let took = std::mem::take(&mut self.fruitless);
        self.rhythm = Some((samples, self.rhythm.map_or(took, |(_, period)| (period + took) / 2)));
        let current = batch.epoch == self.epoch && self.bases.contains(&batch.state);
        let early = batch.epoch == self.epoch.next() && self.bases.first() == Some(&batch.state);
        let computed = renamed.as_ref().unwrap_or(computed);
        if current || early {
            self.accumulate(cx, &batch, computed);
        } else if batch.epoch < self.epoch && self.may_probe(cx) {
            self.accumulate(cx, &batch, computed);
            if let Some((accumulator, sum)) = self.accumulators.pop_if(|(_, sum)| sum.epoch == batch.epoch) {
                self.give_up(cx, accumulator, sum);
            }
        } else {
            self.batches_dropped.count(DropReason::MissedEpoch);
        }
    }

    /// Adds a batch to its epoch's accumulator, unless that has one of its samples already, or no room for its spans.
    fn accumulate(&mut self, cx: &mut Context, batch: &Batch, computed: &Computed) {
        let empty = Contribution {
            contributor: cx.me.id.key,
            epoch: batch.epoch,
            spans: Vec::new(),
            loss: None,
            weight: None,
            format: None,
        };
        let at = self.accumulators.iter().position(|(_, accumulator)| accumulator.epoch == batch.epoch);
        let Some(grown) = at.map_or(&empty, |at| &self.accumulators[at].1).with(computed, batch.state) else {
            return self.batches_dropped.count(DropReason::Repeated);
        };
        self.unsealed.push(batch.epoch, computed.ids[0].start);
        let at = at.unwrap_or_else(|| {
            // Beside a large state there is room for one accumulator. The other is one that its epoch seemed not to need.
            if cx.one_state {
                self.accumulators.drain(..).for_each(|(accumulator, _)| cx.act(Action::Discard(accumulator)));
            }
            self.accumulator_count += 1;
            self.accumulators.push((AccumulatorId(self.accumulator_count), empty));
            self.accumulators.len() - 1
        });
        self.accumulators[at].1 = grown;
        cx.act(Action::Accumulate(self.accumulators[at].0));
    }

    /// When the next batch for an epoch should be done. One that is late is expected to be as late again.
    fn next_batch_in(&self, cx: &Context, epoch: Epoch) -> Option<Duration> {
        let (_, period) = self.rhythm?;
        let is_for_another = self.running.as_ref().is_some_and(|batch| batch.epoch != epoch);
        Some(period.abs_diff(self.spent_on_next(cx)) + if is_for_another { period } else { Duration::ZERO })
    }

    /// How long the trainer has worked since its last batch that counted.
    fn spent_on_next(&self, cx: &Context) -> Duration {
        self.fruitless + self.running.as_ref().map_or(Duration::ZERO, |batch| cx.since(batch.began))
    }

    /// Whether it keeps its last contribution back until that has the whole target. If all peers compute the same
    /// batches, only one's count each time that they top up, and they would run out of contributions.
    fn holds_back(&self) -> bool {
        self.fingerprints.are_used() && self.offers.len() + 1 == MAX_CONTRIBUTIONS
    }

    /// The fewest samples for which it cuts its next contribution.
    ///
    /// Contributions of a data set's rows can collide. Top-ups that only just made up for that would shrink, and run
    /// out short of the target. So the later half are each as large as the mean of those before.
    fn least_samples(&self, cx: &Context) -> Samples {
        let (count, cut) = (self.offers.len(), self.offers.iter().map(|offer| offer.contribution.samples()));
        let least = if count + 1 == MAX_CONTRIBUTIONS { self.last_top_up } else { Samples(0) };
        if self.holds_back() {
            cx.charter.target
        } else if cx.charter.rows.is_some() && 2 * count >= MAX_CONTRIBUTIONS {
            least.max(Samples(cut.sum::<Samples>().0 / count as u64))
        } else {
            least
        }
    }

    /// How the next contribution is coming along, if there will be one.
    pub fn pace(&self, cx: &Context, upload: Duration) -> Option<Pace> {
        if self.is_gathering() && cx.since(self.cut_at) > work_patience(cx.charter.gradient_bytes()) {
            return None;
        }
        let streaks =
            [self.unsound_batches.filter(|streak| streak.length >= UNSOUND_BATCHES), self.unsound_contributions];
        let distrusted = streaks.iter().flatten().any(|streak| streak.is_recent(cx.now));
        let (batch, period) = self.rhythm.filter(|_| !distrusted && self.offers.len() < MAX_CONTRIBUTIONS)?;
        if self.fruitless > FRUITLESS_TIME.max(period * FRUITLESS_PERIODS) {
            return None;
        }
        let period = period.max(self.fruitless);
        let gathering = self.gathering.iter().filter(|(_, cut)| cut.epoch == self.epoch).map(|(_, cut)| cut.samples());
        let samples = self.accumulated(self.epoch) + gathering.sum() + self.kept(self.epoch);
        let next_in = self.next_batch_in(cx, self.epoch)? + self.rest.0;
        let (samples, batch, period, next_in) = match self.least_samples(cx).0.saturating_sub(samples.0) {
            // Nothing comes until the accumulator has so many, so it is forecast as one batch.
            lacking @ 1.. => {
                let batches = lacking.div_ceil(batch.into()) as f64;
                let whole = u32::try_from(self.least_samples(cx).0).unwrap_or(u32::MAX);
                (Samples(0), whole, period.mul_f64(batches), next_in + period.mul_f64(batches - 1.0))
            }
            _ => (samples, batch, period, next_in),
        };
        Some(Pace { samples, batch, period: period.into(), next_in: next_in.into(), upload: upload.into() })
    }

    /// How its first contribution to the next epoch is coming along, if it may work ahead.
    pub fn next_pace(&self, cx: &Context, upload: Duration) -> Option<Pace> {
        let (batch, period) = self.rhythm.filter(|_| cx.charter.staleness == Staleness::One)?;
        let next = self.epoch.next();
        let (samples, next_in) = (self.accumulated(next) + self.kept(next), self.next_batch_in(cx, next)?);
        let batch = if self.rest.1 || self.cut_ahead == Some(next) { 0 } else { batch };
        Some(Pace { samples, batch, period: period.into(), next_in: next_in.into(), upload: upload.into() })
    }

    pub fn advance(&mut self, cx: &mut Context, task: &Task) {
        if self.epoch == Epoch(1) {
            self.shares = Shares::equal(cx.charter.target, task.seats);
        }
        self.shares.dealt = task.share.unwrap_or(self.shares.dealt);
        if !task.backlog.is_zero() {
            self.open_times.upload(cx.now);
        }
        if task.outlook != Outlook::Unknown {
            self.forecast_at = cx.now;
        }
        if task.state.is_some_and(|(seal, _)| self.bases.first() == Some(&seal.state_root()))
            && let Some(since) = self.lacks_state_since.take()
        {
            self.lags = [cx.since(since), self.lags[0]];
        }
        if matches!(task.outlook, Outlook::Closing | Outlook::Drafted) {
            self.open_times.close(cx.now, task.head_start);
            self.unsealed.on_closing(self.epoch);
            self.cut_before_the_seal(cx, task);
        }
        // Whoever has offered anything gives more only as a top-up, for which it sets the next epoch's samples aside in
        // turn. So in a planned epoch what was set aside waits for the rest.
        if task.window.is_none() || self.has_cut() {
            self.offer_what_is_kept(cx, task);
        }
        if let Outlook::Due { top_up: Some(lacking), .. } = task.outlook {
            let (cut, dealt) = (self.cut_samples(), self.shares.dealt);
            self.last_top_up = last_top_up(cx.charter.target, task.seats, cut, dealt, lacking);
            self.part_of_top_up = Samples(lacking.0.saturating_mul(cut.max(dealt).0) / cx.charter.target.0);
        }
        let has_cut = self.has_cut();
        let turn_over = task.window.filter(|_| self.has_done_its_part(task, self.epoch) && !has_cut);
        let top_up_in = self.next_top_up_in(cx, task);
        self.rest = (turn_over.unwrap_or(top_up_in), self.has_done_its_part(task, self.epoch.next()));
        let (invited, in_reach, last_call) = match task.outlook {
            Outlook::Unknown => (!has_cut, true, false),
            Outlook::Due { within, top_up } => {
                let in_reach = is_in_reach(task.least_upload, within.get(), task.window);
                let time_to_compute = (within.get() + ms(100)).saturating_sub(task.upload);
                cx.wake_by(cx.now + time_to_compute.max(ms(100)));
                let is_out_of_time = self.next_batch_in(cx, self.epoch).is_none_or(|next| next >= time_to_compute);
                let tops_up = top_up.is_some() && top_up_in.is_zero() && !self.is_ahead_of_the_forecast(cx);
                (!has_cut || tops_up, in_reach, is_out_of_time || self.has_quota(cx, task, self.epoch))
            }
            Outlook::Closing | Outlook::Drafted => (false, false, false),
        };
        let accumulated = self.accumulated(self.epoch);
        let open = matches!(task.outlook, Outlook::Unknown | Outlook::Due { .. });
        let cut = self.cut_samples();
        // A top-up ends where this peer has the target by itself.
        let completes_target = cut < cx.charter.target && cut + accumulated >= cx.charter.target && !self.holds_back();
        let due = invited && in_reach && last_call && accumulated >= self.least_samples(cx)
            || open && (completes_target || self.is_full(cx, self.epoch) || self.should_renew_norm(cx));
        let able = task.may_offer && !self.is_gathering() && self.offers.len() < MAX_CONTRIBUTIONS;
        // To cut while the uplink is still taken would bring nothing sooner, and each cut costs a whole upload.
        let cuts = due && able && task.backlog < CUT_AHEAD && accumulated > Samples(0);
        if cuts && let Some(at) = self.accumulators.iter().position(|(_, accumulator)| accumulator.epoch == self.epoch)
        {
            let (accumulator, contribution) = self.accumulators.remove(at);
            self.gathering = Some(self.gather(cx, accumulator, Contribution { format: task.format, ..contribution }));
            self.has_topped_up = has_cut;
        }
        if due && accumulated == Samples(0) && self.running.as_ref().is_none_or(|batch| batch.epoch != self.epoch) {
            self.offer_what_is_kept(cx, task);
        }
        // With no forecast, samples may be short, and a top-up is better begun now. But not by a peer that has
        // cut the whole target by itself: a fast one would make the epoch several times its size before it heard.
        let short = self.cut_samples() < cx.charter.target;
        let wanted = invited && !cuts || task.outlook == Outlook::Unknown && (short || self.holds_back());
        // A round that has just begun again has no forecast either, and most often needs no top-up.
        let awaits_forecast = task.outlook == Outlook::Unknown && cx.since(self.forecast_at) < FORECAST_PATIENCE;
        let wanted = wanted && !(awaits_forecast && self.in_the_way(cx).is_some());
        self.hand_out(cx, task, wanted, in_reach && !self.would_end_late(cx, task));
    }

    fn offer_what_is_kept(&mut self, cx: &mut Context, task: &Task) {
        if task.may_offer && !self.is_gathering() {
            for offer in Vec::from_iter(self.ahead.extract_if(.., |offer| offer.contribution.epoch == self.epoch)) {
                // An amendment may have changed the codec meanwhile.
                if offer.fits(&cx.charter) && self.offers.len() < MAX_CONTRIBUTIONS {
                    self.offer(cx, offer);
                }
            }
        }
    }

    /// Cuts for the next epoch while this one closes, if that upload should begin before a later cut could be encoded.
    fn cut_before_the_seal(&mut self, cx: &mut Context, task: &Task) {
        let (next, part) = (self.epoch.next(), task.parts[1]);
        let Some(time_to_compute) = task.next_cut_in.filter(|_| !part.sits_out && !self.is_gathering()) else { return };
        if self.running.is_none()
            && self.kept(next) == Samples(0)
            && (self.has_done_its_part(task, next) || self.rhythm.is_some_and(|(_, period)| period >= time_to_compute))
            && let Some(at) = self.accumulators.iter().position(|(_, accumulator)| accumulator.epoch == next)
        {
            let (accumulator, sum) = self.accumulators.remove(at);
            self.aside = Some(self.gather(cx, accumulator, Contribution { format: part.format, ..sum }));
            self.cut_ahead = Some(next);
        }
    }

    /// Computes for the next epoch, in which it will have a seat. A guest has no rows of its own, and draws others' at
    /// random. That is worth the risk only where a large model makes the wait long, and the rows are many.
    pub fn work_ahead_as_guest(&mut self, cx: &mut Context, task: &Task) {
        // Its download says nothing of how late its states will come.
        self.lacks_state_since = None;
        if cx.one_state && cx.charter.rows.is_none_or(|rows| rows / GUESTS_TARGETS >= cx.charter.target.0) {
            self.hand_out(cx, task, false, false);
        }
    }

    /// Whether it has cut the whole target by itself, and so lately that a request for a top-up may not know of it.
    fn is_ahead_of_the_forecast(&self, cx: &mut Context) -> bool {
        let known_at = self.offered_at + FORECAST_ERROR;
        let has_target = self.cut_samples() >= cx.charter.target;
        if has_target && cx.now < known_at {
            cx.wake_by(known_at);
        }
        has_target && (self.gathering.is_some() || cx.now < known_at)
    }

    /// How long a request for a top-up may still be the one that it has answered. The others' answers take a moment too.
    fn next_top_up_in(&self, cx: &mut Context, task: &Task) -> Duration {
        if task.window.is_none() || !self.has_topped_up {
            return Duration::ZERO;
        }
        let answered_at = if self.gathering.is_some() { cx.now } else { self.offered_at };
        let at = answered_at + (2 * self.encoding).min(SILENCE);
        if cx.now < at {
            cx.wake_by(at);
        }
        at - cx.now
    }

    /// Whether to cut early, since the epoch is overdue and this peer's norm may be what keeps a quicker trainer out.
    /// Each such cut is three times those before it, and half of its contributions are kept for the close.
    fn should_renew_norm(&self, cx: &Context) -> bool {
        let patience = OVERDUE_TIME.max(self.open_times.usual() * OVERDUE_PERIODS);
        cx.charter.speaks_3002()
            && self.own_norms.is_unsure()
            && self.open_times.open_for(cx.now).is_some_and(|time| time > patience)
            && 2 * self.offers.len() < MAX_CONTRIBUTIONS
            && self.accumulated(self.epoch).0 >= 3 * self.cut_samples().0
    }

    /// The place of the next epoch's accumulator, if there is no room beside it for this epoch's.
    fn in_the_way(&self, cx: &Context) -> Option<usize> {
        self.accumulators.iter().position(|(_, sum)| cx.one_state && sum.epoch > self.epoch)
    }

    /// Whether a batch that begins now would miss this epoch, as that of a machine which does one an epoch often would.
    fn would_end_late(&self, cx: &Context, task: &Task) -> bool {
        let Some((_, period)) = self.rhythm.filter(|_| task.format.is_some()) else { return false };
        let within = task.outlook.within().or_else(|| self.open_times.usual_close_in(cx.now));
        within.is_some_and(|within| {
            !is_in_reach(task.least_upload, within.saturating_sub(period), task.window) && period > SILENCE
        })
    }

    /// Starts a batch, for this epoch if it is `wanted` and `in_reach`, else for the next if staleness allows.
    fn hand_out(&mut self, cx: &mut Context, task: &Task, wanted: bool, in_reach: bool) {
        let Some((seal, state)) = task.state.filter(|_| self.trains && self.running.is_none()) else { return };
        let root = seal.state_root();
        let may_lead = cx.charter.staleness == Staleness::One && self.bases.first() == Some(&root);
        let epoch = match wanted && (in_reach || !may_lead) {
            true if self.bases.contains(&root) => self.epoch,
            false if may_lead => self.epoch.next(),
            _ => return,
        };
        if !self.is_full(cx, epoch) && !self.has_quota(cx, task, epoch) && !self.has_done_its_part(task, epoch) {
            let least = task.parts[1].samples.map_or(0, |part| part.0 / LEAST_SET_ASIDE);
            if let Some(at) = self.in_the_way(cx).filter(|_| epoch == self.epoch && self.samples_ahead().0 > least) {
                if self.is_gathering() {
                    return;
                }
                let (accumulator, sum) = self.accumulators.remove(at);
                let format = task.parts[1].format_aside;
                self.aside = Some(self.gather(cx, accumulator, Contribution { format, ..sum }));
            }
            self.running = Some(Batch { epoch, state: root, began: cx.now });
            cx.act(Action::Compute { epoch, first_sample: self.next_sample, state: state.clone() });
        }
    }

    /// What to tell the group's leader. `has_pace` says whether this peer is in the forecast.
    pub fn norms(&self, cx: &Context, has_pace: bool) -> NormReport {
        let is_at_work = match self.rhythm.filter(|_| has_pace) {
            Some((_, period)) => self.spent_on_next(cx) < OVERDUE_TIME.max(period * OVERDUE_PERIODS),
            None => cx.since(self.cut_at) < OVERDUE_TIME,
        };
        let offered = self.offers.iter().map(|offer| offer.norm.filter(|_| !offer.is_proved));
        self.own_norms.report(cx, offered.collect(), is_at_work)
    }

    /// The epoch of its offers has closed, and they were held to this `median`.
    pub fn on_screened(&mut self, cx: &mut Context, median: MedianNorm) {
        let offered = Vec::from_iter(self.offers.iter().filter_map(|offer| offer.norm));
        self.own_norms.on_screened(cx, self.epoch, &offered, median);
    }

    pub fn on_revised(&mut self, job: JobId, revised: Contribution) {
        let Some((_, cut)) = self.gathering.as_mut().or(self.aside.as_mut()).filter(|(ours, _)| *ours == job) else {
            return;
        };
        self.unsealed.forget_left_out(cut, &revised);
        *cut = revised;
    }

    pub fn on_measured(&mut self, job: JobId, length: f32) {
        if let Some((_, contribution)) =
            self.gathering.as_ref().or(self.aside.as_ref()).filter(|(ours, _)| *ours == job)
        {
            self.measured = Norm::of(length, contribution.weight().get() as f32);
        }
    }

    pub fn on_proved(&mut self, cx: &Context, job: JobId) {
        self.proved = cx.charter.speaks_3004().then_some(job);
    }

    /// Takes a job's result if the job is a gathering.
    pub fn on_finished(&mut self, cx: &mut Context, job: JobId, output: Option<&[Payload]>) {
        let is_ours = |(ours, _): &mut (JobId, Contribution)| *ours == job;
        let (aside, cut) = (self.aside.take_if(is_ours), self.gathering.take_if(is_ours));
        let is_aside = aside.is_some();
        let Some((_, sum)) = aside.or(cut) else { return };
        let norm = self.measured.take();
        self.encoding = cx.since(self.cut_at);
        let Some(offer) = output.map(|chunks| Offer::new(sum, chunks, norm, self.proved == Some(job))) else { return };
        self.own_norms.newest_is_proved = offer.is_proved;
        if !can_count(&offer.contribution, self.epoch, &self.bases) {
            if offer.is_finite() {
                self.own_norms.on_probed(cx, self.epoch, norm, offer.contribution.samples());
            }
            self.unsealed.give_up(&offer.contribution, DropReason::MissedEpoch, &mut self.batches_dropped);
        } else if is_aside || offer.contribution.epoch != self.epoch {
            if self.cut_ahead != Some(offer.contribution.epoch) {
                cx.act(Action::Shelve(offer.chunks.clone()));
            }
            self.ahead.push(offer);
        } else {
            self.offer(cx, offer);
        }
    }

    /// An unsound gradient ends here, and never leaves this peer.
    fn offer(&mut self, cx: &mut Context, offer: Offer) {
        let contribution = &offer.contribution;
        let limit = cx.charter.peak_limit(Stage::Contribution, contribution.counted());
        let before = self.unsound_contributions.take();
        if !offer.fits(&cx.charter) || !offer.chunks.iter().all(|chunk| chunk.peak() <= limit) {
            let unsound = if offer.is_finite() { Unsound::TooLarge } else { Unsound::NotFinite };
            self.unsound_contributions = Some(Streak::after(before, unsound, cx.now));
            self.unsealed.give_up(contribution, unsound.into(), &mut self.batches_dropped);
            return cx.refuse(None, Refusal::UnsoundGradient);
        }
        cx.note(Note::Offered(contribution.clone()));
        // The one before has left, and is needed again only if an owner fails.
        if let Some(before) = self.offers.last().filter(|_| cx.one_state) {
            cx.act(Action::Shelve(before.chunks.clone()));
        }
        self.own_norms.on_measured(cx, self.epoch, offer.norm, contribution.samples());
        self.unsealed.on_offered(contribution);
        self.offered_at = cx.now;
        self.offers.push(offer);
    }
}
