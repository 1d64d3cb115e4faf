"""The Python examples in the documentation run, each page as one script from top to bottom."""

import os
import re
import sys
from pathlib import Path

import pytest

import stratum

ROOT = Path(__file__).parents[1]
EXAMPLE = re.compile(r"^```python\n(.*?)^```", re.MULTILINE | re.DOTALL)
PAGES = [page for page in sorted(ROOT.glob("docs/*.md")) if EXAMPLE.search(page.read_text())]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_the_examples_run(lab, page):
    script = lab.folder / "examples.py"
    script.write_text("\n".join(EXAMPLE.findall(page.read_text())))
    package = os.fspath(Path(stratum.__file__).parents[1])
    lab.spawn(sys.executable, script, env={"PYTHONPATH": package}).finish()
