//! What a holder signs for, keeps, deletes, and goes on from.

use swarmstep_tensor::{Dtype, Fixed};

use super::*;
use crate::fixtures::{
    CHARTER, ORGANISER, VERIFIER, after_rollback, chunks, closing, context, peer, roster, sealed, skipping,
};
use crate::replica::high_water_mark::Mark;
use crate::types::anchor::{Anchor, Cast, Certificate, Order, Phase, Proof, Voter};
use crate::types::ids::{FileId, InvitationId};
use crate::{AnchorBody, Ballot, Body, Charter, Epoch, Eras, FakeSigner, Signer, Space};

/// A history whose state at each epoch is `chunks(epoch)`, from epoch 0 on.
fn history(epochs: u64) -> Vec<Seal> {
    let next = |parent: &Seal| {
        Some(sealed(closing(parent, u32::from(parent.epoch.0 == 0), &chunks(parent.epoch.next().0 as f32))))
    };
    std::iter::successors(Some(Seal::genesis(&CHARTER)), next).take(epochs as usize + 1).collect()
}

fn holding<'a>(seals: impl IntoIterator<Item = &'a Seal>, past_states: u64) -> Checkpoints {
    let stored = |seal: &Seal| {
        (seal.rank(), Stored { seal: seal.clone().into(), checkpoint: true, condition: Condition::Verified })
    };
    let history_bytes = past_states * CHARTER.state_bytes();
    let stored: BTreeMap<Rank, Stored> = seals.into_iter().map(stored).collect();
    let savable = stored.iter().filter(|(_, it)| has_holders(&it.seal));
    let records = savable.map(|(rank, _)| (rank.seal, Record::Unnamed { era: 1, had_quorum: false })).collect();
    Checkpoints { stored, records, history_bytes, ..Checkpoints::default() }
}

/// A peer that has seen each of `floors` anchored in turn by three voters, of whom so many hold the last.
fn anchored(floors: &[&Seal], holders: usize) -> Context {
    let (mut cx, genesis) = (context(peer(0)), Seal::genesis(&CHARTER));
    let voter = |index| Voter { peer: peer(index).key, file: FileId(1), invitation: InvitationId(index.into()) };
    let (floor, head, voters) = (genesis.checkpoint(), Some(genesis.rank()), Voters::new((0..3).map(voter)));
    let order = Order { era: 1, floor, head, reached: Epoch(0), voters: voters.clone() };
    let body = AnchorBody::genesis(&CHARTER).overruled(&CHARTER, order);
    let proof = Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash()));
    cx.anchors.accept(Anchor { body: body.into(), proof }, VERIFIER).unwrap();
    floors.iter().for_each(|floor| save(&mut cx, floor, holders));
    cx
}

/// The next anchor names `floor`, and so many of its voters hold that.
fn save(cx: &mut Context, floor: &Seal, holders: usize) {
    anchor(cx, floor, floor, holders);
}

fn anchor(cx: &mut Context, head: &Seal, floor: &Seal, holders: usize) {
    let voters = cx.anchors.voters().clone();
    let (body, ballot) = (cx.anchors.next(head, RoundId::default(), floor.checkpoint(), None), Ballot(1));
    let vote = |(place, voter): (usize, &Voter)| {
        Some(Cast::sign(&FakeSigner(voter.peer), Phase::Precommit, ballot, body.hash(), false, place < holders).vote)
    };
    let proof = Proof::Votes(Certificate { ballot, votes: voters.list().iter().enumerate().map(vote).collect() });
    cx.anchors.accept(Anchor { body: body.into(), proof }, VERIFIER).unwrap();
}

fn epochs(checkpoints: &Checkpoints) -> Vec<u64> {
    checkpoints.stored.keys().map(|rank| rank.epoch.0).collect()
}

#[test]
fn no_receipt_is_signed_for_a_checkpoint_that_is_unread_or_still_being_written() {
    let seals = history(10);
    let holds = [Condition::Unread, Condition::Writing(JobId(1)), Condition::Verified].map(|condition| {
        let mut checkpoints = holding([&seals[10]], 0);
        checkpoints.stored.values_mut().next().unwrap().condition = condition;
        checkpoints.holds(&seals[10].checkpoint())
    });
    assert_eq!(holds, [false, false, true]);
}

#[test]
fn a_checkpoint_can_be_saved_if_three_were_deciders_of_its_round_or_are_in_the_next() {
    let seals = history(9);
    let holds = [(1, 1), (1, 3), (3, 1)].map(|(deciders, members)| {
        let body = closing(&seals[9], 0, &chunks(10.0));
        let seal = sealed(Body { deciders: body.deciders[..deciders].into(), roster: roster(members), ..body });
        holding([&seal], 0).holds(&seal.checkpoint())
    });
    assert_eq!(holds, [false, true, true]);
}

