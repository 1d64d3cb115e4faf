"""No command waits for ever for a machine that it can do without."""

import numpy as np

from sites import Site
from test_hung_files import hang_reads


def test_predict_does_without_a_machine_that_has_left(lab):
    site = Site(lab)
    site.underway.interrupt()
    lab.stratum("predict", site.run, "all.npy")
    site.agents["a"].terminate()
    site.agents["a"].finish()
    assert "replanned" in lab.stratum("predict", site.run, "rest.npy").stderr
    np.testing.assert_equal(np.load(lab.folder / "rest.npy"), np.load(lab.folder / "all.npy"))
    site.join("a", site.agent_address("b"))
    site.underway.conclude()


def test_verify_names_a_machine_whose_disk_hangs(lab):
    site = Site(lab)
    site.underway.interrupt()
    hang_reads(lab, "kept/second/epochs/000000/stage").touch()
    assert "kept/second does not answer" in lab.stratum("verify", site.run).stdout
