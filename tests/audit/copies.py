"""Reads saved epochs straight from the machines' disks, without Stratum's help."""

from pathlib import Path

from .machines import Machine
from .testbed import Testbed


def shards(machine: Machine) -> list[Path]:
    return machine.disk.files("*.safetensors")


def inspect(bed: Testbed) -> None:
    pass
