//! Addresses at which peers of this run have listened, outside the present roster: where to look for the swarm, and
//! for any part of it that has been cut off.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use swarmstep_tensor::Hash;

use crate::types::address_scope::Scope;
use crate::types::ids::{Contact, PeerId};
use crate::types::plan::{Plan, distance};
use crate::types::time::{Time, ms};
use crate::wire::message::{MAX_TOLD, MAX_UNTESTED};

pub(crate) const MAX_ADDRESSES: usize = 384;
const RECENT: usize = 16;
const UNTESTED_SPAN: Duration = ms(30_000);
/// An address is tried again after this long, and one from the invitation after a quarter of it.
const RETRY: Duration = ms(4000);

/// Counts the news that a book has had.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Edition(u64);

struct Page {
    /// Who was there last.
    peer: Option<PeerId>,
    /// When it was last heard of. Addresses that the peer started with have none, and are never forgotten.
    seen: Option<Time>,
    tried: Option<Time>,
    /// In which edition it was news.
    since: Edition,
    /// Where in each patrol its turn comes. Every peer draws its own, or all would miss the same ones.
    place: u32,
    /// Whether nobody is known to have got through to it.
    is_untested: bool,
}

pub(crate) struct AddressBook {
    pages: BTreeMap<SocketAddr, Page>,
    /// Every address, by when it was last heard of.
    by_age: BTreeSet<(Option<Time>, SocketAddr)>,
    edition: Edition,
    salt: u64,
    /// How far the patrol has got, and when.
    patrolled: (u32, Time),
    /// Where a greeting was last answered. It may be an address from the invitation, which has no age.
    /// Until one has been answered it is the first that the peer started with.
    answered: Option<SocketAddr>,
    /// The narrowest scope of an address that it started with or was answered at. A narrower address is in another's home.
    nearest: Scope,
}

impl AddressBook {
    pub fn new(now: Time, salt: u64, first: &[SocketAddr]) -> Self {
        let (pages, by_age, edition) = Default::default();
        let nearest = first.iter().map(|address| Scope::of(address.ip())).min().unwrap_or(Scope::Machine);
        let answered = first.first().copied();
        let mut book = Self { pages, by_age, edition, salt, patrolled: (0, now), answered, nearest };
        first.iter().take(MAX_ADDRESSES * 2 / 3).for_each(|&address| book.enter(None, address, None));
        book
    }

    pub fn edition(&self) -> Edition {
        self.edition
    }

    pub fn add(&mut self, now: Time, address: SocketAddr, peer: Option<PeerId>) {
        self.enter(Some(now), address, peer);
    }

    fn enter(&mut self, seen: Option<Time>, address: SocketAddr, peer: Option<PeerId>) {
        if Scope::of(address.ip()) < self.nearest {
            return;
        }
        let page = self.pages.entry(address).or_insert_with(|| {
            self.edition.0 += 1;
            let place = Hash::of_value("patrol", &(self.salt, address)).prefix() as u32;
            Page { peer, seen, tried: None, since: self.edition, place, is_untested: false }
        });
        if std::mem::take(&mut page.is_untested) {
            self.edition.0 += 1;
            page.since = self.edition;
        }
        self.by_age.remove(&(page.seen, address));
        (page.peer, page.seen) = (peer.or(page.peer), page.seen.and(seen));
        self.by_age.insert((page.seen, address));
        let least = (Some(Time::default()), SocketAddr::from(([0; 4], 0)));
        if self.pages.len() > MAX_ADDRESSES
            && let Some(&oldest) = self.by_age.range(least..).next()
        {
            self.by_age.remove(&oldest);
            self.pages.remove(&oldest.1);
        }
    }

    pub fn add_if_new(&mut self, seen: Time, address: SocketAddr) {
        if !self.pages.contains_key(&address) {
            self.add(seen, address, None);
        }
    }

    /// Adds an address at which, by another peer's word, somebody has been reached.
    pub fn add_hearsay(&mut self, seen: Time, address: SocketAddr) {
        if self.pages.get(&address).is_none_or(|page| page.is_untested) {
            self.add(seen, address, None);
        }
    }

    /// Adds the address of a peer that has yet to find out whether it can be dialled, if there is room.
    pub fn add_untested(&mut self, now: Time, peer: PeerId, address: SocketAddr) {
        if let Some(page) = self.pages.get_mut(&address) {
            page.peer = if page.is_untested { Some(peer) } else { page.peer };
            return;
        }
        let is_recent = |page: &&Page| page.is_untested && page.seen.is_some_and(|at| now - at < UNTESTED_SPAN);
        if self.pages.values().filter(is_recent).count() < MAX_UNTESTED {
            self.add(now, address, Some(peer));
            self.pages.entry(address).and_modify(|page| page.is_untested = true);
        }
    }

    /// Forgets the untested addresses that `plan` gives, and those of its members that cannot be dialled.
    pub fn forget_untested(&mut self, plan: &Plan) {
        let is_settled = |address: &SocketAddr, page: &mut Page| {
            page.is_untested && page.peer.is_some_and(|peer| settles(plan, peer, *address))
        };
        for (address, page) in self.pages.extract_if(.., is_settled) {
            self.by_age.remove(&(page.seen, address));
            self.edition.0 += 1;
        }
    }

    pub fn add_contact(&mut self, now: Time, contact: Contact) {
        contact.address.into_iter().for_each(|address| self.add(now, address, Some(contact.id)));
    }

    /// Adds a contact that has just answered a greeting.
    pub fn add_met(&mut self, now: Time, contact: Contact) {
        self.nearest = contact.address.map_or(self.nearest, |address| self.nearest.min(Scope::of(address.ip())));
        self.add_contact(now, contact);
        self.answered = contact.address.or(self.answered);
    }

