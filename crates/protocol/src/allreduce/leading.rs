//! What the leader of any key, a group's or the swarm's, remembers of its followers: who is yet to come, and what each
//! was last told.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmstep_tensor::Hash;

use crate::runtime::context::Context;
use crate::runtime::report_timer::ReportTimer;
use crate::types::ids::{BytesPerSecond, Seat};
use crate::types::plan::Plan;
use crate::types::progress::{Dated, Outlook};
use crate::types::roster::PeerInfo;
use crate::types::time::Time;
use crate::types::timing::{HEARTBEAT, PATIENCE, SILENCE};
use crate::wire::message::RoundMessage;

/// The most peers under one key.
pub(crate) const MAX_ENTRIES: usize = 2048;

/// For its first few seconds, a leader presumes that those who have yet to report are on their way.
pub(crate) struct Tenure {
    since: Time,
    /// Those who have reported or failed.
    accounted: BTreeSet<Seat>,
}

impl Tenure {
    pub fn new(now: Time, failed: &[Seat]) -> Self {
        Self { since: now, accounted: failed.iter().copied().collect() }
    }

    pub fn age(&self, cx: &Context) -> Duration {
        cx.since(self.since)
    }

    pub fn is_early(&self, cx: &Context) -> bool {
        self.age(cx) < SILENCE
    }

    pub fn on_report(&mut self, seat: Seat) {
        self.accounted.insert(seat);
    }

    /// A seat with its uplink, if it is fit to own chunks and is where the roster says. `reported` is its peer info and
    /// whether it may own, if it is present.
    pub fn candidate(
        &self,
        cx: &Context,
        plan: &Plan,
        seat: Seat,
        reported: Option<(&PeerInfo, bool)>,
    ) -> Option<(Seat, BytesPerSecond)> {
        let listed = plan.info(seat);
        // It hears of this leader, and then answers, behind whatever chunks are under way.
        let is_due = || self.age(cx) >= SILENCE + 2 * cx.head_of_line(listed.contact.id);
        // A large model's seal may reach it late, while it still passes the last update on.
        let is_heard = || cx.is_heavy() && cx.is_present(listed.contact.id, self.since);
        let is_on_its_way = || !self.accounted.contains(&seat) && (!is_due() || is_heard());
        let (info, may_own) = reported.unwrap_or_else(|| (listed, is_on_its_way()));
        let uplink = if info.is_spared() { BytesPerSecond::LAST_RESORT } else { info.uplink };
        (may_own && info.contact == listed.contact).then_some((seat, uplink))
    }

    /// One of the `able` to own every chunk, for a leader that has no candidate and `is_unable` itself: its sums hang, or
    /// it has yet to answer. The stand-in cannot be dialled, so only its own parts and the leader's are sure to reach it.
    pub fn stand_in<'a>(
        &self,
        cx: &Context,
        is_unable: bool,
        able: impl Iterator<Item = (Seat, &'a PeerInfo)>,
    ) -> Option<(Seat, BytesPerSecond)> {
        // A first answer seldom takes longer, and then all could have fed the leader.
        let is_due = cx.owes_sum_from_before(self.since) || is_unable && self.age(cx) > PATIENCE;
        let hidden = able.filter(|(_, info)| info.contact.address.is_none() && is_due);
        hidden.map(|(seat, info)| (seat, info.uplink)).min()
    }
}

/// What one follower was last told. `G` is the part of a report whose change is news.
pub(crate) struct Told<G> {
    report_timer: ReportTimer<G>,
    outlook: Dated,
    preview: Option<Hash>,
    draft: Option<Hash>,
}

impl<G> Default for Told<G> {
    fn default() -> Self {
        Self { report_timer: ReportTimer::default(), outlook: Dated::default(), preview: None, draft: None }
    }
}

impl<G: PartialEq> Told<G> {
    /// Whether to report now. A change of outlook is news only to one who `acts_on_it`.
    pub fn is_due(&mut self, cx: &mut Context, gist: G, outlook: Outlook, acts_on_it: bool) -> bool {
        let news = acts_on_it && outlook.is_news(self.outlook.at(cx.now));
        let due = self.report_timer.is_due(cx, HEARTBEAT, gist, news);
        if due {
            self.outlook = Dated::new(cx.now, outlook);
        }
        due
    }

    /// Notes the set that is being stepped, and gives the message for it if that has changed.
    pub fn new_preview(&mut self, set: Option<Hash>) -> Option<RoundMessage> {
        set.filter(|_| std::mem::replace(&mut self.preview, set) != set).map(RoundMessage::Preview)
    }

    /// Notes the root of the present draft, and says whether it has changed.
    pub fn is_new_draft(&mut self, root: Option<Hash>) -> bool {
        std::mem::replace(&mut self.draft, root) != root
    }
}
