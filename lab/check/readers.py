"""The clients that read answers: by polling, by stream, from hub to hub with `after`, slowly, and by looking back."""

import random
import time
from urllib.parse import quote

from cluster import nodes_of
from links import spawn
from queries import QUERIES
from record import HUBS, REGIONS, Reading, Subject, now


def follows_short(short, long):
    entries, counts = long["sites"].values(), short["coverage"]
    return (len(entries) >= counts["sites"]
            and all(sum(entry.get(name, 0) for entry in entries) >= counts.get(name, 0) for name in ("complete", "late"))
            and (not short["final"] or long["final"] and long["rows"] == short["rows"]))


class Readers:
    def __init__(self, web, record):
        self.web = web
        self.record = record
        self.chance = random.Random(record.seed)
        self.is_running = True
        self.finals = set()
        self.resumed_at = {}  # query -> the last id of its resumed stream

    def follow(self, subject):
        for hub in subject.hubs:
            spawn(self.poll, subject, hub)
        spawn(self.stream, subject, self.chance.choice(subject.hubs))
        if subject.hubs == HUBS:
            spawn(self.roam, subject)

    def wants(self, subject):
        return self.is_running and now() < subject.retired

    def windows(self, subject):
        """Those that began a second ago or more, but none that ends long after the traffic."""
        last = now() - 1000
        if self.record.traffic_ended:
            last = min(last, self.record.traffic_ended + 5000 - subject.query.window * 1000)
        return range(subject.first_window, last, subject.query.slide_millis)

    def unfinished(self, subject, hub):
        """Every final is read again from a hub whose disk has changed."""
        disk = sum(node == hub for node, _ in self.record.disk_changes)
        return [(start, mark) for start in self.windows(subject)
                if (mark := (id(subject), hub, disk, start)) not in self.finals]

    def poll(self, subject, hub):
        while self.wants(subject):
            time.sleep(self.chance.uniform(1, 3))
            due = self.unfinished(subject, hub)
            for start, mark in due if len(due) <= 5 else due[:1] + self.chance.sample(due[1:-3], 1) + due[-3:]:
                page = self.read(f"poll {hub}", subject, hub, start)
                if page and page["final"]:
                    self.finals.add(mark)

    def roam(self, subject):
        """Changes hub at every answer, and stays with one window until it is final or 25 s have passed."""
        while self.wants(subject):
            time.sleep(1)
            windows, page, hub, until = self.windows(subject), None, 0, now() + 25_000
            while windows and self.wants(subject) and now() < until and not (page and page["final"]):
                newer = self.read("roam", subject, HUBS[hub % 2], windows[-1], page and page["revision"])
                if newer:
                    page, hub = newer, hub + 1
                elif not self.web.call(HUBS[hub % 2], "GET", "/health", timeout=1).status:
                    hub += 1
                until += 0 if newer or not page else 1000
                time.sleep(self.chance.uniform(0.2, 2))

    def stream(self, subject, hub):
        while self.wants(subject):
            due = self.unfinished(subject, hub)
            first = due[0][0] if due else max(self.windows(subject), default=subject.first_window)
            client = f"stream {hub} {now()} {first}"
            path = f"/v1/queries/{quote(subject.name)}/stream?limit=40&from={first}"
            for event in self.web.events(hub, path, lambda: self.wants(subject)):
                window = event.json["window"]
                self.keep(subject, Reading(client, window["start"], window["end"], [event]))
            time.sleep(1)

    def resume(self, *subjects):
        """Follows one stream of those queries as a browser does, and is moved to some hub every few seconds.
        An id is a window's start on one query's own stream, and its end on a stream of many."""
        by_name, finals, resumption = {each.name: each for each in subjects}, set(), {}
        offsets = {each.name: 1000 * each.query.window * (len(subjects) > 1) for each in subjects}
        place = min(each.first_window + offsets[each.name] for each in subjects)
        path = (f"/v1/stream?queries={','.join(by_name)}&limit=40&ending_from={place}" if len(subjects) > 1
                else f"/v1/queries/{quote(subjects[0].name)}/stream?limit=40&from={place}")
        while all(map(self.wants, subjects)):
            hub, began, until = self.chance.choice(HUBS), now(), now() + self.chance.randrange(300, 9000)
            for event in self.web.events(hub, path, lambda: now() < until, resumption):
                name, window = event.json["query"], event.json["window"]
                client = f"stream {hub} {began} {place - offsets[name]}"
                self.keep(by_name[name], Reading(client, window["start"], window["end"], [event]))
                if event.json["final"]:
                    finals.add((name, window["start"]))
            place = int(resumption.get("Last-Event-ID", place))
            for name, subject in by_name.items():
                self.resumed_at[name] = place
                passed = range(subject.first_window, place - offsets[name], subject.query.slide_millis)
                skipped = [start for start in passed if (name, start) not in finals]
                self.record.expect("resumed-finals", not skipped, f"{name} at {hub}: id {place} skips {skipped}")
            time.sleep(self.chance.uniform(0.2, 6))

    def compare_headings(self, subjects):
        """Reads a window with a short heading, and then after that revision with a long one, at any hub."""
        while self.is_running:
            time.sleep(0.5)
            subject = self.chance.choice(subjects)
            start = self.chance.choice(self.windows(subject)[-3:] or [subject.first_window])
            path = f"/v1/queries/{quote(subject.name)}/windows/{start}?limit=40"
            first = self.web.call(self.chance.choice(HUBS), "GET", f"{path}&heading=short")
            if first.status == 200:
                second = self.web.call(self.chance.choice(HUBS), "GET", f"{path}&after={quote(first.json['revision'])}")
                self.record.expect("short-heading", second.status in (0, 503)
                                   or second.status == 200 and follows_short(first.json, second.json),
                                   f"{first.text[:400]}, then {second.text[:600]}")

    def read(self, client, subject, hub, start, after=None):
        path = f"/v1/queries/{quote(subject.name)}/windows/{start}?limit={self.chance.choice((97, 1000, 5000))}"
        pages = [self.web.call(hub, "GET", path + (f"&after={quote(after)}" if after else ""))]
        first = page = pages[0].json if pages[0].status == 200 else None
        while page and page["cursor"] and len(pages) < 8:
            pages.append(self.web.call(hub, "GET", f"{path}&cursor={quote(page['cursor'])}"))
            page = pages[-1].json if pages[-1].status == 200 else None
        self.keep(subject, Reading(client, start, start + subject.query.window * 1000, pages, after))
        return first

    def browse(self, subject):
        """Every 12 s, begins to read one of the two newest windows at some hub, to the last row."""
        while self.wants(subject):
            time.sleep(12)
            if windows := self.windows(subject):
                spawn(self.read_slowly, subject, self.chance.choice(HUBS), self.chance.choice(windows[-2:]),
                      self.chance.choice((1999, 7001)), 25)

    def hold_cursors(self, hub):
        """For a hub that is about to be killed: begins on each query's oldest, newest and newest final window.
        Another reader of that final goes on at the other hub."""
        for subject in [each for each in self.record.subjects if each.first_window]:
            windows = self.windows(subject)
            finals = sorted({*windows} - {start for start, _ in self.unfinished(subject, hub)})
            limit = 97 if subject.query.lists_every_group else 7
            for start in {*windows[:1], *windows[-1:], *finals[-1:]}:
                spawn(self.read_slowly, subject, hub, start, limit, 5)
            for start in finals[-1:]:
                spawn(self.read_slowly, subject, hub, start, limit, 5, HUBS[1 - HUBS.index(hub)])
        time.sleep(2)

    def read_slowly(self, subject, hub, start, limit, pause_seconds, then_at=None):
        """Pauses after the first page, and asks again for a minute while the hub is away."""
        path = f"/v1/queries/{quote(subject.name)}/windows/{start}?limit={limit}"
        pages = [self.web.call(hub, "GET", path)]
        self.web.connection(hub, 15).close()  # or the hub might, while it is idle
        time.sleep(pause_seconds)
        page = pages[0]
        while page.status == 200 and (cursor := page.json["cursor"]):
            pages.append(self.web.call(then_at or hub, "GET", f"{path}&cursor={quote(cursor)}", timeout=15))
            if pages[-1].status in (0, 503) and now() < page.got + (pause_seconds + 60) * 1000:
                time.sleep(1)
            else:
                page = pages[-1]
        self.keep(subject, Reading(f"browse {hub} {pages[0].sent}", start, start + subject.query.window * 1000, pages))

    def keep(self, subject, reading):
        if self.wants(subject):
            subject.readings.append(reading)

    def look_back(self):
        """Asks hubs and site nodes about spans that are over, and spans that are not."""
        while self.is_running:
            time.sleep(1)
            name = self.chance.choice(sorted(QUERIES))
            node = self.chance.choice([*HUBS * 3, *(node for site in REGIONS for node in nodes_of(site))])
            start = self.chance.randrange(self.record.began - 10_000, now()) // 5000 * 5000
            end = start + self.chance.choice((5000, 15_000, 60_000))
            spawn(self.ask, node, name, QUERIES[name], start, end)

    def ask(self, node, name, query, start, end):
        reply = self.web.call(node, "POST", "/v1/sql", {"sql": query.sql, "from": start, "to": end}, timeout=15)
        if self.is_running:
            self.record.subjects.append(Subject(f"sql:{name}", query, readings=[Reading("sql", start, end, [reply])]))
