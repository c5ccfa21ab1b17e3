"""Three or four sites of three nodes and two hubs, as real processes behind proxied links."""

import fcntl
import json
import os
import random
import socket
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from links import Network
from record import HOMES, HUBS, REGIONS, now
from web import Web

CHECKOUT = Path(__file__).resolve().parents[2]
DELAYS = {"ams": 0.01, "lis": 0.04, "osa": 0.12, "sao": 0.08, "east": 0.03, "west": 0.03}


def nodes_of(site):
    return [f"{site}-{number}" for number in (1, 2, 3)]


@contextmanager
def distribution(given):
    """The given one, or else a build of this checkout."""
    dist = given or subprocess.check_output([CHECKOUT / "bin/dist"], text=True).strip()
    with open(f"{dist}/bin/skycube") as launcher:
        fcntl.flock(launcher, fcntl.LOCK_SH)  # keeps bin/dist from removing the build
        yield dist


def reserve_ports():
    """Fifty ports above those that the kernel hands out. Holding the first keeps other runs off the block."""
    for first in random.sample(range(61000, 65500, 50), 90):
        try:
            held = socket.create_server(("127.0.0.1", first))
            for port in range(first + 1, first + 50):
                socket.create_server(("127.0.0.1", port)).close()
            return held, iter(range(first + 1, first + 50))
        except OSError:
            continue
    raise RuntimeError("no free block of ports")


class Cluster:
    def __init__(self, launcher, folder):
        self.launcher = launcher
        self.folder = folder
        self.processes = {}
        self.launchers = {}  # of the nodes that run another build
        self.homes = {}  # of the nodes that have their own topology and secrets
        self.reservation, self.free_ports = reserve_ports()
        self.names = [*HUBS, *(node for site in REGIONS for node in nodes_of(site))]
        self.http = {name: next(self.free_ports) for name in self.names}
        self.inner = {name: next(self.free_ports) for name in self.names}
        self.ways = {(source, hub): (next(self.free_ports), self.inner[hub])
                     for source in (*REGIONS, *HUBS) for hub in HUBS if hub != source}
        self.network = Network(DELAYS, self.ways)
        self.topology = self.draw_topology()
        self.write_topology()
        self.operate("init")
        self.web = Web(self.http, folder / "secrets")

    def operate(self, *words):
        subprocess.run([self.launcher, *words, "--topology", self.folder / "topology.json"], check=True, capture_output=True)

    def write_topology(self):
        (self.folder / "topology.json").write_text(json.dumps(self.topology, indent=1))

    def draw_topology(self):
        def node(name, inner):
            return {"name": name, "http": f"127.0.0.1:{self.http[name]}", inner: f"127.0.0.1:{self.inner[name]}"}

        return {"secrets": "secrets", "https": False,
                "hubs": [{**node(hub, "link"), "via": self.via(hub)} for hub in HUBS],
                "sites": [{"name": site, "region": region, "home": HOMES[site], "via": self.via(site),
                           "nodes": [node(name, "log") for name in nodes_of(site)]}
                          for site, region in REGIONS.items()]}

    def via(self, source):
        return {hub: f"127.0.0.1:{self.ways[source, hub][0]}" for hub in HUBS if hub != source}

    def data(self, name):
        return self.folder / "data" / name

    def command(self, name):
        return [self.launchers.get(name, self.launcher), "hub" if name in HUBS else "site", "--node", name,
                "--topology", self.homes.get(name, self.folder) / "topology.json", "--data", self.data(name)]

    def start(self, name):
        command = self.command(name)
        with open(self.folder / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, stdin=subprocess.DEVNULL,
                                                    env={"SKYCUBE_JAVA_OPTS": "-Xmx512m", **os.environ})

    def kill(self, *names):
        doomed = [self.processes.pop(name) for name in names if name in self.processes]
        for process in doomed:
            process.kill()
        for process in doomed:
            process.wait()

    def signal(self, name, number):
        self.processes[name].send_signal(number)

    def role(self, name):
        reply = self.web.call(name, "GET", "/health", token=None, timeout=1)
        return reply.json["role"] if reply.status == 200 else None

    def await_healthy(self, names, seconds):
        deadline = now() + seconds * 1000
        while (names := [name for name in names if not self.role(name)]) and now() < deadline:
            time.sleep(0.3)
        return not names

    def ranked(self, site):
        """The site's nodes, its leader first."""
        for _ in range(100):
            for leader in nodes_of(site):
                if self.role(leader) == "leader":
                    return [leader] + [name for name in nodes_of(site) if name != leader]
            time.sleep(0.3)
        raise RuntimeError(f"{site} has no leader")
