"""The README.md of a published model. It has no path and no address, and names stay text."""

import re
import string
from typing import Any


def text(facts: dict[str, Any], kind: str, parameters: int, folder: str) -> str:
    credits, unsaved = facts["credits"], "" if facts["is_saved"] else " The swarm had not confirmed it as saved."
    lines = [
        "---\nlibrary_name: transformers\npipeline_tag: text-generation\ntags:\n- swarmstep\n---\n",
        f"# {_plain(facts['name'])}\n",
        f"A `{kind}` language model of {parameters:,} parameters, trained by volunteers on their own machines, with "
        "swarmstep.\n",
        "```python\nfrom transformers import pipeline\n",
        f'print(pipeline("text-generation", model={folder!r})("Once upon a time"))\n```\n',
        "<!-- Say here what it was trained on and what it is for, and put its `license` in the header. -->\n",
        "## Training\n",
        f"These are the weights of epoch {facts['epoch']:,}. An epoch is one step of the shared model.{unsaved}\n",
        f"- Run: `{facts['run']}`\n- Seal: `{facts['seal']}`\n",
    ]
    return "\n".join(lines + (_credits(credits) if credits else []))


def _credits(credits: dict[str, Any]) -> list[str]:
    unit, each = ("tokens", credits["tokens_per_row"]) if credits["tokens_per_row"] else ("samples", 1)
    total = each * sum(it["samples"] for it in credits["volunteers"])
    tokens = f" At {each:,} tokens a sample, that is {total:,} tokens." if credits["tokens_per_row"] else ""
    partial = " The seals that these credits are from do not reach these weights." if "is_partial" in credits else ""
    # A name has no backtick or bar. Outside code, one with _, @ or www. would become emphasis or a link.
    rows = (f"| `{it['name']}` | {each * it['samples']:,} | {it['share']} |\n" for it in credits["volunteers"])
    table = f"| volunteer | {unit} | share |\n| --- | ---: | ---: |\n{''.join(rows)}"
    return ["## Who trained it\n", f"{credits['summary']}{tokens}{partial}\n", table]


def _plain(words: str) -> str:
    """As Markdown that shows these words on one line, and does nothing else."""
    return re.sub(f"(?<![^\\W_])-|(?!-)[{re.escape(string.punctuation)}]", r"\\\g<0>", " ".join(words.split()))
