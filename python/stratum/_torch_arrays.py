"""Reads arrays from one of torch's files without trusting it.

torch's safe loading calls whatever it is allowed to, with arguments of the file's choosing, and
`numpy.ndarray` can be made to take any bytes for pointers. So the file gets stand-ins for numpy's
classes, which only ever make arrays of numbers or text.
"""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from stratum.errors import BadInputError


class _Dtype:
    def __init__(self, code: str, *_: object) -> None:
        self.plain = np.dtype(str(code))
        if self.plain.kind not in "biufU":
            raise ValueError(f"an array has the dtype {code!r}")

    def __setstate__(self, state: tuple[Any, ...]) -> None:
        self.plain = self.plain.newbyteorder(state[1])


class _Array:
    values: NDArray[Any]

    def __init__(self, *_: object) -> None:
        pass

    def __setstate__(self, state: tuple[Any, ...]) -> None:
        shape, dtype, is_fortran, data = state[-4:]
        values = np.frombuffer(data, dtype.plain)
        self.values = values.reshape(shape, order="F" if is_fortran else "C")


def load(path: Path, part: str | None = None) -> dict[str, NDArray[Any]]:
    """The arrays, tensors and lists in a saved dictionary, or in the one that it has as `part`."""
    import torch
    from torch import serialization

    if torch.__version__ < "2.6":
        raise BadInputError(f"torch before 2.6 lets a file such as {path} run code: upgrade torch")
    makers = ("ndarray", "core.multiarray._reconstruct", "_core.multiarray._reconstruct")
    # Whatever else the process has allowed would be open to the file too.
    others = serialization.get_safe_globals()
    serialization.clear_safe_globals()
    try:
        serialization.add_safe_globals([(_Array, f"numpy.{it}") for it in makers])
        serialization.add_safe_globals([(_Dtype, "numpy.dtype")])
        saved = torch.load(path, map_location="cpu", weights_only=True)
        return {
            name: it.values if isinstance(it, _Array) else np.asarray(it)
            for name, it in (saved[part] if part else saved).items()
        }
    except Exception as error:
        raise BadInputError(
            f"{path} is damaged, or holds more than arrays of numbers and text: download it again"
        ) from error
    finally:
        serialization.clear_safe_globals()
        serialization.add_safe_globals(others)
