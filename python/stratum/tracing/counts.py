"""Tells whether anything that changes from call to call, such as a count, decides a result.

The user's code is run in torch as it would be later on, and must give the same results. It takes
each of the job's steps, which shows whatever it keeps. There may be no time for all, and a job may
be lengthened. So the clock, and each count or log that is seen to change, is also moved ahead: to
round numbers, to the numbers that the code names, across the job, and to wherever a comparison with
it would come out otherwise. What the code does with it besides, such as handing it to any kind of
logger, is of no concern.
"""

import contextlib
import functools
import itertools
import operator
import re
import sys
import time
import types
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from numbers import Integral, Real
from typing import Any

import numpy as np
import torch

from stratum._command import warn
from stratum.tracing import outside
from stratum.tracing.guard import Undecided
from stratum.tracing.hush import confined, unheard, with_private_queues
from stratum.tracing.piece import Arrays
from stratum.tracing.state import (
    Bulk,
    Slot,
    Snapshot,
    changes,
    is_source,
    names_in,
    own_functions,
    reachable,
    restore,
    settings,
    snapshot,
    words,
)

# The steps ahead at which a comparison is looked at.
_AHEAD = np.unique(np.concatenate([np.arange(1 << 17), np.geomspace(1, 1e18, 1801).round()]))
# Those that are tried in any case. The code may well make a list that long.
_ROUND = (1, 2, 3, 4, 5, 6, 7, 10, 100, 1000, 10_000, 100_000, 1_000_000)
_LONGEST_LOG = 10_001
_MOST_NAMED, _MOST_COMBINATIONS, _MOST_TRIALS = 24, 48, 400
# A job's first steps are taken however long they take, and so many are spread over the rest.
_FIRST_STEPS, _SPREAD = 300, 40
# Of processor time, so that a busy host comes to the same verdict.
_MOST_SECONDS = 60
# Seconds that lead to each hour of the day, each day of the month, and each month of some years.
_DAYS = (*range(0, 86_400, 3600), *range(0, 32 * 86_400, 86_400), *range(0, 10**8, 2_400_000))
_SECONDS_FOR = {"clock": (), "calendar": _DAYS, "entropy": (0, 255)}
_LOGS = (dict, list, set, deque)
_BATCHES = "num_batches_tracked"
# By these names an optimizer or a scheduler tells how far the job has come.
_PROGRESS = {"last_epoch", "_step_count", "get_last_lr", "param_groups", "state", "state_dict"}
_STEPPERS = (torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler)

# How many steps each place is moved ahead.
Steps = tuple[float, ...]


@dataclass(frozen=True, eq=False)
class _Place:
    """What `holder` has under `key`. Without a `step`, the holder itself grows or counts."""

    holder: Any
    key: Any = None
    step: Any = None

    @property
    def identity(self) -> Any:
        if isinstance(self.holder, Slot):
            return id(self.holder.owner), self.holder.name
        return id(self.holder), self.key, self.step is None

    def get(self) -> Any:
        with contextlib.suppress(IndexError):
            if isinstance(self.holder, dict):
                return dict.get(self.holder, self.key)
            return self.holder.get() if isinstance(self.holder, Slot) else self.holder[self.key]

    def set(self, value: Any) -> None:
        if isinstance(self.holder, Slot):
            self.holder.set(value)
        else:
            self.holder[self.key] = value

    def steps_to(self, number: int) -> int:
        """So many that the next calls meet that number, if it is a count that goes up by one."""
        is_log = isinstance(self.holder, _LOGS) and self.step is None
        now = len(self.holder) if is_log else self.step and self.get()
        is_count = isinstance(now, Integral) and self.step in (None, 1) and now < number
        return max(number - 2 - int(now), 0) if is_count else number


def _is_number(thing: Any) -> bool:
    return isinstance(thing, Real) and not isinstance(thing, bool)


def _plain(number: Any) -> Any:
    return int(number) if isinstance(number, Integral) else float(number)


