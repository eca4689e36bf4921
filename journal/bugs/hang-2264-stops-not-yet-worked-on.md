# HANG 2264: other ways in which a run or `train` stops

**Open.** Independent tests of ed69aff3, by models, showed each on real peers. No fix has been tried.

| what happens | what a user can do |
| --- | --- |
| `amend --script` can drive the trainers out, if it is interrupted or even with no fault | Have the volunteers start `train` again |
| A new script that fails, or a sound one in the old one's process, ends every `train` | The same, once the script is mended |
| With no quorum, old checkpoints fill the disk, and training stops | Bring the voters back, or make room |
| In a small run a guest may never train, and one copied folder can keep out all who start later | Copy no peer's folder |

The same tests found milder faults: `train` does not always keep to its pauses and hours and exits on some passing errors, and `shard` refuses some sound files.

## Tests

**No test reproduces it.**
