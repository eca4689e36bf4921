"""Runs whose charter says what to train, so that a volunteer only types `swarmstep train INVITATION`."""
