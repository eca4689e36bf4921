"""The guide's way of loading a job's export keeps all that the run has learned."""

import re
from pathlib import Path

import safetensors.torch
import torch
from transformers import AutoModelForCausalLM, LlamaConfig, LlamaForCausalLM

GUIDE = Path(__file__).resolve().parents[2] / "docs/publishing.md"


def test_an_export_is_not_rounded_to_the_type_in_which_its_model_was_published(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    config = LlamaConfig(vocab_size=16, hidden_size=8, intermediate_size=8, num_hidden_layers=1, num_attention_heads=2)
    published = LlamaForCausalLM(config).bfloat16()
    published.save_pretrained("published")
    trained = {name: tensor.float() + 1e-5 for name, tensor in published.state_dict().items()}
    safetensors.torch.save_file(trained, "model.safetensors")
    blocks = re.findall(r"(?s)```python\n(.*?)```", GUIDE.read_text(encoding="utf-8"))
    (lines,) = (block for block in blocks if "load_state_dict" in block)
    names = {"AutoModelForCausalLM": AutoModelForCausalLM, "safetensors": safetensors, "torch": torch}
    exec(lines.replace("distilbert/distilgpt2", "published"), names)
    torch.testing.assert_close(names["model"].state_dict(), trained, rtol=0, atol=0, check_dtype=False)
