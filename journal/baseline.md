# The baseline

The first whole version, which later ones are measured against, is commit **fb9ded4**.

    cargo build --release --bin swarmstep
    target/release/swarmstep lab run scenarios/village.toml --out out/village

200 processes, 50 MB each, home links, churn, staleness 0. The target was 40 epochs an hour with no violation, and a
median peer under 340 MB.

| run | 1 | 2 | 3 |
| --- | --- | --- | --- |
| **epochs an hour** | **86.6** | **91.4** | **95.4** |
| violations | 0 | 0 | 0 |
| median epoch, longest (s) | 40.6, 45.2 | 37.8, 47.0 | 37.9, 38.5 |
| first epoch (s) | 55.8 | 54.3 | 50.5 |
| median peer's memory, largest (MB) | 229, 646 | 224, 720 | 222, 660 |
| median peer's CPU an epoch (s) | 0.79 | 0.71 | 0.72 |
| gradients sent a peer and epoch | 1.82 | 1.89 | 2.05 |
| share of time in sync | 0.998 | 0.998 | 0.998 |
| held-out loss, first to last | 3.18 to 1.68 | 3.18 to 1.68 | 3.18 to 1.69 |
| share of time with all 32 cores busy | 0.25 | 0.07 | 0.06 |

The machine was compiling and testing meanwhile. In run 1 the lab said that the machine, and not the links, had set the
pace. Each run has only seven epochs, so one slow epoch moves the rate by 3%; none reaches the first checkpoint.

The fluid model gives 59 for two whole rounds, which we did not build. Nesting the second round inside the first looked no harder to build,
since both rounds are then the same thing, so the baseline has it already. Staleness 1 works too, but was not the default
until the two had been [compared by time to a given loss](staleness.md).

## What is visibly left on the table

- DSL peers contribute nothing: their upload takes longer than an epoch. Cable peers' samples are used for about a third.
- Undialable fibre serves only the dialable members of its own group.
- Every seal goes whole to every peer through two hosts. With 1,000 peers on thin links that is seconds an epoch.
- The largest peer, a fibre owner, can pass 700 MB.