#[test]
fn an_old_checkpoint_stays_while_the_floor_has_fewer_than_three_holders() {
    let seals = history(20);
    for (holders, left) in [(2, vec![10, 20]), (3, vec![20])] {
        let mut checkpoints = holding([&seals[10], &seals[20]], 0);
        checkpoints.delete_superseded(&mut anchored(&[&seals[10], &seals[20]], holders), &seals[20], None, true);
        assert_eq!(epochs(&checkpoints), left, "{holders} holders");
    }
}

#[test]
fn an_unsaved_checkpoint_of_another_branch_is_deleted_once_no_anchor_can_name_it() {
    let seals = history(20);
    let rival = sealed(closing(&seals[19], 5, &chunks(-1.0)));
    let (allowed, passed, lock) = (&[&seals[10]][..], &[&seals[10], &seals[20]][..], Some(rival.checkpoint()));
    for (floors, pinned, stays) in [(allowed, None, true), (passed, None, false), (passed, lock, true)] {
        let mut checkpoints = holding([&seals[20], &rival], 0);
        checkpoints.delete_superseded(&mut anchored(floors, 3), &seals[20], pinned, true);
        assert!(checkpoints.holds(&seals[20].checkpoint()));
        assert_eq!(checkpoints.holds(&rival.checkpoint()), stays);
    }
}

#[test]
fn another_branchs_checkpoint_of_the_saved_state_stays_until_a_later_one_is_saved() {
    let seals = history(30);
    let twin = sealed(Body { state: seals[20].state.clone(), ..closing(&seals[19], 5, &chunks(-1.0)) });
    for (floor, stays) in [(20, true), (30, false)] {
        let mut checkpoints = holding([&twin], 0);
        checkpoints.delete_superseded(&mut anchored(&[&seals[floor]], 3), &seals[floor], None, true);
        assert_eq!(checkpoints.holds(&twin.checkpoint()), stays);
    }
}

#[test]
fn three_rollback_targets_stay_spread_over_the_runs_life_as_it_grows() {
    let seals = history(2000);
    let (mut cx, mut checkpoints) = (anchored(&[], 3), holding([], 3));
    for floor in seals.iter().step_by(10).skip(1) {
        checkpoints.stored.append(&mut holding([floor], 0).stored);
        save(&mut cx, floor, 3);
        follow(&mut checkpoints, &mut cx, floor);
        let (now, kept) = (floor.epoch.0, epochs(&checkpoints));
        if now > 200 {
            // The oldest is at least a quarter of the run back, and no two are much nearer than a sixteenth.
            let is_spread = kept[..3].windows(2).all(|pair| pair[1] - pair[0] + 10 >= now / 16);
            assert!(kept.len() == 4 && now - kept[0] >= now / 4 && is_spread, "{kept:?}");
        }
    }
}

#[test]
fn the_seals_of_older_checkpoints_stay_folded_and_are_the_same_when_they_are_wanted() {
    let seals = history(500);
    let (mut cx, mut checkpoints) = (anchored(&[], 3), holding([], 100));
    for floor in seals.iter().step_by(10).skip(1) {
        checkpoints.stored.append(&mut holding([floor], 0).stored);
        save(&mut cx, floor, 3);
        (0..2).for_each(|_| follow(&mut checkpoints, &mut cx, floor));
        checkpoints.listed(&cx, floor);
        checkpoints.synced(floor);
    }
    assert_eq!(checkpoints.stored.values().filter(|it| it.seal.is_folded()).count(), 49);
    let (old, again) = (&seals[20], checkpoints.seal_of(seals[20].rank()).unwrap());
    assert_eq!((again.hash(), again.update_root(), again.is_checkpoint()), (old.hash(), old.update_root(), true));
}

/// The holder is backed on `tip`.
fn follow(checkpoints: &mut Checkpoints, cx: &mut Context, tip: &Seal) {
    let mut replica = Replica::new(tip.clone(), Mark::new(Epoch(0)));
    replica.assurance.has_quorum = true;
    checkpoints.advance(cx, &replica, tip.plan(), None, &mut Exchange::default());
}

/// Ten more epochs for each of `terms`, the first of them by view changes. Gives the last of each ten.
fn branches(from: &Seal, terms: std::ops::Range<u32>) -> Vec<Seal> {
    let mut tip = from.clone();
    let checkpoint = |term| {
        for term in [term].into_iter().chain([0; 9]) {
            let body = closing(&tip, term, &chunks(-1.0));
            tip = sealed(Body { floor: tip.rank(), lineage: body.lineage.trimmed_to(tip.rank()), ..body });
        }
        tip.clone()
    };
    terms.map(checkpoint).collect()
}

#[test]
fn a_holder_that_was_long_away_deletes_its_old_floor_unless_the_anchors_have_forgotten_that_branch() {
    for (view_changes, set_aside) in [(40, 0), (60, 1)] {
        let seals = history(30);
        let (mut cx, mut checkpoints) = (anchored(&[&seals[10], &seals[20], &seals[30]], 3), holding([&seals[30]], 0));
        follow(&mut checkpoints, &mut cx, &seals[30]);
        let later = branches(&seals[30], 2..2 + view_changes);
        later.iter().for_each(|floor| save(&mut cx, floor, 3));
        follow(&mut checkpoints, &mut cx, &later[later.len() - 1]);
        assert_eq!((epochs(&checkpoints).len(), checkpoints.set_aside().count()), (set_aside, set_aside));
    }
}

