"""Real PyTorch peers train a model of full size on this machine, and say what it cost them."""
