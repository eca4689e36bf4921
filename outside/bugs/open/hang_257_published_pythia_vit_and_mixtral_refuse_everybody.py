"""`init` signs a run on the model.safetensors that `save_pretrained` wrote. The model that `from_pretrained` makes of that very file
is then refused, since transformers renames these architectures' tensors as it loads them. It should join. The control has Llama."""

import rig_python as rig
import swarmstep
import transformers

SIZES = dict(
    hidden_size=16,
    intermediate_size=16,
    num_hidden_layers=1,
    num_attention_heads=2,
    num_key_value_heads=2,
    vocab_size=32,
)
KINDS = (
    ["LlamaForCausalLM"] if rig.CONTROL else ["GPTNeoXForCausalLM", "ViTForImageClassification", "MixtralForCausalLM"]
)


def work(root):
    refused = []
    for name in KINDS:
        kind, folder = getattr(transformers, name), root / name
        kind(kind.config_class(**SIZES)).save_pretrained(folder)
        (folder / "run.toml").write_text('name = "t"\nweights = "model.safetensors"\ntarget_samples = 8\n')
        rig.command("init", folder / "run.toml", "--dir", folder / "run")
        try:
            rig.join(folder, 0, kind.from_pretrained(folder)).close()
        except swarmstep.ModelMismatchError as error:
            print(name, error)
            refused.append(name)
    rig.end(int(bool(refused)), f"refused by a run that began from their own file: {refused}")


rig.guarded(work)
