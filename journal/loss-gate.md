# The gate on the loss

Smaller codes close epochs faster and learn less in each. [bench/gate](../bench/gate/README.md) measures how much less. The rule:
at equal epochs, the held-out loss is within 1% of AdamW's with `rot2-4`, tuned as hard.

At width 64, with 160 contributors and 3,000 epochs of 19,000 tokens, Muon at the owners with one bit up was 1.1% worse
(2.870 against 2.837). The runs with 720 contributors have not ended.
