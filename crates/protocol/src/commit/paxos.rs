//! Single-decree Paxos, apart from any messages, timers or signatures: the only consensus in the system.
//!
//! Nothing here goes to disk. A decider's seat belongs to one life of a process, so one that has forgotten its
//! promises never votes again in that round.

use std::collections::{BTreeMap, BTreeSet};

use crate::types::seal::Ballot;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Acceptor<V> {
    /// It votes in no lower ballot than this.
    promised: Ballot,
    accepted: Option<(Ballot, V)>,
}

impl<V> Acceptor<V> {
    pub fn new() -> Self {
        Self { promised: Ballot(0), accepted: None }
    }

    /// Promises a ballot and gives its last vote, or gives the higher ballot that it has promised.
    pub fn prepare(&mut self, ballot: Ballot) -> Result<Option<&(Ballot, V)>, Ballot> {
        if ballot < self.promised {
            return Err(self.promised);
        }
        self.promised = ballot;
        Ok(self.accepted.as_ref())
    }

    /// Votes for a value, or gives the higher ballot that it has promised.
    pub fn accept(&mut self, ballot: Ballot, value: V) -> Result<(), Ballot> {
        self.prepare(ballot)?;
        self.accepted = Some((ballot, value));
        Ok(())
    }

    pub fn accepted(&self) -> Option<&V> {
        self.accepted.as_ref().map(|(_, value)| value)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Phase<V, S> {
    /// It has no ballot.
    Idle,
    /// It is gathering promises, and keeps the latest vote that they report.
    Preparing { promised: BTreeSet<usize>, latest: Option<(Ballot, V)> },
    /// No value can have been chosen in an earlier ballot, so it may propose any.
    Free,
    /// It is gathering votes.
    Proposing { value: V, votes: BTreeMap<usize, S> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Proposer<V, S> {
    /// Its place among the deciders, and how many they are. Its ballots are those equal to `place` modulo `size`.
    place: usize,
    size: usize,
    pub ballot: Ballot,
    highest: Ballot,
    pub phase: Phase<V, S>,
}

impl<V, S> Proposer<V, S> {
    /// The first decider starts with ballot 0, below which there is nothing to ask about.
    pub fn new(place: usize, size: usize) -> Self {
        Self {
            place,
            size,
            ballot: Ballot(0),
            highest: Ballot(0),
            phase: if place == 0 { Phase::Free } else { Phase::Idle },
        }
    }

    /// Starts a ballot above every one that it knows of.
    pub fn begin(&mut self) {
        let size = self.size as u64;
        let Some(ballot) = (self.highest.0 / size + 1).checked_mul(size).and_then(|b| b.checked_add(self.place as u64))
        else {
            return self.phase = Phase::Idle;
        };
        (self.ballot, self.highest) = (Ballot(ballot), Ballot(ballot));
        self.phase = Phase::Preparing { promised: BTreeSet::new(), latest: None };
    }

    pub fn on_promise(&mut self, from: usize, ballot: Ballot, vote: Option<(Ballot, V)>) {
        let Phase::Preparing { promised, latest } = &mut self.phase else { return };
        if ballot != self.ballot {
            return;
        }
        promised.insert(from);
        if vote.as_ref().map(|(ballot, _)| ballot) > latest.as_ref().map(|(ballot, _)| ballot) {
            *latest = vote;
        }
        if 2 * promised.len() > self.size {
            self.phase =
                latest.take().map_or(Phase::Free, |(_, value)| Phase::Proposing { value, votes: BTreeMap::new() });
        }
    }

    /// Proposes a value of its own, if it is free to.
    pub fn propose(&mut self, value: V) {
        if let Phase::Free = self.phase {
            self.phase = Phase::Proposing { value, votes: BTreeMap::new() };
        }
    }

    pub fn on_vote(&mut self, from: usize, ballot: Ballot, vote: S) {
        if let Phase::Proposing { votes, .. } = &mut self.phase
            && ballot == self.ballot
        {
            votes.insert(from, vote);
        }
    }

    pub fn on_reject(&mut self, promised: Ballot) {
        self.highest = self.highest.max(Ballot(promised.0.min(u64::MAX - 1)));
        if promised > self.ballot {
            self.phase = Phase::Idle;
        }
    }

    /// The value and its votes, once they are a majority.
    pub fn chosen(&self) -> Option<(&V, &BTreeMap<usize, S>)> {
        match &self.phase {
            Phase::Proposing { value, votes } if 2 * votes.len() > self.size => Some((value, votes)),
            _ => None,
        }
    }
}
