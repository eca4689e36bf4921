# Where uneven swarms lost their compute

## The problem

Uneven swarms reached 50 to 93% of what compute allows, and nobody knew why servers-by-night had fallen from 69 to 50%. We listed each epoch's plan beside every contribution's time, size and fate. All figures are simulated.

| what the lists showed | cause | change |
| --- | --- | --- |
| After one shortfall, a third to all of the peers uploaded twice in every epoch. That was servers-by-night's fall, and `forum`'s 60% | [LATE 1501](bugs/late-1501-top-ups-repeat.md): what a top-up had set aside counted as the next epoch's cut | It waits for the rest, in a coarser format. Under an eighth of a share is dropped |
| Top-ups brought three times what was lacking | They were asked for at once, while slow uploads had ten seconds to go | The leader asks just in time, so only quick links answer |
| Shortfalls though nobody had left | The forecast counted on peers that had stopped or sat out. The next epoch's went by this epoch's head start | Paces allow for both |
| Servers cut 13 s before the close of an epoch of 13 s | A lone group got the head start for sending sums, which it hardly does | It gets one for its arithmetic only, unless it has samples to spare |
| For three epochs after servers joined, the plan was for the homes | A guest's download counted as its usual wait for a state. And the first plan cannot know of guests | That wait is left out. The leader plans again after 6 s, and gives up a window that two fresh epochs would fit in |
| Steady epochs were 6 to 10% over their target | The forecast aimed 3% over and errs half a second late, and windows filled the whole epoch | It aims 1% over. A plan leaves 5% free, and gives surplus samples no value |

## What each step gained

Percent of what compute allows, before the simulator shared a machine's cores. Each row adds to the one before, and has its changes to [newcomers' shares](newcomers-first.md) too. The changes within a row were not measured apart.

| | seed | club | fast-cards | servers-by-night | forum | early-riser | friends |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 31 | 87 | 82 | 50 | 60 | 82 | 81 |
| top-ups, the guest's wait, and 12% left free | 31 | 90 | 79 | 68 | 64 | 87 | 79 |
| honest paces, head starts, and no seal waits for a download | 31 | 90 | 88 | 74 | 91 | 88 | 81 |
| before | 32 | 85 | 79 | 54 | | 72 | 74 |
| all that, 1% over, and planning again | 32 | 91 | 89 | 77 | | 88 | 87 |

**Free time buys rate with worth.** It makes slow links send coarser formats. By the planner's own measure, learning goes as the root of the rate times the worth.

| seed 32: epochs an hour, and worth | before | nothing free | **5% free** | 12% free |
| --- | --- | --- | --- | --- |
| club | 174, 0.59 | 180, 0.60 | 186, 0.57 | 188, 0.56 |
| fast-cards | 216, 0.46 | 230, 0.42 | 245, 0.40 | 244, 0.39 |

So where no top-ups repeated, the rate rose and the learning did not. We took 5%, which is level with none by that measure. No mix of formats was put through the gate.

## The result

On new seeds, with the simulator's later costs. "After" also has that day's changes to the owners' shares. It is from before the last change to newcomers' claims, which moved `friends` and `early-riser` by two points at most. The last three swarms were written after the changes, but two of them helped to choose the 5%.

| seeds 41 and 42 | % of compute, before | after | worth, before | after | uploads counted, after |
| --- | --- | --- | --- | --- | --- |
| club | 89, 86 | 92, 87 | 0.58, 0.59 | 0.56, 0.53 | 100, 98% |
| fast-cards | 63, 62 | 87, 86 | 0.36, 0.36 | 0.46, 0.41 | 96, 91% |
| servers-by-night | 60, 57 | **74, 75** | 0.52, 0.45 | 0.62, 0.62 | 95, 96% |
| forum | 59, 58 | 91, 88 | 0.43, 0.37 | 0.63, 0.58 | 99, 98% |
| friends | 87, 82 | 89, 87 | 0.73, 0.68 | 0.71, 0.69 | 99, 99% |
| early-riser | 81, 87 | 87, 91 | 0.52, 0.58 | 0.54, 0.57 | 98, 99% |
| fibre-goes-to-bed | 76, 46 | **63, 66** | 0.46, 0.25 | 0.38, 0.36 | **75, 85%** |
| one-big-card | 69, 83 | 90, 91 | 0.51, 0.65 | 0.65, 0.65 | 99, 99% |
| no-fibre | 78, 68 | 90, 90 | 0.70, 0.49 | 0.74, 0.74 | 99, 99% |
| evening | 79, 79 | **83**, 88 | 0.56, 0.61 | 0.58, 0.64 | 98, 98% |

With a target of 800,000, 50 online and seed 817, lexicon-400m made 7.9 epochs an hour, which is 90% of its compute, with no top-up and 96% of its uploads counted. That was before the later costs.
The mean peer sent about 0.65 GB an hour. Up and down that is 0.95 TB a month, or 1.2 TB at 10 epochs an hour. Its newcomers replayed three updates, and one that downloads the state adds 1.6 GB.

## Wrong guesses

- That the planner's windows were the main loss. They cost a few percent, and top-ups cost a third.
- That a death in a swarm with fibre to spare shows LATE 1501. It needs slow links that have all cut.

## What stands in the way

- **servers-by-night** counts its servers from their start, but they need 60 s for the state and then wait for a seal. That is a fifth of their night. Its steady nights run at about 90%.
- **classroom** reached 72% on seed 41, and was not traced.
- **When the fibre goes to bed** the longest epoch is 115 and 70 s, and was 78 and 150. In the first, five waves of departures fell in one epoch. The last leaders froze after 51 s, the view change took 16 s, those who were left needed 38 s for the target, and 10 s to close.
  They idle for much of that first minute, since the old plan caps their work ahead.
- **Single classes miss 90% of their uploads.** The quickest links cut last, so theirs are the samples left over: down to 47% for the undialable fibre in `fast-cards`.
- **A link that needs most of an epoch for the coarsest format** has under half its share: mobile in `forum` has 0.11 to 0.21, and had 0.31 to 0.49 in the longer epochs before.
- **The simulator's trainers go on while a contribution is encoded,** and the planner takes them to stop. If real ones do, these rates are some 5% too high at 400M.
