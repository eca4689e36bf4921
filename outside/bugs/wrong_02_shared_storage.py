"""WRONG 2. Weights that are tied by sharing memory (the usual tied autoencoder) are accepted, and trained as two
tensors.

Passes if they are refused, or if the run takes PyTorch's steps and exports the model that was trained.
"""

import warnings

import torch
from rig_users import Run, command, swarmstep, verdict
from safetensors.torch import load_file
from torch import nn

warnings.simplefilter("error", UserWarning)


class Autoencoder(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.encoder, self.decoder = nn.Linear(8, 4, bias=False), nn.Linear(4, 8, bias=False)
        self.decoder.weight = nn.Parameter(self.encoder.weight.t())  # Or: .weight.data = encoder.weight.data.t()

    def forward(self, x):
        return (self.decoder(self.encoder(x)) - x).square().mean()


torch.manual_seed(1)
data = torch.randn(256, 4) @ torch.randn(4, 8) / 2
try:
    run = Run(Autoencoder(), '[optimizer]\nkind = "sgd"\nlr = 0.1\n', rows=len(data))
    model = Autoencoder()
    optimizer = swarmstep.Optimizer(model, **run.settings())
except (swarmstep.SwarmstepError, ValueError, UserWarning) as refusal:
    verdict(True, f"refused: {refusal}")
for rows in optimizer.sampler(data, 16):
    model(data[rows]).backward()
    optimizer.step()
    if optimizer.epoch >= 40:
        break
epochs = [optimizer.rows_of(i for one in seal.contributions for i in one.ids) for seal in optimizer.seals()]
optimizer.close()

plain = Autoencoder()
sgd = torch.optim.SGD(plain.parameters(), lr=0.1)
for rows in filter(None, epochs):
    sgd.zero_grad()
    plain(data[rows]).backward()
    sgd.step()
command("export", run.folder / "model.safetensors", "--dir", run.first, "--offline")
exported = Autoencoder()
exported.load_state_dict(load_file(run.folder / "model.safetensors"))
with torch.no_grad():
    losses = {
        "PyTorch": plain(data).item(),
        "the loop's model": model(data).item(),
        "the export": exported(data).item(),
    }
    gaps = [(one.encoder.weight - model.encoder.weight).abs().max().item() for one in (plain, exported)]
verdict(
    max(gaps) < 1e-4,
    f"losses {losses}; the loop's weights are {gaps[0]:.3f} from PyTorch's, {gaps[1]:.3f} from the export's",
)
