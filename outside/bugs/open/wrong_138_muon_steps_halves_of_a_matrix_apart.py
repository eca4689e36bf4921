"""Twenty-four 100 x 100 matrices get the very same gradient under Muon (f32, staleness 0), so they should take the same step:
the gradient, orthogonalised. Those in which a shard ends are cut in two, each part is orthogonalised by itself, and
their step is another. With --control the matrices are 128 x 128, and no shard ends inside one. --side N sets the size."""

from rig_step import *

SIDE = int(sys.argv[sys.argv.index("--side") + 1]) if "--side" in sys.argv else 128 if CONTROL else 100
COUNT, RATE = 24, 0.02


def gradient(side):
    """As in a real gradient, a few directions are far stronger than the rest."""
    left, right = np.linalg.qr(np.random.default_rng(0).standard_normal((2, side, side)))[0]
    return (left / np.arange(1, side + 1) @ right).astype(np.float32)


def first_step(x):
    x = x / np.linalg.norm(x)
    for _ in range(5):
        square = x @ x.T
        x = 3.4445 * x + (-4.775 * square + 2.0315 * square @ square) @ x
    even = x / np.linalg.norm(x, axis=1, keepdims=True)
    return RATE * even * np.linalg.norm(x) / np.linalg.norm(even)


def train(name, invitation, settings, side):
    import swarmstep

    with swarmstep.Peer(invitation, keep_parameters=True, **settings) as peer:
        while peer.epoch < 1:
            peer.step(np.tile(gradient(side).ravel(), COUNT), peer.draw(16))
        note_seals(peer, name)


def main():
    with Run() as run:
        recipe = 'target_samples = 16\nrows = 10000\nstaleness = 0\ncodec = "f32"\n[optimizer]\nkind = "muon"\n[schedule]\nwarmup_epochs = 0\n'
        run.init(recipe, {f"layers.{at:02}.weight": np.zeros((SIDE, SIDE), np.float32) for at in range(COUNT)})
        run.join("first")
        run.train("ada", __file__, side=SIDE)
        run.wait(lambda: run.last("ada", "steps") >= 1, 60, "the run did not begin")
        seal = next(it for it in run.lines("ada", "seals") if it["steps"] == 1)
        steps, due = -run.parameters(seal["state"]).reshape(COUNT, SIDE, SIDE), first_step(gradient(SIDE).astype(float))
        errors = [np.linalg.norm(it - due) / np.linalg.norm(due) for it in steps]
        wrong = [
            f"layers.{at:02} is {errors[at]:.0%} off, with {np.linalg.norm(steps[at], 2) / np.linalg.norm(due, 2):.2f} times the spectral norm"
            for at in np.argsort(errors)[::-1]
            if errors[at] > 0.01
        ]
        return (
            bool(wrong),
            f"{len(wrong)} of {COUNT} matrices do not take Muon's step (the least error is {min(errors):.0e}): {'; '.join(wrong[:3])}",
        )


train(**json.loads(sys.argv[2])) if "--trainer" in sys.argv else finish(main)
