"""Training a PyTorch model in a run: the backward pass, the checks on the loss, and several ranks as one peer."""
