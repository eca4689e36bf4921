//! At most one anchor is decided with warrants too: the model of [`ballots`](super::ballots), given those warrants that a real
//! log accepts. Each rule is then broken in turn, and the log must fork.

use super::ballots::{Kind, ONE_ANCHOR, Rules, Voting};
use super::{decide, refute, voter};
use crate::fixtures::{CHARTER, ORGANISER, VERIFIER, explore};
use crate::types::anchor::{AnchorLog, Voters, Warrant, WarrantError};
use crate::types::charter::Charter;
use crate::types::ids::RoundId;
use crate::types::keys::{FakeSigner, Signer};
use crate::types::seal::Seal;

const STEWARD: usize = 0;

/// Who signs a warrant, and which voters it names.
#[derive(Clone, Copy)]
enum By {
    Organiser(&'static [usize]),
    Steward(&'static [usize]),
}
use By::{Organiser, Steward};

/// A run of so many voters, and some warrants for them.
struct Case {
    log: AnchorLog,
    has_steward: bool,
    warrants: Vec<Warrant>,
}

impl Case {
    /// The run has a steward if that signs one of the warrants.
    fn new(size: usize, warrants: &[By]) -> Self {
        let has_steward = warrants.iter().any(|it| matches!(it, Steward(_)));
        Self::of(Voters::new((0..size).map(voter)), has_steward, warrants)
    }

    /// Four voters as version 3003 lists them, with the steward.
    fn four(is_pinned: bool, warrants: &[By]) -> Self {
        Self::of(Voters::new((0..4).map(voter)).with_steward(Some(voter(STEWARD).peer), is_pinned), true, warrants)
    }

    fn of(voters: Voters, has_steward: bool, warrants: &[By]) -> Self {
        let mut charter = Charter::clone(&CHARTER);
        charter.clauses.steward = has_steward.then(|| voter(STEWARD).peer);
        let (mut log, head) = (AnchorLog::new(&charter, ORGANISER), Seal::genesis(&charter));
        let handover = log.next(&head, RoundId::default(), head.checkpoint(), Some(voters));
        decide(&mut log, handover, false);
        let sign = |by: &By| {
            let (id, key, signers) = match *by {
                Organiser(signers) => (1, ORGANISER, signers),
                Steward(signers) => (Warrant::BY_STEWARD, voter(STEWARD).peer, signers),
            };
            let draft = log.draft_warrant(id, signers.iter().map(|&it| voter(it).peer), log.voters().clone());
            Warrant { signature: FakeSigner(key).sign(&draft.digest()), ..draft }
        };
        Self { warrants: warrants.iter().map(sign).collect(), log, has_steward }
    }

    /// What one peer says that is given all the warrants in turn.
    fn verdict(&self) -> Result<(), WarrantError> {
        let mut log = self.log.clone();
        self.warrants.iter().try_for_each(|warrant| log.add_warrant(warrant.clone(), VERIFIER).map(drop))
    }

    /// The model in which the warrants count whether they are valid or not, and these voters are of this kind.
    fn model(&self, faulty: &[usize], kind: Kind, rules: Rules) -> Voting {
        let mut model = Voting::new(self.log.voters().list().len(), &[], 2);
        faulty.iter().for_each(|&index| model.kinds[index] = kind);
        (model.rules, model.warrants, model.steward) =
            (rules, self.warrants.clone(), self.has_steward.then_some(STEWARD));
        model.voters = self.log.voters().clone();
        model
    }

    fn bears(&self, faulty: &[usize], kind: Kind) -> &Self {
        assert_eq!(self.verdict(), Ok(()));
        explore(self.model(faulty, kind, Rules::Real));
        self
    }

    fn forks(&self, faulty: &[usize], kind: Kind, rules: Rules) -> &Self {
        refute(self.model(faulty, kind, rules), ONE_ANCHOR);
        self
    }
}

#[test]
fn one_anchor_is_decided_under_warrants_that_meet_with_as_many_lost_files_as_the_voters_bear() {
    Case::new(2, &[Organiser(&[0])]).bears(&[0], Kind::MayForget).bears(&[1], Kind::MayForget);
    Case::new(3, &[Organiser(&[0])]).bears(&[0, 1], Kind::MayForget);
    Case::new(3, &[Organiser(&[0, 1]), Organiser(&[1, 2])]).bears(&[1], Kind::MayForget);
    Case::new(4, &[Organiser(&[0, 1])]).bears(&[0, 1], Kind::MayForget);
    Case::new(4, &[Organiser(&[0, 1]), Organiser(&[1, 2])]).bears(&[3], Kind::Liar);
    Case::new(5, &[Organiser(&[0, 1])]).bears(&[3, 4], Kind::Liar);
}

#[test]
fn warrants_that_are_refused_would_fork_the_log() {
    let too_few = Case::new(4, &[Organiser(&[0])]);
    let disjoint = Case::new(4, &[Organiser(&[0, 1]), Organiser(&[2, 3])]);
    let too_few_for_the_steward = Case::new(4, &[Steward(&[0])]);
    // The organiser's comes first, so it is refused by a peer that has seen no warrant of the steward.
    let without_the_steward = Case::new(4, &[Organiser(&[2, 3]), Steward(&[0, 1])]);
    assert!(without_the_steward.log.clone().add_warrant(without_the_steward.warrants[0].clone(), VERIFIER).is_err());
    let alone_among_three = Case::new(3, &[Steward(&[0]), Organiser(&[1, 2])]);
    assert!(alone_among_three.log.clone().add_warrant(alone_among_three.warrants[0].clone(), VERIFIER).is_err());
    for case in [too_few, disjoint, too_few_for_the_steward, without_the_steward, alone_among_three] {
        assert_eq!(case.forks(&[], Kind::Honest, Rules::Real).verdict(), Err(WarrantError::NotBlocking));
    }
    let not_its_own = Case::new(4, &[Steward(&[2, 3]), Steward(&[0, 1])]);
    assert_eq!(not_its_own.forks(&[], Kind::Honest, Rules::Real).verdict(), Err(WarrantError::Unsigned));
}

#[test]
fn each_rule_on_a_signers_lost_vote_file_is_needed() {
    for rules in [Rules::MarkedSigners, Rules::CountsUnwrittenWarrants, Rules::MarkedVotesDespiteAWarrant] {
        Case::new(3, &[Organiser(&[0])]).forks(&[0], Kind::MayForget, rules);
    }
    explore(Case::new(3, &[Organiser(&[0])]).model(&[0], Kind::MayForget, Rules::BlockingSetMayBeMarked));
}

#[test]
fn a_warrant_bears_one_old_disk_among_its_signers_for_each_signer_that_it_has_to_spare() {
    Case::new(4, &[Organiser(&[0, 1])]).bears(&[2], Kind::OldDisk).forks(&[1], Kind::OldDisk, Rules::Real);
    Case::new(5, &[Organiser(&[0, 1, 2])]).bears(&[0], Kind::OldDisk).forks(&[0, 1], Kind::OldDisk, Rules::Real);
}

#[test]
fn a_warrant_bears_the_backups_of_all_its_signers_unless_their_marked_votes_count() {
    for (size, signers) in [(2, &[0][..]), (3, &[0]), (3, &[0, 1]), (4, &[0, 1])] {
        let case = Case::new(size, &[Organiser(signers)]);
        case.bears(signers, Kind::MayBeRestored).forks(signers, Kind::MayBeRestored, Rules::BlockingSetMayBeMarked);
    }
    Case::new(3, &[Steward(&[0, 1]), Organiser(&[0])]).bears(&[STEWARD], Kind::MayBeRestored);
}

#[test]
fn one_anchor_is_decided_under_the_stewards_warrants_beside_the_organisers() {
    Case::new(2, &[Steward(&[0])]).bears(&[0], Kind::MayForget).bears(&[1], Kind::MayForget);
    Case::new(3, &[Steward(&[0, 1]), Organiser(&[0])]).bears(&[0, 1], Kind::MayForget);
    Case::new(3, &[Steward(&[0, 1]), Steward(&[0, 2]), Organiser(&[1, 2])]).bears(&[0], Kind::MayForget);
    Case::new(4, &[Steward(&[0, 1]), Steward(&[0, 2]), Organiser(&[0, 3])]).bears(&[], Kind::Honest);
    Case::new(4, &[Steward(&[0, 1]), Organiser(&[1, 2, 3])]).bears(&[], Kind::Honest);
}

#[test]
fn marked_votes_must_not_count_if_their_voters_could_have_decided_with_the_steward() {
    let with_one = Case::new(4, &[Steward(&[0, 1])]);
    with_one.bears(&[0, 1], Kind::MayBeRestored).forks(&[0, 1], Kind::MayBeRestored, Rules::BlockingSetMayBeMarked);
    let alone = Case::new(2, &[Steward(&[0])]);
    alone.bears(&[STEWARD], Kind::MayBeRestored).forks(&[STEWARD], Kind::MayBeRestored, Rules::BlockingSetMayBeMarked);
}

#[test]
fn a_steward_that_has_restarted_must_not_count_under_its_own_warrants() {
    // The two warrants share only the steward, and each has a signer to spare.
    let two = Case::new(3, &[Steward(&[0, 1]), Steward(&[0, 2])]);
    two.bears(&[STEWARD], Kind::MayRevert).forks(&[STEWARD], Kind::MayRevert, Rules::RestartedStewardCounts);
}

/// The steward's warrants bear no more than the organiser's, though it has run without a break when it signs them.
#[test]
fn a_stewards_warrant_with_no_signer_to_spare_bears_no_old_disk_among_them() {
    let fewest = Case::new(4, &[Steward(&[0, 1])]);
    fewest.forks(&[1], Kind::MayRevert, Rules::Real).forks(&[STEWARD], Kind::MayRevert, Rules::Real);
}

#[test]
fn a_pinned_list_bears_any_one_old_disk_and_the_lost_files_of_all_but_one() {
    let pinned = Case::four(true, &[]);
    pinned.bears(&[STEWARD], Kind::MayRevert).bears(&[1], Kind::MayRevert).bears(&[1], Kind::Liar);
    pinned.bears(&[1, 2, 3], Kind::MayBeRestored).bears(&[STEWARD, 1], Kind::MayBeRestored);
    pinned.forks(&[STEWARD, 1], Kind::MayRevert, Rules::Real);
}

#[test]
fn a_warrant_of_the_pinned_steward_alone_meets_every_quorum_only_by_the_pin() {
    let forced = Case::four(true, &[Organiser(&[STEWARD])]);
    forced.bears(&[1, 2], Kind::OldDisk).bears(&[STEWARD], Kind::MayBeRestored).bears(&[STEWARD], Kind::MayForget);
    forced.forks(&[], Kind::Honest, Rules::AnyQuorumDespiteThePin);
    let without_it = Case::four(true, &[Organiser(&[1, 2, 3]), Organiser(&[STEWARD])]);
    without_it.forks(&[], Kind::Honest, Rules::Real);
    assert_eq!(Case::four(true, &[Organiser(&[1, 2, 3])]).verdict(), Err(WarrantError::NotBlocking));
}

/// That is why `recover` signs no such warrant unless it is forced.
#[test]
fn a_warrant_of_the_pinned_steward_and_one_other_does_not_bear_the_stewards_snapshot() {
    Case::four(true, &[Organiser(&[STEWARD, 1])]).forks(&[STEWARD], Kind::MayRevert, Rules::Real);
}

#[test]
fn the_steward_signs_no_warrant_for_a_list_of_four_from_version_3003() {
    for is_pinned in [false, true] {
        assert_eq!(Case::four(is_pinned, &[Steward(&[0, 1, 2])]).verdict(), Err(WarrantError::Unsigned));
    }
    // So the organiser's need not include it.
    Case::four(false, &[Organiser(&[2, 3])]).bears(&[STEWARD], Kind::OldDisk);
    Case::four(false, &[Organiser(&[2, 3]), Steward(&[0, 1])]).forks(&[], Kind::Honest, Rules::Real);
}
