"""An exception class for each kind of failure. All derive from `StratumError`."""


class StratumError(Exception):
    """Something failed. The message is the command line's own."""


class BadInputError(StratumError, ValueError):
    """A dataset or job is wrong. The message names the place and the fix."""


class UnsupportedOperationError(BadInputError):
    """A model, loss or optimizer does what Stratum cannot do exactly."""


class PlanRefusedError(StratumError):
    """No plan fits the cluster. The message says what needs how much, and what would fit."""


class DivergedError(StratumError):
    """A loss or gradient was not finite, or rounding was harmful. That epoch was not saved."""


class CorruptError(StratumError):
    """Stored data fails its checksum."""


class StratumWarning(UserWarning):
    """Something that was given is not used, or may not mean what was intended."""


class StopTraining(Exception):
    """Raised by a callback to stop a run cleanly, so that it can be resumed.

    Training does not wait for callbacks, so a few more epochs may be saved by then.
    """
