"""A Slurm cluster whose machines are daemons on this host. It uses no cgroups."""

import os
import socket
from pathlib import Path

from harness import Lab, wait_until

CONFIG = """
ClusterName=test
SlurmctldHost={controller}
SlurmUser=root
AuthInfo=socket={folder}/munge.socket,cred_expire=5
StateSaveLocation={folder}/state
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdSpoolDir={folder}/%n
SlurmdPidFile={folder}/%n.pid
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
JobAcctGatherType=jobacct_gather/none
MpiDefault=none
SelectType=select/linear
SchedulerParameters=sched_interval=1,batch_sched_delay=0
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
KillWait=10
{machines}
PartitionName=usual Nodes=ALL Default=YES PriorityTier=1
PartitionName=urgent Nodes=ALL PriorityTier=2 PreemptMode=OFF
"""


def munged(folder: Path) -> list[str]:
    """Makes a key, and returns the command of the daemon that vouches for Slurm's messages."""
    (folder / "munge.key").write_bytes(os.urandom(128))
    files = [f"--{kind}-file={folder}/munge.{kind}" for kind in ("key", "pid", "seed")]
    return ["munged", "--foreground", "--force", f"--socket={folder}/munge.socket", *files]


class SlurmSite:
    """Machines m1, m2, ..., on which jobs of the partition `urgent` preempt all others.

    Each has a disk of its own at `local`, and so has the login machine, which is the lab.
    """

    def __init__(self, lab: Lab, folder: Path, machines: int, settings: tuple[str, ...] = ()):
        self.lab, self.local = lab, folder / "local"
        self.local.mkdir()
        numbers = range(1, machines + 1)
        lines = [*settings] + [
            f"NodeName=m{n} NodeHostname=m{n} NodeAddr=127.0.0.1 Port={7000 + n}" for n in numbers
        ]
        controller = f"{socket.gethostname().partition('.')[0]}(127.0.0.1)"
        config = CONFIG.format(controller=controller, folder=folder, machines="\n".join(lines))
        (folder / "slurm.conf").write_text(config)
        lab.environment["SLURM_CONF"] = str(folder / "slurm.conf")

        munge = lab.spawn(*munged(folder))
        munge.wait_for("it listened", (folder / "munge.socket").exists)
        lab.spawn("slurmctld", "-D")
        for number in numbers:
            (disk := folder / f"disk-m{number}").mkdir()
            script = f"mount --bind {disk} {self.local} && exec slurmd -D -N m{number}"
            lab.spawn("unshare", "--mount", "--propagation=slave", "sh", "-c", script)
        wait_until(
            "idle machines",
            lambda: self.ask("sinfo", "-hN", "-pusual", "-o%T").count("idle") == machines,
        )

    def ask(self, *command) -> str:
        """Runs one of Slurm's commands."""
        return self.lab.run(*command).stdout.strip()
