# HANG 32: two revocations in a row ended the saving, and `revoke` did not say so

**Fixed.** `revoke` [signs a warrant](../recovering-by-warrant.md#revoke) for the other voters. The rest of this page is about the earlier rules, which only narrowed it.

## How it showed

A tester of the clients and the organiser's tools found it at 0c8a5b6, on real processes. With five healthy voters, two `revoke`s less than a second apart both said "Revoked", and nothing was saved again: four times of four.
The organiser's guide, followed as written, revoked one of two voters, after which no trainer could start.

## Cause

A vote ends with its invitation ([HOLE 7](hole-07-revoked-voter-votes.md)), but the handover that drops the voter takes a quorum of the old list. `revoke` returned as soon as one peer had the revocation, so the next
came before that handover. Three of five are no quorum.

## Fix

The revocation is delivered first, as before. Then `revoke` visits the swarm, and waits up to 30 s for a list of voters with nobody revoked (`crates/cli/src/revoke.rs`). If the others are no quorum it says at once that
**NOTHING MORE IS SAVED**, and to run `recover`. If they are one and have not handed over in that time, or cannot be asked, it says that too. The guide has the recovery.

A later tester showed at 69f08a4 that `revoke` believed any list of voters. It reached only a peer that had been away, said "No voter is revoked now" of two newer voters in a row, and the saving ended.
Now it speaks of the voters only once their list is known to be the last: an anchor was made during the visit, or every quorum has a member who has answered and has no open vote.
Otherwise it says to revoke no other until epochs are backed.

## Attacks

A tester tried that at cdce093. With one stale peer `revoke` only warns, and with the voters in reach it counts them rightly.

But those checks rule out a later handover, not a later order. Two old voters who had missed a recovery passed them, `revoke` said "No voter is revoked now" of three of the new voters, and the saving ended, in 2 runs of 2.
Now it only warns if its folder lists an order that no peer in reach has. A folder that was copied or restored since its last order may lack one, so it never says that no voter is revoked.

At 1c8011a a tester saw `revoke` only warn among peers that had missed a recovery, and from a copied folder. With the voters in reach it still counted them, also after a rollback and a recovery.

At 0e61a4b a tester of the operator's tools found two more. From a copied folder, reaching only a peer that had missed a recovery, `revoke` said that nothing more is saved, of a run that saved on.
And in a run that was training it once ended the saving, and gave only the general warning. The likely cause is that both other voters were locked on an anchor that moves the floor, which they could no longer finish.
A peer's answer does not tell such a lock from one on a handover, so the list is never known to be the last. Nor is it when the only voter is revoked.
Now a copy states nothing as a fact. If the list may be old and has no quorum left, `revoke` says that **THE SAVING MAY HAVE ENDED**, and how to find out.

A tester, at 034e984, revoked one of three voters under training nine times, from the original and a copy, with that voter running, paused or dead. The original always said that nothing more is saved, and a copy only that the saving may have ended.

## Tests

`two_of_five_voters_can_be_revoked_in_a_row` and `revoke_says_so_if_it_has_ended_the_saving`, in `crates/cli/tests/organiser/revocations.rs`. Both failed before.
So did `revoke_says_nothing_of_the_voters_on_the_word_of_one_peer_that_is_behind`, before the second change.
`revoke_says_nothing_of_the_voters_on_the_word_of_peers_that_have_missed_a_recovery` and `nor_from_a_copy_of_the_folder_…` failed before the third.
`a_copy_of_the_folder_says_only_that_the_saving_may_have_ended` and `revoke_says_that_the_saving_may_have_ended_if_no_voter_can_confirm_the_list` failed before the fourth. No test stages the lock.

## Cost

`revoke` returns up to about 3 s later, or 30 s if no handover comes or the list is not known to be the last, and so does a script's next one. It can be interrupted once it has said "Revoked". Its exit status still speaks of the revocation alone.
After an order that was signed and never delivered, `revoke` only warns until the next order.
A copy of the folder no longer says that a handover is pending: it gives the general warning.

## What is left

If the remaining voters who are online do not meet every quorum, nobody can know what was saved, and it takes `recover --force`.

At 5a969e5 this was left:

**A revocation that leaves the other voters short of a quorum ends the saving** until `recover`. So it is with one of three voters or fewer, with a volunteer whose machines are two fifths of the voters, and with
revocations that overlap. `revoke --deliver` has no invitation to visit with, so it only warns, as `revoke` does if too few voters answer. The expected failure is `the_others_go_on_when_one_of_three_voters_is_revoked`.

A folder cannot know of an order that a copy of it has signed. If the peers in reach have missed that too, `revoke` believes their old list: `nor_from_the_original_if_a_copy_has_signed_the_recovery` is the expected failure.

The others cannot simply lower their quorum: voters who have not heard of the revocation still count the revoked, so two quorums might share no honest voter. Only an order is safe, and that can give up
saved work, so `revoke` does not sign one unasked.
