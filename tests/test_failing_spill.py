"""One machine's spill files give errors, on a disk that takes everything else."""

import errno
import shutil

import pytest

import graphs
from faults import Underway
from harness import grid

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int file, void *into, size_t bytes, off64_t offset) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    if (access(getenv("FAIL_WHILE"), F_OK) || readlink(link, path, sizeof path - 1) < 0
        || !strstr(path, "/machines/m2/") || !strstr(path, "/spill-"))
        return syscall(SYS_pread64, file, into, bytes, offset);
    errno = atoi(getenv("FAIL_WITH"));
    return -1;
}
"""


@pytest.mark.skipif(not shutil.which("cc"), reason="the shim needs a C compiler")
@pytest.mark.parametrize("error", ["EIO", "EUCLEAN", "EBADMSG"])
def test_with_no_spare_the_run_shrinks_onto_the_other_machines(lab, error):
    (lab.folder / "fail.c").write_text(SHIM)
    lab.run("cc", "-shared", "-fPIC", "-o", "fail.so", "fail.c")
    switch = lab.folder / "fails"
    lab.environment |= {
        "LD_PRELOAD": str(lab.folder / "fail.so"),
        "FAIL_WHILE": str(switch),
        "FAIL_WITH": str(getattr(errno, error)),
    }
    tables = grid(3, 1, {"stash": "spill"}, machines=3, replace_after_seconds=2)
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    underway.save_more()
    switch.touch()
    shrunk = underway.wait_for("the shrink", lambda: underway.run.events("replanned"))[0]
    assert "m2" in shrunk["reason"]
    assert underway.run.events("stalled")[0]["cause"] == "disk"
    underway.save_more(10)
    switch.unlink()
    underway.conclude()
