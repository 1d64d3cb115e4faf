"""Each test gets a closed network of its own: schedulers want fixed ports, and probe for routes."""

import tempfile
from pathlib import Path

import pytest


@pytest.fixture
def short_folder(isolated):
    """For a scheduler's Unix sockets, whose paths may have only 107 bytes."""
    with tempfile.TemporaryDirectory() as folder:
        yield Path(folder)
        isolated.close()
