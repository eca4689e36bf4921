"""Rank 0 alone looks at one training batch, to log it. Lightning by default, or --trainer, or --accelerate.
--control: no look. --stock: the same look with the framework's own class and no swarm."""

from rig_connectors import *
from torch.utils.data import DataLoader

STOCK = "--stock" in sys.argv


def look(loader):
    import faulthandler

    faulthandler.dump_traceback_later(30)
    if os.environ["RANK"] == "0":
        tell(began=True)
        if not CONTROL:
            print("a batch:", next(iter(loader))["input_ids"].shape)


def loop():
    ours = {} if STOCK else joining()
    if "--trainer" in sys.argv:
        import transformers
        from swarmstep.frameworks.transformers import Trainer

        class Look(transformers.TrainerCallback):
            def on_train_begin(self, *_, train_dataloader, **__):
                look(train_dataloader)

        (transformers.Trainer if STOCK else Trainer)(
            llama(), arguments(max_steps=30, logging_steps=10), train_dataset=DATA, callbacks=[Look()], **ours
        ).train()
    elif "--accelerate" in sys.argv:
        import accelerate
        from swarmstep.frameworks.accelerate import Accelerator

        a, model = (accelerate.Accelerator if STOCK else Accelerator)(cpu=True, **ours), llama()
        model, opt, loader = a.prepare(model, torch.optim.AdamW(model.parameters()), DataLoader(DATA, batch_size=8))
        look(loader)
        a.wait_for_everyone()
        for b in loader:
            a.backward(model(**b).loss)
            opt.step()
            opt.zero_grad()
    else:
        import lightning
        from swarmstep.frameworks.lightning import Trainer

        class Module(lightning.LightningModule):
            def __init__(self):
                super().__init__()
                self.model = llama()

            def training_step(self, batch, _):
                return self.model(**batch).loss

            def configure_optimizers(self):
                return torch.optim.AdamW(self.parameters())

            def on_train_start(self):
                look(self.trainer.train_dataloader)

        (lightning.Trainer if STOCK else Trainer)(**QUIET, strategy="ddp", devices=2, max_steps=30, **ours).fit(
            Module(), DataLoader(DATA, batch_size=2)
        )


def play():
    with Run(llama()) as run:
        ada = run.start(loop, ranks=2)
        for _ in range(300):
            if ada.told() or ada.wait(1) is not None:
                break
        if (code := ada.wait(45)) and "waits for it in a collective call" in ada.log():
            return False, "refused: " + ada.error()
        if not ada.told() or code:
            raise SetUp(ada.log()[-2000:])
        print(
            [
                it.split("/")[-1]
                for it in ada.log().splitlines()
                if it.startswith("  File") and any(x in it for x in ("meetings", "c10d", "training_epoch_loop"))
            ]
        )
        return (
            code is None,
            f"the job {'still hangs after 45 s' if code is None else 'ended'}, with {len(run.seals())} epochs closed",
        )


main(play)
