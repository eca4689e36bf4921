"""The optimizer's checks of a loop with no peer behind them, so that a test can try many loops."""

from swarmstep.gradients import Gradients
from swarmstep.tokens import Tokens
from swarmstep.weighing import Step


class DryOptimizer:
    def __init__(self, model, ranks=1):
        self._ranks = ranks
        parameters = [it for it in model.parameters() if it.requires_grad]
        self._gradients = Gradients(parameters)
        self._tokens = Tokens(model, parameters, self._gradients.were_discarded, "call step(weight=N)")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._tokens.close()
        self._gradients.close()

    def step(self, samples, weight=None, batches=1):
        """Gives the batch's weight."""
        step, found = Step([samples], batches, True, False, 1.0, 1.0, ranks=self._ranks), weight
        self._tokens.refuse_clipping(weight, 1.0)
        if weight is None:
            found = self._tokens.weigh(step, None, self._gradients).weight
        self._tokens.clear()
        self._gradients.clear()
        return samples if found is None else float(found)
