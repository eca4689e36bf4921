//! Whether a visitor drafts a warrant, and what it makes of orders that know nothing of each other.

use super::in_time::Scene;
use super::*;

fn warrant(peers: Vec<Script>) -> Result<Warrant, NoWarrant> {
    let mut scene = Scene::new(peers);
    scene.until(|visitor| visitor.quorum());
    scene.visitor.warrant(true)
}

/// The three voters are away, or cannot be dialled.
fn among_bystanders(peer: Script) -> Vec<Script> {
    [vec![script(1, &[], Conduct::Dead); 3], vec![peer]].concat()
}

fn keys(indices: &[u32]) -> Vec<PeerKey> {
    BTreeSet::from_iter(indices.iter().map(|&index| peer(index).key)).into_iter().collect()
}

#[test]
fn a_warrant_names_every_voter_who_answers_or_reports_to_a_leader_in_reach() {
    assert_eq!(warrant(vec![honest(2, &[1]); 2]).unwrap().signers, keys(&[0, 1]));
    let warrant = warrant(among_bystanders(Script { reporters: keys(&[1, 2, 7]), ..honest(2, &[1]) })).unwrap();
    assert_eq!((warrant.signers, warrant.next), (keys(&[1, 2]), Voters::new([1, 2, 3].map(voter))));
}

#[test]
fn there_is_no_warrant_with_too_few_voters_with_no_state_or_with_two_logs() {
    assert!(matches!(warrant(among_bystanders(honest(2, &[1]))), Err(NoWarrant::TooFew(away)) if away.len() == 3));
    assert_eq!(warrant(vec![saving(&[1, 3], honest(2, &[]))]), Err(NoWarrant::NoState));
    let logs = [[1, 2], [1, 3]].map(|saved| saving(&saved, honest(4, &[])));
    assert_eq!(warrant(logs.into()), Err(NoWarrant::TwoLogs));
}

#[test]
fn there_is_none_if_the_best_state_lacks_over_a_hundred_backed_updates() {
    let lacking = |updates: u64| {
        let (mut log, tip) = (anchors(&[1]), history()[2].rank());
        let head = Rank { epoch: Epoch(tip.epoch.0 + updates), closed: tip.closed + updates, ..tip };
        let (id, last) = (AnchorId { era: 0, number: 3 }, AnchorBody::clone(&log[1].body));
        let body = AnchorBody { id, head, backed: head, synced: head, lasting: head, ..last };
        log.push(certified(body, &Voters::new((0..3).map(voter))));
        warrant(vec![Script { anchors: log, ..honest(2, &[1]) }]).err()
    };
    assert_eq!([100, 101].map(lacking), [None, Some(NoWarrant::NoState)]);
}

#[test]
fn a_warrant_is_not_in_effect_if_its_signers_finish_a_handover_to_voters_who_are_away() {
    let mut scene = Scene::new(vec![honest(2, &[1]); 2]);
    scene.until(|visitor| visitor.quorum());
    let warrant = scene.visitor.warrant(false).unwrap();
    scene.visitor.deliver_warrant(warrant);
    scene.pass(2);
    assert!(!scene.visitor.has_warrant_lapsed());
    let last = AnchorBody::clone(&scene.peers[0].anchors[1].body);
    let (id, voters) = (AnchorId { era: 0, number: 3 }, Some(Voters::new((0..5).map(voter))));
    let locked = certified(AnchorBody { id, voters, ..last }, &Voters::new((0..3).map(voter)));
    scene.peers.iter_mut().for_each(|peer| peer.anchors.push(locked.clone()));
    scene.pass(2);
    assert!(scene.visitor.has_warrant_lapsed() && !scene.visitor.is_warrant_in_effect());
    assert_eq!(scene.visitor.warrant(true).unwrap().handover, locked.body.hash());
}

/// An order of this era. With no list it is one of those that older folders hold.
fn order(era: u64, supersedes: Option<&[u64]>) -> Anchor {
    let (floor, voters, key) = (history()[1].checkpoint(), Voters::new((0..3).map(voter)), FakeSigner(ORGANISER));
    let order = crate::types::anchor::Order { era, floor, head: Some(floor.rank), reached: Epoch(4), voters };
    let body = AnchorBody::genesis(&CHARTER).overruled(&CHARTER, order);
    match supersedes {
        Some(ids) => Anchor::order(body, &ids.iter().copied().collect(), |digest| key.sign(digest)),
        None => Anchor { proof: Proof::Organiser(key.sign(&body.hash())), body: body.into() },
    }
}

fn under(order: Anchor) -> Script {
    Script { anchors: vec![order], ..honest(4, &[1]) }
}

#[test]
fn two_orders_conflict_unless_the_later_lists_the_earlier_or_neither_has_a_list() {
    for (earlier, later, conflicts) in [
        (Some(&[][..]), Some(&[5][..]), false),
        (Some(&[]), Some(&[4]), true),
        (None, Some(&[5]), false),
        (None, Some(&[]), true),
        (None, None, false),
        (Some(&[]), None, true),
    ] {
        let found = finds_two_logs(under(order(5, earlier)), under(order(9, later)));
        assert_eq!(found, [conflicts; 2], "{earlier:?} and {later:?}");
    }
}

#[test]
fn an_order_that_ends_a_split_keeps_the_log_of_the_first_peer_and_lists_both_though_one_is_out_of_reach() {
    let (lower, higher) = (order(5, Some(&[2])), order(9, Some(&[3])));
    let both = vec![under(lower.clone()), under(higher.clone())];
    for peers in [both, vec![Script { rivals: vec![higher], ..under(lower) }]] {
        let draft = Scene::new(peers).draft(Wish::Best);
        assert_eq!((draft.overruled.id.era, draft.stakes.has_conflict), (5, true));
        assert_eq!(draft.basis.signed_ids, [2, 3, 5, 9].into());
    }
}

#[test]
fn a_split_is_over_once_any_peer_has_an_order_that_lists_both_sides() {
    let peers = [order(5, Some(&[])), order(9, Some(&[])), order(12, Some(&[5, 9]))].map(under);
    assert!(warrant(peers.into()).is_ok());
}

#[test]
fn a_peer_that_shows_an_order_with_another_list_than_was_signed_is_passed_over() {
    let Anchor { body, proof: Proof::Order { signature, .. } } = order(9, Some(&[])) else { unreachable!() };
    let altered = Anchor { body, proof: Proof::Order { supersedes: [5].into(), signature } };
    let peers = vec![under(order(5, Some(&[]))), Script { rivals: vec![altered], ..under(order(5, Some(&[]))) }];
    assert_eq!(warrant(peers).unwrap().signers, keys(&[0]));
}
