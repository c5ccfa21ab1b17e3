"""The scenario that tries to make finals differ, change or vanish through a write-off and a hub's removal."""

from contextlib import ExitStack
from copy import deepcopy
from dataclasses import replace
from time import sleep

from cluster import nodes_of
from links import spawn
from queries import QUERIES
from record import FOURTH_SITE, HUBS, REGIONS, Reading, Subject, now
from traffic import skewed

LOST = ("osa", "sao")


def farewells(world):
    """Two of four sites are lost while one hub alone has finals with them. One returns, and the other is written off
    from a time before those finals. A running hub is then removed behind a partition, and is added again."""
    world.begin(skewed(1.1), [], rate=150)
    ahead, behind = world.chance.sample(HUBS, 2)
    archive = Archive(world)
    sleep(25)
    for hub in HUBS:
        world.faults.back_up(hub)
    with ExitStack() as until_the_end:
        given_up = LOST[:1]
        with ExitStack() as until_the_write_off:
            outages = {site: until_the_end if site in given_up else until_the_write_off for site in LOST}
            lose_sites(world, ahead, behind, outages, given_up)
        for reply in write_off(world, behind, seconds=30):
            world.record.expect("written-off", reply.status == 200, reply.text)
        archive.require_finals(HUBS)
        remove_and_add(world, archive, *world.chance.sample(HUBS, 2))
    sleep(15)
    archive.require_finals(HUBS)


farewells.more_sites = FOURTH_SITE


def lose_sites(world, ahead, behind, outages, given_up):
    record, faults = world.record, world.faults
    with faults.cut_between_hubs(), faults.cut_way("osa", behind):
        sleep(25)
        for site, outage in outages.items():
            outage.enter_context(faults.killed(*nodes_of(site)))
        with faults.killed(ahead, disk=(None, faults.roll_back, faults.wipe)[record.seed % 3]):
            pass
    record.written_off.update(dict.fromkeys(given_up, record.began // 5000 * 5000 + 15_000))
    sleep(world.chance.uniform(0, 3))
    write_off(world, behind, seconds=0)  # It lacks a quorum until the other site returns.


def write_off(world, hub, seconds):
    replies = [world.web.insist(hub, "POST", f"/v1/sites/{site}/write-off", {"from": since}, seconds)
               for site, since in world.record.written_off.items()]
    world.record.write_off_made = now()
    return replies


def remove_and_add(world, archive, staying, leaving):
    cluster, faults = world.cluster, world.faults
    both = cluster.topology

    def restart_with(topology):
        cluster.topology = topology
        cluster.write_topology()
        with faults.killed(staying):
            pass

    with faults.spell("hub", [leaving], f"remove {leaving}"):
        with faults.cut_between_hubs(), faults.severed("hub", leaving, [(site, leaving) for site in REGIONS], ("up", "down")):
            sleep(10)  # Until the sites have given up their links to it, its removal is refused.
            restart_with(without_hub(both, staying))
            archive.require_finals([staying])
            sleep(15)
        sleep(20)
        world.record.expect("removed-hub-stops", not cluster.role(leaving), f"{leaving} is still healthy")
        # By docs/fleet.md, a hub can ask for a replaced value only if it was started with the present one.
        restart_with(cluster.topology)
        cluster.kill(leaving)
        restart_with(both)
        with faults.killed(leaving, disk=world.chance.choice((None, faults.roll_back))):
            pass


def without_hub(topology, staying):
    edited = deepcopy(topology)
    edited["hubs"] = [{**hub, "via": {}} for hub in edited["hubs"] if hub["name"] == staying]
    for site in edited["sites"]:
        site.update(home=staying, via={staying: site["via"][staying]})
    return edited


class Archive:
    """Reads all windows of some queries at both hubs, again and again. The usual judges get each distinct final."""

    def __init__(self, world):
        self.world, self.record = world, world.record
        self.shown = {}  # (query, start, hub) -> the newest reply that was final
        self.subjects = [self.register(name) for name in ("total", "places", "top-paths", "percentiles", "europe")]
        self.record.subjects += self.subjects
        for hub in HUBS:
            spawn(self.sweep, hub)

    def register(self, name):
        query = replace(QUERIES[name], window=10, slide=5)
        reply = self.world.web.insist(self.world.chance.choice(HUBS), "PUT", f"/v1/queries/{name}", query.definition)
        self.world.catalog[name] = reply.json["id"]
        return Subject(name, query, reply.json["from"], reply.got, hubs=())

    def sweep(self, hub):
        while self.world.readers.is_running:
            for subject in self.subjects:
                for start in self.world.readers.windows(subject):
                    self.read(subject, start, hub)
            sleep(0.5)

    def fetch(self, subject, start, hub):
        return self.world.web.call(hub, "GET", f"/v1/queries/{subject.name}/windows/{start}")

    def read(self, subject, start, hub):
        """Returns whether the window is final there, or is rightly gone."""
        reply = self.fetch(subject, start, hub)
        place, end = (subject.name, start, hub), start + 1000 * subject.query.window
        earlier = self.shown.get(place)
        if reply.status == 200 and reply.json["final"]:
            if not earlier or earlier.packed != reply.packed:
                subject.readings.append(Reading(f"archive {hub}", start, end, [reply]))
            self.shown[place] = reply
            return True
        if reply.status not in (0, 503):
            self.record.expect("finals-stay", not self.is_on_disk(*place) or self.shown[place].got >= reply.sent,
                               f"{place} was final, and is now {reply.status} {reply.text[:300]}")
        may_be_lost = any(node in HUBS for node, _ in self.record.disk_changes) and end <= self.record.write_off_made
        return reply.status == 410 and may_be_lost and not any(self.is_on_disk(subject.name, start, each) for each in HUBS)

    def is_on_disk(self, name, start, hub):
        reply = self.shown.get((name, start, hub))
        return reply and not any(node == hub and reply.sent <= time for node, time in self.record.disk_changes)

    def require_finals(self, hubs):
        """Each window that has begun by now must become final at those hubs within a minute."""
        owed = [(subject, start, hub) for subject in self.subjects
                for start in self.world.readers.windows(subject) for hub in hubs]
        deadline = now() + 60_000
        while (owed := [each for each in owed if not self.read(*each)]) and now() < deadline:
            sleep(1)
        self.record.expect("final-at-last", not owed, f"{len(owed)} are not: " + str(
            [(each[2], self.fetch(*each).text[:500]) for each in owed[:4]]))