/// The organiser's next order goes on from `floor`, or rolls back to it.
fn overrule(cx: &mut Context, floor: &Seal, is_rollback: bool) {
    let (era, head) = (cx.anchors.id().era + 2, Some(floor.rank()).filter(|_| !is_rollback));
    let order = Order { era, floor: floor.checkpoint(), head, reached: Epoch(0), voters: cx.anchors.voters().clone() };
    let body = cx.anchors.newest().overruled(&CHARTER, order);
    let proof = Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash()));
    cx.anchors.accept(Anchor { body: body.into(), proof }, VERIFIER).unwrap();
}

#[test]
fn a_rollback_to_long_ago_undoes_a_saved_checkpoint_only_if_that_is_known_to_descend_from_its_target() {
    let seals = history(10);
    let (ours, theirs) = (branches(&seals[10], 2..42), branches(&seals[10], 50..51));
    let newest = &ours[ours.len() - 1];
    for (target, set_aside) in [(&ours[0], 0), (&theirs[0], 1)] {
        assert_eq!(newest.descent_from(&target.checkpoint()), None);
        let (mut cx, mut checkpoints) = (anchored(&[&seals[10]], 3), holding([newest], 0));
        ours.iter().for_each(|floor| save(&mut cx, floor, 3));
        follow(&mut checkpoints, &mut cx, newest);
        overrule(&mut cx, target, true);
        let eras = after_rollback(cx.anchors.id().era);
        let next = |parent: Seal, term| sealed(Body { eras: eras.clone(), ..closing(&parent, term, &chunks(-2.0)) });
        let tip = [60].into_iter().chain([0; 9]).fold(target.clone(), next);
        save(&mut cx, &tip, 3);
        follow(&mut checkpoints, &mut cx, &tip);
        assert_eq!((epochs(&checkpoints).len(), checkpoints.set_aside().count()), (set_aside, set_aside));
    }
}

#[test]
fn saved_checkpoints_that_an_order_cannot_place_are_kept_as_if_it_named_them() {
    let floors = branches(&Seal::genesis(&CHARTER), 1..70);
    let kept_after = |age: usize| {
        let (mut cx, mut checkpoints, target) = (anchored(&[], 3), holding([], 12), &floors[4]);
        let mut go_on = |cx: &mut Context, floor: &Seal| {
            checkpoints.stored.append(&mut holding([floor], 0).stored);
            save(cx, floor, 3);
            checkpoints.records.insert(floor.hash(), Record::MaybeSaved);
            follow(&mut checkpoints, cx, floor);
        };
        floors[..5 + age].iter().for_each(|floor| go_on(&mut cx, floor));
        overrule(&mut cx, target, true);
        let (eras, is_placed) = (after_rollback(cx.anchors.id().era), !cx.anchors.newest().past.is_empty());
        let next = |parent: Seal, term| sealed(Body { eras: eras.clone(), ..closing(&parent, term, &chunks(-2.0)) });
        let mut tip = target.clone();
        for term in 100..130 {
            tip = [term].into_iter().chain([0; 9]).fold(tip, next);
            go_on(&mut cx, &tip);
        }
        (is_placed, epochs(&checkpoints)[0])
    };
    assert_eq!([kept_after(10), kept_after(60)], [(true, 10), (false, 10)]);
}

#[test]
fn a_rollback_to_a_past_floor_that_is_older_than_the_trail_has_a_trail_of_its_own() {
    let seals = history(130);
    let (mut cx, mut tip) = (anchored(&[&seals[110], &seals[120], &seals[130]], 3), seals[130].clone());
    // A branch for every update, so that the trail is full before the past floors are thinned.
    for term in 2..62 {
        tip = sealed(closing(&tip, term, &chunks(-1.0)));
        save(&mut cx, &tip, 3);
    }
    assert_eq!([120, 130].map(|at| cx.anchors.newest().has_passed(seals[at].rank())), [None, Some(true)]);
    overrule(&mut cx, &seals[130], true);
    assert_eq!([&seals[120], &tip].map(|it| cx.anchors.newest().has_passed(it.rank())), [Some(true), Some(false)]);
}

#[test]
fn a_checkpoint_whose_seal_names_a_floor_of_another_log_is_set_aside_though_it_was_copied_after_the_order() {
    let seals = history(10);
    let (ours, theirs) = (branches(&seals[10], 2..5), branches(&seals[10], 50..51));
    for (floor, set_aside) in [(&seals[10], 0), (&theirs[0], 1)] {
        let next = |parent: Seal, _| sealed(Body { floor: floor.rank(), ..closing(&parent, 0, &chunks(-2.0)) });
        let copied = (0..10).fold(theirs[0].clone(), next);
        let (mut cx, mut checkpoints) = (anchored(&[&seals[10]], 3), holding([&copied], 0));
        for floor in &ours {
            save(&mut cx, floor, 3);
            follow(&mut checkpoints, &mut cx, floor);
        }
        assert_eq!((epochs(&checkpoints).len(), checkpoints.set_aside().count()), (set_aside, set_aside));
    }
}

