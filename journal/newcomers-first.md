# Newcomers first

A newcomer to a large run with Muon claims a share of each busy donor's uplink, which grows as it falls behind the minute. Its download goes on through a seal.
