//! A group's leader and the strangers among its members: what it believes of them, and how far it counts on them.
//!
//! A stranger could promise samples and send none, so that the others cut too early and then wait. So the leader notes what
//! the forecast counts on from each member, and looks when that is due. The trusted members are the yardstick: if most of them
//! have delivered, the forecast was sound, and a stranger that has not is a *defaulter*. The next roster says so, and no leader
//! counts on its invitation for a while. What it delivers in time still counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmstep_tensor::Hash;

use super::{Entry, GroupLeader, Word};
use crate::runtime::context::Context;
use crate::training::quota::FORECAST_ERROR;
use crate::types::contribution::Contribution;
use crate::types::ids::{InvitationId, PeerId, Samples};
use crate::types::norms::PastNorms;
use crate::types::plan::Plan;
use crate::types::progress::Outlook;
use crate::types::ration::{Ration, USUAL_PEERS};
use crate::types::roster::{PeerInfo, Stranger};
use crate::types::time::Time;
use crate::types::weight::Amount;
use crate::wire::message::{self, CheckIn, Lag};
use crate::wire::note::Refusal;

/// Rows differ in their tokens. A stranger's may weigh so many times the trusted members'.
const HEAVIEST_ROWS: f64 = 1.5;
/// A set keeps so many trusted contributions, if there are as many. Owners measure the strangers' against those.
const YARDSTICKS: usize = 3;

#[derive(Default)]
pub(crate) struct Strangers {
    ration: Ration,
    /// The most samples that are taken. A stranger may have computed them under the last round's ration.
    most_samples: Samples,
    /// The contributions that are theirs, each with its contributor.
    offers: BTreeMap<Hash, PeerInfo>,
    /// The invitations on which nobody counts.
    doubted: BTreeSet<InvitationId>,
    /// Those of them that have defaulted in this round.
    defaulters: BTreeMap<InvitationId, PeerInfo>,
    due: Option<Due>,
    /// The most samples a second that one is believed to compute.
    most_rate: f64,
}

/// What the members should have delivered by the forecast's time.
struct Due {
    at: Time,
    judged_at: Time,
    owed: Vec<(PeerInfo, Samples)>,
}

impl Strangers {
    pub fn new(ration: Ration, last: Samples) -> Self {
        Self { most_samples: ration.samples.max(last), ration, ..Self::default() }
    }

    /// Leaves only what is about a stranger's own gradient. It owns nothing, accuses nobody, and has no say in the median
    /// norm. Its own norms stay, since they can leave out nobody else.
    pub(super) fn believe(&mut self, cx: &Context, plan: &Plan, check_in: &mut CheckIn) {
        let CheckIn { group, entry, pace: _, next_pace: _, sending_for: _, has_fed } = check_in;
        let message::Entry {
            info,
            seated,
            ready,
            lag,
            may_own,
            mark,
            offered: _,
            norms,
            holding,
            stuck_in_group,
            stuck_in_swarm,
            links,
        } = entry;
        let Some(Stranger { invitation, .. }) = info.stranger else { return };
        (*may_own, *holding, *has_fed, *mark, *stuck_in_group, *stuck_in_swarm, *links) = Default::default();
        (info.checkpoints, info.disk_failed) = Default::default();
        (norms.past, *lag) = (PastNorms::Unknown, lag.map(|_| Lag::Stranger));
        self.doubted.extend(cx.strangers.is_doubted(invitation).then_some(invitation));
        // It could have a ration in each group, or have two sum the same contribution.
        *seated &= plan.home_of(info.contact.id) == *group;
        // Its other machines are not for the roll.
        if plan.machine_of(invitation).is_some_and(|seated| seated != info.contact.id.key) {
            (*ready, *lag) = (false, None);
        }
        info.stranger = Some(Stranger { invitation, has_defaulted: self.defaulters.contains_key(&invitation) });
    }

    /// Whether the forecast and the sets may count on what a member has yet to deliver.
    pub(super) fn counts_on(&self, member: &PeerInfo) -> bool {
        member.stranger.is_none_or(|it| !self.doubted.contains(&it.invitation))
    }

    /// How many samples a second to count on, of the `rate` that a member claims.
    pub(super) fn rate_of(&self, member: &PeerInfo, rate: f64) -> Option<f64> {
        self.counts_on(member).then(|| if member.is_stranger() { rate.min(self.most_rate) } else { rate })
    }

    /// Whether a member may offer this contribution, after so many samples.
    pub(super) fn allow(&self, member: &PeerInfo, before: Samples, offer: &Contribution) -> bool {
        let Some(Stranger { invitation, .. }) = member.stranger else { return true };
        let is_dealt =
            offer.spans.iter().all(|span| self.ration.deal.has(&offer.contributor, invitation, &span.samples));
        is_dealt && before + offer.samples() <= self.most_samples
    }

