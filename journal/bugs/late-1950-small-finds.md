# LATE 1950: small finds of a new user and of the check from outside

**Open.** None loses data or changes what is trained. None was traced.

| seen on 6e012453 | what a user can do |
| --- | --- |
| `amend` on a language model's run takes 6 to 10 s on busy cores, even to refuse `--lr 0` | Wait |
| `export --epoch 20` refuses an older saved checkpoint that the folder still has. With `--seal` it is exported whole, but said to be perhaps outside the run's history | Use `--seal` |
| `status` says "not running" of a peer in another network namespace, such as a container's | Run it in the container |
| A club's restarted steward says that it takes three of the four voters, and suggests `recover`, where any two friends will do | Wait for them |
| For an epoch after two restarts, a swarm of six said that seven were online | |
| A paused trainer sends or receives about twelve datagrams when it is restarted | |

| [seen on 36bbee0e](../independent-check.md#after-the-last-fixes-at-36bbee0e) | what a user can do |
| --- | --- |
| On a machine with three to five processes to a core, `backed` can be false for 3 to 6 s at a time, while the swarm trains and saves | Go by `saved` |
| The machine of a paused trainer received and sent 8 kB a second, for the 160 s that were watched. Probably the five other peers kept dialling it, as their invitations name it | |

## Tests

**No test reproduces it.**
