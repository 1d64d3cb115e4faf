"""Hosts with a name, an /etc/hosts and interfaces of their own, within an `isolated` lab."""

import shlex

from harness import Background, Lab

#: Each network's addresses, by a host's number.
ETHERNET, FAST, SIX = {"eth": "10.9.0.{}/24"}, {"ib": "10.20.0.{}/24"}, {"eth": "fd09::{}/64"}


class Hosts:
    """Hosts called c1, c2 and so on. On a second network, a host is `c1-ib`."""

    def __init__(self, lab: Lab, count: int, networks: dict[str, str], own_name: str | None = None):
        """Each host's /etc/hosts may give it the address `own_name`, as Debian's does."""
        self.lab, self.names = lab, [f"c{number}" for number in range(1, count + 1)]
        self.prefixes: dict[str, list[str]] = {}
        script = [f"ip link add {network} up mtu 9000 type bridge" for network in networks]
        for number, name in enumerate(self.names, 1):
            (names := lab.fresh("hosts")).write_text(self._names(networks, name, own_name))
            start = f"hostname {name} && mount --bind {names} /etc/hosts && ip link set lo up"
            hold = ("unshare", "--net", "--uts", "--mount", "sh", "-c")
            holder = lab.spawn(*hold, f"{start} && echo up && exec sleep 3600")
            holder.wait_for("the host was up", holder.log.read_text)
            spaces = ["--net", "--uts", "--mount", f"--wd={lab.folder}"]
            self.prefixes[name] = ["nsenter", f"--target={holder.pid}", *spaces]
            for network, address in networks.items():
                port, on_host = f"{network}{number}", shlex.join(self.prefixes[name])
                at_once = "nodad" if ":" in address else ""
                script += [
                    f"ip link add {port} mtu 9000 type veth"
                    f" peer {network} mtu 9000 netns {holder.pid}",
                    f"ip link set {port} master {network} up",
                    f"{on_host} ip address add {address.format(number)} dev {network} {at_once}",
                    f"{on_host} ip link set {network} up",
                ]
        lab.run("sh", "-ec", "\n".join(script))

    def _names(self, networks: dict[str, str], own: str, own_name: str | None) -> str:
        lines = ["127.0.0.1 localhost"]
        for network, address in networks.items():
            for number, name in enumerate(self.names, 1):
                ip = address.format(number).split("/")[0]
                if network != "eth":
                    lines.append(f"{ip} {name}-{network}")
                else:
                    lines.append(f"{own_name if own_name and name == own else ip} {name}")
        return "\n".join(lines) + "\n"

    def run(self, host: str, *command) -> None:
        self.lab.run(*self.prefixes[host], *command)

    def start(self, host: str, *arguments, env: dict | None = None) -> Background:
        """Starts a `stratum` command on a host."""
        return self.lab.spawn(*self.prefixes[host], self.lab.binary, *arguments, env=env)

    def join(self, host: str, job, address: str, *options) -> Background:
        place = ["--credentials", job.run.folder / "credentials", "--dir", f"disk-{host}"]
        return self.start(host, "agent", "--join", address, *place, *options)

    def allocation(self) -> dict[str, str]:
        """The variables of a batch job on all hosts, with stand-ins for Slurm's commands."""
        (tools := self.lab.fresh("slurm")).mkdir()
        steps = (f'{name}) exec {shlex.join(it)} "$@";;' for name, it in self.prefixes.items())
        scripts = {
            "scontrol": f'[ "$2" = hostnames ] && printf "%s\\n" {" ".join(self.names)}; exit 0',
            "srun": 'while [ "${1#--}" != "$1" ]; do\n'
            "case $1 in --nodelist=*) host=${1#*=};; esac; shift; done\n"
            f"case $host in {' '.join(steps)} esac",
            "squeue": "exit 0",
        }
        for name, text in scripts.items():
            (tools / name).write_text(f"#!/bin/sh\n{text}\n")
            (tools / name).chmod(0o755)
        (tools / "slurm.conf").touch()
        return {
            "SLURM_JOB_ID": "7",
            "SLURM_JOB_NODELIST": ",".join(self.names),
            "SLURMD_NODENAME": self.names[0],
            "SLURM_CONF": str(tools / "slurm.conf"),
            "PATH": f"{tools}:{self.lab.environment['PATH']}",
        }
