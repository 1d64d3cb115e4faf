"""A Ray cluster whose machines are raylets on this host, each with an address of its own."""

import secrets
import shutil
import signal
import sys
from pathlib import Path

from audit.machines import send
from harness import PACKAGE_PATH, Lab, wait_until

HEAD = "10.0.0.1"
ADDRESS = f"{HEAD}:6379"

# The workers that `conftest.site` starts with.
WORKERS = ["10.0.0.2", "10.0.0.3"]


class RaySite:
    """A head that takes no work, and the workers that are added to it."""

    def __init__(self, lab: Lab, folder: Path, *head_options: str):
        self.lab, self.folder, self.scratch = lab, folder, lab.folder / "scratch"
        lab.environment |= {
            "PYTHONPATH": f"{PACKAGE_PATH['PYTHONPATH']}:{Path(__file__).parents[1]}",
            "RAY_ADDRESS": ADDRESS,
            "RAY_health_check_initial_delay_ms": "0",
            "RAY_health_check_period_ms": "500",
            "STRATUM_PYTHON": sys.executable,
            "RAY_USAGE_STATS_ENABLED": "0",
            "RAY_AUTH_TOKEN": secrets.token_hex(),
        }
        self.start_head(*head_options)

    def start_head(self, *more: str) -> None:
        """It knows nothing of an earlier one."""
        (self.folder / "ray_current_cluster").unlink(missing_ok=True)
        options = "--num-cpus=0", "--include-dashboard=false", f"--temp-dir={self.folder}"
        self._start(HEAD, "--head", *options, *more)

    def add_worker(self, ip: str, *more: str) -> None:
        self._start(ip, f"--address={ADDRESS}", "--num-cpus=1", "--memory=4000000000", *more)

    def reserved_machines(self) -> int:
        script = (
            "import ray; ray.init(); groups = ray.util.placement_group_table().values();"
            "print(sum(len(group['bundles']) for group in groups if group['state'] != 'REMOVED'))"
        )
        return int(self.lab.run(sys.executable, "-c", script).stdout.split()[-1])

    def drain(self, ip: str, seconds: int = 30) -> None:
        """Tells Ray that a worker is about to be pre-empted."""
        script = (
            "import ray; ray.init();"
            f"print(*(it['NodeID'] for it in ray.nodes() if it['NodeManagerAddress'] == '{ip}'))"
        )
        node = self.lab.run(sys.executable, "-c", script).stdout.split()[-1]
        why = "--reason=DRAIN_NODE_REASON_PREEMPTION", "--reason-message=test"
        command = Path(sys.executable).with_name("ray"), "drain-node", f"--address={ADDRESS}"
        self.lab.run(*command, f"--node-id={node}", *why, f"--deadline-remaining-seconds={seconds}")

    def cut_power(self, ip: str) -> None:
        """Kills all that runs on a worker, and waits until it is gone."""

        def is_off() -> bool:
            found = self.lab.processes()
            own = [it for it in found if it.info["environ"].get("STRATUM_TEST_MACHINE") == ip]
            send(own, signal.SIGKILL)
            return not own

        wait_until("the power to be off", is_off)

    def destroy(self, ip: str) -> None:
        """Also wipes its disk."""
        self.cut_power(ip)
        shutil.rmtree(self.scratch / ip, ignore_errors=True)

    def _start(self, ip: str, *options: str) -> None:
        ray = Path(sys.executable).with_name("ray")
        first_port = 10_000 + 100 * int(ip.rpartition(".")[2])
        ports = f"--min-worker-port={first_port}", f"--max-worker-port={first_port + 99}"
        place = f"--node-ip-address={ip}", "--object-store-memory=80000000"
        self.lab.spawn(
            ray, "start", *place, *ports, *options, env={"STRATUM_TEST_MACHINE": ip}
        ).finish()
