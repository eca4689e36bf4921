# Old folders, and resuming a run at its epoch

## The problem

Folders of b89677d were refused as another version's, and those of e00b87c were called damaged. Their states could be had only with the
old program. A run that began from an export counted from epoch 0, and went on with the schedule only if the organiser copied a number.

## Reading them

| option | verdict |
| --- | --- |
| Read the state files alone, which are safetensors | They lack the ties, the frozen tensors' types and the step count. Their names sort by epoch, and after a rollback the highest is an undone state |
| Convert the folder to today's format | Seals and anchors are signed over their old bytes |
| Keep the old encodings of the charter, the seal and the first fields of the anchor (chosen) | About 220 lines, for both releases. The charter's and the deciders' signatures can still be checked |

Neither release named its format. A charter is decoded both ways, and the way whose signature holds is the right one.

**The newest state.** e00b87c had no anchors, so it is the one with the most updates. For b89677d the folder's anchor decides, by that release's rule. In the
stored rollback the files are of epochs 2, 4 and 6, and the right one is 2. The anchor's signatures are not checked again, only its checksum.

**The journal is replayed.** Today's `--offline` leaves that to a running peer, but no peer can start in an old folder. In the stored run that was killed, this gives epoch 7 where
the old `--offline` gave 4, with the bits that the live swarm exported, through `rot4-4`. Each step must give the hash in its seal, so changed arithmetic
can only end the replay early. LAMB's has changed, for idle tensors and very large weights.

A wrong guess: that a journal holds only updates. It holds skip seals too. After the rollback one gives the state of step 2 its real epoch, 7.

## Beginning at an epoch

| option | verdict |
| --- | --- |
| Add an offset wherever an epoch is shown | Every status, log, command and error would need it, and one that is missed is a wrong answer |
| Give the first seal the file's epoch | The protocol, the node and the lab know the first seal by its epoch of 0, in over 20 places |
| Let the first anchor say that the epoch has been reached (chosen) | Two lines. No first answer is below `reached`, so the swarm makes a skip seal, as it does after a rollback |

The schedule goes on from the file's step and not from its epoch, since skips and rollbacks part the two.

`resume` is off by default, because recipes that begin from an export count from 0 today. No recipe of today can name a file from an old folder, and moving the run is what such a file is for, so there it is on.

AdamW and LAMB keep the same slots, so their names do not show a change of optimizer. Exports now name the rule, and `resume` compares it.
