"""Compiles and loads the C++ and CUDA files beside this one."""

import ctypes
import functools
import subprocess
import tempfile
from pathlib import Path

COMPILERS = {
    ".cpp": "g++ -O2 -std=gnu++20 -march=native -fno-math-errno -fno-strict-aliasing -fno-gnu-unique -Wno-psabi -fPIC",
    ".cu": "nvcc -O3 -std=c++17 -arch=native -Xcompiler -fPIC",
}


@functools.cache
def load(name: str, **constants: int) -> ctypes.CDLL:
    source = Path(__file__).with_name(name)
    command = COMPILERS[source.suffix].split() + [f"-D{key.upper()}={value}" for key, value in constants.items()]
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([*command, "-shared", str(source), "-o", f"{folder}/kernel.so"], check=True)
        return ctypes.CDLL(f"{folder}/kernel.so")
