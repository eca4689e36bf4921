//! The organiser's visitor among whole peers, most of which it cannot dial.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use swarmstep_protocol::{
    Action, Arrival, Charter, Contact, Event, FakePasses, FakeSigner, Message, NoWarrant, OwnDisk, Quorum, Visitor,
    Warrant,
};

use crate::RECOVERY;
use crate::known_issues::wait;
use crate::swarm::{Letter, ORGANISER, Swarm, address, charter, id};
use crate::warrants::{STALE, cut_off, settled_under, signed};

pub const DIALABLE: usize = 2;

pub fn run_charter() -> Charter {
    Charter { checkpoint_every: 4, ..charter() }
}

/// A visitor that knows of peer 0.
pub fn arrive(swarm: &Swarm, seat: usize) -> Visitor {
    let arrival = Arrival {
        charter: Arc::new(run_charter()),
        organiser: ORGANISER,
        verifier: Arc::new(FakeSigner(id(seat).key)),
        passes: Arc::new(FakePasses),
        addresses: vec![address(0)],
        disk: OwnDisk::default(),
    };
    Visitor::new(arrival, swarm.now)
}

/// Drives a visitor until it has an answer. It borrows the identity of the peer `seat`, which is frozen.
pub fn until<T>(
    swarm: &mut Swarm,
    seat: usize,
    visitor: &mut Visitor,
    mut answer: impl FnMut(&mut Visitor) -> Option<T>,
) -> T {
    let end = swarm.now + RECOVERY;
    loop {
        assert!(swarm.now < end, "the visit never ended");
        visitor.tick(swarm.now);
        while let Some(action) = visitor.poll() {
            match action {
                Action::Greet(at) if let Some(index) = (0..DIALABLE).find(|&index| address(index) == at) => {
                    visitor.handle(swarm.now, Event::Met(Contact { id: id(index), address: Some(at) }));
                }
                Action::Send { to, message, payload } => {
                    let to = (0..DIALABLE).find(|&index| id(index) == to.id).expect("it has met no other");
                    swarm.post_later(Letter { from: seat, to, message, payload });
                }
                _ => {}
            }
        }
        let hear = |swarm: &mut Swarm, Letter { from, to, message, payload }: &Letter| {
            if *to == seat && matches!(message, Message::Visit(_) | Message::Chunk(..)) {
                visitor.handle(
                    swarm.now,
                    Event::Received { from: id(*from), message: message.clone(), payload: payload.clone() },
                );
            }
        };
        swarm.run(Duration::from_millis(100), |_| false, hear);
        if let Some(answer) = answer(visitor) {
            return answer;
        }
    }
}

/// Only so many of the voters are left. Gives what `recover` finds, and has any warrant take effect.
fn recover(peers: usize, left: usize, restarts: bool, is_forced: bool) -> Result<BTreeSet<usize>, NoWarrant> {
    let (mut swarm, seat) = (settled_under(charter(), 0, peers), peers - 1);
    let voters = swarm.peer(0).anchors().voters().clone();
    let stay = Vec::from_iter((0..seat).filter(|&index| voters.get(&id(index).key).is_some()).take(left));
    assert_eq!((voters.list().len(), &stay[..DIALABLE]), (peers, &[0, 1][..]));
    cut_off(&mut swarm, &stay);
    swarm.freeze(seat, 10 * RECOVERY);
    stay.iter().filter(|_| restarts).for_each(|&index| swarm.reboot(index));
    stay[DIALABLE..].iter().for_each(|&index| swarm.hide(index));
    wait(&mut swarm, STALE);
    let saved = swarm.peer(0).anchors().saved();

    let mut visitor = arrive(&swarm, seat);
    assert_eq!(until(&mut swarm, seat, &mut visitor, |visitor| visitor.quorum()), Quorum::Lacking);
    let warrant = signed(Warrant { id: 1, ..visitor.warrant(is_forced)? }, ORGANISER);
    visitor.deliver_warrant(warrant.clone());
    until(&mut swarm, seat, &mut visitor, |visitor| visitor.is_warrant_in_effect().then_some(()));
    let saves = |swarm: &Swarm| stay.iter().all(|&index| swarm.peer(index).anchors().saved() > saved);
    assert!(swarm.run(RECOVERY, saves, |_, _| {}));
    Ok((0..peers).filter(|&index| warrant.signers.contains(&id(index).key)).collect())
}

#[test]
fn a_forced_warrant_takes_the_fewest_voters_who_meet_every_quorum_though_only_two_of_them_can_be_dialled() {
    for (peers, left, restarts) in [(12, 5, false), (12, 5, true), (32, 13, true)] {
        assert_eq!(
            recover(peers, left, restarts, true),
            Ok((0..left).collect()),
            "{left} of {peers}, restarts: {restarts}"
        );
    }
    assert!(matches!(recover(12, 4, true, true), Err(NoWarrant::TooFew(away)) if away.len() == 8));
}

#[test]
fn without_force_a_warrant_leaves_out_too_few_voters_to_confirm_a_round() {
    assert_eq!(recover(12, 7, true, false), Ok((0..7).collect()));
    assert!(matches!(recover(12, 6, true, false), Err(NoWarrant::ManyAway(away)) if away.len() == 6));
}

#[test]
fn without_force_a_warrant_has_a_signer_to_spare() {
    assert!(matches!(recover(4, 2, true, false), Err(NoWarrant::NoneToSpare(away)) if away.len() == 2));
    assert_eq!(recover(5, 3, true, false), Ok((0..3).collect()));
}
