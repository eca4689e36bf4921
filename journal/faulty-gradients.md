# Leaving out a faulty machine's gradients

## The problem

One peer of six handed in finite noise, and the run learned nothing, with no warning. With gradients 1,000 times too large, SGD took the loss from 3 to
17,528, and that model was saved. `gradient_limit` is far above both, since it must fit every model.

A fix must not stall or bias an honest run: one with a single trainer, with tiny batches, or in which all gradients jump at once.

## Options

| option | verdict |
| --- | --- |
| Clip each contribution to the median's norm | It biases honest runs, and still adds the noise. Not built |
| Compare with this epoch's other contributions | With batches of a few samples, one hard example among easy ones is thousands of times the median. It would always be left out, and never learned. Not built |
| Compare with the run's past norms, kept by the hosts | Hosts change in every round, and early norms are large, so a fault late in a run would pass. Not built |
| **Compare with the median of each trainer's own recent largest norm** | Built |

Each peer reports the norm of each contribution, and the largest of those that cover its last 256 samples. So with tiny batches the hard examples are in everybody's
figure, and with large ones the figure is that of the last two epochs. A contribution ten times the median is left out whole.

- **Sizes differ.** A sum grows with its weight where samples agree, and with the square root where they are noise. An outlier must be over by both measures.
- **No stall.** The median counts the peer itself, so half of the trainers always pass. A trainer whose batch is overdue by 10 s gives no figure, so nobody is held to a peer that will not make up the target.
- **A tie** went to the smaller norm at first. A checker then gave one of two trainers gradients 1,000 times too small, and the sound one was left out. The last epoch's median breaks ties now.
- **Honest data can differ** by more than ten times, where volunteers bring their own. `outlier_factor` is for that.
- **No verdict is final.** When all gradients jump, the first to arrive are outliers until half have reported.
- **Zeros say nothing.** A contribution of zeros is no reference, or a sparse loss would have every real gradient left out.
- **A group with few trainers** goes by the median of the groups' medians, which the swarm's host passes down.
- **The forecast** does not count on a peer whose last contribution is an outlier, so the others need no top-up.

## Results

Six real peers fit 1,024 weights from a squared error of 0.5. With one giving gradients 1,000 times too large, the saved model's error was 0.0013 after
ten epochs. With one giving noise, it was under 0.05 after sixty. One run each. `crates/protocol/tests/hostile/outliers.rs` has 2 to 70 peers, and the honest cases.

The factor of ten and the 256 samples are judgements. They were not tuned, and no real model's norms were measured for them.

Examples that are rarer than one in 256 were still taken for faults: see [WRONG 122](bugs/wrong-122-rare-class-left-out.md).

## Running statistics

One peer of six with sound gradients and garbage in `running_mean` counted in all 30 epochs, and took the exported model's loss to 104,000. It now counts in none, and the loss is 0.6, as with no fault.

For each changed buffer a batch takes the ratio of its own values' size to the state's. The largest ratio times the smallest multiplies the contribution's norm. With sound peers both are near 1.

| option | verdict |
| --- | --- |
| A second norm, and an outlier by either | Each of two trainers could be out by one of them, and the run would stall. Not built |
| The largest value in any buffer | A layer with a large variance hides garbage in the others. Not built |
| The largest ratio, and that of the largest values | Failed the test in which the state has some garbage already: the faulty peer's values then hardly grow |
| **The largest ratio and the smallest** | Built. In such a state the sound peers' values shrink |

## What is left

- A peer measures and reports its own norm, so this stops faults and not lies.
- Noise within ten times the others' norm counts. So does a faulty peer while it trains alone, or while it and its like are most of the trainers.
- Gradients that are zero or too small [count for a while](bugs/wrong-450-faults-that-look-sound.md). If one of two trainers has given those from the run's first epoch, the sound one is left out.
- The simulator's gradients have no norms, so the fuzzer does not play this rule.
