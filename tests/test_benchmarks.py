"""The benchmark for separate machines can read this build's records, and ends when a job fails."""

import sys
from pathlib import Path

from harness import Lab

SCRIPT = Path(__file__).parents[1] / "benchmarks/capped_links.py"


def benchmark(lab: Lab, *options: str, code: int = 0) -> str:
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=6000")
    small = ["--machines=3", "--layers=6", "--width=32", "--bare-seconds=0.2"]
    command = [sys.executable, SCRIPT, dataset, *small, f"--rival=old={lab.binary}", *options]
    done = lab.run(*command, code=code, env={"TMPDIR": str(lab.folder)})
    return done.stdout + done.stderr


def test_builds_are_compared_in_turns_on_paused_machines(isolated: Lab) -> None:
    staged = f"--rival=staged={isolated.binary},plan.stages=2,cluster.nodes=6"
    output = benchmark(isolated, staged, "--pauses=drawn", "--survey", "--set=plan.replan=false")
    assert "|1-old|3 x 1|3 of 3|" in output and "|1-staged|3 x 2|3 of 3|" in output
    assert output.count("\n|forward ") == 3 and output.count("\n|epoch|") == 2
    assert output.count("\nexchange: ") == 2
    assert "\n|without the slowest quarter|3|" in output
    assert "times as fast as old" in output and "have the same bits in every epoch" in output


def test_a_job_that_fails_ends_the_benchmark_with_its_error(isolated: Lab) -> None:
    output = benchmark(isolated, "--set=cluster.memory=10MB", "--turns=2", code=1)
    assert "1-old has failed" in output and "would fit" in output
    assert "2-old" not in output
