//! Deals the peers out over the hosts.

use crate::director::{Output, Schedule};
use crate::scenario::Enrolled;

/// For each peer that ever comes online, the place of its host, which it keeps since its disk is there.
///
/// A peer is dealt when it first starts, to the host that then has the fewest online with an uplink as fast as its own.
/// Traffic follows uplinks, so this evens out the load as well as the numbers, and arrivals fill the gaps that churn
/// leaves.
pub(super) fn deal(enrolled: &[Enrolled], schedule: &Schedule, hosts: usize) -> Vec<Option<usize>> {
    let up_mbit = |peer: &Enrolled| peer.link.up_mbit.unwrap_or(f64::INFINITY);
    let mut places: Vec<Option<usize>> = vec![None; enrolled.len()];
    let mut online: Vec<Vec<&Enrolled>> = vec![Vec::new(); hosts];
    for moment in schedule.cues.chunk_by(|(a, _), (b, _)| a == b) {
        let mut newcomers = Vec::new();
        for (_, output) in moment {
            let Output::Order(peer, order) = *output else { continue };
            match (order.leaves_online(), places[peer]) {
                (Some(true), None) => newcomers.push(&enrolled[peer]),
                (Some(true), Some(place)) => online[place].push(&enrolled[peer]),
                (Some(false), Some(place)) => online[place].retain(|other| other.index != peer),
                _ => {}
            }
        }
        newcomers.sort_by(|a, b| up_mbit(b).total_cmp(&up_mbit(a)).then(a.index.cmp(&b.index)));
        for peer in newcomers {
            let crowding = |place: &usize| {
                let count = |is_like: &dyn Fn(&Enrolled) -> bool| online[*place].iter().filter(|o| is_like(o)).count();
                (
                    count(&|other| up_mbit(other) >= up_mbit(peer)),
                    online[*place].len(),
                    count(&|other| other.class == peer.class),
                    count(&|other| other.bootstrap && peer.bootstrap),
                )
            };
            let place = (0..hosts).min_by_key(crowding).expect("there is a host");
            places[peer.index] = Some(place);
            online[place].push(peer);
        }
    }
    places
}
