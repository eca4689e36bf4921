# LOST 13: a blackout through which one peer slept lost backed epochs

**Fixed.** A blackout loses one backed epoch at most, although a peer slept through it.

## How it showed

The review of b89677d found it.

- The power failed after an epoch was anchored and before any holder had written its update. A peer that had slept since epoch 10
  trained on, its branch became the longest, and epochs 11 to 18 were lost, though five holders had 17.
- In seeds 77006690 and 14018074 the sleeper had the newest state or needed it, woke in time, and did not meet the restarted peers.

## Cause

- A state that lacked the head by one update had the same tier as one that lacked it by any number, so length decided.
- A peer that wakes gives its round 13 s to answer, and greeted none of the roster's addresses meanwhile. Peers that have restarted are at
  those addresses under new ids, and hear nothing that is sent to the old ones.

## Fix

- An anchor names the branch of the update before its head's last. A history that has that update is in a tier of its own,
  `NearHead`, above all others that lack the head.
- A peer whose round has not answered a second after it woke greets four of the roster's addresses every 0.7 s.
- A sleeper that has the anchored head can still outgrow the epochs that no anchor had reached. Those are [no longer told as backed](wrong-05-backed-epoch-discarded.md).

## Tests

`a_sleepers_branch_yields_to_holders_that_lack_only_the_anchored_heads_update` lost 12 updates before, and loses one.
`a_sleeper_that_alone_has_the_backed_epochs_is_waited_for_and_is_heard_within_ten_seconds`, in its first form, lost all 18, and loses one at most.
`no_backed_epochs_are_lost_to_a_sleepers_branch_though_anchors_were_held_up` holds the anchors up for 14 s, and failed before.
From outside: `python -m outside --case sleeper-and-last-update`.

## Cost

An anchor grows by 32 bytes. A sleeper's own unbacked work yields to a shorter branch that is near the head.

## Attacks

The first test passes on 60 seeds. On 40 random trees of 700 seals, no history was `NearHead` that lacked the update before the head's last, and those close to the head that
had only that were. Nothing new was found.
