"""A lock that is never let go, or a file that hangs, holds up nothing that can do without it."""

import fcntl
import signal

import pytest

import graphs
from faults import Underway, await_status, status
from harness import grid
from test_hung_files import hang_reads

FAILING_LEDGERS = r"""
#include <errno.h>
#include <linux/fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, int mode) {
    if (strstr(path, "/ledger")) return errno = EIO, -1;
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


def under_way(lab) -> Underway:
    tables = grid(2, 1, replace_after_seconds=600)
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    underway.save_more()
    return underway


def test_the_log_goes_on_beside_a_holder_of_its_lock_that_is_frozen(lab):
    underway = under_way(lab)
    with (underway.run.folder / "events.jsonl").open() as log:
        fcntl.flock(log, fcntl.LOCK_EX)
        underway.save_more(20)
        underway.conclude()


@pytest.mark.parametrize("fault", ["hang", "fail", "silent"])
def test_stores_that_cannot_be_read_do_not_take_the_answer_back_to_the_log(lab, fault):
    underway = under_way(lab)
    underway.train.send_signal(signal.SIGSTOP)
    run = underway.run
    await_status(lab, given := run.latest_epoch() + 20, run)
    if fault == "silent":
        underway.send(underway.pids("agent"), signal.SIGSTOP)
    if fault == "fail":
        (lab.folder / "fail.c").write_text(FAILING_LEDGERS)
        lab.run("cc", "-shared", "-fPIC", "-o", "fail.so", "fail.c")
        lab.environment |= {"LD_PRELOAD": str(lab.folder / "fail.so")}
    else:
        hang_reads(lab, "/machines/").touch()
    if fault == "silent":
        assert "is not known" in lab.stratum("status", run, code=1).stderr
    else:
        assert status(lab, run)["epoch"] >= given


def test_a_job_file_that_hangs_holds_no_check_up(lab):
    run = lab.train(job := lab.job(lab.dataset(graphs.messy()), **grid(2, 1)))
    hang_reads(lab, str(job.path)).touch()
    assert lab.start("verify", run, "--recompute", 6).wait(60) == 0