#[test]
fn a_checkpoint_that_is_copied_after_an_order_is_set_aside_if_it_was_sealed_before_and_else_deleted() {
    let seals = history(20);
    for (order, set_aside) in [(0, 1), (1, 0)] {
        let copied = sealed(Body { eras: Eras { order, ..Eras::default() }, ..closing(&seals[19], 5, &chunks(-1.0)) });
        let (mut cx, mut checkpoints) = (anchored(&[&seals[10]], 3), Checkpoints::default());
        checkpoints.store(&mut cx, &copied, &chunks(-1.0).into(), true);
        follow(&mut checkpoints, &mut cx, &seals[10]);
        checkpoints.stored.values_mut().for_each(|stored| stored.condition = Condition::Verified);
        save(&mut cx, &seals[20], 3);
        follow(&mut checkpoints, &mut cx, &seals[20]);
        assert_eq!((epochs(&checkpoints).len(), checkpoints.set_aside().count()), (set_aside, set_aside));
    }
}

#[test]
fn a_forked_log_is_remembered_through_anchors_and_restarts_until_an_order() {
    let seals = history(20);
    for (is_ordered, stays) in [(false, true), (true, false)] {
        let (mut cx, mut met) =
            (anchored(&[&seals[10]], 3), Checkpoints { has_conflict: true, ..Checkpoints::default() });
        follow(&mut met, &mut cx, &seals[10]);
        let mut restarted = Checkpoints::default();
        restarted.recall(&mut cx, met.records().clone(), &seals[10], None);
        if is_ordered {
            overrule(&mut cx, &seals[10], false);
        }
        let eras = Eras { order: cx.anchors.id().era, ..Eras::default() };
        let theirs = sealed(Body { eras, ..closing(&seals[19], 5, &chunks(-1.0)) });
        restarted.store(&mut cx, &theirs, &chunks(-1.0).into(), true);
        follow(&mut restarted, &mut cx, &seals[10]);
        restarted.stored.values_mut().for_each(|stored| stored.condition = Condition::Verified);
        save(&mut cx, &seals[20], 3);
        follow(&mut restarted, &mut cx, &seals[20]);
        assert_eq!(restarted.holds(&theirs.checkpoint()), stays);
    }
}

#[test]
fn a_checkpoint_that_was_sealed_after_an_order_gets_no_receipt_until_the_holder_has_that_order() {
    let seals = history(20);
    let late = sealed(Body { eras: Eras { order: 3, ..Eras::default() }, ..closing(&seals[19], 0, &chunks(20.0)) });
    let (mut cx, checkpoints) = (anchored(&[&seals[10]], 3), holding([&late], 0));
    let says = |cx: &Context| (checkpoints.may_sign_for(cx, &late.checkpoint()), checkpoints.listed(cx, &late).len());
    assert_eq!(says(&cx), (false, 0));
    overrule(&mut cx, &seals[10], false);
    assert_eq!(says(&cx), (true, 1));
}

#[test]
fn checkpoints_whose_seals_go_on_naming_an_earlier_era_do_not_fill_the_disk() {
    let (seals, mut cx, mut checkpoints) = (history(400), anchored(&[], 3), Checkpoints::default());
    for seal in seals.iter().step_by(10).skip(1) {
        let mut replica = Replica::new(seals[0].clone(), Mark::new(Epoch(0)));
        replica.resume(&mut cx, seal.clone(), chunks(seal.epoch.0 as f32).into());
        checkpoints.advance(&mut cx, &replica, seal.plan(), None, &mut Exchange::default());
        while let Some(action) = cx.actions.pop_front() {
            if let Action::Run(job, Work::Store { .. }) = action {
                checkpoints.on_finished(&mut cx, &mut replica, &mut Exchange::default(), job, Some(&[]));
            }
        }
    }
    assert_eq!(checkpoints.stored.values().filter(|stored| stored.checkpoint).count(), 25);
}

#[test]
fn a_former_holder_keeps_its_journal_until_the_floor_has_passed_it() {
    let seals = history(30);
    let (mut cx, mut checkpoints) = (anchored(&[&seals[10]], 3), Checkpoints::default());
    checkpoints.store(&mut cx, &seals[10], &chunks(10.0).into(), true);
    checkpoints.stored.values_mut().for_each(|stored| stored.condition = Condition::Verified);
    checkpoints.journal = Journal::written(seals[11..=23].iter().cloned());
    for (floor, end) in [(20, Some(23)), (30, None)] {
        save(&mut cx, &seals[floor], 3);
        checkpoints.recall(&mut cx, Records::new(), &seals[30], None);
        checkpoints.delete_superseded(&mut cx, &seals[30], None, false);
        assert_eq!(checkpoints.synced(&seals[30]).map(|synced| synced.closed), end);
    }
}