    pub(super) fn enter(&mut self, contribution: Hash, member: &PeerInfo) {
        self.offers.extend(member.is_stranger().then(|| (contribution, member.clone())));
    }

    pub(super) fn has(&self, contribution: &Hash) -> bool {
        self.offers.contains_key(contribution)
    }

    /// The `arrivals` on which to count, of a member that has offered so many samples besides. A stranger's count no sooner
    /// than the group's first trusted contribution, and not at all if there will be none.
    pub(super) fn count<I: IntoIterator<Item = (Duration, Samples)>>(
        &self,
        (member, offered): (&PeerInfo, Samples),
        trusted_in: Option<Duration>,
        arrivals: I,
    ) -> impl Iterator<Item = (Duration, Samples)> + use<I> {
        let (earliest, room) = match trusted_in.filter(|_| self.counts_on(member)) {
            _ if !member.is_stranger() => (Duration::ZERO, u64::MAX),
            Some(earliest) => (earliest, self.ration.samples.0.saturating_sub(offered.0)),
            None => (Duration::ZERO, 0),
        };
        arrivals.into_iter().scan(room, move |room, (at, samples)| {
            *room = room.checked_sub(samples.0)?;
            Some((at.max(earliest), samples))
        })
    }

    /// A contribution will not count, by its contributor's fault.
    pub(super) fn on_failed(&mut self, cx: &mut Context, contribution: &Hash) {
        self.offers.get(contribution).cloned().into_iter().for_each(|info| self.on_default(cx, info));
    }

    pub(super) fn on_default(&mut self, cx: &mut Context, mut info: PeerInfo) {
        let Some(stranger) = info.stranger.as_mut().filter(|it| self.doubted.insert(it.invitation)) else { return };
        stranger.has_defaulted = true;
        let invitation = stranger.invitation;
        cx.refuse(Some(info.contact.id), Refusal::Defaulted);
        self.defaulters.insert(invitation, info);
    }
}

impl Entry {
    pub(super) fn info(&self) -> &PeerInfo {
        &self.check_in.entry.info
    }

    pub(super) fn offered(&self) -> Samples {
        self.check_in.entry.offered.iter().map(Contribution::samples).sum()
    }
}

impl GroupLeader {
    pub fn with_strangers(self, strangers: Strangers) -> Self {
        Self { strangers, ..self }
    }

    pub(super) fn trusted(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.entries.values().filter(|entry| !entry.info().is_stranger())
    }

    /// The defaulters that the roll would lack. They keep their seats for a round, so that every leader learns of them.
    pub(super) fn absent_defaulters(&self) -> impl Iterator<Item = &PeerInfo> {
        let is_listed =
            |entry: &Entry| entry.check_in.entry.ready && entry.info().stranger.is_some_and(|it| it.has_defaulted);
        self.strangers
            .defaulters
            .values()
            .filter(move |info| !self.entries.get(&info.contact.id).is_some_and(is_listed))
    }

    /// The strangers' contributions that weigh more than their ration would in the rows of the `trusted` ones. `None` if
    /// there are none of those to measure them by.
    pub(super) fn unfit_beside(&self, trusted: impl Iterator<Item = Amount>) -> Option<Vec<Hash>> {
        self.strangers.offers.first_key_value()?;
        let trusted = Some(trusted.sum::<Amount>()).filter(|it| it.weight().get() > 0.0)?;
        let per_sample = trusted.weight().get() / trusted.samples.0.max(1) as f64;
        let most = HEAVIEST_ROWS * per_sample * self.strangers.most_samples.0 as f64;
        let mut weights = BTreeMap::<PeerId, f64>::new();
        let mut is_unfit = |id: &Hash| {
            let (peer, offer) = &self.offers[id];
            let weight = weights.entry(*peer).or_default();
            *weight += offer.weight().get();
            *weight > most
        };
        // What is named stays, or a later offer could have the sums done again.
        let (named, others): (Vec<Hash>, _) = self.strangers.offers.keys().partition(|id| self.named().contains(id));
        named.iter().for_each(|id| _ = is_unfit(id));
        Some(others.into_iter().filter(is_unfit).collect())
    }

    /// `inputs`, with enough trusted contributions to measure any stranger's by.
    pub(super) fn with_yardsticks(&self, mut inputs: Vec<Hash>) -> Vec<Hash> {
        let is_yardstick = |id: &&Hash| !self.strangers.has(id) && self.offers[*id].1.weight().get() > 0.0;
        if inputs.iter().any(|id| self.strangers.has(id)) {
            let lacking = YARDSTICKS.saturating_sub(inputs.iter().filter(is_yardstick).count());
            let spare = self.complete.iter().filter(is_yardstick).filter(|id| !inputs.contains(id));
            inputs.extend(Vec::from_iter(spare.take(lacking)));
            inputs.sort_unstable();
        }
        inputs
    }

