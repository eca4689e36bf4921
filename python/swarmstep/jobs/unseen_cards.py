"""Says why PyTorch sees no graphics card on a machine that has one."""

import os
import shutil
import sys
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import torch

OTHER_BUILD = "swarmstep's docs/platforms.md says how to install the PyTorch for each kind of card"
_HIDE_CARDS = ("CUDA_VISIBLE_DEVICES", "HIP_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES")
_PCI_DEVICES, _PCI_DISPLAY = Path("/sys/bus/pci/devices"), "0x03"
_WINDOWS_DISPLAYS = r"SYSTEM\CurrentControlSet\Control\Class\{4d36e968-e325-11ce-bfc1-08002be10318}"


class _Maker(NamedTuple):
    name: str
    build: str
    """The attribute of `torch.version` that a build for its cards has."""
    programs: tuple[str, ...]
    """Its driver comes with one of these."""
    pci_vendor: str | None


_MAKERS = (
    _Maker("NVIDIA", "cuda", ("nvidia-smi",), "10de"),
    _Maker("AMD", "hip", ("amd-smi", "rocm-smi"), "1002"),
    # Most of Intel's processors have graphics, which cannot train.
    _Maker("Intel", "xpu", ("xpu-smi",), None),
)


def explanation() -> str | None:
    """`None` if there seems to be no card, or its owner has hidden it."""
    if any(name in os.environ for name in _HIDE_CARDS):
        return None
    vendors, built_for = _vendors(), next((it for it in _MAKERS if getattr(torch.version, it.build, None)), None)
    for maker in _MAKERS:
        if not (has_driver := any(map(shutil.which, maker.programs))) and maker.pci_vendor not in vendors:
            continue
        if maker == built_for:
            reason = f"does not find it. {'Update' if has_driver else 'Install'} {maker.name}'s driver"
        else:
            reason = "is built for " + (f"{built_for.name}'s cards" if built_for else "the processor only")
        found = f"this machine seems to have a graphics card from {maker.name}"
        return f"{found}, but PyTorch {torch.__version__} {reason}. {OTHER_BUILD}"
    return None


def _vendors() -> set[str]:
    """Those of the machine's display adapters, whatever drivers they have."""
    found = set()
    if sys.platform == "win32":
        import winreg

        with suppress(OSError), winreg.OpenKey(winreg.HKEY_LOCAL_MACHINE, _WINDOWS_DISPLAYS) as displays:
            for at in range(winreg.QueryInfoKey(displays)[0]):
                with suppress(OSError), winreg.OpenKey(displays, winreg.EnumKey(displays, at)) as display:
                    found.add(winreg.QueryValueEx(display, "MatchingDeviceId")[0].lower().partition("ven_")[2][:4])
    for device in _PCI_DEVICES.glob("*"):
        with suppress(OSError):
            if (device / "class").read_text().startswith(_PCI_DISPLAY):
                found.add((device / "vendor").read_text().strip().removeprefix("0x"))
    return found
