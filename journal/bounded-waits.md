# No endless wait for what can be computed again

## The problem

Restarted voters whose best state lacked two backed updates waited for as long as any voter or holder was away (LOST 19). A peer
with a file that would not open waited for it, and lent no state to `recover` meanwhile (LOST 26). Each rule saved a few epochs, and
each could stop a run for good. An epoch that is not saved can be computed again, so that was the wrong way round.

## Options

| option | result |
| --- | --- |
| Keep the endless wait | 1 of 300 fuzz seeds stopped on it. It needed four more rules on which rosters can show that everybody is back |
| A minute, whatever is lost | A run of one or two voters never saves. In a trial, a restart on old states with one holder away gave up 302 updates |
| **A minute for up to 100 updates, and no limit beyond** | 0 of the same 300 seeds stop on it, and none fails. They discard 378 epochs of 5,688, where they discarded 356 of 5,678 |

The 100 are counted against the seal that users are told as backed. The anchor's own `backed` seal can be far ahead of every disk
when disks hang, and a blackout would then wait for epochs that exist nowhere.

They are counted as a difference in length, not from the fork. A seal knows the branches of its own history only, so a voter cannot
always tell where its branch left the anchored one. A sleeper's branch can therefore grow until it is within 100, and then win.

An unreadable file is waited for 20 s. After that the peer takes a seat with the best state that it can get, and goes on trying the
file. It still says `disk` if nothing else would do: the file is the saved checkpoint, or over 100 backed updates hang on it.

## What failed

- With 20 s alone, a fault that lasted half a minute on every disk lost an update: all voters were back, so nobody waited
  (`a_step_that_fails_or_goes_wrong_during_the_replay_is_taken_again`). Such a peer's card now says that its disk fails, and the voters
  give it the same minute as a holder that is away.
- We guessed that the two waits would add up to 80 s. They overlap if the others are a quorum without that peer.

## What stays

Where the disks of all dialable peers hang, the voters still wait without a limit. No epoch could close there anyway.
