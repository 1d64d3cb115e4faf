"""Each test gets a closed network of its own: schedulers want fixed ports, and probe for routes."""

import tempfile
from pathlib import Path

import pytest

import graphs
from harness import grid
from schedulers.ray_site import WORKERS, RaySite


@pytest.fixture
def short_folder(isolated):
    """For a scheduler's Unix sockets, whose paths may have only 107 bytes."""
    with tempfile.TemporaryDirectory() as folder:
        yield Path(folder)
        isolated.close()


@pytest.fixture
def site(isolated, short_folder):
    """A Ray cluster with two workers."""
    site = RaySite(isolated, short_folder)
    for ip in WORKERS:
        site.add_worker(ip)
    return site


@pytest.fixture
def job(lab, site):
    """A job for those."""
    tables = grid(2, 1, launcher="ray", scratch=str(site.scratch), replace_after_seconds=2)
    return lab.job(lab.dataset(graphs.messy()), **tables)
