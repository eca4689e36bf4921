# LIMIT: what seems to have no complete fix

**Open.** Each of these breaks a promise as it is worded. For 1 to 7 the argument is that no design could keep it; 8 to 11 and 570 follow from this design.

The expected failures are in `crates/lab/tests/known_issues.rs`, marked "known issue LIMIT" with the number, unless another is named. LIMIT 1, 2 and 6
are stated exactly in [the limits](../../docs/limits.md#limits-of-any-system), and have passing tests.

## LIMIT 1: every disk that held a checkpoint is destroyed before it can be copied

A copy takes time, and there are only so many. If all are destroyed within that time, and no running peer has a later state in memory, the bytes exist nowhere.
More holders only raise the number: it is five, and three at the moment of saving. In 105 of 2,926 storms at b89677d, which wipe disks freely, a saved checkpoint was on no disk, and nor was a later one.

Passing tests: the first two in `crates/lab/tests/limits.rs`.

## LIMIT 2: a quorum comes back on snapshots

See [LOST 7](lost-07-old-disks-vote.md#what-is-left).

## LIMIT 3: too many voters vanish for good without a word

To those who stay, that looks the same as a cut behind which the others go on saving. If they chose new voters, a cut would give two saved histories. So they must wait, until
somebody who knows more tells them. Voters who leave in good order hand over first: see [HANG 4](hang-04-voters-leave-in-a-long-epoch.md).

The lab's excuse `voters_away` rests on this, if the voters in reach and those who have quit are no quorum, or if the vanished could have saved with those who have since lost their votes. A first answer needs fewer voters, so `no_quorum` also demands that those in reach do not meet every quorum with one to spare.

Test: `saving_goes_on_when_half_of_the_voters_vanish_without_a_word`.

## LIMIT 4: a link cannot carry the state in a minute, or an update in an epoch

A peer needs the same bits as the others, and they must cross its link. The swarm could wait for it, which gives everybody the slowest link's pace, and still does not bring the state in a minute.

Test: `a_newcomer_on_a_thin_link_is_in_step_within_a_minute`.

## LIMIT 5: a peer knows no live address

If it knows no address or name at which a member is alive, and no member knows its own, no packet can pass between them. A run with `rendezvous` [meets in the public DHT](../finding-the-swarm.md),
and has this limit only where that is out of reach. [LATE 1](late-01-named-peers-are-a-server.md), [LATE 2](late-02-name-not-looked-up-again.md) and [HANG 6](hang-06-named-peer-emptied.md) were the parts that could be mended.

Test: `peers_find_each_other_after_all_their_addresses_have_changed_at_once`.

## LIMIT 6: a pause that no clock shows

A peer whose clocks all stood still is in the very state that it was in before, and must answer as it did then. A short pause looks like a late timer. Asking a quorum before each answer
would not end it either, since the pause can come between the quorum's word and the answer.

Test: that of [WRONG 9](wrong-09-stale-after-a-pause.md).

## LIMIT 7: a member lies within the limits

See [HOLE 11](hole-11-lies-within-the-limits.md).

## LIMIT 8: two branches may each have a seal for one epoch

The smaller side of a cut goes on training, and numbers its epochs as the larger does. So one number can name two states. Stopping the smaller side would end most of that, and with it
all training in a run that lacks its quorum.

Giving each side numbers of its own would make epochs jump, and end a loop on `epoch >= 1000` early. Neither has been tried.

Test: `the_two_sides_of_a_cut_give_no_number_to_two_states`. `a_cut_gives_one_number_to_two_states…`, in `crates/lab/tests/limits.rs`, shows that a saved number names one state.

## LIMIT 9: samples from a thin link never count

A newcomer is seated only once it has caught up, since its gradients must be of the newest state or the one before. A link that cannot keep up with the updates, or cannot send a gradient
before the epoch closes, contributes nothing. At 400M that is so of DSL. Counting its work would take older gradients, or slower epochs for everybody.

Test: `samples_of_a_trainer_on_a_thin_link_count`.

## LIMIT 10: some aims of speed are missed

The busiest peer's DHT load is about 40 times the median's, where the aim was 10: most peers cannot be dialled, and host nothing ([stampede.md](../stampede.md#the-ratio-is-missed-in-the-simulator)).
Several freezes in one close can cost over 8 s, and a cut has cost 93 s ([the measurements](../earlier-measurements.md#five-donors)).

Test: `no_peer_serves_ten_times_the_lookups_of_the_median_one`. The freezes and the cut have none of their own; [HANG 8](hang-08-rounds-stall-under-dropouts.md)'s shows the worst of the kind.

## LIMIT 11: the minute for an absent voter is the whole of promise 4's

Up to c82c81d5 a quorum waited a minute after a blackout for any voter that was away, so its first answers came just after 60 s. The wait is now 40 s ([one-promise-about-disks](../one-promise-about-disks.md)),
but five minutes while two snapshots among the restarted voters could hide a save ([LOST 2050](lost-2050-two-snapshots-of-four.md)). Those voters cannot tell a dead voter from a late one that knows better, so they cannot keep both
promise 4's minute and what is saved. What is saved comes first.

## LIMIT 12: voters cannot know of a forced recovery that they have missed

This is [narrowed](wrong-307-missed-forced-warrant.md) for warrants. But a forced *order* can leave out a whole quorum. If those voters come back after all, and meet nobody who took part, they have the same disks and messages as in a run with no order, where they must go on.
So their first answer can lack what was saved meanwhile. So it can among three voters, if the only signer of a forced warrant has since lost its vote file: that looks like any wiped voter of three.

## LIMIT 570: a peer remembers only what its disk keeps

A peer must never tell a lower epoch than before, through any restart. Here only its own disk remembers that, which has two costs. Both follow from this design, and no other has been tried.

- It tells no epoch that it cannot first write down, so it stays behind while its disk takes no writes. It could instead tell those that a quorum remembers. The lab's `cannot_mark` fails a run as expected.
- If the disk is emptied or put back, and all who know better are away, it has the same files and messages as in a run that never got further, and answers as it would there.
  That holds for any system that tells epochs without a quorum, as LIMIT 8 has it. The lab's `epoch_forgotten` rests on this, and lets a run pass.

## LIMIT 571: the organiser orders a loss

`rollback` and `recover --force` name the state to go on from. A history that obeys them cannot also descend from what was saved after that state. The lab's excuses `rolled_back` and `given_up_by_recovery` rest on this.
It does not show that the command chose well: `recover --force` takes the best state in reach, and the checker does not judge that choice.

## LIMIT 2106: all who have the newest unsaved epochs are away

After a blackout, those who are back can wait for them or compute those epochs again. They cannot have them, and a wait may never end. So they wait a little, and go on.
The lab's excuse `unsaved_given_up` rests on this. A peer that had more and was back in time makes it a violation.

## What is left

| | what happens | what the user can do |
| --- | --- | --- |
| 1 | The saved checkpoint is lost, and peers wait for a state | Export checkpoints to a place of your own. `swarmstep recover` goes on from the best that is left |
| 3 | Nothing more is saved, and peers warn | Start the voters again, or run `swarmstep recover` |
| 4, 9 | The peer is late or stays behind, and its work is wasted | Use a faster link, a smaller codec, or longer epochs |
| 5 | Peers stay apart | Keep one peer under a host name, or give a live address with `--peer` |
| 6 | A backed epoch is not the newest | Restart a peer after its virtual machine was paused |
| 8 | An unbacked epoch's number is also another state's | Name a model by its state's hash, or use only what is saved |
| 10 | Dialable peers carry more, and some epochs are slow | Have more peers that can be dialled |
| 11 | The swarm says that it waits for a voter, for a minute | Start every voter |
| 12 | Those voters train on a branch that is given up when they meet the others | Keep a peer that took part in the recovery online, at an address that they know |
