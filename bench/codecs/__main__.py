"""Trains the example's GPT with many contributors, whose gradients go through the Rust codecs.

    python -m bench.codecs out/codecs.csv codec=f32,int8,rot2-2 seed=0,1

trains every combination of the given fields of `Trial` that the file lacks, and adds a line for each.
"""

from functools import partial

from .. import trials
from . import exchange
from .trial import Result, Trial, measure

if __name__ == "__main__":
    trials.run_missing(Trial, trials.arguments(__doc__), Result._fields, partial(measure, exchange.build()))
