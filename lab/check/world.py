"""One run: a cluster under load and watched by readers, which a scenario then troubles."""

import random
import time
from dataclasses import replace
from urllib.parse import quote

from cluster import nodes_of
from faults import Faults
from links import spawn
from producer import Habits, Producer
from queries import QUERIES
from readers import Readers
from record import HUBS, REGIONS, Subject, now

SETTLE_SECONDS = 150  # Far less than the 20 minutes that are promised, so a miss says "not yet" and needs a look.


class World:
    def __init__(self, cluster, record):
        self.cluster, self.record, self.web = cluster, record, cluster.web
        self.chance = random.Random(record.seed)
        self.faults = Faults(cluster, record, self.chance)
        self.readers = Readers(self.web, record)
        self.producers = []
        self.catalog = {}  # name -> id, of what both hubs must list in the end

    def begin(self, shape, queries=14, rate=300, ahead=REGIONS):
        """`queries` is a list of names, or how many to draw. `ahead` has the sites that get times in the future, which
        keep slices open: by docs/cube.md their followers may then total records instead of copying the leader's."""
        self.cluster.write_topology()
        founders = [site for site in REGIONS if site not in self.record.joined]
        names = [*HUBS, *(node for site in founders for node in nodes_of(site))]
        for name in self.chance.sample(names, len(names)):
            self.cluster.start(name)
        if not self.cluster.await_healthy(names, 120):
            raise RuntimeError("the cluster did not start")
        self.record.began = now()
        self.record.is_skewed = getattr(shape, "is_skewed", False)
        spawn(self.supervise)
        for site in founders:
            self.produce(site, "steady", shape, rate * 4 // 5)
            self.produce(site, "unruly", shape, rate // 5, is_unruly=True, may_be_ahead=site in ahead)
        for name in self.chance.sample(sorted(QUERIES), queries) if isinstance(queries, int) else queries:
            self.register(name, QUERIES[name], self.chance.choice(HUBS))
        spawn(self.readers.look_back)

    def produce(self, site, name, shape, rate, **habits):
        self.producers.append(Producer(self.web, self.record, site, name, shape, rate, Habits(**habits)))
        return self.producers[-1]

    def supervise(self):
        """Restarts a node that ends by itself, as a service manager would."""
        while self.readers.is_running:
            for name, process in list(self.cluster.processes.items()):
                if process.poll() is not None and self.cluster.processes.get(name) is process:
                    was_damaged = any(node == name for node, _ in self.record.disk_changes)
                    self.record.expect("nodes-stay-up", was_damaged, f"{name} ended with {process.returncode}")
                    self.cluster.start(name)
            time.sleep(1)

    def register(self, name, query, hub, since=None, hubs=HUBS):
        definition = query.definition | ({"since": since // 5000 * 5000} if since else {})
        reply = self.web.insist(hub, "PUT", f"/v1/queries/{name}", definition)
        if not self.record.expect("registration", reply.status in (200, 201), f"{name} at {hub}: {reply.text}"):
            return None
        first = reply.json["from"]
        is_in_time = first <= (since or reply.got) + query.slide_millis and first % query.slide_millis == 0
        self.record.expect("first-window", is_in_time, f"{name}, since {since}, at {reply.got}: from {first}")
        self.catalog[name] = reply.json["id"]
        return self.follow(Subject(name, query, first, reply.got, hubs))

    def register_over(self, window, slide, *names, hub=None, since=None, **changes):
        """The named queries over other windows, by default from the start of the run."""
        for name in names:
            self.register(f"{name}-{window}-by-{slide}", replace(QUERIES[name], window=window, slide=slide, **changes),
                          hub or self.chance.choice(HUBS), since or self.record.began)

    def follow(self, subject):
        self.record.subjects.append(subject)
        self.readers.follow(subject)
        return subject

    def delete(self, subject, hub):
        subject.retired = now()
        reply = self.web.insist(hub, "DELETE", f"/v1/queries/{quote(subject.name)}")
        self.record.expect("registration", reply.status in (200, 204), f"delete {subject.name}: {reply.text}")
        del self.catalog[subject.name]

    def together(self, *strands):
        """Runs several lines of trouble at once."""
        finished = []
        for thread in [spawn(lambda strand=strand: finished.append(strand())) for strand in strands]:
            thread.join()
        if len(finished) < len(strands):
            raise RuntimeError("a strand of the scenario failed")

    def finish(self):
        time.sleep(5)
        for producer in self.producers:
            producer.is_running = False
        self.record.traffic_ended = now()
        for producer in self.producers:
            producer.sender.join(max(0, 60 - (now() - self.record.traffic_ended) / 1000))
        while self.unfinished() and now() < self.record.traffic_ended + SETTLE_SECONDS * 1000:
            time.sleep(1)
        self.record.expect("final-at-last", not self.unfinished(), f"not final: {self.unfinished()[:12]}")
        self.readers.is_running = False
        self.compare_catalogs()
        self.export()

    def unfinished(self):
        return [(subject.name, hub, start) for subject in list(self.record.subjects)
                if subject.first_window and subject.retired > now()
                for hub in subject.hubs for start, _ in self.readers.unfinished(subject, hub)]

    def compare_catalogs(self):
        for hub in HUBS:
            reply = self.web.insist(hub, "GET", "/v1/queries")
            listed = {each["name"]: each["id"] for each in reply.json["queries"]} if reply.status == 200 else {}
            differences = set(listed.items()) ^ set(self.catalog.items())
            self.record.expect("queries-survive", not differences, f"{hub} ({reply.status}) differs in {differences}")

    def export(self):
        """All of it from every node, since each must have caught up, and a short span too."""
        began = self.record.began // 5000 * 5000
        for site in REGIONS:
            spans = [(node, began - 300_000, began + 3_600_000) for node in nodes_of(site)]
            spans.append((f"{site}-1", began + 15_000, began + 25_000))
            if "retention" in self.cluster.topology:
                spans = [(node, now() // 5000 * 5000 - 10_000, end) for node, _, end in spans[:3]]
            for node, start, end in spans:
                reply = self.web.insist(node, "GET", f"/v1/records?from={start}&to={end}", seconds=10)
                self.record.exports.append((site, start, end, reply))
