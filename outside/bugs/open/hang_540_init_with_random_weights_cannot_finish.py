"""`init` of a job with `config` is killed, and run again as the guide says. That is refused. --control has `model`."""

from rig_volunteer import *


def play(rig):
    rig.shard(2000)
    import transformers

    transformers.GPT2LMHeadModel(transformers.GPT2Config(**TINY)).save_pretrained(rig.dir / "own")
    job = 'model = "own"\nshards = "shards"\n' if CONTROL else None
    rig.init(job=job), shutil.rmtree(rig.dir / "run")
    words = "init", "run.toml", "--dir", "run", "--peer", rig.address
    first = rig.start("init", *words)
    need(wait_for((rig.dir / "run/first-peer.unfinished/invitation").exists, 90, 0.0005), first.said())
    first.stop(signal.SIGKILL)
    need(not (rig.dir / "run/first-peer").exists(), "it finished first")
    again = rig.run(*words, check=False)
    return again.returncode, f"run again, it exits with {again.returncode}: {again.stderr.splitlines()[-1]}"


main(play)
