"""What is no plain count may not decide a result either: words, bulk, files, and the system."""

import collections
import contextlib
import dataclasses
import datetime
import enum
import json
import os
import queue
import sqlite3
import tempfile
import threading
import time
import timeit
import types
import uuid
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import date
from functools import partial

import numpy as np
import pytest
import torch
from torch.nn import functional as F
from torch_geometric.data import Data

import stratum
from oracle.plain import around
from oracle.test_late_steps import CALLS, counting

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

QUEUED = CALLS | {"ignore_state": ["calls", "waiting"]}

Letter = enum.Enum("Letter", [f"l{it}" for it in range(2000)])


def new_state(folder):
    (file := folder / "count").write_text("0")
    return types.SimpleNamespace(
        **{"file": file, "notes": {"text": ""}, "letter": Letter(1), "raw": bytearray(9999)},
        **{"array": np.zeros(50_000), "list": [0] * 50_000, "start": datetime.datetime.now()},
        now=datetime.datetime.now,
        foreign=[Data(count=0), collections.UserDict(count=0)],
        **{"objects": np.zeros(3, object), "bag": types.SimpleNamespace()},
        timer=timeit.default_timer(),
    )


def in_a_string(s):
    s.notes["text"] += "."
    return len(s.notes["text"]) == 9 * 23


def in_an_enum(s):
    s.letter = Letter(s.letter.value + 1)
    return s.letter.name == "l207"


def in_an_array(s):
    s.array[7] += 1
    return s.array[7] > 200


def in_an_array_of_objects(s):
    s.objects[1] += 1
    return s.objects[1] > 200


def in_attributes(s):
    setattr(s.bag, f"a{len(vars(s.bag))}", None)
    return hasattr(s.bag, "a200")


def in_a_list(s):
    s.list[7] += 1
    return s.list[7] > 200


def in_bytes(s):
    s.raw[s.raw.index(0)] = 1
    return s.raw[200]


def in_other_packages_objects(s):
    s.foreign[0].count += 1
    s.foreign[1]["count"] += 1
    return min(it["count"] for it in s.foreign) > 200


def in_a_file(s):
    s.file.write_text(str(count := int(s.file.read_text()) + 1))
    return count > 200


def by_a_late_import(s):
    from datetime import datetime

    return datetime.now().year > s.start.year + 1


SOURCES = {
    **{it.__name__: it for it in (in_a_string, in_an_enum, in_an_array, in_a_list, in_bytes)},
    **{it.__name__: it for it in (in_other_packages_objects, in_a_file, by_a_late_import)},
    **{it.__name__: it for it in (in_an_array_of_objects, in_attributes)},
    "time gone": lambda s: datetime.datetime.now() - s.start > datetime.timedelta(hours=5),
    "the day": lambda s: (date.today() - s.start.date()).days == 3,
    "a method": lambda s: s.now().year > s.start.year + 1,
    "the hour": lambda s: time.localtime().tm_hour == (s.start.hour + 9) % 24,
    "the hour in words": lambda s: int(time.strftime("%H")) == (s.start.hour + 9) % 24,
    "another name": lambda s: timeit.default_timer() - s.timer > 3600,
    "processor time": lambda s: time.process_time() > 1e7,
    "large bytes": lambda s: int.from_bytes(os.urandom(5)) > 2**40 - 9,
    "a name": lambda s: uuid.uuid4().hex.startswith("00000000"),
}


@pytest.mark.parametrize("name", SOURCES)
def test_one_that_decides_a_result_is_refused(bench, tmp_path, name):
    state, source = new_state(tmp_path), SOURCES[name]
    bench.assert_refused("trace is made once", around(lambda m, h, g: -h if source(state) else h))
    assert not (state.array.any() or any(state.list) or any(state.raw) or state.notes["text"])
    assert not any(it["count"] for it in state.foreign)


@pytest.mark.parametrize("source", [in_a_string, in_an_array, in_a_file])
def test_also_in_a_loss(bench, tmp_path, source):
    state = new_state(tmp_path)
    bench.assert_refused(
        "trace is made once",
        around(lambda m, h, g: h),
        loss=lambda z, y: F.cross_entropy(-z if source(state) else z, y),
    )


