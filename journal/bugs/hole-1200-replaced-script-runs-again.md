# HOLE 1200: a script that was replaced can run again

**Fixed.**

## How it showed

A tester with only the documents saw it in both of two runs on real peers.

1. A volunteer agrees to a first script. The organiser gives `amend --script`, and the volunteer agrees to the second and trains with it.
2. All peers stop. The volunteer starts `train`, and stops it before it is in step.
3. At its next start it imports the first script, though `--allow-script` names the second.

No batch was trained: it stopped the old job once it was in step. But withdrawn code ran, and nothing said so.

## Cause

With no peer to ask, `train` worked out the job in force from the folder's last epoch. That file is there only after a peer has left in good order, so after a kill too the epoch was taken for 0.

## Fix

It goes by the high-water mark, which is always there. `--allow-script` may be repeated. Consent to an earlier script still holds, since only the organiser can bring that one back.
The test is `test_a_volunteer_that_was_killed_and_finds_nobody_does_not_go_back_to_the_replaced_script`.
