# Overlapping the round at 400M

## The problem

After [the last shortening](short-rounds.md) an epoch of lexicon-400m took 19 s, where compute allows 15.2 s. Cable's upload took 12.4 s of that, and its uplink was idle for the rest.
[The protocol](../docs/protocol.md#long-uploads) says what the round does now. With 800 online the median epoch fell to 16.4 s, on one seed.
