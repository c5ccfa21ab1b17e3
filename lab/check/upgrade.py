"""The scenarios for change without stopping. It follows docs/upgrades.md, docs/certificates.md and docs/tokens.md.

$SKYCUBE_NEXT names the distribution to upgrade to. `upgrade` raises its format, and takes the one under test by default."""

import os
import shutil
import ssl
import subprocess
from contextlib import ExitStack
from pathlib import Path
from time import sleep

from cluster import CHECKOUT, nodes_of
from queries import QUERIES
from record import HUBS, REGIONS, now
from traffic import skewed

BETWEEN_HUBS_SECONDS = 30
FILE_SECONDS = 3  # for a node to take up a file
REVOCATION_SECONDS = 8  # for the connections of a refused certificate to end, and be made anew


def upgrade(world):
    """Over HTTPS, every secret is replaced. Then all nodes are upgraded, a column is added, and the nodes are
    rolled back and upgraded for good."""
    operator = Operator(world)
    old, new = world.cluster.launcher, operator.make_next_release()
    world.begin(skewed(1.1), ["total", "domains", "top-paths", "percentiles"], rate=400)
    sleep(15)
    operator.replace_ingest_token()
    operator.revoke(world.cluster.ranked("ams")[0])
    operator.revoke("east")
    operator.replace_authority()
    operator.restart_all(new, "while-upgrading")
    operator.add_column()
    operator.restart_all(old, "while-rolling-back")
    operator.restart_all(new, "while-upgrading-again")
    operator.confirm(old, new)
    operator.check_column()
    expect_no_refusal(world.record)


def first_upgrade(world):
    """The steps from 0.1.0, which --dist must name."""
    cluster, new = world.cluster, f"{os.environ['SKYCUBE_NEXT']}/bin/skycube"
    world.begin(skewed(1.1))
    world.register_over(150, 50, "top-bytes", "percentiles")  # These stay open through the upgrade.
    sleep(40)
    subprocess.run([new, "init", "--topology", cluster.folder / "topology.json"], check=True, capture_output=True)
    with ExitStack() as blackouts:
        for site in REGIONS:
            blackouts.enter_context(world.faults.spell("cut", [site], "another release than the hubs'"))
            with world.faults.killed(*nodes_of(site)):
                cluster.launchers |= dict.fromkeys(nodes_of(site), new)
        with world.faults.killed(*HUBS):
            cluster.launchers |= dict.fromkeys(HUBS, new)
            blackouts.close()
    sleep(40)


