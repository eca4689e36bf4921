//! The steward's part in one list of voters. The list itself says which, so every handover is checked by the rules under
//! which it was made.

use serde::{Deserialize, Serialize};

use super::voters::{MAX_VOTERS, MIN_VOTERS, Voter, Voters};
use crate::types::bounded;
use crate::types::ids::{FileId, InvitationId, PeerKey};

/// The most voters for whom a steward has ever signed warrants. From version 3003 a list of over three says that it may not.
const MAX_STEWARDED: usize = 7;

/// See the [module](self).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Stewardship {
    /// The steward may sign warrants, if it is one of seven voters or fewer. No list before version 3003 says otherwise.
    #[default]
    Warrants,
    /// It is a voter like any other.
    Ordinary,
    /// Every quorum must include it. So while it runs, it knows of every anchor that can have been made.
    Pinned(PeerKey),
}

impl Voters {
    /// The charter's steward, if it may sign warrants for these voters.
    pub(crate) fn stewarded_by(&self, steward: Option<PeerKey>) -> Option<PeerKey> {
        let may_sign = self.stewardship() == Stewardship::Warrants && self.list().len() <= MAX_STEWARDED;
        steward.filter(|peer| may_sign && self.get(peer).is_some())
    }

    /// The voter that every quorum must include, if there is one.
    pub fn pinned(&self) -> Option<&Voter> {
        if let Stewardship::Pinned(peer) = self.stewardship() { self.get(&peer) } else { None }
    }

    /// The same voters as version 3003 lists them. The `steward` signs no warrants for more than three, and can be pinned
    /// only among four.
    pub fn with_steward(&self, steward: Option<PeerKey>, pins: bool) -> Self {
        let members = self.with_stewardship(Stewardship::Warrants);
        match members.stewarded_by(steward).filter(|_| !self.are_few()) {
            Some(it) if pins && self.list().len() == MIN_VOTERS => self.with_stewardship(Stewardship::Pinned(it)),
            Some(_) => self.with_stewardship(Stewardship::Ordinary),
            None => members,
        }
    }
}

/// A list as it is signed, sent and stored. Unless that is the default, its stewardship is one more entry at the end: the
/// pinned voter again, or [`NOBODY`]. Older lists so keep their bytes and hashes. An older release finds such an entry out of
/// order, and takes no such list.
#[derive(Serialize, Deserialize)]
pub(super) struct Entries(#[serde(deserialize_with = "bounded::list::<MAX_VOTERS, _, _, _>")] Vec<Voter>);

const NOBODY: Voter = Voter { peer: PeerKey([0; 32]), file: FileId(0), invitation: InvitationId(0) };

impl From<Voters> for Entries {
    fn from(voters: Voters) -> Self {
        let last = if voters.stewardship() == Stewardship::Ordinary { Some(&NOBODY) } else { voters.pinned() };
        Self(voters.list().iter().chain(last).copied().collect())
    }
}

impl From<Entries> for Voters {
    fn from(Entries(entries): Entries) -> Self {
        match entries.split_last() {
            Some((&NOBODY, list @ [_, ..])) => Self::as_listed(list, Stewardship::Ordinary),
            Some((last, list)) if list.contains(last) => Self::as_listed(list, Stewardship::Pinned(last.peer)),
            _ => Self::as_listed(&entries, Stewardship::Warrants),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::peer;

    fn voters(count: u32) -> Voters {
        Voters::new((0..count).map(|it| Voter { peer: peer(it).key, file: FileId(1), invitation: InvitationId(1) }))
    }

    #[test]
    fn a_list_keeps_its_stewardship_on_the_wire_and_an_older_one_keeps_its_bytes() {
        let four = voters(4);
        assert_eq!(postcard::to_stdvec(&four).unwrap(), postcard::to_stdvec(four.list()).unwrap());
        for (steward, pins) in four.list().iter().flat_map(|it| [(it.peer, false), (it.peer, true)]) {
            let list = four.with_steward(Some(steward), pins);
            let bytes = postcard::to_stdvec(&list).unwrap();
            assert_eq!(postcard::from_bytes::<Voters>(&bytes).unwrap(), list);
            let as_older_releases_read_it = Voters::as_listed(&Entries::from(list).0, Stewardship::Warrants);
            assert!(!as_older_releases_read_it.is_well_formed());
        }
    }

    #[test]
    fn the_steward_signs_warrants_among_three_and_is_pinned_among_four() {
        let steward = Some(peer(0).key);
        for count in 3..=9 {
            let list = voters(count).with_steward(steward, true);
            assert_eq!((list.stewarded_by(steward).is_some(), list.pinned().is_some()), (count == 3, count == 4));
        }
        assert_eq!(voters(4).with_steward(Some(peer(9).key), true), voters(4));
    }
}
