//! A peer without a working round: it tries addresses, enlists with the closest leader, and as that leader changes view.

use std::ops::Range;
use std::time::Duration;

use super::{ENLIST_EVERY, LOOKUP_GAP, Lobby};
use crate::membership::turns::Turns;
use crate::runtime::context::Context;
use crate::runtime::report_timer::ReportTimer;
use crate::types::ids::{Contact, PeerId};
use crate::types::plan::{Plan, distance};
use crate::types::roster::PeerInfo;
use crate::types::time::{Millis, Time, ms};
use crate::wire::action::Action;
use crate::wire::message::{Hail, Message, Standing};

/// A peer that is searching tries this many addresses this often.
const SEARCH_WIDTH: usize = 6;
const SEARCH_GAP: Duration = ms(250);
/// If few have answered by `SWEEP.start`, most of the roster may be gone. The search is then this many times as wide,
/// so that the survivors have tried every address, and so found each other, before any of them goes on alone.
const SWEEP_FACTOR: usize = 4;
const SWEEP: Range<Duration> = ms(750)..ms(4500);
/// How many of a roster's addresses are searched.
const SEARCH_DEPTH: usize = 256;
/// A leader changes view once nobody new has enlisted for this long, or it has been leader for five times as long and for
/// as long as the turns take.
const QUIET: Duration = ms(1500);
/// A peer searches for this long before it goes on alone, and for three times as long if it has never met anyone
/// or is in a crowd.
const ALONE_AFTER: Duration = ms(6000);
/// Where there is a public DHT, it first has three tries there. Peers that each go on alone are slow to merge.
const ALONE_AFTER_RENDEZVOUS: Duration = ms(25_000);
/// Anybody can say that there is a round to join. That puts off a view change for this long in one search, and in a large
/// swarm for two rounds of turns more.
const LONGEST_HOPE: Duration = ms(20_000);

pub(super) struct Search {
    since: Time,
    /// The era of the newest order when it began, or when this peer last had a state to change view on.
    era: u64,
    swept: Option<Time>,
    /// Whom this peer looks to, and since when.
    pub leader: Option<(Contact, Time)>,
    /// The leader of whom its own callers were last told.
    referred_to: PeerId,
    report_timer: ReportTimer<PeerId>,
    /// Whether there are signs of a crowd, in which answers may be slow and going on alone gains nothing.
    pub in_crowd: bool,
    /// With whom it last enlisted, and when.
    enlisted: Option<(PeerId, Time)>,
    /// When there was last news of a round to join, or of a peer enlisting.
    pub stirred: Time,
    /// When there was last news of a round to join.
    hoped: Option<Time>,
    /// For how much longer it will wait on such news.
    hope_left: Duration,
}

impl Lobby {
    /// Whether it is time to tell those who wait here of a new leader.
    pub fn has_new_leader(&mut self, cx: &Context) -> bool {
        let Some(Search { leader: Some((leader, since)), referred_to, .. }) = &mut self.search else { return false };
        cx.now - *since >= SEARCH_GAP && std::mem::replace(referred_to, leader.id) != leader.id
    }

    /// There is a round to join, so a view change can wait.
    pub fn hope(&mut self, now: Time) {
        for search in self.search.iter_mut().filter(|search| !search.hope_left.is_zero()) {
            let added = search.hoped.replace(now).map_or(2 * QUIET, |before| (now - before).min(2 * QUIET));
            search.hope_left = search.hope_left.saturating_sub(added);
        }
    }

    /// The round that there is has more callers than it can take at once. Looking for others would only add to that.
    pub fn hold_off(&mut self, now: Time) {
        let hopeful = self.search.iter_mut().filter(|search| !search.hope_left.is_zero());
        hopeful.for_each(|search| search.swept = Some(now + QUIET));
    }

    fn is_our_turn(&mut self, cx: &mut Context, search: &Search, leader: PeerId) -> bool {
        let Some(caller) = self.callers.get_mut(&leader) else { return false };
        // A crowd that has lost its leader turns to the next all at once, so a turn that has passed is waited for anew.
        if caller.our_turn < cx.now && search.leader.is_none_or(|(before, _)| before.id != leader) {
            caller.our_turn = cx.now + caller.wait;
        }
        if caller.our_turn > cx.now {
            cx.wake_by(caller.our_turn);
        }
        // A leader that is slow to answer is not helped by being asked again.
        caller.our_turn <= cx.now && search.enlisted.is_none_or(|(with, at)| with != leader || at <= caller.at)
    }