def test_none_is_refused_that_is_only_noted_and_is_listed(bench, tmp_path):
    state, sources = new_state(tmp_path), list(SOURCES.values())
    sources.remove(in_an_enum)

    def noting(m, h, g):
        assert isinstance(state.start, datetime.datetime)
        print([source(state) for source in sources])
        return h

    clocks = ["now", "today", "localtime", "strftime", "perf_counter", "process_time"]
    names = ["state", "urandom", "uuid4", *clocks]
    bench.assert_trains_as_in_torch(around(noting), ignore_state=names)
    assert int(state.file.read_text()) < 100
    assert type(datetime.datetime) is type and date is datetime.date


def test_a_date_that_is_read_only_now_and_then_is_refused(bench):
    def in_four_days(m, h, n):
        return -h if n % 50 == 49 and (date.today() - today).days == 4 else h

    today = date.today()
    bench.assert_refused("trace is made once", counting(in_four_days))


def test_one_that_is_only_named_is_not_refused(bench):
    norm = partial(torch.nn.BatchNorm1d, 8)
    bench.run(around(lambda m, h, g: m.norm(h) if m is not None else date.today(), norm=norm))


def test_a_sum_that_is_only_kept_is_not_refused_for_a_date_beside_it(bench):
    def summing(m, h, g):
        m.total = m.total + g.x.mean()
        return h if m is not None else date.today()

    bench.assert_trains_as_in_torch(around(summing, total=partial(torch.zeros, ())))


def test_no_made_up_step_goes_into_a_queue(bench):
    waiting = queue.Queue()
    bench.run(counting(lambda m, h, n: waiting.put_nowait(n)), **QUEUED)
    assert 0 < max(waiting.queue) < 20


def test_nor_if_the_code_names_a_result(bench):
    waiting, last = queue.Queue(), types.SimpleNamespace(result=None)
    bench.run(counting(lambda m, h, n: waiting.put_nowait(n) or last.result), **QUEUED)
    assert 0 < max(waiting.queue) < 20


def test_nor_if_it_names_a_way_to_poll_too(bench):
    waiting, last = queue.Queue(), types.SimpleNamespace(result=None, done=None)
    bench.run(counting(lambda m, h, n: waiting.put_nowait(n) or last.result or last.done), **QUEUED)
    assert 0 < max(waiting.queue) < 20


def test_a_full_queue_that_nobody_reads_holds_up_no_trace(bench):
    full, is_open = queue.Queue(4), threading.Event()

    def telling(m, h, n):
        with contextlib.suppress(queue.Full):
            full.put_nowait(n)
        if n % 50 == 49:
            is_open.wait(0.001)

    bench.job(counting(telling), epochs=60, ignore_state=["calls", "full"]).save(next(bench.places))


@pytest.mark.parametrize("way", ["polling", "a simple queue"])
def test_nor_does_a_wait_that_cannot_be_seen(bench, way):
    asked, answered = queue.Queue(), queue.SimpleQueue()

    def answer():
        for future in iter(asked.get, None):
            future.set_result(0)
            answered.put(0)

    def polling(m, h, n):
        if n % 50 == 49:
            asked.put(future := Future())
            while not future.done():
                time.sleep(0.01)
            future.result()

    def getting(m, h, n):
        if n % 50 == 49:
            asked.put(future := Future())
            answered.get()
            future.result()

    (reader := threading.Thread(target=answer, daemon=True)).start()
    habit = polling if way == "polling" else getting
    bench.job(counting(habit), **CALLS).save(next(bench.places))
    asked.put(None)
    reader.join()


@pytest.mark.parametrize("way", ["a future", "a queue", "joining"])
def test_nor_does_code_that_waits_for_the_queues_reader(bench, way):
    asked, answered = queue.Queue(), queue.Queue()

    def answer():
        for future in iter(asked.get, None):
            future.set_result(0)
            if way == "a queue":
                answered.put(0)
            asked.task_done()

    def asking(m, h, n):
        if n % 50 == 49:
            asked.put(future := Future())
            {"a queue": answered.get, "joining": asked.join}.get(way, int)()
            future.result()

    (reader := threading.Thread(target=answer, daemon=True)).start()
    bench.job(counting(asking), **CALLS).save(next(bench.places))
    asked.put(None)
    reader.join()


