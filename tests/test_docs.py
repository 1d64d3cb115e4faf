"""The examples in the documentation run, each page from top to bottom."""

import json
import os
import re
import sys
import tomllib
from pathlib import Path
from statistics import mean

import pytest

import graphs
from harness import PACKAGE_PATH

ROOT = Path(__file__).parents[1]
EXAMPLE = re.compile(r"^```python\n(.*?)^```", re.MULTILINE | re.DOTALL)
ALL_PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))]
STUDY = ROOT / "docs/study.md"
PAGES = [page for page in ALL_PAGES if EXAMPLE.search(page.read_text()) and page != STUDY]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_the_examples_run(lab, page):
    script = lab.folder / "examples.py"
    script.write_text("\n".join(EXAMPLE.findall(page.read_text())))
    lab.spawn(sys.executable, script, env=PACKAGE_PATH).finish()


def test_the_study_runs_and_its_partners_are_new_and_of_the_right_complex(lab):
    """Its shell's commands make the dataset that its Python reads."""
    text = STUDY.read_text()
    commands = re.findall(r"^```sh\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    path = os.pathsep.join(
        [str(lab.binary.parent), str(Path(sys.executable).parent), os.environ["PATH"]]
    )
    script = "\n".join(["set -e", *commands])
    said = lab.spawn("bash", "-c", script, env={"PATH": path, "CLONE": str(ROOT)}).finish()
    assert (
        said.count("keep their order") == 4
        and "890 vertices stay, 30 are new, 10 have gone" in said
    )
    lab.spawn(sys.executable, "-c", "\n".join(EXAMPLE.findall(text)), env=PACKAGE_PATH).finish()

    listed = [it.split("\t")[:2] for it in (lab.folder / "partners.tsv").read_text().splitlines()]
    known = (lab.folder / "week2/interactions.csv").read_text().split()
    assert len(listed) == 9200 and not {*known} & {
        ",".join(it[::way]) for it in listed for way in (1, -1)
    }
    assert sum(int(a[1:]) % 30 == int(b[1:]) % 30 for a, b in listed) > 0.8 * len(listed)


def test_the_reference_page_has_every_key_at_its_default(lab):
    text = re.search("```toml\n(.*?)```", (ROOT / "docs/reference.md").read_text(), re.DOTALL)[1]
    shown, job = tomllib.loads(text), lab.job(lab.dataset(graphs.messy()))
    job.tables = {"dataset": job.tables["dataset"], "run": "run", "model": {}}
    filled = json.loads((lab.reference(job.update()).folder / "job.json").read_text())
    for table in ("model", "optimizer", "training"):
        for key, default in filled[table].items():
            assert f"{key} = " in text
            assert default is None or shown[table][key] == default, key


@pytest.mark.parametrize(
    "table, page", [("cluster", "reference.md"), ("plan", "changing-plans.md")]
)
def test_every_key_of_the_placement_is_documented(lab, table, page):
    """The keys are taken from the error for an unknown one."""
    job = lab.job(lab.dataset(graphs.messy()), **{table: {"no_such_key": 1}})
    error = lab.stratum("plan", job, code=2).stderr
    keys = re.search("the keys here are (.*)", error)[1].split(", ")
    text = (ROOT / "docs" / page).read_text()
    assert [key for key in keys if not re.search(f"`{key}`|{key} = ", text)] == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the probe cannot tell how crowded the hosts are"
)
def test_the_times_measured_on_real_machines_were_predicted_within_15_percent():
    runs = json.loads((ROOT / "benchmarks/scaling.json").read_text())
    assert max(abs(run["predicted_seconds"] / mean(run["seconds"]) - 1) for run in runs) <= 0.15


@pytest.mark.parametrize(("column", "precision"), [(2, "float32"), (3, "int8")])
def test_halvards_page_has_the_figures_of_his_plan(lab, column: int, precision: str) -> None:
    job = lab.fresh("job.toml")
    text = (ROOT / "examples/halvard/job.toml").read_text()
    job.write_text(f"{text}\n[training]\nprecision = '{precision}'\n")
    plan = json.loads(lab.stratum("plan", job, "--vertices=400e6", "--edges=12e9", "--json").stdout)
    table = (ROOT / "docs/halvard.md").read_text().partition("| at 25 Gbit/s |")[2]
    assert [row.split("|")[column].strip(" *") for row in table.splitlines()[2:5]] == [
        f"{plan['epoch_seconds'] / 60:.1f} min",
        f"{plan['peak_node_bytes'] / 1e9:.0f} GB",
        f"{plan['expected_bytes'] / 1e12:.0f} TB; {plan['usual_bytes'] / 1e12:.0f} TB",
    ]
