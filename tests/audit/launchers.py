"""Runs whose agents are started by a real Ray or Slurm, with a daemon on each machine.

The scheduler's head is on the switch, where no cut reaches it. The cluster has one machine more
than the job asks for. The desk's disk is Slurm's shared file system.
"""

import json
import os
import secrets
import shlex
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import PACKAGE_PATH
from schedulers import slurm_site

from .clients import BedWithClients
from .machines import SWITCH, Machine, sh
from .testbed import COMMAND_SECONDS, Testbed, wait_for

#: Each machine sees its own disk here.
SCRATCH = "/run/scratch"
#: The scheduler's own files, which only Slurm's daemons share.
#: A Unix socket's path may have only 107 bytes.
STATE = Path("/run/scheduler")
#: Machines that can be bought in one audit.
MOST_MACHINES = 30
#: The administrator's part. Slurm takes a machine out of service that has rebooted unasked, and
#: holds a job that has lost its script's host five times.
RESUME_REBOOTED = """while sleep 2; do
    sinfo -hN -pusual -tdown -o '%N %E' | awk '/reboot/ { print $1 }' |
        xargs -rI@ scontrol update nodename=@ state=resume
    squeue -h -o '%i %r' | awk '/MaxRequeue/ { print $1 }' | xargs -r scontrol release
done"""
#: A driver joins a daemon that it finds among its host's processes, and here it sees them all.
#: Through any but the desk's own, no large result could reach it.
JOIN_OWN_DAEMON = """import functools, sys
if "stratum._ray" in sys.orig_argv:
    import ray
    ray.init = functools.partial(ray.init, _node_ip_address={address!r})
"""
LIST_NODES = """import json, ray, sys
ray.init(_node_ip_address=sys.argv[1], log_to_driver=False)
print(json.dumps({it["NodeManagerAddress"]: it["NodeID"] for it in ray.nodes() if it["Alive"]}))
"""
RAY = Path(sys.executable).with_name("ray")


class ScheduledBed(BedWithClients):
    """A machine's command is the scheduler's daemon, and its name is what the run calls it."""

    host_prefix, extra_machines = "h", 1
    #: Faults in which the user types what only agents that were started by hand need.
    unsuited = ("erase_etcd", "hung_disk_at_start", "predict_under_faults", "preempt_job")
    #: And those that ask a machine as it returns, where a scheduler may start no agent.
    unsuited += ("old_disk_asked", "old_disk_asked_alone")

    def __init__(self, *place):
        super().__init__(*place)
        #: Where each of the run's agents last listened.
        self._agents: dict[str, str] = {}
        for folder in (Path(SCRATCH), STATE):
            folder.mkdir(0o700)
        hosts = [f"192.0.2.{n + 2} {self.host_prefix}{n}\n" for n in range(MOST_MACHINES)]
        (STATE / "hosts").write_text("".join([Path("/etc/hosts").read_text(), "\n", *hosts]))
        sh("mount", "--bind", STATE / "hosts", "/etc/hosts")
        # A disk that loses power must leave the daemons' namespaces too.
        sh("mount", "--make-rshared", "/")
        self.head = self._start_head()

    def _start_head(self) -> subprocess.Popen:
        raise NotImplementedError

    def _daemon(self, machine: Machine) -> list:
        raise NotImplementedError

    def _spawn(self, *command) -> subprocess.Popen:
        with (self.folder / "scheduler.log").open("a") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            return subprocess.Popen(
                [*map(str, command)], env=self.environment, start_new_session=True, **streams
            )

    def _placement(self) -> dict:
        return {"launcher": self.launcher, "scratch": SCRATCH, "spares": self.scenario.spares}

    def start(self, machine: Machine, *options: str) -> None:
        if machine is self.desk:
            return super().start(machine, *options)
        # As a site would, it starts a daemon again that has given up, such as after a long cut.
        own, daemon = shlex.quote(str(machine.disk.folder / "agent")), self._daemon(machine)
        script = f"mkdir -p {own} && mount --bind {own} {SCRATCH} && hostname {machine.host}"
        script += f" && mount -t tmpfs tmpfs {STATE}" * (self.launcher == "ray")
        script += f" && while :; do {shlex.join(map(str, daemon))}; sleep 1; done"
        apart = ("unshare", "--uts", "--mount", "--propagation=slave")
        machine.start(*apart, "sh", "-c", script, environment=self.environment)
        return self.clients.off.discard(machine)

    def hear(self, event: dict) -> None:
        if event.get("role") == "agent":
            self._agents[event["machine"]] = event["address"]
            for machine in self.machines:
                if event["address"].startswith(f"{machine.address}:"):
                    machine.name = event["machine"]
                elif machine.name == event["machine"]:
                    machine.name = machine.host
        super().hear(event)

    def joining(self, machine: Machine) -> list:
        """A machine that the scheduler has not given to the run asks another."""
        agent = self._agents.get(machine.name) or self._agents[min(self._agents)]
        return [self.credentials, "--join", agent]

    def _agent_address(self, machine: Machine) -> str:
        return self.joining(machine)[-1]


