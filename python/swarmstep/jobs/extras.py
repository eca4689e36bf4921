"""The packages that come only with `swarmstep[train]`."""

from importlib import import_module
from importlib.util import find_spec
from typing import Any

from ..errors import JobError

FOR_MODELS = ("torch", "transformers", "safetensors", "psutil", "httpx2")


def require(*packages: str) -> None:
    if missing := [name for name in packages if find_spec(name) is None]:
        raise JobError(
            f"this needs {' and '.join(missing)}: install swarmstep with its extra, as in `pip install '.[train]'` in "
            "swarmstep's folder, or "
            '`uv tool install --torch-backend auto "FILE.whl[train]"`'
        )


def pyarrow() -> Any:
    require("pyarrow")
    import_module("pyarrow.parquet")
    return import_module("pyarrow")