    /// While there is no working round: searches and enlists. As the leader, gives everyone's peer infos when it is time to
    /// gather them. `last` is the plan of the round that has failed, or of the tip.
    pub fn search(&mut self, cx: &mut Context, standing: &Standing, last: &Plan) -> Option<Vec<PeerInfo>> {
        self.callers.retain(|_, caller| caller.is_present(cx));
        let mut search = self.search.take().unwrap_or_else(|| {
            let mut contacts: Vec<Contact> = last.dialable().map(|info| info.contact).collect();
            contacts.sort_by_key(|contact| distance(contact.id, self.key));
            contacts.into_iter().take(SEARCH_DEPTH).for_each(|contact| self.book.add_contact(cx.now, contact));
            self.looked_up = (cx.now - LOOKUP_GAP * 3 / 4).max(self.looked_up);
            Search {
                since: cx.now,
                era: standing.anchor.era,
                swept: None,
                leader: None,
                referred_to: cx.me.id,
                report_timer: ReportTimer::default(),
                in_crowd: !Turns::time_for(last.roster.0.len()).is_zero(),
                enlisted: None,
                stirred: cx.now,
                hoped: None,
                hope_left: LONGEST_HOPE + 2 * Turns::time_for(last.roster.0.len()),
            }
        });
        // An order can give a state to many at once who have long searched without one. Each would change view alone.
        if standing.held == Some(standing.tip)
            && std::mem::replace(&mut search.era, standing.anchor.era) < standing.anchor.era
        {
            (search.stirred, search.leader) = (cx.now, None);
        }
        let leader = self.leader(cx, standing.tip);
        if search.swept.is_none_or(|at| cx.now - at >= cx.stretched(SEARCH_GAP)) {
            search.swept = Some(cx.now);
            let within = if leader.id == cx.me.id { u64::MAX } else { distance(leader.id, self.key).saturating_sub(1) };
            let sweeps =
                self.has_joined && self.callers.len() < SEARCH_WIDTH && SWEEP.contains(&cx.since(search.since));
            let width = SEARCH_WIDTH * if sweeps { SWEEP_FACTOR } else { 1 };
            let addresses = self.book.next_to_try(cx.now, self.key, within, width);
            let own = cx.me.address;
            cx.actions.extend(addresses.into_iter().filter(|&address| Some(address) != own).map(Action::Try));
        }
        let hopeful = search.hoped.is_some_and(|at| cx.since(at) < 2 * QUIET);
        if leader.id == cx.me.id && !hopeful && cx.now - self.looked_up > cx.stretched(LOOKUP_GAP) {
            self.look_up(cx);
        }
        // A peer that has only just come back may know of a swarm that has yet to answer. It joins no view change till then.
        let searched =
            self.has_joined || cx.since(search.since) >= ALONE_AFTER || self.book.have_all_answered(cx.me.address);
        let able = standing.held == Some(standing.tip) && searched;
        if self.is_our_turn(cx, &search, leader.id) && search.report_timer.is_due(cx, ENLIST_EVERY, leader.id, false) {
            search.enlisted = Some((leader.id, cx.now));
            let (standing, turn_in) = (standing.clone(), Millis::default());
            let hail = Hail { standing, answer: true, enlist: able, turn_in, busy: false, hints: Vec::new() };
            cx.send(leader, Message::Hail(Box::new(hail)));
        }
        search.leader.take_if(|(before, _)| before.id != leader.id);
        let leading = cx.since(search.leader.get_or_insert((leader, cx.now)).1);

        let enlisted = self.callers.values().filter(|caller| caller.tip == standing.tip && caller.is_enlisted(cx));
        let patience = match enlisted.clone().find(|caller| !caller.info.is_stranger()) {
            Some(_) => QUIET,
            None if !self.book.has_other_than(cx.me.address) => QUIET,
            None if cx.charter.clauses.rendezvous => ALONE_AFTER_RENDEZVOUS,
            None => ALONE_AFTER * if self.has_met && !search.in_crowd { 1 } else { 3 },
        };
        let longest = 5 * QUIET + Turns::time_for(self.callers.len());
        let settled = leading >= QUIET && (cx.since(search.stirred) >= QUIET || leading >= longest);
        let leads = leader.id == cx.me.id && cx.stranger.is_none();
        if leads && able && settled && !hopeful && cx.since(search.since) >= patience {
            return Some(enlisted.map(|caller| caller.info.clone()).chain([standing.info.clone()]).collect());
        }
        self.search = Some(search);
        None
    }
}