class RayBed(ScheduledBed):
    launcher = "ray"

    def _ray(self, address: str, *options: str) -> list:
        place = (f"--node-ip-address={address}", "--object-store-memory=80000000")
        return [RAY, "start", "--block", *place, *options]

    def _start_head(self) -> subprocess.Popen:
        (site := self.folder / "site").mkdir()
        (site / "sitecustomize.py").write_text(JOIN_OWN_DAEMON.format(address=self.desk.address))
        self.environment |= {
            "PYTHONPATH": f"{PACKAGE_PATH['PYTHONPATH']}:{site}",
            "RAY_ADDRESS": f"{SWITCH}:6379",
            "RAY_USAGE_STATS_ENABLED": "0",
            "RAY_AUTH_TOKEN": secrets.token_hex(),
            "STRATUM_PYTHON": sys.executable,
        }
        os.environ |= self.environment
        options = ("--head", "--num-cpus=0", "--include-dashboard=false", f"--temp-dir={STATE}")
        return self._await_ray(self._ray(SWITCH, *options))

    def _await_ray(self, command: list) -> subprocess.Popen:
        log = self.folder / "scheduler.log"
        log.touch()
        before, ray = log.stat().st_size, self._spawn("env", "PYTHONUNBUFFERED=1", *command)
        assert wait_for(lambda: b"--block" in log.read_bytes()[before:], COMMAND_SECONDS), "no Ray"
        return ray

    def _daemon(self, machine: Machine) -> list:
        cores = int(machine is not self.desk)
        options = (f"--address={SWITCH}:6379", f"--num-cpus={cores}", "--memory=4000000000")
        return self._ray(machine.address, *options)

    def drain(self, machine: Machine, seconds: float) -> None:
        """Tells Ray that the machine is about to be pre-empted."""
        nodes = json.loads(
            sh(*self.desk.inside(sys.executable, "-c", LIST_NODES, self.desk.address))
        )
        why = ("--reason=DRAIN_NODE_REASON_PREEMPTION", "--reason-message=audit")
        which = (f"--address={SWITCH}:6379", f"--node-id={nodes[machine.address]}")
        sh(RAY, "drain-node", *which, *why, f"--deadline-remaining-seconds={seconds}")

    def start(self, machine: Machine, *options: str) -> None:
        if machine is self.desk and not machine.processes("scheduler"):
            self._await_ray(machine.inside(*self._daemon(machine)))
        super().start(machine, *options)


class SlurmBed(ScheduledBed):
    launcher = "slurm"
    #: The shared file system never goes alone, and a second `train` only follows the same job.
    unsuited = (
        *(kind for kind in ScheduledBed.unsuited if kind != "preempt_job"),
        *("lose_desk", "desk_back_without_train", "second_train", "no_train_and_lost_machine"),
        *("old_desk", "blackout_and_late_holder", "lose_machines_that_ray_drains"),
    )

    def _start_head(self) -> subprocess.Popen:
        hosts = f"NodeName={self.host_prefix}[0-{MOST_MACHINES - 1}]"
        machines = f"{hosts}\nSlurmdTimeout=30\nReturnToService=1"
        controller = f"{socket.gethostname().partition('.')[0]}({SWITCH})"
        config = slurm_site.CONFIG.format(controller=controller, folder=STATE, machines=machines)
        (STATE / "slurm.conf").write_text(config)
        self.environment["SLURM_CONF"] = os.environ["SLURM_CONF"] = str(STATE / "slurm.conf")
        self._spawn(*slurm_site.munged(STATE))
        assert wait_for((STATE / "munge.socket").exists, COMMAND_SECONDS), "no munge"
        head = self._spawn("slurmctld", "-D")
        self._spawn("sh", "-c", RESUME_REBOOTED)
        ping = ["scontrol", "ping"]
        assert wait_for(lambda: b"UP" in subprocess.run(ping, capture_output=True).stdout, 60)
        return head

    def _daemon(self, machine: Machine) -> list:
        # Having been started again, it says that the machine has rebooted.
        return ["slurmd", "-D", *["-b"] * machine.log.exists(), "-N", machine.host]

    def launch(self) -> None:
        self._buy_machines()
        idle = ("sinfo", "-hN", "-pusual", "-o%T")
        count = len(self.machines)
        assert wait_for(lambda: sh(*idle).split().count("idle") == count, COMMAND_SECONDS)
        self._start_run()
        threading.Thread(target=self._watch_queue, daemon=True).start()

    def _watch_queue(self) -> None:
        """The `train` that writes the log is the batch job's, and runs only while Slurm says so."""
        was_running = None
        while True:
            queue = subprocess.run(["squeue", "-h", "-pusual", "-o%T"], capture_output=True)
            if queue.returncode == 0 and (running := b"RUNNING" in queue.stdout) != was_running:
                self.notebook.write("train", running=(was_running := running))
            time.sleep(0.3)


BEDS: dict[str, type[Testbed]] = {bed.launcher: bed for bed in (RayBed, SlurmBed)}