def test_a_thread_that_a_trace_starts_is_free(bench):
    is_over, threads, done = threading.Event(), queue.SimpleQueue(), queue.SimpleQueue()

    def tell():
        is_over.wait()
        done.put(sqlite3.connect(":memory:").close())

    def starting(m, h, n):
        if n == 1 and threads.empty():
            threads.put(thread := threading.Thread(target=tell, daemon=True))
            thread.start()

    bench.run(counting(starting), ignore_state=["calls", "threads", "start"])
    is_over.set()
    threads.get_nowait().join()
    assert not done.empty()


def test_a_large_log_keeps_no_made_up_step(bench):
    history = np.zeros(100_000)
    bench.run(counting(lambda m, h, n: history.put(n, 1)), ignore_state=["calls", "history"])
    assert not history.any()


@pytest.mark.parametrize("is_deciding", [True, False])
def test_a_loss_may_not_ask_the_scheduler_for_the_epoch(bench, is_deciding):
    def loss(z, y):
        is_late = job.scheduler.last_epoch >= 50 and scheduler.get_last_lr()[0] < 0.1
        return F.cross_entropy(z, y, label_smoothing=0.1 * (is_late and is_deciding))

    job = bench.job(around(lambda m, h, g: h), loss=loss, epochs=60)
    scheduler = torch.optim.lr_scheduler.StepLR(job.optimizer, 20)
    job = stratum.Job(**vars(job) | {"scheduler": scheduler})
    if is_deciding:
        with pytest.raises(stratum.UnsupportedOperationError, match="trace is made once"):
            job.save(next(bench.places))
    else:
        dataclasses.replace(job, ignore_state=["scheduler"]).save(next(bench.places))
    assert (scheduler.last_epoch, job.optimizer.param_groups[0]["lr"]) == (0, 0.1)


def test_a_step_that_fails_hides_no_later_one(bench, tmp_path):
    def saving(m, h, n):
        if n == 20:
            torch.save(h, tmp_path / "rows")
            print(os.path.getsize(tmp_path / "rows"))
        return -h if int(n / 7) == 9 * is_deciding else h

    is_deciding = True
    bench.assert_refused("trace is made once", counting(saving), epochs=100)
    is_deciding = -1
    bench.run(counting(saving), **CALLS)
    assert not (tmp_path / "rows").exists()


def test_a_file_that_is_kept_up_to_date_is_left_as_it_was(bench, tmp_path):
    (log := tmp_path / "log.json").write_text("[]")

    def noting(m, h, n):
        if n % 50 == 49:
            log.write_text(json.dumps([*json.loads(log.read_text()), n]))

    bench.job(counting(noting), **CALLS).save(next(bench.places))
    assert log.read_text() == "[]"


def test_no_made_up_step_is_saved_in_the_background_or_in_a_database(bench, tmp_path):
    (folder := tmp_path / "own").mkdir()
    (best := folder / "best").write_text("real")
    database = sqlite3.connect(":memory:")
    database.execute("create table steps (n)")

    def saving(m, h, n):
        if n % 100 == 99:
            threading.Thread(target=torch.save, args=(h.detach(), best)).start()
            pool.submit(lambda: best.write_text("made up")).result()
            os.close(os.open(best, os.O_WRONLY | os.O_TRUNC))
            tempfile.NamedTemporaryFile(dir=folder, delete=False).close()  # noqa: SIM115
            database.execute("insert into steps values (?)", [n])

    with ThreadPoolExecutor(1) as pool:
        bench.run(counting(saving), **CALLS)
    assert best.read_bytes() == b"real" and list(folder.iterdir()) == [best]
    assert not database.execute("select * from steps").fetchall()


def test_a_queue_that_decides_a_result_is_refused(bench):
    waiting = queue.Queue()
    make = around(lambda m, h, g: waiting.put(0) or (h if waiting.qsize() < 200 else -h))
    bench.assert_refused("trace is made once", make)


def test_so_are_a_few_steps_in_a_long_job(bench):
    make = counting(lambda m, h, n: -h if int(n / 7) == len("." * 7) * 17 else h)
    bench.assert_refused("trace is made once", make, epochs=30_000)
