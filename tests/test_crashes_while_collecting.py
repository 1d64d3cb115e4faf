"""`stratum train` is killed amid the files that it replaces and removes to let its machines go."""

import itertools
import os
import signal

import pytest

import graphs
from harness import grid
from sites import MANUAL
from test_other_machines import LOCAL, start_agents

# With 1, every step is tried, which takes minutes.
STRIDE = int(os.environ.get("STRATUM_CRASH_STRIDE", 13))

KILLED_AT_A_STEP = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
static int steps, fatal;
__attribute__((constructor)) static void arm(void) {
    fatal = atoi(getenv("CRASH"));
    unsetenv("LD_PRELOAD");
}
static void step(int counts) {
    if (counts && __atomic_add_fetch(&steps, 1, __ATOMIC_SEQ_CST) == fatal) raise(SIGKILL);
}
#define AROUND(counts, name, ...) \\
    int (*real)() = dlsym(RTLD_NEXT, name); \\
    step(counts); \\
    int outcome = real(__VA_ARGS__); \\
    step(counts); \\
    return outcome;
int rename(const char *from, const char *to) {
    AROUND(strstr(to, "/kept/") || strstr(to, "dismissed.json"), "rename", from, to)
}
int unlink(const char *path) {
    AROUND(strstr(path, "/kept/") || strstr(path, "roster.json"), "unlink", path)
}
"""


@pytest.mark.parametrize("leaves_them", [False, True])
def test_a_crash_while_machines_are_collected_loses_no_epoch(lab, leaves_them):
    (source := lab.fresh("shim", ".c")).write_text(KILLED_AT_A_STEP)
    lab.run("cc", "-shared", "-fPIC", "-o", shim := source.with_suffix(".so"), source)
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1))
    for turn in itertools.count(1):
        epochs, crash = 4 * turn, {"LD_PRELOAD": str(shim), "CRASH": str(turn * STRIDE)}
        job.update(cluster=MANUAL, training={"epochs": epochs})
        train = lab.start("train", job, env=None if leaves_them else crash)
        options = [] if leaves_them else ["--exit-when-done"]
        agents = start_agents(lab, job, train.join_address(), "ab", *options)
        train.finish(code=0 if leaves_them else None)
        if leaves_them:
            # The machines must have more than the folder when the run turns to another launcher.
            train = lab.start(
                "train", job.update(training={"epochs": epochs + 2}), env=crash | {"CRASH": "1"}
            )
            train.finish(code=-signal.SIGKILL)
            epochs += 2
            train = lab.start("train", job.update(cluster=LOCAL), env=crash)
            train.finish(code=None)
        assert train.returncode in (0, -signal.SIGKILL), train.log.read_text()
        assert f"wrote epoch {epochs} " in lab.stratum("export", job.run, lab.fresh("out")).stderr
        if train.returncode != 0:
            lab.train(job)
        for agent in [] if leaves_them else agents:
            agent.finish()
        lab.close()
        for epoch in (0, epochs):
            assert len(list(job.run.folder.glob(f"kept/**/epochs/{epoch:06}/manifest"))) == 2
        if train.returncode == 0:
            break
    assert turn > 1 and job.run.history() == lab.reference(job).history()
