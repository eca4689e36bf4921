"""Under a framework, a hook may read a batch's gradient. One that edits it is refused, whichever hook it is."""

import lightning
import pytest
import swarmstep
import torch
import transformers
from test_frameworks import begin
from test_users_parts import programs  # noqa: F401
from torch import nn
from torch.utils.data import DataLoader

POINTS = torch.randn(256, 4, generator=torch.Generator().manual_seed(0))
EDITED = "has changed the gradient of"

pytestmark = pytest.mark.filterwarnings("ignore:.*clip")


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.net, self.unused = nn.Linear(4, 2), nn.Parameter(torch.ones(2))

    def training_step(self, batch):
        return (self.net(batch) - 1).square().mean()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def fit(office, programs, hook, work, **settings):  # noqa: F811
    def in_step(module, _epoch, _index, optimizer, closure):
        optimizer.step(closure=lambda: (closure(), work(module))[0])

    method = in_step if hook == "optimizer_step" else lambda module, *_, **__: work(module)
    office.init(module := type("Hooked", (Module,), {hook: method})(), rows=len(POINTS))
    programs.lightning(max_steps=4, **settings).fit(module, DataLoader(POINTS, 4))


@pytest.mark.parametrize(
    ("hook", "edit"),
    [
        ("optimizer_step", lambda it: it.net.bias.grad[:1].zero_()),
        ("on_before_backward", lambda it: it.unused.square().sum().backward()),
        ("on_after_backward", lambda it: it.net.bias.square().sum().backward()),
        ("on_after_backward", lambda it: it.global_step == 2 and it.net.weight.grad.data.neg_()),
        ("on_before_optimizer_step", lambda it: setattr(it.net.bias, "grad", None)),
        ("configure_gradient_clipping", lambda it: nn.utils.clip_grad_norm_(it.parameters(), 1e-3)),
    ],
)
def test_an_edit_under_lightning_is_refused(office, programs, hook, edit):  # noqa: F811
    with pytest.raises(swarmstep.LossError, match=EDITED):
        fit(office, programs, hook, edit)


def test_a_hook_that_only_reads_finds_the_batchs_gradient(office, programs):  # noqa: F811
    def read(module):
        norms.append(float(nn.utils.clip_grad_norm_(module.parameters(), torch.inf)))
        assert lightning.pytorch.utilities.grad_norm(module, 2)["grad_2.0_norm_total"] == pytest.approx(norms[-1])

    norms = []
    fit(office, programs, "on_after_backward", read, accumulate_grad_batches=2)
    assert len(norms) == 8 and min(norms) > 0


@pytest.mark.parametrize("hook", ["on_substep_end", "on_pre_optimizer_step"])
def test_a_trainers_callback_may_read_and_not_edit(office, programs, hook):  # noqa: F811
    def work(_self, _arguments, state, _control, model, **_):
        gradient = next(model.parameters()).grad
        norms.append(float(gradient.norm()))
        gradient.mul_(0.5 if state.global_step == 2 else 1.0)

    begin(office)
    norms, callback = [], type("Hooked", (transformers.TrainerCallback,), {hook: work})()
    settings = {"gradient_accumulation_steps": 2, "max_grad_norm": 1e-3}
    with pytest.raises(swarmstep.LossError, match=EDITED):
        programs.trainer(settings=settings, callbacks=[callback]).train()
    assert len(norms) == 3 and min(norms) > 0