#[test]
fn a_journal_counts_and_its_base_stays_after_more_view_changes_than_a_lineage_remembers() {
    let next = |tip: &Seal| {
        let body = closing(tip, 1, &chunks(-1.0));
        Some(sealed(Body { lineage: body.lineage.trimmed_to(tip.rank()), ..body }))
    };
    let seals = Vec::from_iter(std::iter::successors(history(10).pop(), next).take(20));
    let (base, tip, mut checkpoints) = (&seals[0], &seals[19], holding([&seals[0]], 0));
    assert!(!tip.has_behind_it(base.rank()));
    checkpoints.journal = Journal::written(seals[1..].iter().cloned());
    let bases = checkpoints.bases_beyond(Seal::genesis(&CHARTER).rank(), tip);
    assert_eq!((checkpoints.synced(tip), bases), (Some(tip.rank()), vec![base.rank()]));
}

#[test]
fn a_restarted_peer_keeps_the_state_from_which_its_journal_leads_beyond_the_floor() {
    let seals = history(30);
    for (is_read, holds) in [(true, false), (false, false), (true, true)] {
        let mut cx = anchored(&[&seals[10]], 3);
        let base = StoredState { seal: seals[10].unchecked(), checkpoint: true };
        let mut checkpoints =
            Checkpoints::new(&mut cx, vec![base], seals[11..=23].iter().map(Seal::unchecked).collect(), 0);
        checkpoints.stored.values_mut().filter(|_| is_read).for_each(|it| it.condition = Condition::Verified);
        for (floor, end) in [(20, Some(23)), (30, None)] {
            save(&mut cx, &seals[floor], 3);
            checkpoints.recall(&mut cx, Records::new(), &seals[30], None);
            checkpoints.delete_superseded(&mut cx, &seals[30], None, holds);
            let replayed = checkpoints.stored.values().flat_map(|base| checkpoints.journal.after(&base.seal));
            assert_eq!(replayed.map(|seal| seal.closed).max(), end, "read: {is_read}, a holder: {holds}");
        }
    }
}

#[test]
fn a_holder_keeps_no_branch_that_it_has_left_for_a_longer_one_once_it_has_stored_that() {
    let seals = history(10);
    let (mut cx, mut checkpoints) = (anchored(&[&seals[10]], 3), holding([], 0));
    // Each branch is longer than the one before.
    let ends = [1, 2, 3, 4].map(|tens| branches(&seals[10], 10 * tens..11 * tens).pop().unwrap());
    for end in &ends {
        let base = Stored { seal: end.clone().into(), checkpoint: false, condition: Condition::Verified };
        checkpoints.stored.insert(end.rank(), base);
        let mut replica = Replica::new(seals[0].clone(), Mark::new(Epoch(0)));
        replica.resume(&mut cx, end.clone(), chunks(-1.0).into());
        checkpoints.rebase(&mut cx, replica.held().unwrap());
    }
    assert_eq!(ends.map(|end| checkpoints.stored.contains_key(&end.rank())), [false, false, false, true]);
}

#[test]
fn a_full_guest_deletes_its_base_once_the_saved_floor_has_passed_its_journal_and_only_while_it_is_in_touch() {
    let seals = history(30);
    for (floor, holders, is_in_touch, stays) in
        [(20, 3, true, 1), (30, 2, true, 1), (30, 3, false, 1), (30, 3, true, 0)]
    {
        let mut cx = anchored(&[&seals[floor]], holders);
        let base = StoredState { seal: seals[12].unchecked(), checkpoint: false };
        let updates = seals[13..=23].iter().map(Seal::unchecked).collect();
        let mut checkpoints = Checkpoints { is_in_touch, ..Checkpoints::new(&mut cx, vec![base], updates, 0) };
        let replica = Replica::new(seals[30].clone(), Mark::failed());
        checkpoints.advance(&mut cx, &replica, seals[30].plan(), None, &mut Exchange::default());
        assert_eq!(epochs(&checkpoints).len(), stays, "floor {floor}, {holders} holders, in touch: {is_in_touch}");
    }
}

#[test]
fn a_holder_that_is_short_of_room_deletes_its_oldest_unsaved_checkpoint_unless_it_has_signed_for_that() {
    let seals = history(110);
    for has_signed in [true, false] {
        let mut cx = anchored(&[&seals[10]], 3);
        let mut checkpoints = holding(seals[..=100].iter().step_by(10).skip(1), 0);
        checkpoints.make_room(&mut cx, &seals[110], has_signed.then(|| seals[20].checkpoint()));
        // Only now does the anchor arrive that saves it.
        save(&mut cx, &seals[20], 3);
        assert_eq!(checkpoints.holds(&seals[20].checkpoint()), has_signed);
    }
}

