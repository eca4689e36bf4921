"""Compiles and loads the C++ files beside this one."""

import ctypes
import functools
import subprocess
import tempfile
from pathlib import Path

COMPILER = "g++ -O2 -std=gnu++20 -march=native -fno-math-errno -fno-strict-aliasing -fno-gnu-unique -Wno-psabi -fPIC"


@functools.cache
def load(name: str, **constants: int) -> ctypes.CDLL:
    command = COMPILER.split() + [f"-D{key.upper()}={value}" for key, value in constants.items()]
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([*command, "-shared", Path(__file__).with_name(name), "-o", f"{folder}/kernel.so"], check=True)
        return ctypes.CDLL(f"{folder}/kernel.so")
