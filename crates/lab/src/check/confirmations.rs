//! When the voters who confirmed a first answer could not have known of a saved checkpoint.

use std::collections::{HashMap, HashSet};

use crate::record::{Entry, Line, Name};

#[derive(Default)]
pub(super) struct Confirmations<'a> {
    /// The peers whose disks were put back, and that have not been backed since.
    on_old_disks: HashSet<&'a Name>,
    /// Those whom each order or warrant of the organiser's lets save without the other voters.
    empowered: Vec<Vec<&'a Name>>,
    /// Who has confirmed each peer since it came online.
    signers: HashMap<&'a Name, &'a [Name]>,
}

impl<'a> Confirmations<'a> {
    pub fn follow(&mut self, line: &'a Line) {
        match (&line.entry, &line.peer) {
            (Entry::Restored { .. }, Some(name)) => _ = self.on_old_disks.insert(name),
            (Entry::Backed { on: true }, Some(name)) => _ = self.on_old_disks.remove(name),
            (Entry::Online, Some(name)) => _ = self.signers.remove(name),
            (Entry::Confirmed { signers }, Some(name)) => _ = self.signers.insert(name, signers),
            (Entry::Warranted(warrant), None) => self.empowered.push(warrant.signers.iter().collect()),
            (Entry::Anchored(order), None) => self.empowered.push(order.voters.iter().map(|(name, _)| name).collect()),
            _ => {}
        }
    }

    /// Whether a peer's signers have two old disks, or none of those whom the organiser last let save.
    pub fn could_not_know(&self, name: &Name) -> bool {
        self.signers.get(name).is_some_and(|signers| {
            signers.iter().filter(|signer| self.on_old_disks.contains(signer)).count() >= 2
                || self.empowered.last().is_some_and(|them| signers.iter().all(|signer| !them.contains(&signer)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a stale answer of `new` is excused after these entries, if `a`, `b` and `c` have confirmed it.
    fn is_excused(entries: &[(&str, Entry)]) -> bool {
        let confirmed = ("new", Entry::Confirmed { signers: ["a", "b", "c"].map(Name::from).into() });
        let line = |(peer, entry): &(&str, Entry)| Line { t: 0.0, entry: entry.clone(), peer: Some((*peer).into()) };
        let lines = Vec::from_iter(entries.iter().chain([&confirmed]).map(line));
        let mut confirmations = Confirmations::default();
        lines.iter().for_each(|line| confirmations.follow(line));
        confirmations.could_not_know(&"new".into())
    }

    #[test]
    fn it_takes_two_signers_whose_disks_are_still_old_to_excuse_a_stale_answer() {
        let old = |peer| (peer, Entry::Restored { age_s: 30.0 });
        assert!(is_excused(&[old("a"), old("b")]));
        assert!(!is_excused(&[]) && !is_excused(&[old("a"), old("d"), old("new")]));
        assert!(!is_excused(&[old("a"), old("b"), ("b", Entry::Backed { on: true })]));
    }
}
