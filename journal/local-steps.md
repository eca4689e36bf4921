# Local steps

At 400M parameters an epoch moves about 130 MB for the mean volunteer, so 1 TB a month allows a step every six minutes. The guide's answer was a batch that many times as large, which wastes the samples.
With local steps each trainer takes many steps of its own, and the swarm averages how far they have moved. [The guide](../docs/local-steps.md) says how they are used.
