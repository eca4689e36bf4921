//! Checks that the saving goes on under attack.
//!
//! Promise 5 binds only in a calm, and a large swarm always has some churn. So this holds whenever attacks and a little
//! churn are all that has happened to the swarm.

use std::collections::HashSet;

use super::Promise::AttackersBounded;
use super::{CALM_S, Findings};
use crate::record::{self, Entry, Exit, History, Line, Name};

/// Checkpoints may come so many times as seldom as before the first attack, and a minute late.
const SLOWDOWN: f64 = 3.0;
/// The rule ends once more than one in so many of the honest peers that were online have left, or of the trusted ones.
const LEAVERS: usize = 5;
const COPIES: usize = 3;

pub(super) fn check(lines: &[Line], history: &History, findings: &mut Findings) {
    let Some((_, first_s, _)) = record::attackers(lines).next() else { return };
    let Some(every) = history.start().and_then(|start| start.checkpoint_every) else { return };
    let sealed_s = history.seals().filter_map(|sealed| Some(history.seal(sealed.seal)?.t)).filter(|t| *t <= first_s);
    let longest_epoch_s = Vec::from_iter(sealed_s).windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max);
    let allowed_s = CALM_S + SLOWDOWN * every as f64 * longest_epoch_s;

    let (strangers, attackers) =
        (record::strangers(lines), HashSet::<&Name>::from_iter(record::attackers(lines).map(|it| it.0)));
    let (mut online, mut stayed, mut began_with) = (HashSet::<&Name>::new(), HashSet::new(), [0; 2]);
    let count = |peers: &HashSet<&Name>| [peers.len(), peers.iter().filter(|it| !strangers.contains(*it)).count()];
    let (mut since_s, mut saved) = (first_s, 0);
    for line in lines {
        if line.t - since_s > allowed_s && began_with[1] >= COPIES {
            let evidence = format!("nothing has been saved for {allowed_s:.0} s, though only attackers are in the way");
            return findings.add(AttackersBounded, line.t, None, saved, evidence);
        }
        match (&line.entry, line.peer.as_ref().filter(|peer| !attackers.contains(peer))) {
            (Entry::Online, Some(peer)) => _ = online.insert(peer),
            (Entry::Offline { how: Exit::Quit | Exit::Kill | Exit::Sleep }, Some(peer)) => {
                online.remove(peer);
                stayed.remove(peer);
                if began_with.into_iter().zip(count(&stayed)).any(|(all, left)| LEAVERS * (all - left) > all) {
                    return;
                }
            }
            (Entry::Saved { epoch, .. }, _) if *epoch > saved => (since_s, saved) = (line.t.max(first_s), *epoch),
            (Entry::Sealed(sealed), _) if sealed.amendments > 0 => return,
            (Entry::Anchored(_) | Entry::Warranted(_), _) if line.peer.is_none() => return,
            (Entry::Offline { .. } | Entry::Cut { .. } | Entry::Disturbed { .. } | Entry::DiskFull { .. }, Some(_)) => {
                return;
            }
            _ => {}
        }
        if line.t <= first_s && matches!(line.entry, Entry::Online | Entry::Offline { .. }) {
            (began_with, stayed) = (count(&online), online.clone());
        }
    }
}
