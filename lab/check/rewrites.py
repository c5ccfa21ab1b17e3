"""The scenarios that try to lose, double or change a record while sites replace their record files by sorted ones."""

import os
import random
from contextlib import suppress
from functools import partial
from time import sleep

from cluster import nodes_of
from gaps import gappy_values
from links import spawn
from queries import BYTES, COUNT, Query, percentile
from record import HUBS, REGIONS, now
from traffic import HOSTILE, hostile, named

LINE_COLUMNS = "site, domain, path, status, bytes, latency_us"


def rewrites(world):
    """Every change of leader ends a record file, which a quiet site sorts at once. Nodes die just as they write the
    sorted file, and return on spoilt disks, while clients export, search and total the past."""
    world.begin(hostile_with_nulls, ["total", "places"], rate=900)
    spawn(RecordReader(world).run)
    sleep(12)
    disturb_rewrites(world, seconds=130)
    total_the_past(world)


def old_files(world):
    """Release 0.1.0, which --dist must name, saves records in several files, and is upgraded to $SKYCUBE_NEXT. The nodes
    then fail as in `rewrites`, while they sort the old files."""
    cluster, faults = world.cluster, world.faults
    world.begin(hostile, ["total", "places", "top-bytes", "paths-bounded", "site-percentile", "slow-domains"], rate=600)
    world.register("once-always-true", Query(("section",), COUNT | BYTES, "bytes >= 0"), "east")
    world.register_over(150, 50, "domains", "top-bytes")  # These stay open through the upgrade.
    spawn(RecordReader(world).run, False)

    def end_files(site):
        for _ in range(3):
            sleep(8)
            with faults.killed(cluster.ranked(site)[0]):
                pass

    world.together(*(partial(end_files, site) for site in REGIONS))
    cluster.launcher = f"{os.environ['SKYCUBE_NEXT']}/bin/skycube"
    cluster.operate("init")
    with faults.spell("hub", HUBS, "upgrade"):
        for site in REGIONS:
            cluster.kill(*nodes_of(site))
            for node in nodes_of(site):
                cluster.start(node)
            first_to_rewrite(cluster, site, seconds=25)
            with faults.killed(*nodes_of(site)):
                pass
        with faults.killed(*HUBS):
            pass
    spawn(RecordReader(world).run)
    disturb_rewrites(world, seconds=45)
    total_the_past(world)


def hostile_with_nulls(*where_and_when):
    return hostile(*where_and_when)


hostile_with_nulls.values = gappy_values


def total_the_past(world):
    """New queries reach back to the start, so that the sites must read every file."""
    world.register_over(60, 30, "extremes", "percentiles", "odd-text")
    sleep(20)


def disturb_rewrites(world, seconds):
    cluster, faults, until = world.cluster, world.faults, now() + seconds * 1000
    interrupted = []

    def at_site(site):
        chance = random.Random(f"{world.record.seed} {site}")
        for node in nodes_of(site):
            faults.back_up(node)
        while now() < until:
            leader = cluster.ranked(site)[0]
            disk = chance.choice((None, faults.wipe, faults.roll_back, faults.spoil_records, faults.spoil_records))
            with faults.losing(nodes_of(site), f"kill in a rewrite, disk {disk and disk.__name__}"):
                cluster.kill(leader)
                cluster.start(leader)
                if writer := first_to_rewrite(cluster, site, seconds=12):
                    sleep(chance.choice((0, 0, 0.005, 0.05, 0.5)))
                    victims = chance.choice(([writer], nodes_of(site)))
                    cluster.kill(*victims)
                    interrupted.append(writer)
                    if disk:
                        disk(chance.choice(victims))
                    for node in victims:
                        cluster.start(node)
            sleep(chance.uniform(2, 9))

    world.together(*(partial(at_site, site) for site in REGIONS))
    world.record.expect("scenario-ran", len(interrupted) >= 3, f"only {interrupted} were killed in a rewrite")


def first_to_rewrite(cluster, site, seconds):
    """Waits for a node that has a temporary file among its records, or has put another file in the place of one."""
    inodes, deadline = {}, now() + seconds * 1000
    while now() < deadline:
        for node in nodes_of(site):
            with suppress(FileNotFoundError), os.scandir(cluster.data(node) / "log/records") as files:
                for file in files:
                    is_temporary = not file.name.endswith((".records", ".suspect", ".lost"))
                    if is_temporary or inodes.setdefault(file.path, file.inode()) != file.inode():
                        return node
        sleep(0.003)
    return None


class RecordReader:
    """Reads the past at any node, mostly by conditions on `domain`, for which a sorted file skips blocks."""

    def __init__(self, world):
        self.web, self.record, self.readers = world.web, world.record, world.readers
        self.chance = random.Random(f"{world.record.seed} records")

    def run(self, may_search=True):
        while self.readers.is_running:
            sleep(0.4)
            start = self.chance.randrange(self.record.began - 10_000, now()) // 5000 * 5000
            end = start + self.chance.choice((5000, 10_000, 25_000))
            site = self.chance.choice(sorted(REGIONS))
            read = self.chance.choice((self.export, self.total, self.search if may_search else self.total))
            read(site, self.chance.choice(nodes_of(site)), start, end)

    def condition(self):
        domains = [each for each in HOSTILE if "\0" not in each] + [named(key, 0)[0] for key in range(0, 400, 9)]
        one, *others = ("'" + each.replace("'", "''") + "'" for each in self.chance.sample(domains, 4))
        return self.chance.choice((f"domain = {one}", f"domain IN ({', '.join(others)})", f"domain <> {one}",
                                   f"domain = {one} OR status = 503", f"NOT domain IN ({', '.join(others)})"))

    def export(self, site, node, start, end):
        reply = self.web.call(node, "GET", f"/v1/records?from={start}&to={end}")
        self.record.live_exports.append((site, start, end, reply))

    def total(self, site, node, start, end):
        query = Query(("domain", "status"), COUNT | BYTES | {"p50": percentile(0.5)}, self.condition())
        spawn(self.readers.ask, self.chance.choice((node, node, *HUBS)), "by-domain", query, start, end)

    def search(self, site, node, start, end):
        where, order = self.condition(), self.chance.choice(("ts", "ts DESC", "status DESC"))
        sql = f"SELECT ts, {LINE_COLUMNS} FROM requests WHERE {where} ORDER BY {order} LIMIT 300"
        reply = self.web.call(node, "POST", "/v1/sql", {"sql": sql, "from": start, "to": end})
        self.record.searches.append((where, order, 300, reply))
