"""Ray's own autoscaler, with a provider that starts its new machines on this host."""

import json
import signal

import pytest

import graphs
from harness import grid, wait_until
from schedulers.ray_site import RaySite
from schedulers.test_slurm_batch_host import words_of
from test_import_tasks import reach

pytest.importorskip("ray")

WORKER = {"resources": {"CPU": 1, "object_store_memory": 80_000_000}, "node_config": {}}
NOTHING_TO_SET_UP = {
    f"{step}_commands": []
    for step in ("initialization", "setup", "head_setup", "worker_setup")
    + ("head_start_ray", "worker_start_ray")
}
CLUSTER = NOTHING_TO_SET_UP | {
    "cluster_name": "test",
    "max_workers": 3,
    "provider": {
        "type": "external",
        "module": "schedulers.ray_provider.OwnAddresses",
        "use_node_id_as_ip": True,
        "disable_node_updaters": True,
        "disable_launch_config_check": True,
    },
    "available_node_types": {
        "ray.head.default": {"resources": {"CPU": 0}, "node_config": {}, "max_workers": 0},
        "worker": WORKER | {"min_workers": 0, "max_workers": 3},
    },
    "head_node_type": "ray.head.default",
    "upscaling_speed": 1.0,
    "idle_timeout_minutes": 5,
    "auth": {},
    "file_mounts": {},
    "cluster_synced_files": [],
}


@pytest.fixture
def head(isolated, short_folder):
    """A cluster with no workers."""
    lab, config = isolated, isolated.fresh("cluster", ".json")
    config.write_text(json.dumps(CLUSTER))
    lab.environment |= {"RAY_FAKE_CLUSTER": "1", "AUTOSCALER_UPDATE_INTERVAL_S": "1"}
    lab.environment |= {"RAY_enable_autoscaler_v2": "0"}
    RaySite(lab, short_folder, f"--autoscaling-config={config}")


def test_a_cluster_with_no_workers_grows_for_an_import(lab, head):
    options = "--vertices=150000", "--features=16", "--launcher=ray", "--machines=2", "--threads=1"
    reach(leader := lab.start("generate", "data", *options), "drawing")
    leader.send_signal(signal.SIGSTOP)
    wait_until(
        "two workers",
        lambda: sum(words_of(it)[1:3] == ["generate", "--worker"] for it in lab.processes()) == 2,
    )


def test_a_cluster_with_no_workers_grows_to_fit(lab, head):
    tables = grid(2, 1, launcher="ray", scratch=str(lab.folder / "scratch"))
    job = lab.job(lab.dataset(graphs.messy()), **tables)
    assert lab.train(job).history() == lab.reference(job).history()
