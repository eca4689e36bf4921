"""The packages that come only with `swarmstep[train]`."""

from importlib.util import find_spec

from ..errors import JobError

FOR_MODELS = ("torch", "transformers", "safetensors", "psutil")


def require(*packages: str) -> None:
    if missing := [name for name in packages if find_spec(name) is None]:
        raise JobError(
            f"this needs {' and '.join(missing)}: install swarmstep with its extra, as in `pip install '.[train]'` in "
            "swarmstep's folder, or `pipx install --force 'FILE.whl[train]'`"
        )