    /// Adds a contact that others should hear of, even if this peer has known it for long.
    pub fn add_news(&mut self, now: Time, contact: Contact) {
        self.add_contact(now, contact);
        if let Some(page) = contact.address.and_then(|address| self.pages.get_mut(&address)) {
            self.edition.0 += 1;
            page.since = self.edition;
        }
    }

    /// The newest addresses that are worth telling to a peer that knows `except`, and since when each has been news.
    pub fn news(&self, except: &BTreeSet<SocketAddr>) -> Vec<(Edition, SocketAddr)> {
        self.to_tell(except, false).take(MAX_TOLD).collect()
    }

    /// The same of the untested ones, with whose they are.
    pub fn untested_news(&self, except: &BTreeSet<SocketAddr>) -> Vec<(Edition, (PeerId, SocketAddr))> {
        let with_peer = |(since, address)| Some((since, (self.pages[&address].peer?, address)));
        self.to_tell(except, true).filter_map(with_peer).take(MAX_UNTESTED).collect()
    }

    fn to_tell(&self, except: &BTreeSet<SocketAddr>, untested: bool) -> impl Iterator<Item = (Edition, SocketAddr)> {
        // In a swarm that spans the world, what works only in this peer's house stays there.
        let scope = |address: &SocketAddr| Some(Scope::of(address.ip()));
        let tested = self.pages.iter().filter(|(_, page)| !page.is_untested).map(|(address, _)| address);
        let widest = tested.chain(except.iter().take(MAX_TOLD)).filter_map(scope).max();
        let told = self.pages.iter().filter(|(address, _)| scope(address) >= widest && !except.contains(address));
        let told = told.filter(|(_, page)| page.is_untested == untested);
        let mut news: Vec<_> = told.map(|(&address, page)| (page.since, address)).collect();
        news.sort_unstable_by(|a, b| b.cmp(a));
        news.into_iter()
    }

    pub fn len(&self) -> usize {
        self.pages.len()
    }

    pub fn has_other_than(&self, own: Option<SocketAddr>) -> bool {
        self.pages.keys().any(|&address| Some(address) != own)
    }

    /// Whether someone has answered at every address that this peer started with.
    pub fn have_all_answered(&self, own: Option<SocketAddr>) -> bool {
        self.pages.iter().all(|(&address, page)| page.seen.is_some() || page.peer.is_some() || Some(address) == own)
    }

    /// Notes a try at this address, unless there was one in the last `gap`.
    pub fn may_try(&mut self, now: Time, address: SocketAddr, gap: Duration) -> bool {
        self.add_if_new(now, address);
        let page = self.pages.get_mut(&address).filter(|page| page.tried.is_none_or(|at| now - at >= gap));
        page.map(|page| page.tried = Some(now)).is_some()
    }

    /// Picks up to `count` addresses to try, those tried longest ago first and among them the closest to `key`. Peers
    /// that are searching so come upon the same leader. Addresses known to be further than `within` are passed over.
    pub fn next_to_try(&mut self, now: Time, key: Hash, within: u64, count: usize) -> Vec<SocketAddr> {
        let far = |page: &Page| page.peer.map_or(0, |peer| distance(peer, key));
        let rested =
            |page: &Page| page.tried.is_none_or(|at| now - at >= if page.seen.is_none() { RETRY / 4 } else { RETRY });
        let mut due: Vec<_> = self.pages.iter_mut().filter(|(_, page)| rested(page) && far(page) <= within).collect();
        due.sort_by_key(|(_, page)| (page.tried.filter(|&at| now - at < 3 * RETRY), far(page)));
        due.into_iter().take(count).map(|(&address, page)| (page.tried = Some(now), address).1).collect()
    }

    /// The addresses whose turn has come since the last call, if each is to have one in every `period`. A rest
    /// beyond the `longest_gap` between calls is not made up for, which would call on the whole book at once.
    pub fn patrol(
        &mut self,
        now: Time,
        longest_gap: Duration,
        period: Duration,
        except: &BTreeSet<SocketAddr>,
    ) -> Vec<SocketAddr> {
        let (from, then) = self.patrolled;
        let stretch = ((now - then).min(longest_gap).div_duration_f64(period) * f64::from(u32::MAX)) as u32;
        self.patrolled = (from.wrapping_add(stretch), now);
        let due = self.pages.iter().filter(|(_, page)| page.place.wrapping_sub(from) < stretch);
        due.map(|(&address, _)| address).filter(|address| !except.contains(address)).collect()
    }

    /// Of the addresses heard of last and the one that answered last, those tried longest ago. A long run fills the book
    /// with peers that are gone.
    pub fn next_to_probe(&self, rng: &mut impl Rng, except: &BTreeSet<SocketAddr>, count: usize) -> Vec<SocketAddr> {
        let mut due: Vec<_> =
            self.newest(MAX_ADDRESSES).filter(|address| !except.contains(address)).take(RECENT).collect();
        let is_wanted = |address: &_| self.pages.contains_key(address) && !except.contains(address);
        due.extend(self.answered.filter(|address| is_wanted(address) && !due.contains(address)));
        due.shuffle(rng);
        due.sort_by_key(|address| self.pages[address].tried);
        due.truncate(count);
        due
    }

    /// The addresses that were heard of last.
    pub fn newest(&self, count: usize) -> impl Iterator<Item = SocketAddr> {
        self.by_age.iter().rev().take(count).map(|&(_, address)| address)
    }
}

/// Whether `plan` says all that there is to know of an untested address. A member that it gives another may have moved.
pub(crate) fn settles(plan: &Plan, peer: PeerId, address: SocketAddr) -> bool {
    plan.addresses.contains(&address) || plan.seat_of(peer).is_some_and(|seat| plan.contact(seat).address.is_none())
}
