# Held-out losses, the dashboard's measures, and lists of volunteers

An organiser could see only the training loss, could invite only one person at a time, and got keys without names from `audit`.

## Spreading a held-out loss

Only the last design was built. The others' costs are arithmetic, with a signed report of under 500 bytes.

| design | cost | |
| --- | --- | --- |
| in the seal | changes a signed and stored form, and puts an evaluator's word in the way of closing an epoch | no |
| up and down with the check-ins | a field in the busiest messages, even with no evaluator. Simulated tests change with message sizes | no |
| flooded, as revocations are | a report for each link: 50 kB a report from a peer with 100 links, as often as an evaluator likes | no |
| gossip in the node, to one link a second | at most 8 reports, so 4 kB/s, whatever evaluators do. Nothing without one. The protocol and the simulator never see it | chosen |

Push gossip reaches n well-linked peers in about log2 n + ln n rounds, which is 23 s for 10,000. It has been run only with a few peers.
A slot belongs to a volunteer and not to a machine, so one member cannot take all eight.

## Which gradient norm

The norm of the epoch's mean gradient is the usual one. But with Muon the update is a step, only the owners see the mean, and they measure it only in a run that clips.
Every member already hears the median of the trainers' own norms, by which [outliers](faulty-gradients.md) are found. So the dashboard shows that, for no bytes and no arithmetic.
It is larger than the mean's norm, the more so the smaller each trainer's share, so it is no guide to `clip_norm`.

## Loss spikes

Three losses in a row must exceed the median of the last eleven usual ones by a tenth, and by eight times their median change. Changes measure the noise, since deviations from the median are large while the loss falls steeply.
High losses never become usual, so the warning lasts. The thresholds were chosen by reasoning, and tried only on made-up curves and toy runs.

## Names

`audit` lacked names because passes were written only when a peer left. They are now written as they are learned, with a pause of 20 ms for each one that the file holds, which bounds the writing to about 15 kB/s.

Credit comes from the seals. The dashboard's totals would be instant, but begin anew after a rollback over more than 20,000 shares, which is 25 epochs of 800 trainers.

Names had no apostrophes or combining marks, which would have refused "O'Brien" and most names in Hindi. Replacing those characters would have credited people under names that are not theirs, so they are allowed.
Commas were allowed at first too. But `rollback` then listed "O'Brien, Pat" as if it were two voters, so a list's commas become spaces.

| inviting 3,000 people, debug build, busy machine | time |
| --- | --- |
| one command each: three synced writes and a search for members every time | 67 ms each over 20, with 3,000 listed: about 200 s |
| `--from`: the list is written once, and the swarm asked once | 0.79, 0.79 and 1.12 s |

## Bugs found on the way

- The page had its own copy of the warnings' texts, and lacked two. So it threw an error and stood still whenever a member's gradient was left out. It is now sent the sentences.
- An epoch's stages added up to more than its duration. A tick's look bears the time of the tick's start, which is earlier than that of a seal entered during it.