class Operator:
    """Each node and the clients have a secrets folder of their own, so that files reach them one after the other."""

    def __init__(self, world):
        self.world, self.cluster, self.expect = world, world.cluster, world.record.expect
        self.weighing = []  # the producers that send the added column
        self.cluster.topology["https"] = True
        self.cluster.write_topology()
        for name in (*self.cluster.names, "clients"):
            self.cluster.homes[name] = self.cluster.folder / "homes" / name
            self.hand_out([name], "ca.pem", "ingest.token", "operator.token", "../topology.json")
        self.hand_out_own_files(self.cluster.names)
        self.hand_out_authorities()

    def run(self, *arguments, exit_code=0):
        command = [self.cluster.launcher, *arguments, "--topology", self.cluster.folder / "topology.json"]
        result = subprocess.run(command, capture_output=True, text=True)
        self.expect("commands", result.returncode == exit_code, f"{arguments}: {result.returncode} {result.stderr}")
        return result.stdout if exit_code == 0 else result.stderr

    def hand_out(self, names, *files):
        for name in self.world.chance.sample(names, len(names)):
            for file in (each.format(name) for each in files):
                target = self.cluster.homes[name] / "secrets" / file
                target.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(self.cluster.folder / "secrets" / file, target)
            sleep(0.5 if name in self.cluster.processes else 0)

    def hand_out_own_files(self, names):
        self.hand_out(names, "nodes/{}.pem", "https/{}.pem")

    def hand_out_authorities(self):
        self.hand_out([*self.cluster.names, "clients"], "ca.pem")
        self.cluster.web.tls = ssl.create_default_context(cafile=self.cluster.homes["clients"] / "secrets/ca.pem")

    def make_next_release(self):
        source = os.environ.get("SKYCUBE_NEXT", Path(self.cluster.launcher).parents[1])
        folder = self.cluster.data("next-release")
        folder.parent.mkdir(exist_ok=True)
        subprocess.run([CHECKOUT / "lab/next-release", source, folder], check=True)
        return folder / "bin/skycube"

    def replace_ingest_token(self):
        token = self.run("token", "add", "producers", "--role", "ingest").strip()
        self.hand_out(self.cluster.names, "operators/producers.token")
        sleep(FILE_SECONDS)
        former, self.cluster.web.tokens["ingest"] = self.cluster.web.tokens["ingest"], token
        sleep(FILE_SECONDS)
        for name in self.cluster.names:
            (self.cluster.homes[name] / "secrets/ingest.token").unlink()
        sleep(FILE_SECONDS)
        reply = self.cluster.web.call("ams-1", "POST", "/v1/records", b"", token=former)
        self.expect("revoked-token", reply.status == 401, reply.text)

    def revoke(self, name):
        self.run("cert", "revoke", name)
        self.hand_out_own_files([name])
        self.hand_out_authorities()
        sleep(REVOCATION_SECONDS)

    def replace_authority(self):
        """Each later step is first tried too early."""
        self.run("authority", "add")
        self.run("authority", "use", exit_code=1)
        self.hand_out_authorities()
        self.run("authority", "use")
        self.hand_out_own_files(["east", "ams-1", "lis-2"])
        self.run("authority", "retire", exit_code=1)
        self.add_queries("under-two-authorities")
        self.hand_out_own_files(self.cluster.names)
        self.run("authority", "retire")
        self.hand_out_authorities()
        sleep(REVOCATION_SECONDS)

    def add_queries(self, name):
        for hub in HUBS:
            self.world.register(f"{name}-{hub}", QUERIES["total"], hub)

    def add_column(self):
        schema = self.cluster.web.insist("east", "GET", "/v1/schema").json
        schema["measures"].append("weight")
        reply = self.cluster.web.call("west", "PUT", "/v1/schema", schema, timeout=15)
        self.expect("commands", reply.status == 200, reply.text)
        sleep(15)
        self.weighing = [self.world.produce(site, "weighing", skewed(1.1), 50, more_members='"weight":3,')
                         for site in REGIONS]

    def check_column(self):
        for producer in self.weighing:
            producer.is_running = False
        sleep(15)
        sent = sum(len(batch.records) for batch in list(self.world.record.batches) if batch.producer == "weighing")
        question = {"sql": "SELECT sum(weight) AS total FROM requests", "timeout": "1m",
                    "from": self.world.record.began // 5000 * 5000, "to": now() // 5000 * 5000}
        reply = self.cluster.web.call("east", "POST", "/v1/sql", question, timeout=70)
        self.expect("added-column", reply.json.get("rows") == [{"total": 3 * sent}], f"{sent} records: {reply.text}")

    def restart(self, name, launcher):
        with self.world.faults.killed(name):
            self.cluster.launchers[name] = launcher

    def restart_all(self, launcher, occasion):
        """One hub goes first and the other last, so every kind of node meets the other release."""
        first, last = self.world.chance.sample(HUBS, 2)
        self.restart(first, launcher)
        last_is_due = now() + BETWEEN_HUBS_SECONDS * 1000
        for site in REGIONS:
            for name in reversed(self.cluster.ranked(site)):
                self.restart(name, launcher)
        self.add_queries(occasion)
        refusal = self.run("confirm-release", "--yes", exit_code=1)
        self.expect("confirmation", "cannot read format" in refusal, refusal)
        sleep(max(0, last_is_due - now()) / 1000)
        self.restart(last, launcher)
        sleep(BETWEEN_HUBS_SECONDS)
        version = subprocess.check_output([launcher, "--version"], text=True).split()[1]
        status = self.run("status")
        self.expect("versions", f"Version {version}: {', '.join(sorted(self.cluster.names))}" in status, status)

    def confirm(self, old, new):
        """The old release must then refuse a node's folder, and stop by itself on an empty one."""
        self.run("confirm-release", "--yes")
        sleep(FILE_SECONDS)
        for name in (self.cluster.ranked("lis")[1], "west"):
            with self.world.faults.killed(name):
                self.expect_stop(name, old, "a newer version of Skycube")
                self.world.faults.wipe(name)
                self.expect_stop(name, old, "the fleet has confirmed format")
                self.cluster.launchers[name] = new

    def expect_stop(self, name, launcher, reason):
        self.cluster.launchers[name] = launcher
        result = subprocess.run(self.cluster.command(name), capture_output=True, text=True, timeout=90)
        self.expect("old-release-stops", result.returncode == 2 and reason in result.stderr, result.stderr[-400:])


def expect_no_refusal(record):
    """Every batch gets a receipt and every reader an answer, unless the node that was asked is being restarted.
    A hub may say that it has yet to catch up with `after`, as at any time. The judges limit for how long."""
    def is_excused(reply):
        return any(reply.node in spell.what.split() and reply.got >= spell.start and reply.sent <= spell.end
                   for spell in record.spells)

    replies = [reply for batch in list(record.batches) for reply in batch.replies]
    replies += [reading.pages[0] for subject in list(record.subjects) for reading in list(subject.readings)
                if not (reading.after and reading.pages[0].status == 503)]
    for reply in replies:
        is_served = reply.status == 200 or is_excused(reply)
        record.expect("no-good-request-refused", is_served, "" if is_served else
                      f"{record.clock(reply.sent)} {reply.node} {reply.request}: {reply.status} {reply.text[:200]}")