    /// In how long a trusted contribution can be with the owners, if there will be one.
    pub(super) fn first_trusted_in(&self, cx: &Context) -> Option<Duration> {
        if !cx.charter.is_open() || self.complete.iter().any(|id| !self.strangers.has(id)) {
            return Some(Duration::ZERO);
        }
        let first = |entry: &Entry| match entry.check_in.entry.offered.is_empty() {
            false if !self.outliers.expects(&entry.check_in.entry) => Some(entry.upload_left(cx)),
            _ => {
                let pace = self.pace_of(entry)?;
                let computing = if pace.samples.0 > 0 { Duration::ZERO } else { pace.next_in.get() };
                Some(computing.saturating_sub(cx.now - entry.at) + pace.upload.get())
            }
        };
        self.trusted().filter_map(first).min()
    }

    /// Finds the defaulters. It must follow the choice of uploads to await, and come before a set lapses for one.
    pub(super) fn watch_strangers(&mut self, cx: &mut Context, word: &Word) {
        if !cx.charter.is_open() {
            return;
        }
        let mut rates = Vec::from_iter(self.entries.values().filter_map(|entry| entry.rate));
        rates.sort_by(f64::total_cmp);
        let median = rates.get(rates.len().saturating_sub(1) / 2).copied().unwrap_or(0.0);
        self.strangers.most_rate = USUAL_PEERS as f64 * self.trusted().filter_map(|it| it.rate).fold(median, f64::max);

        // If a trusted input lapses too, the fault may be an owner's.
        let lapsed = Vec::from_iter(self.named().iter().copied().filter(|&id| !self.reducer.may_name(id)));
        if lapsed.iter().all(|id| self.strangers.has(id)) {
            lapsed.iter().for_each(|id| self.strangers.on_failed(cx, id));
        }
        let Outlook::Due { within, top_up } = word.outlook else { return self.strangers.due = None };
        if let Some(due) = self.strangers.due.take_if(|due| cx.now >= due.judged_at) {
            self.judge(cx, due);
        }
        let (within, at) = (within.get(), cx.now + within.get());
        if self.strangers.due.as_ref().is_none_or(|due| at + FORECAST_ERROR < due.at) {
            let trusted_in = self.first_trusted_in(cx);
            let owes =
                |entry: &Entry| (entry.info().clone(), self.owed(cx, entry, (within, top_up.is_some()), trusted_in));
            let owed = self.entries.values().map(owes).filter(|(_, samples)| samples.0 > 0).collect();
            let judged_at = at + FORECAST_ERROR + word.report_gap + word.head_start;
            self.strangers.due = Some(Due { at, judged_at, owed });
        }
        self.strangers.due.iter().for_each(|due| cx.wake_by(due.judged_at));
    }

    /// The samples that a member must have with the owners, if the forecast is for this time. That is all that it has
    /// cut, and nearly all that the forecast counts on besides.
    fn owed(
        &self,
        cx: &Context,
        entry: &Entry,
        (within, tops_up): (Duration, bool),
        trusted_in: Option<Duration>,
    ) -> Samples {
        let in_time = |(at, samples)| (at <= within).then_some(samples);
        let offers = entry.check_in.entry.offered.iter().filter(|offer| !self.excluded.contains(&offer.id()));
        let uploads = offers.map(|offer| (entry.upload_left(cx), offer.samples()));
        let cut: Samples =
            self.strangers.count((entry.info(), Samples(0)), trusted_in, uploads).filter_map(in_time).sum();
        let Some(pace) = self.pace_of(entry).filter(|_| entry.seat.is_some() && (tops_up || !entry.has_cut)) else {
            return cut;
        };
        let arrivals = pace.arrivals(cx.now - entry.at, within);
        let more: Samples =
            self.strangers.count((entry.info(), entry.offered()), trusted_in, arrivals).filter_map(in_time).sum();
        let slack = (more.0 / 8).max(u64::from(pace.batch).min(self.strangers.ration.samples.0 / 4));
        cut + Samples(more.0.saturating_sub(slack).max(more.0.min(1)))
    }

    fn judge(&mut self, cx: &mut Context, Due { owed, .. }: Due) {
        let mut delivered = BTreeMap::<PeerId, Samples>::new();
        for (_, (peer, offer)) in self.offers.iter().filter(|(id, _)| self.reducer.is_complete(**id)) {
            // One that was left out as an outlier, or is too heavy, has not kept its word.
            if !self.excluded.contains(&offer.id()) {
                *delivered.entry(*peer).or_default() += offer.samples();
            }
        }
        let is_short = |(info, owed): &(PeerInfo, Samples)| delivered.get(&info.contact.id).is_none_or(|it| it < owed);
        let (strangers, trusted): (Vec<_>, Vec<_>) = owed.into_iter().partition(|(info, _)| info.is_stranger());
        if 2 * trusted.iter().filter(|it| is_short(it)).count() < trusted.len().max(1) {
            strangers.into_iter().filter(is_short).for_each(|(info, _)| self.strangers.on_default(cx, info));
        }
    }
}
