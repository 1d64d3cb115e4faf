"""The check against torch does not compete for a busy host's cores."""

import torch

import graphs
import stratum
from oracle.plain import Around
from stratum.tracing import guard


def test_the_check_takes_one_thread_and_gives_the_others_back(tmp_path, monkeypatch):
    seen, compare = [], guard._first_difference

    def watched(*arguments):
        seen.append(torch.get_num_threads())
        return compare(*arguments)

    monkeypatch.setattr(guard, "_first_difference", watched)
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graphs.directed())
    torch.set_num_threads(2)
    try:
        stratum.Job(dataset, tmp_path / "run", Around(lambda m, h, g: h.relu())).plan()
        assert (set(seen), torch.get_num_threads()) == ({1}, 2)
    finally:
        torch.set_num_threads(1)