#[test]
fn the_oldest_of_three_rollback_targets_stays_far_back_however_unevenly_floors_come() {
    let seals = history(3000);
    for gaps in [&[1, 3, 1, 1, 7, 2][..], &[3], &[1, 1, 1, 1, 1, 1, 1, 1, 1, 12], &[5, 1]] {
        let (mut cx, mut checkpoints, mut now) = (anchored(&[], 3), holding([], 3), 0);
        for gap in gaps.iter().cycle() {
            now += 10 * gap;
            let Some(floor) = seals.get(now) else { break };
            checkpoints.stored.append(&mut holding([floor], 0).stored);
            save(&mut cx, floor, 3);
            follow(&mut checkpoints, &mut cx, floor);
            let kept = epochs(&checkpoints);
            assert!(now < 500 || kept.len() == 4 && now - kept[0] as usize >= now / 4, "{gaps:?}: {kept:?}");
        }
    }
}

#[test]
fn a_checkpoint_that_may_have_been_saved_is_not_given_up_for_room_and_takes_none() {
    let seals = history(110);
    let abandoned = branches(&seals[10], 2..3).remove(0);
    let mut checkpoints = holding(seals[..=90].iter().step_by(10).skip(1).chain([&abandoned]), 0);
    checkpoints.records.insert(abandoned.hash(), Record::MaybeSaved);
    checkpoints.records.insert(seals[20].hash(), Record::MaybeSaved);
    let mut cx = anchored(&[&seals[10]], 3);
    assert!(checkpoints.has_room(&cx, &seals[110]));
    checkpoints.make_room(&mut cx, &seals[110], None);
    assert!(checkpoints.holds(&abandoned.checkpoint()) && checkpoints.holds(&seals[20].checkpoint()));
}

#[test]
fn the_state_at_which_a_peer_left_off_is_kept_too_if_it_is_a_saved_checkpoint() {
    let seals = history(21);
    let (mut cx, mut checkpoints) = (anchored(&[&seals[20]], 3), holding([&seals[20], &seals[21]], 0));
    checkpoints.stored.values_mut().for_each(|stored| stored.checkpoint = false);
    follow(&mut checkpoints, &mut cx, &seals[21]);
    let mut replica = Replica::new(seals[21].clone(), Mark::new(Epoch(0)));
    replica.resume(&mut cx, seals[21].clone(), chunks(21.0).into());
    checkpoints.rebase(&mut cx, replica.held().unwrap());
    assert_eq!(epochs(&checkpoints), [20, 21]);
}

#[test]
fn older_checkpoints_are_kept_at_widening_intervals_as_far_as_there_is_room() {
    let seals = history(120);
    let floors: Vec<&Seal> = seals.iter().step_by(10).skip(1).collect();
    for (room, left) in [(9, vec![10, 70, 80, 100, 110, 120]), (2, vec![70, 100, 120])] {
        let mut checkpoints = holding(floors.iter().copied(), room);
        checkpoints.delete_superseded(&mut anchored(&floors, 3), &seals[120], None, true);
        assert_eq!(epochs(&checkpoints), left);
    }
}

/// The epoch that a peer goes on from, which starts with the state of epoch 2 and these updates, of which one may be damaged.
fn resumed_epoch(updates: &[usize], damaged: Option<u64>) -> u64 {
    let (seals, mut cx, mut exchange) = (history(6), context(peer(0)), Exchange::default());
    let (stored, updates) = (seals[2].unchecked(), updates.iter().map(|&epoch| seals[epoch].unchecked()).collect());
    let mut checkpoints = Checkpoints::new(&mut cx, vec![StoredState { seal: stored, checkpoint: false }], updates, 0);
    let mut replica = Replica::new(seals[0].clone(), Mark::new(Epoch(0)));
    replica.is_held_back = true;
    while checkpoints.is_reading() {
        checkpoints.advance(&mut cx, &replica, seals[0].plan(), None, &mut exchange);
        while let Some(action) = cx.actions.pop_front() {
            let (job, output) = match action {
                Action::Run(job, Work::Load(seal)) => (job, chunks(seal.epoch.0 as f32)),
                Action::Run(job, Work::LoadUpdate(seal)) if damaged == Some(seal.epoch.0) => (job, chunks(9.0)),
                Action::Run(job, Work::LoadUpdate(_)) => (job, chunks(1.0)),
                Action::Run(job, Work::Step { number, .. }) => (job, chunks(number as f32)),
                _ => continue,
            };
            checkpoints.on_finished(&mut cx, &mut replica, &mut exchange, job, Some(&output));
        }
    }
    let held = replica.held().unwrap();
    assert_eq!(Manifest::of(&held.state), held.seal.state);
    held.seal.epoch.0
}

#[test]
fn a_holder_replays_its_journal_up_to_the_first_update_that_is_missing_or_damaged() {
    assert_eq!(resumed_epoch(&[3, 4, 5, 6], None), 6);
    assert_eq!(resumed_epoch(&[3, 5, 6], None), 3);
    assert_eq!(resumed_epoch(&[3, 4, 5, 6], Some(5)), 4);
}