def _places(earlier: Snapshot) -> Iterator[_Place]:
    """Those that have changed since."""
    for thing, held in earlier:
        entries: Any = ()
        if isinstance(thing, Slot):
            entries = [(None, held)]
        elif isinstance(thing, dict):
            held, entries = held[: len(held) // 2], zip(held, held[len(held) // 2 :], strict=False)
        elif isinstance(thing, list | np.ndarray):
            entries = np.ndenumerate(held) if isinstance(thing, np.ndarray) else enumerate(held)
        if isinstance(thing, _LOGS) and len(thing) > len(held):
            yield _Place(thing)
        if isinstance(thing, list) and set(map(id, thing)) <= set(map(id, held)):
            # It may be a schedule that is gone through, whose entries are no counts.
            continue
        for key, old in entries:
            new = _Place(thing, key).get()
            if type(new) is itertools.count:
                yield _Place(thing, key, 1)
            elif _is_number(old) and _is_number(new) and abs(step := _plain(new) - _plain(old)) > 0:
                # A small step depends on how often the module is evaluated.
                is_small = isinstance(step, int) and abs(step) < 10
                yield _Place(thing, key, step // abs(step) if is_small else step)


class _Count:
    """A number that knows what it would be with each of the places further `ahead`."""

    trial: "_Trial"
    ahead: dict[int, Any]


class _Whole(_Count, int):
    __hash__ = int.__hash__


class _Fraction(_Count, float):
    __hash__ = float.__hash__


def _operation(function: Any, is_reflected: bool = False) -> Any:
    def method(self: Any, *others: Any) -> Any:
        given = (self, *others)[:: -1 if is_reflected else 1]
        if not all(isinstance(it, int | float) for it in given):
            return NotImplemented
        now, each = list(map(_plain, given)), [getattr(it, "ahead", {}) for it in given]
        result = function(*now)
        ahead = {
            place: function(*(it.get(place, float(x)) for it, x in zip(each, now, strict=True)))
            for place in {place for it in each for place in it}
        }
        if isinstance(result, bool):
            frame, plain = sys._getframe(1), [it for it in given if type(it) is int]
            self.trial.compared((frame.f_code, frame.f_lasti, *plain), result, ahead)
            return result
        return self.trial.count(result, ahead) if _is_number(result) else result

    return method


for _name in ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow"):
    setattr(_Count, f"__{_name}__", _operation(getattr(operator, _name)))
    setattr(_Count, f"__r{_name}__", _operation(getattr(operator, _name), is_reflected=True))
for _name in ("neg", "abs", "eq", "ne", "lt", "le", "gt", "ge"):
    setattr(_Count, f"__{_name}__", _operation(getattr(operator, _name)))
setattr(_Count, "__bool__", _operation(lambda it: it != 0))  # noqa: B010


class _Trial:
    """One run of the user's code, with the `places` so many `steps` ahead."""

    def __init__(self, places: Sequence[_Place], steps: Steps) -> None:
        self.places, self.steps = places, steps
        # The comparisons so far, and for each place, the steps with which they come out alike.
        self.path: tuple[Any, ...] = ()
        self.alike: dict[int, Any] = {}
        # Other paths, each with steps that should lead to it.
        self.turns: list[tuple[tuple[Any, ...], Steps]] = []
        # See `outside.moved`.
        self.read: set[str] = set()

    def count(self, number: Any, ahead: dict[int, Any]) -> Any:
        count = _Whole(number) if isinstance(number, int) else _Fraction(number)
        count.trial, count.ahead = self, ahead
        return count

    def compared(self, site: Any, outcome: bool, ahead: dict[int, Any]) -> None:
        for place, outcomes in ahead.items():
            differs, alike = outcomes != outcome, self.alike.get(place, True)
            if differs.any():
                first = _AHEAD[np.argmax(differs & alike if (differs & alike).any() else differs)]
                steps = (*self.steps[:place], first, *self.steps[place + 1 :])
                self.turns.append(((*self.path, (site, not outcome)), steps))
            self.alike[place] = alike & ~differs
        self.path += ((site, outcome),)

    def _moved(self, at: int, number: Any) -> Any:
        number, step = _plain(number), self.places[at].step
        return self.count(number + step * int(self.steps[at]), {at: number + step * _AHEAD})

    def _counting(self, at: int, first: int, step: int = 1) -> Iterator[Any]:
        return (self._moved(at, it) for it in itertools.count(first, step))

    def _clock(self, at: int, now: Any, second: int) -> Any:
        """A step on it is a second."""
        return self.count(now + second * int(self.steps[at]), {at: now + second * _AHEAD})

    @contextlib.contextmanager
    def moved(self, start: Snapshot, sources: list[Any]) -> Iterator[None]:
        """Whatever this leaves moved, `restore` puts back."""
        with contextlib.ExitStack() as stack:
            for at, place in enumerate(self.places):
                if place.holder is time:
                    clock = functools.partial(self._clock, at)
                    moved = outside.moved(start, sources, int(self.steps[at]), clock)
                    self.read = stack.enter_context(moved)
                elif isinstance(place.holder, torch.Tensor):
                    stack.callback(place.holder.copy_, place.holder.clone())
                    place.holder.add_(int(self.steps[at]))
                elif place.step is None:
                    _lengthen(place.holder, int(min(self.steps[at], _LONGEST_LOG)))
                elif type(now := place.get()) is itertools.count:
                    place.set(self._counting(at, *map(int, re.findall(r"-?\d+", repr(now))[:2])))
                elif _is_number(now):
                    place.set(self._moved(at, now))
            yield


def _lengthen(log: Any, more: int) -> None:
    if isinstance(log, dict):
        log.update(dict.fromkeys(range(-more, 0), next(reversed(log.values()), 0)))
    elif isinstance(log, set):
        log.update(range(-more, 0))
    elif log:
        log.extend([log[-1]] * more)


def _named(root: Any) -> list[int]:
    """The whole numbers in the user's code and data, of which tables and sets may be made."""

    def within(thing: Any) -> Iterator[Any]:
        if isinstance(thing, types.CodeType | tuple | frozenset):
            for it in thing.co_consts if isinstance(thing, types.CodeType) else thing:
                yield from within(it)
        yield thing

    found = [it for function in own_functions(root) for it in within(function.__code__)]
    for _, thing in reachable(root):
        if isinstance(thing, dict | set | frozenset):
            found += itertools.islice(thing, _MOST_NAMED)
    numbers = (it for it in found if type(it) is int and _ROUND[-1] >= it > 10)
    return list(dict.fromkeys(numbers))[:_MOST_NAMED]


class _Search:
    """Starts from the state after a first call, which `root` is put back into for each trial."""

    def __init__(self, root: Any, results: Callable[[], Arrays], steps: int) -> None:
        self.steps = steps
        self.root, self.results, self.wanted = root, results, results()
        self.start, self.bulk, self.named = snapshot(root), Bulk(root), _named(root)
        self.sources = outside.named_in(root)
        # Whether something changes that cannot be moved ahead, and why not all steps were checked.
        self.has_other_state, self.doubt = False, ""
        # Whether that is a number.
        self.is_stuck = False
        batches = (it for path, it in reachable(root) if path.endswith(_BATCHES))
        self.places = [_Place(it) for it in (time, *batches) if it is time or torch.is_tensor(it)]

    def is_right(self) -> bool:
        found = self.results()
        return bool(found) and all(
            np.array_equal(found[name], it)
            or (found[name].shape == it.shape and np.allclose(found[name], it, 1e-6, 0, True))
            for name, it in self.wanted.items()
        )

    def has_more_places(self) -> bool:
        known = {it.identity for it in self.places}
        more = {it.identity: it for it in _places(self.start) if it.identity not in known}
        self.places += more.values()
        return bool(more)

    def passes(self, trial: _Trial, times: int = 2) -> bool:
        """A trial in which the code fails has no result that could differ."""
        restore(self.start)
        with contextlib.suppress(Exception, SystemExit), trial.moved(self.start, self.sources):
            return all(self.is_right() for _ in range(times))
        return True

    def passes_each_step(self, step: Callable[[], None], has_files: bool) -> bool:
        """A count forgets its future in `int`, in numpy, and on the right of a plain float."""
        restore(self.start)
        is_stepped = bool(_progress_in(self.root))
        cannot_move = self.bulk.put_back() or self.has_other_state or is_stepped or has_files
        counts = (it.holder for it in self.places if it.holder is not time)
        is_counting = _names_batches(self.root) or not all(map(torch.is_tensor, counts))
        steps = max(self.steps, 2 * _FIRST_STEPS) if cannot_move else self.steps * is_counting
        deadline = time.thread_time() + _MOST_SECONDS
        for taken in range(steps):
            if taken >= _FIRST_STEPS and time.thread_time() > deadline:
                if taken < self.steps:
                    self.doubt = f"there was time for only {taken:,} of the job's steps"
                break
            try:
                if not self.is_right():
                    return False
                if is_stepped:
                    step()
            except (Exception, SystemExit) as error:
                if taken < self.steps and not self.doubt:
                    self.doubt = f"a step that was made up failed with {error!r}"
        return True

    def moves_all_that_changes(self) -> bool:
        """Dice and iterators cannot be moved. Anything else follows what can, or is stuck."""
        things, before, said = dict(reachable(self.root)), settings(self.root), words(self.root)
        for _ in range(2):
            if not self.is_right():
                return False
            self.has_other_state |= bool(changes(said, words(self.root)))
        self.has_more_places()
        changed = changes(before, usual := settings(self.root))
        counters = {id(it.get()) for it in self.places if it.step is not None}
        restore(self.start)
        lost = changes(before, settings(self.root))
        if any(
            id(things[it]) not in counters for it in changed if it in lost or is_source(things[it])
        ):
            return False
        passes = self.passes(_Trial(self.places, (7,) * len(self.places)))
        after = settings(self.root)
        stuck = (it for it in changed if after.get(it) == usual[it])
        self.is_stuck = not all(isinstance(things[it], bool) for it in stuck)
        self.has_other_state |= self.is_stuck
        return passes

    def finds_no_difference(self) -> bool:
        """Begins anew whenever a trial makes something else change, such as a count of epochs."""
        while True:
            waiting = deque([(0.0,) * len(self.places)])
            for number in (*_ROUND, *self.named):
                restore(self.start)
                waiting.append(tuple(it.steps_to(number) for it in self.places))
            if self.steps > _FIRST_STEPS:
                spread = np.linspace(0, 2 * self.steps, _SPREAD).round()
                waiting += ((it,) * len(self.places) for it in spread)
            tried, outcomes, paths, read = set[Steps](), set[Any](), set[Any](), set[str]()
            while waiting:
                if (steps := waiting.popleft()) in tried:
                    continue
                tried.add(steps)
                if len(tried) > _MOST_TRIALS + len(_DAYS) * len(read) or not self.passes(
                    trial := _Trial(self.places, steps)
                ):
                    return False
                if self.has_more_places():
                    break
                if len(self.places) == 1 and not (read or trial.read):
                    # Nothing can be moved but the system, and that is not asked.
                    return True
                for kind in sorted(trial.read - read):
                    waiting += ((it, *steps[1:]) for it in _SECONDS_FOR[kind])
                read |= trial.read
                for path, steps in trial.turns:
                    is_new_path = path not in paths and len(paths) < _MOST_COMBINATIONS
                    if is_new_path or path[-1] not in outcomes:
                        paths.add(path)
                        outcomes.add(path[-1])
                        waiting.appendleft(steps)
            else:
                return True


def _progress_in(root: Any) -> str:
    """An optimizer or a scheduler that the user's code holds, if it may ask how far that is."""
    asks = any(_PROGRESS.intersection(names_in(it.__code__)[1]) for it in own_functions(root))
    return next((path for path, it in reachable(root) if asks and isinstance(it, _STEPPERS)), "")


def _names_batches(root: Any) -> bool:
    return any(_BATCHES in names_in(it.__code__)[1] for it in own_functions(root))


def unseen_in(root: Any) -> str:
    """What the user's code names that changes without a trace seeing it, if anything."""
    if _names_batches(root):
        return _BATCHES
    sources = (f"{it.__name__}()" for it in outside.named_in(root))
    return "` or `".join(filter(None, [*sources, _progress_in(root)]))


def decide_a_result(
    root: Any, lent: contextlib.AbstractContextManager[tuple[Any, Any]], steps: int, is_seen: bool
) -> bool | None:
    """`lent` is `guard.in_torch` for the code of `root`, and the job has so many `steps`.

    There is no answer if the code fails, cannot be kept quiet, or keeps a number that is stuck,
    which might decide a result once the job is lengthened. If a change `is_seen`, that settles it.
    """
    passes = None
    with contextlib.suppress(Exception, Undecided), lent as (results, step), unheard(root) as files:
        results()
        search = _Search(root, results, steps)
        if not search.wanted:
            return None
        with confined(), with_private_queues(root):
            passes = (
                search.moves_all_that_changes()
                and not (search.is_stuck and is_seen)
                and search.finds_no_difference()
                and search.passes_each_step(step, bool(files))
            )
    if passes and search.doubt:
        warn(
            "the module or the loss keeps something from call to call, and will train as in its "
            f"first calls. No result was seen to depend on that, but {search.doubt}"
        )
    return None if passes is None or (passes and search.is_stuck) else not passes
