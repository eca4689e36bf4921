//! Under three invitations every machine votes. With a fourth, only one of each does, and those may not be there.

use std::sync::Arc;
use std::time::Duration;

use swarmstep_protocol::{Charter, FakePasses, InvitationId, Passes, PeerKey, Traffic, VERSION, Work};

use crate::RECOVERY;
use crate::histories::Paced;
use crate::known_issues::wait;
use crate::swarm::{Letter, Mishap, Swarm, charter, id};

/// So many machines share the first invitation. The next two have one each, and the last has the fourth.
const SHARED: usize = 8;
const FOURTH: usize = SHARED + 2;
const AWAY: Duration = Duration::from_secs(240);

struct FirstIsShared;

impl Passes for FirstIsShared {
    fn own(&self) -> Vec<u8> {
        Vec::new()
    }

    fn invitation(&self, peer: &PeerKey, _: &[u8]) -> Option<InvitationId> {
        self.admitted_with(peer)
    }

    fn admitted_with(&self, peer: &PeerKey) -> Option<InvitationId> {
        let shares = (0..SHARED).any(|index| id(index).key == *peer);
        FakePasses.admitted_with(&if shares { id(0).key } else { *peer })
    }
}

fn voters(swarm: &Swarm) -> usize {
    swarm.peer(0).anchors().voters().list().len()
}

fn saves(swarm: &mut Swarm) -> bool {
    let saved = |swarm: &Swarm| swarm.peer(0).anchors().saved().map(|it| it.rank.closed);
    let before = saved(swarm);
    swarm.run(Duration::from_secs(60), |swarm| saved(swarm) > before, |_, _| {})
}

/// The fourth invitation comes after 60 s. Ten vote until then.
fn of_three_invitations() -> Swarm {
    of_three_invitations_under(charter())
}

fn of_three_invitations_under(charter: Charter) -> Swarm {
    let swarm = Swarm::of(0, charter, FOURTH + 1, |_| Box::new(Paced(Duration::from_secs(2))));
    let mut swarm = swarm.with_passes(Arc::new(FirstIsShared));
    swarm.freeze(FOURTH, Duration::from_secs(60));
    wait(&mut swarm, Duration::from_secs(40));
    assert_eq!(voters(&swarm), FOURTH);
    swarm
}

#[test]
fn a_fourth_invitation_does_not_hand_the_votes_to_four_of_whom_two_are_away() {
    let mut swarm = of_three_invitations();
    (SHARED..FOURTH).for_each(|index| swarm.freeze(index, AWAY));
    wait(&mut swarm, Duration::from_secs(80));
    assert!(saves(&mut swarm), "nine of eleven are there, and {} vote", voters(&swarm));
    assert!(swarm.run(AWAY + RECOVERY, |swarm| voters(swarm) == 4, |_, _| {}), "the handover is only put off");
    assert!(saves(&mut swarm));
}

#[test]
fn a_fourth_invitation_waits_until_all_four_can_vote_and_the_absent_are_replaced_meanwhile() {
    let mut swarm = of_three_invitations();
    let is_bulk = |it: &Letter| matches!(it.message.traffic(), Traffic::State | Traffic::Update);
    swarm.tamper = Box::new(move |it| Some(it).filter(|it| !(it.to == SHARED && is_bulk(it))));
    // One epoch behind it can still vote, and seals wait for it. So the fourth invitation comes once it has lost its seat.
    swarm.freeze(FOURTH, AWAY);
    assert!(swarm.run(AWAY, |swarm| !swarm.is_seated(SHARED), |_, _| {}));
    swarm.freeze(FOURTH, Duration::ZERO);
    swarm.reboot(FOURTH);
    assert!(swarm.run(RECOVERY, |swarm| swarm.is_seated(FOURTH), |_, _| {}));
    wait(&mut swarm, Duration::from_secs(50));
    assert_eq!(voters(&swarm), FOURTH, "four, of whom one is behind, would have none to spare");
    (4..6).for_each(|index| swarm.freeze(index, AWAY));
    wait(&mut swarm, Duration::from_secs(60));
    assert_eq!(voters(&swarm), FOURTH - 2);
    swarm.tamper = Box::new(Some);
    assert!(swarm.run(RECOVERY, |swarm| voters(swarm) == 4, |_, _| {}), "the handover is only put off");
}

/// Who leads each round follows from the charter's hash, so each version is another play.
#[test]
fn saving_goes_on_if_the_fourth_invitation_comes_while_a_voter_that_gets_no_updates_has_its_seat() {
    for version in 3000..=VERSION {
        let mut charter = charter();
        charter.clauses.version = version;
        let mut swarm = of_three_invitations_under(charter);
        let is_bulk = |it: &Letter| matches!(it.message.traffic(), Traffic::State | Traffic::Update);
        swarm.tamper = Box::new(move |it| Some(it).filter(|it| !(it.to == SHARED && is_bulk(it))));
        wait(&mut swarm, Duration::from_secs(50));
        (4..6).for_each(|index| swarm.freeze(index, AWAY));
        let went_on = saves(&mut swarm) && saves(&mut swarm);
        let voted = voters(&swarm);
        swarm.tamper = Box::new(Some);
        wait(&mut swarm, AWAY);
        assert!(saves(&mut swarm), "everybody is back");
        assert!(went_on && voted > 4, "version {version}: eight of eleven were in step, and {voted} voted");
    }
}

#[test]
fn a_handover_that_too_few_successors_can_prevote_does_not_stop_the_other_anchors() {
    let mut swarm = of_three_invitations();
    let first = (0..SHARED).min_by_key(|&index| id(index).key).expect("there are some");
    assert_ne!(first, 0);
    let behind = [first, SHARED, SHARED + 1];
    let is_bulk = |it: &Letter| matches!(it.message.traffic(), Traffic::State | Traffic::Update);
    swarm.tamper = Box::new(move |it| Some(it).filter(|it| !(behind.contains(&it.to) && is_bulk(it))));
    wait(&mut swarm, Duration::from_secs(80));
    assert!(saves(&mut swarm), "seven of ten voters are in step, and {} vote", voters(&swarm));
}

#[test]
fn a_fourth_invitation_that_never_consents_does_not_keep_new_machines_from_being_seated() {
    let swarm = Swarm::of(0, charter(), FOURTH + 1, |_| Box::new(Paced(Duration::from_secs(2))));
    let mut swarm = swarm.with_passes(Arc::new(FirstIsShared));
    swarm.meddle =
        Box::new(|at, work| (at == FOURTH && matches!(work, Work::Votes { .. })).then_some(Mishap::Gives(None)));
    (2..SHARED).for_each(|index| swarm.freeze(index, Duration::from_secs(40)));
    wait(&mut swarm, Duration::from_secs(100));
    assert_eq!(voters(&swarm), FOURTH, "three invitations vote, so every machine has a place");
}