#[test]
fn a_new_holder_makes_the_checkpoint_from_its_journals_base_and_downloads_it_only_if_that_is_damaged() {
    let seals = history(12);
    for (on_disk, is_sound) in [(10.0, true), (-1.0, false)] {
        let (mut cx, mut exchange, tip) = (anchored(&[&seals[10]], 3), Exchange::default(), &seals[12]);
        let mut checkpoints = holding([&seals[10]], 0);
        checkpoints.stored.values_mut().for_each(|base| base.checkpoint = false);
        let mut replica = Replica::new(tip.clone(), Mark::new(Epoch(0)));
        let mut downloads = false;
        for _ in 0..3 {
            checkpoints.on_copy(&mut cx, tip, &mut exchange, peer(1), seals[10].clone());
            checkpoints.advance(&mut cx, &replica, tip.plan(), None, &mut exchange);
            let root = seals[10].state_root();
            downloads |= exchange.arrived(root).iter().any(Option::is_none);
            while let Some(action) = cx.actions.pop_front() {
                let (job, output) = match action {
                    Action::Run(job, Work::Load(_)) => (job, chunks(on_disk)),
                    Action::Run(job, Work::Store { .. }) => (job, Vec::new()),
                    _ => continue,
                };
                checkpoints.on_finished(&mut cx, &mut replica, &mut exchange, job, Some(&output));
            }
        }
        assert_eq!((checkpoints.holds(&seals[10].checkpoint()), downloads), (is_sound, !is_sound));
    }
}

#[test]
fn a_mark_whose_state_a_started_peer_has_left_for_a_better_branch_is_not_waited_for() {
    let seals = history(3);
    let skip = sealed(skipping(&seals[2], 5, Epoch(7)));
    let (mut cx, mut checkpoints) = (anchored(&[], 3), Checkpoints::default());
    let mut replica = Replica::new(seals[0].clone(), Mark::new(skip.epoch));
    replica.is_held_back = true;
    replica.resume(&mut cx, skip.clone(), chunks(2.0).into());
    checkpoints.advance(&mut cx, &replica, skip.plan(), None, &mut Exchange::default());
    let is_off = |mark, tip| checkpoints.reached_off_branch(&cx, Epoch(mark), tip);
    assert_eq!([is_off(7, &skip), is_off(7, &seals[3]), is_off(8, &seals[3])], [false, true, false]);
}

#[test]
fn a_started_peers_disk_is_in_doubt_only_until_it_takes_a_state_again() {
    let (seals, mut cx, mut checkpoints) = (history(1), anchored(&[], 3), Checkpoints::default());
    let mut replica = Replica::new(seals[0].clone(), Mark::new(Epoch(0)));
    for output in [None, Some(&[][..])] {
        checkpoints.store(&mut cx, &seals[1], &chunks(1.0).into(), false);
        let Some(Action::Run(job, _)) = cx.actions.pop_back() else { panic!("nothing is written") };
        checkpoints.on_finished(&mut cx, &mut replica, &mut Exchange::default(), job, output);
        assert_eq!(checkpoints.has_disk_failed(&cx), output.is_none());
    }
}

#[test]
fn a_backed_holder_that_is_full_gives_up_its_oldest_unsaved_checkpoint_but_never_the_floor_or_the_pinned() {
    let seals = history(110);
    let mut checkpoints = holding(seals[..=90].iter().step_by(10).skip(1), 0);
    let mut cx = anchored(&[&seals[10]], 3);
    assert!(!checkpoints.has_room(&cx, &seals[110]));
    checkpoints.make_room(&mut cx, &seals[110], Some(seals[20].checkpoint()));
    assert!(checkpoints.has_room(&cx, &seals[110]));
    assert_eq!(epochs(&checkpoints), [10, 20, 40, 50, 60, 70, 80, 90]);
}

#[test]
fn a_holder_whose_writes_do_not_end_queues_two_states_at_most_and_asks_to_be_replaced() {
    let (seals, mut checkpoints) = (history(200), Checkpoints::default());
    let mut cx = anchored(&[], 3);
    let mut queued = 0;
    for (before, seal) in seals.iter().step_by(10).zip(seals.iter().step_by(10).skip(1)) {
        // The other holders move the floor on, and its journal keeps up.
        cx.anchors = anchored(&[before][..usize::from(before.epoch.0 > 0)], 3).anchors;
        let mut replica = Replica::new(seals[0].clone(), Mark::new(Epoch(0)));
        replica.resume(&mut cx, seal.clone(), chunks(seal.epoch.0 as f32).into());
        checkpoints.advance(&mut cx, &replica, seal.plan(), None, &mut Exchange::default());
        queued += cx.actions.drain(..).filter(|action| matches!(action, Action::Run(_, Work::Store { .. }))).count();
    }
    assert_eq!((queued, checkpoints.has_disk_failed(&cx)), (2, true));
}

