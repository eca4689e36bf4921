//! Addresses at which peers of this run have listened, outside the present roster: where to look for the swarm, and
//! for any part of it that has been cut off.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use swarmstep_tensor::Hash;

use crate::ids::{Contact, PeerId};
use crate::plan::distance;
use crate::time::{Time, ms};

pub(crate) const MAX_ADDRESSES: usize = 384;
const RECENT: usize = 16;
/// An address is tried again after this long, and one from the invitation after a quarter of it.
const RETRY: Duration = ms(4000);

struct Page {
    /// Who was there last.
    peer: Option<PeerId>,
    /// When it was last heard of. Addresses that the peer started with have none, and are never forgotten.
    seen: Option<Time>,
    tried: Option<Time>,
}

pub(crate) struct AddressBook {
    pages: BTreeMap<SocketAddr, Page>,
    /// Every address, by when it was last heard of.
    by_age: BTreeSet<(Option<Time>, SocketAddr)>,
}

impl AddressBook {
    pub fn new(first: &[SocketAddr]) -> Self {
        let page = |&address| (address, Page { peer: None, seen: None, tried: None });
        let pages: BTreeMap<_, _> = first.iter().take(MAX_ADDRESSES * 2 / 3).map(page).collect();
        Self { by_age: pages.keys().map(|&address| (None, address)).collect(), pages }
    }

    pub fn add(&mut self, now: Time, address: SocketAddr, peer: Option<PeerId>) {
        let page = self.pages.entry(address).or_insert(Page { peer, seen: Some(now), tried: None });
        self.by_age.remove(&(page.seen, address));
        (page.peer, page.seen) = (peer.or(page.peer), page.seen.and(Some(now)));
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

    pub fn add_contact(&mut self, now: Time, contact: Contact) {
        contact.address.into_iter().for_each(|address| self.add(now, address, Some(contact.id)));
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
    /// that are searching so come upon the same host. Addresses known to be further than `within` are passed over.
    pub fn next_to_try(&mut self, now: Time, key: Hash, within: u64, count: usize) -> Vec<SocketAddr> {
        let far = |page: &Page| page.peer.map_or(0, |peer| distance(peer, key));
        let rested =
            |page: &Page| page.tried.is_none_or(|at| now - at >= if page.seen.is_none() { RETRY / 4 } else { RETRY });
        let mut due: Vec<_> = self.pages.iter_mut().filter(|(_, page)| rested(page) && far(page) <= within).collect();
        due.sort_by_key(|(_, page)| (page.tried.filter(|&at| now - at < 3 * RETRY), far(page)));
        due.into_iter().take(count).map(|(&address, page)| (page.tried = Some(now), address).1).collect()
    }

    /// The addresses whose turn it is, since one drawn at random can be missed for minutes. Every other time they are
    /// from those heard of last: a long run fills the book with peers that are gone.
    pub fn next_to_probe(&self, rng: &mut impl Rng, except: &BTreeSet<SocketAddr>, count: usize) -> Vec<SocketAddr> {
        let among = if rng.random() { RECENT } else { MAX_ADDRESSES };
        let mut due: Vec<_> =
            self.newest(MAX_ADDRESSES).filter(|address| !except.contains(address)).take(among).collect();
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
