"""The PyTorch model on this machine: which of its tensors are the run's, and their way to and from the state."""