#[test]
fn a_holder_whose_disk_is_slow_keeps_the_checkpoints_that_it_reports_and_skips_the_next() {
    let seals = history(110);
    let mut checkpoints = holding(seals[..=90].iter().step_by(10).skip(1), 0);
    checkpoints.stored.values_mut().skip(2).for_each(|stored| stored.condition = Condition::Writing(JobId(1)));
    let mut cx = anchored(&[&seals[10]], 3);
    checkpoints.make_room(&mut cx, &seals[110], None);
    assert!(checkpoints.holds(&seals[20].checkpoint()) && !checkpoints.has_room(&cx, &seals[110]));
}

#[test]
fn a_holder_that_may_keep_more_keeps_its_oldest_unsaved_checkpoint_as_it_makes_room() {
    let seals = history(110);
    let (mut cx, mut checkpoints) = (anchored(&[&seals[10]], 3), holding(seals[..=100].iter().step_by(10).skip(1), 1));
    checkpoints.make_room(&mut cx, &seals[110], None);
    checkpoints.delete_superseded(&mut cx, &seals[110], None, true);
    assert!(checkpoints.has_room(&cx, &seals[110]));
    assert_eq!(epochs(&checkpoints)[..3], [10, 20, 40]);
}

#[test]
fn a_holder_keeps_1024_checkpoints_if_there_is_room_for_more() {
    let seals = history(10_300);
    let (floor, mut checkpoints) = (&seals[10_300], holding(seals.iter().step_by(10).skip(1), 2000));
    checkpoints.records.values_mut().for_each(|record| *record = Record::Superseded);
    checkpoints.delete_superseded(&mut anchored(&[floor], 3), floor, None, true);
    assert_eq!(checkpoints.stored.len(), 1024);
}

#[test]
fn a_peer_that_is_no_holder_journals_every_quick_epoch_beside_a_large_frozen_base() {
    let (seals, mut cx, mut checkpoints) = (history(100), anchored(&[], 3), Checkpoints::default());
    let model = CHARTER.model.clone().with_fixed(vec![Fixed::new("base", &[20_000_000], Dtype::F32)]);
    cx.charter = Arc::new(Charter { model, ..Charter::clone(&CHARTER) });
    for seal in &seals[1..] {
        let (mut replica, mut exchange) = (Replica::new(seals[0].clone(), Mark::new(Epoch(0))), Exchange::default());
        replica.resume(&mut cx, seal.clone(), chunks(seal.epoch.0 as f32).into());
        exchange.lend(&cx, seal.update_root().unwrap(), seal.update_manifest().unwrap(), &chunks(1.0));
        checkpoints.keep_for_itself(&mut cx, &replica, replica.held().unwrap(), &exchange);
        while let Some(action) = cx.actions.pop_front() {
            if let Action::Run(job, Work::Store { .. } | Work::StoreUpdate { .. }) = action {
                checkpoints.on_finished(&mut cx, &mut replica, &mut exchange, job, Some(&[]));
            }
        }
        assert_eq!(checkpoints.synced(seal), Some(seal.rank()));
    }
}

#[test]
fn a_peer_that_leaves_stores_its_state_though_that_takes_the_last_room() {
    let seals = history(15);
    let (mut cx, mut checkpoints) = (anchored(&[&seals[10]], 3), holding([&seals[10]], 0));
    let state_bytes = CHARTER.state_bytes();
    let space = Space { free_bytes: state_bytes * 13 / 10, state_bytes, log_bytes: 0, is_over_quota: false };
    checkpoints.on_space(Some(space));
    checkpoints.measure_room(&cx, &[seals[10].hash()].into());
    let mut replica = Replica::new(seals[0].clone(), Mark::new(Epoch(0)));
    replica.resume(&mut cx, seals[15].clone(), chunks(15.0).into());
    checkpoints.store_parting(&mut cx, replica.held().unwrap());
    assert_eq!(epochs(&checkpoints), [10, 15]);
}

#[test]
fn a_holder_that_stores_nothing_for_want_of_room_says_so_until_it_has_more() {
    let seals = history(15);
    let body = closing(&seals[15], 1, &chunks(16.0));
    let of_two = sealed(Body { deciders: body.deciders[..1].into(), roster: roster(2), ..body });
    for (tenths, tip, is_stored, says_so) in
        [(13, &of_two, false, true), (23, &of_two, true, false), (13, &seals[15], false, false)]
    {
        let (mut cx, mut checkpoints) = (anchored(&[&seals[10]], 3), holding([&seals[10]], 0));
        let state_bytes = CHARTER.state_bytes();
        let free_bytes = state_bytes * tenths / 10;
        checkpoints.on_space(Some(Space { free_bytes, state_bytes, log_bytes: 0, is_over_quota: false }));
        checkpoints.measure_room(&cx, &[seals[10].hash()].into());
        let mut replica = Replica::new(seals[0].clone(), Mark::new(Epoch(0)));
        replica.resume(&mut cx, tip.clone(), chunks(tip.epoch.0 as f32).into());
        checkpoints.rebase(&mut cx, replica.held().unwrap());
        assert_eq!((checkpoints.is_writing(), checkpoints.keeps_last_room(&cx, tip)), (is_stored, says_so));
    }
}
