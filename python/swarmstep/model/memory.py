"""Where a model's tensors lie in memory: which overlap, and which cannot be written where they are."""

from collections.abc import Iterable, Iterator

import numpy as np
import torch


def make_writable(tensors: Iterable[torch.Tensor]) -> None:
    """Moves tensors off memory that may not be PyTorch's own, and keeps views of one storage together.

    That may be a mapped file, as after `from_pretrained`. It can be unaligned or read-only, or a write can change the
    user's checkpoint. Memory that is shared between processes stays, since they may rely on it.
    """
    moved: dict[tuple[int, int], tuple[torch.UntypedStorage, torch.UntypedStorage]] = {}
    for tensor in tensors:
        if tensor.layout != torch.strided or tensor.device.type != "cpu" or not tensor.numel():
            continue
        old = tensor.untyped_storage()
        if old.resizable() or (old.is_shared() and old.filename is None and _is_shared_memory(old)):
            continue
        key = old.data_ptr(), old.nbytes()
        if key not in moved:
            # The old one is kept, so that no other storage gets its address meanwhile.
            moved[key] = old, old.clone()  # type: ignore[no-untyped-call, unused-ignore]
        tensor.data = tensor.new_empty(0).set_(moved[key][1], tensor.storage_offset(), tensor.shape, tensor.stride())


def _is_shared_memory(storage: torch.UntypedStorage) -> bool:
    """Whether it is from `share_memory_`. A file that is mapped in private calls itself shared too."""
    try:
        return bool(storage._get_shared_fd() >= 0)  # type: ignore[attr-defined]
    except RuntimeError:
        return False


def shared_memory(tensors: dict[str, torch.Tensor]) -> Iterator[str]:
    """The distinct tensors that a step of one would change too. A run would step and store each by itself."""
    advice = "(to tie two, use the one Parameter in both places)"
    dense = {name: it for name, it in tensors.items() if it.layout == torch.strided and it.numel() and not it.is_meta}
    ranges = {name: _addresses(tensor) for name, tensor in dense.items()}
    names = list(dense)
    for at, name in enumerate(names):
        tensor, ours = dense[name], ranges[name]
        if tensor.requires_grad and not tensor.is_contiguous() and _bytes_covered([tensor]) < tensor.nbytes:
            yield f"{name} shares memory with itself (clone it)"
        for earlier in names[:at]:
            theirs, pair = ranges[earlier], [tensor, dense[earlier]]
            may_overlap = ours.start < theirs.stop and theirs.start < ours.stop and tensor.device == pair[1].device
            # Columns of one matrix lie among each other, and do not overlap.
            is_trained = may_overlap and any(it.requires_grad for it in pair)
            if is_trained and _bytes_covered(pair) < sum(_bytes_covered([it]) for it in pair):
                yield f"{name} shares memory with {earlier} {advice}"


def _addresses(tensor: torch.Tensor) -> range:
    """From its first byte to its last."""
    last = sum((size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride(), strict=True))
    return range(tensor.data_ptr(), tensor.data_ptr() + (last + 1) * tensor.element_size())


def _bytes_covered(tensors: list[torch.Tensor]) -> int:
    start, stop = min(it.data_ptr() for it in tensors), max(_addresses(it).stop for it in tensors)
    covered = np.zeros(stop - start, np.bool_)
    for tensor in tensors:
        width = tensor.element_size()
        shape, strides = (*tensor.shape, width), (*(width * stride for stride in tensor.stride()), 1)
        np.lib.stride_tricks.as_strided(covered[tensor.data_ptr() - start :], shape, strides)[...] = True
    return int(np.count_nonzero(covered))


def storage_of(tensor: torch.Tensor | None) -> int:
    """The address of its memory, or 0 if it has no plain one."""
    is_plain = type(tensor) in (torch.Tensor, torch.nn.Parameter)
    return tensor.untyped_storage().data_ptr() if tensor is not None and is_plain and is_dense(tensor) else 0


def is_dense(tensor: torch.Tensor) -> bool:
    return tensor.layout == torch.strided and not tensor.is_quantized and not tensor.is_nested
