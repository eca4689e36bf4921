# A peer fetches only what it lacks

200 real peers at 400M parameters were cut in two. All 51 on the smaller side downloaded 1.6 GB, though each had the epoch of the parting in its journal, and the winner's five updates were 94 MB.
Seven on DSL had not finished when the power was cut, and began again.

## What we built

- **A peer whose branch has lost rewinds** (`storage/resume.rs`, `way_back`). It replays its journal to the last seal of the tip's history, and then fetches updates as any straggler does. Its own state goes to the shelf meanwhile, as for a download.
  The journal goes on from the parting, so no new base is written.
- **It goes forward again** if it has to give the tip up and no quorum is on it. It rewinds only if its disk leads to the state that it leaves, or that state lacks the anchored head. So no work in reach is given up.
- **The base before the newest stays** until a quorum has backed the newest (`storage/journal.rs`). Otherwise a checkpoint on the lost branch replaces the only state from before the parting.
- **A download stops** as soon as the disk is being read towards a seal from which updates lead to the tip.
- **A replay on a thin link no longer gives way to a download** while its next update only waits behind the two that are fetched with it. That was an old bug, which one seed showed once the version's number had moved the plays: 190 s for 41.
- **A long download is stored as it goes** (`replica/partial.rs`): after 40 s, and then at most every 40 s until 70% is there. After a start it is carried on by the updates since, like any download that a seal has overtaken.

## Measured

Simulated, one run each on seed 2, with the rewind switched off and on and nothing else changed. The cuts last 100 s, among 100 peers at 1.6 GB.

| | violations | longest epoch, s | epochs an hour in the 90 s after the healing | most sent by a donor, MB |
| --- | --- | --- | --- | --- |
| a quarter cut off | 11, and then 0 | 58, 58 | 110, 196 | 2,322, 133 |
| half cut off | 41, and then 0 | 163, 52 | 22, 165 | 5,468, 315 |
| two of six, at 520 MB | 2, and then 0 | 21, 21 | 182, 261 | 256, 13 |

The quarter were in step after 11.5 s, and the last after 17.5, for 61 and 170. The longest epochs that are left are those of the cut itself.

A simulated peer that was killed late in a download of 520 MB at 30 Mbit/s was in step 105 s after its restart, for 179.

On five real peers with a state of 69 MB under Muon, an independent test by a model made 12 cuts, with kills and pauses as they healed. All were in step and had saved again within 19 s of the last fault.

## What went wrong on the way

- We first freed the spare base once as many updates were backed as lead to the newest. The winner's anchor then freed it a moment before the rewind needed it. It has to be backed on the peer's own branch.
- A peer below the floor is held back, and then looks for the best state on its disk. That was the lost branch's, so it went back and forth every 1.4 s. A state within reach of the tip is now given up only for another such.
- A restarted peer began a download in its first second, and nothing ended it. That filled a thin link, and each missed seal took a second for a tenth.

| weighed, and not built | why not |
| --- | --- |
| Renew no base without a quorum | A cut is noticed seconds late, and a club's journal would grow all night |
| Store the state when the quorum is lost | It would save the replay, but writes a state at each short loss |
| Write each chunk of a download as it comes | Every seal changes them all, so the file would hold chunks of many epochs |

## Costs, and what is left

- One more state is on the disk for the seconds until the next anchor, or for as long as there is no quorum. Only peers with room for their own journal keep it.
- A download of over 40 s writes under two states more.
- A peer still downloads if the winner is 40 updates ahead, if its branch has passed two bases, or in a run whose updates are too large for everybody's journal.
- A stored download is of use only while no more updates have piled up than a download may have behind it: 13 at 400M, or about three minutes.
