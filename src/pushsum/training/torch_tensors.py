"""Reads, writes and digests single PyTorch tensors.

CPU tensors are accessed through NumPy. A PyTorch kernel would start the OpenMP thread pool, after which a forked
child deadlocks in its first parallel kernel.
"""

from collections.abc import Iterator

import numpy as np
import torch
import xxhash
from torch.utils.dlpack import from_dlpack

from pushsum.base.arrays import Array
from pushsum.tensors.schema import resolve_dtype
from pushsum.training.adapters import clip_values, sample_values, widen_values

_NUMPY_FLOAT_DTYPES = (torch.float16, torch.bfloat16, torch.float32, torch.float64)


def has_values(tensor: torch.Tensor) -> bool:
    return not isinstance(tensor, torch.nn.UninitializedParameter | torch.nn.UninitializedBuffer) and not tensor.is_meta


def is_dense(tensor: torch.Tensor) -> bool:
    """Return whether `tensor` is an ordinary strided array in memory."""
    is_strided = has_values(tensor) and tensor.layout == torch.strided
    return is_strided and not (tensor.is_nested or tensor.is_quantized or _is_wrapper_subclass(tensor))


def describe_unsupported(tensor: torch.Tensor) -> str | None:
    """Return why `read_values` and `write_values` cannot access `tensor`, or None if they can."""
    if not has_values(tensor):
        return "it has no values, so load them or run the first forward pass before the join"
    if _is_wrapper_subclass(tensor):
        return f"it is a {type(tensor).__name__}, and sharded tensors and other wrapper subclasses are unsupported"
    if tensor.dtype not in _NUMPY_FLOAT_DTYPES and not _is_float8(tensor):
        return f"it has the unsupported dtype {tensor.dtype}"
    if not is_dense(tensor):
        return f"it has the unsupported layout {'nested' if tensor.is_nested else tensor.layout}"
    if tensor.numel() and any(size > 1 and not tensor.stride(axis) for axis, size in enumerate(tensor.shape)):
        return "it is an expanded view, whose elements share memory"
    return None


def read_values(tensor: torch.Tensor) -> Array:
    """Return the values as float32 or float64. The result may alias `tensor`."""
    return widen_values(_view_as_array(tensor.detach().float() if _is_float8(tensor) else tensor))


def read_sample(tensor: torch.Tensor, indexes: Array) -> Array:
    """Return the values at the flat `indexes`, modulo the size of `tensor`."""
    if (tensor.is_cpu and not _is_float8(tensor)) or not tensor.numel():
        return sample_values(_view_as_array(tensor), indexes)
    return read_values(tensor.detach().reshape(-1)[torch.from_numpy(indexes % tensor.numel())])


def write_values(tensor: torch.Tensor, values: Array) -> None:
    """Overwrite `tensor` in place, with `values` clipped to the finite range of its dtype."""
    with torch.inference_mode(tensor.is_inference()):
        if tensor.is_cpu and not _is_float8(tensor):
            array = _view_as_array(tensor)
            array[...] = clip_values(values, array.dtype)
            # Autograd then refuses a backward pass whose forward pass used the old values.
            torch.autograd.graph.increment_version(tensor)
        else:
            limit = min(torch.finfo(tensor.dtype).max, float(np.finfo(values.dtype).max))
            tensor.detach().copy_(torch.from_numpy(np.asarray(np.clip(values, -limit, limit))))


def compute_digest(value: object) -> str:
    """Return a digest of the shapes and values in a tensor or a tuple of tensors.

    It does not depend on the device or the strides, nor on the floating-point dtype that holds equal values.
    """
    digest = xxhash.xxh3_64()
    for tensor in _list_dense_parts(value):
        if tensor.dtype in _NUMPY_FLOAT_DTYPES:
            with np.errstate(over="ignore"):
                array = np.ascontiguousarray(_view_as_array(tensor), np.float32)
        else:
            array = _view_as_array(tensor.detach().resolve_conj().contiguous().reshape(-1).view(torch.uint8))
        digest.update(str(tuple(tensor.shape)).encode())
        digest.update(array.reshape(-1).data)
    return digest.hexdigest()


def _list_dense_parts(value: object) -> Iterator[torch.Tensor]:
    if isinstance(value, tuple | list):
        for item in value:
            yield from _list_dense_parts(item)
    elif not isinstance(value, torch.Tensor) or not has_values(value):
        return
    elif is_dense(value):
        yield value
    elif _is_wrapper_subclass(value):
        attributes = value.__tensor_flatten__()[0] if hasattr(value, "__tensor_flatten__") else sorted(vars(value))
        yield from _list_dense_parts([getattr(value, attribute) for attribute in attributes])
    elif value.is_quantized:
        yield value.dequantize()
    elif value.is_nested:
        yield from value.unbind()
    elif value.is_mkldnn:
        yield value.to_dense()
    else:
        coordinates = value.detach().to_sparse().coalesce()
        yield from (coordinates.indices(), coordinates.values())


def _view_as_array(tensor: torch.Tensor) -> Array:
    # `Tensor.numpy()` would permanently mark the user's storage as not resizable; a DLPack alias takes that mark.
    tensor = from_dlpack(tensor.detach().cpu().resolve_neg())
    if tensor.dtype == torch.bfloat16:
        return tensor.view(torch.int16).numpy().view(resolve_dtype("bfloat16"))
    return tensor.numpy()


def _is_float8(tensor: torch.Tensor) -> bool:
    return str(tensor.dtype).startswith("torch.float8")


def _is_wrapper_subclass(tensor: torch.Tensor) -> bool:
    return type(tensor).__torch_dispatch__ is not torch.Tensor.__torch_dispatch__
