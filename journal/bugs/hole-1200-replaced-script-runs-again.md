# HOLE 1200: a script that was replaced can run again

**Open.** **No test reproduces it.**

## How it showed

A tester with only the documents saw it in both of two runs on real peers.

1. A volunteer agrees to a first script. The organiser gives `amend --script`, and the volunteer agrees to the second and trains with it.
2. All peers stop. The volunteer starts `train`, and stops it before it is in step.
3. At its next start it imports the first script, though `--allow-script` names the second.

No batch was trained: it stopped the old job once it was in step. But withdrawn code ran, and nothing said so.

## Cause

Not traced. A start that never gets in step may overwrite the folder's record of the job in force. Consent is also kept for every script that the folder has ever agreed to, so nothing is asked.
For the same reason a volunteer with no terminal goes on unasked when the organiser amends back to an earlier script. And of two `--allow-script` flags only the last counts.
