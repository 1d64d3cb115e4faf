"""Flips single bits in a live node's memory and spill file, and counts what comes of it."""

from .experiment import Experiment, report
from .targets import TARGETS

__all__ = ["TARGETS", "Experiment", "report"]
