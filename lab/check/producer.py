"""A well-behaved source: it names itself, keeps its backlog in order and tries the next node when one fails."""

import gzip
import math
import queue
import random
import threading
import time
from dataclasses import dataclass

import traffic
from cluster import nodes_of
from links import spawn
from record import Batch, now

BATCH_MILLIS = 400


@dataclass(frozen=True)
class Habits:
    is_unruly: bool = False  # also sends bad lines, and records from the past and the future
    may_be_ahead: bool = True  # false spares it the future
    first_node: str = None
    patience_seconds: int = 4
    pause_millis: int = BATCH_MILLIS
    lag_millis: int = 0
    has_lease: bool = False
    more_members: str = ""  # JSON that each good line begins with


class Producer:
    def __init__(self, web, record, site, name, shape, rate, habits):
        self.web, self.record, self.site, self.name = web, record, site, name
        self.shape, self.rate, self.habits = shape, rate, habits
        self.chance = random.Random(f"{record.seed} {site} {name}")
        self.whims = random.Random(self.chance.random())
        self.backlog = queue.Queue()
        self.turn = self.chance.randrange(3)
        if habits.first_node:
            self.turn = nodes_of(site).index(habits.first_node)
        self.serial = self.sequence = 0
        self.is_running = True
        self.may_send = threading.Event()
        self.may_send.set()
        spawn(self.produce)
        self.sender = spawn(self.send_backlog)

    def produce(self):
        while self.is_running:
            due = now() + self.habits.pause_millis
            self.backlog.put(self.next_batch(now() - self.habits.lag_millis))
            time.sleep(max(0, due - now()) / 1000)
        self.backlog.put(None)

    def next_batch(self, made):
        self.sequence += self.chance.choice((1, 1, 1, 1000))
        batch = Batch(self.site, self.name, self.sequence, made, [], [], has_lease=self.habits.has_lease)
        lines = []
        for _ in range(self.rate * BATCH_MILLIS // 1000):
            self.serial += 1
            ts = made - self.chance.randrange(BATCH_MILLIS)
            if self.habits.is_unruly and self.chance.random() < 0.15:
                ts = traffic.stray_time(self.chance, ts, self.habits.may_be_ahead)
            batch.records.append(traffic.record_of(self.shape, self.chance, self.site, ts, self.serial))
            line = traffic.line_of(batch.records[-1], self.chance, self.record.added_fields)
            lines.append("{" + self.habits.more_members + line[1:])
            if ts >= self.record.retired.get(self.site, math.inf):  # a site rejects what lies after its time in service
                batch.records.pop()
                batch.bad_lines.append(len(lines))
            for _ in range(self.bad_lines_due()):
                lines.append(traffic.bad_line(self.chance, made))
                batch.bad_lines.append(len(lines))
        return batch, ("\n".join(lines) + self.chance.choice(("", "\n"))).encode()

    def bad_lines_due(self):
        return self.chance.choices((0, 1, 120), (950, 49, 1))[0] if self.habits.is_unruly else 0

    def send_backlog(self):
        while item := self.backlog.get():
            batch, body = item
            self.may_send.wait()
            self.record.batches.append(batch)
            self.deliver(batch, body)
            if self.backlog.empty() and self.whims.random() < 0.1:
                self.misbehave(batch, body)
        if self.habits.has_lease:
            self.give_lease_back()

    def give_lease_back(self):
        headers = {"Skycube-Sequence": str(self.sequence + 1)}
        for node in nodes_of(self.site) * 3:
            reply = self.web.call(node, "DELETE", f"/v1/leases/{self.name}", None, headers, "ingest")
            if reply.status not in (0, 429, 503):
                break
        self.record.expect("lease-given-back", reply.status == 200 and not reply.json["held"], reply.text)

    def deliver(self, batch, body):
        while True:
            batch.replies.append(self.post(batch, batch.sequence, body))
            if batch.replies[-1].status in (200, 400, 409):
                return
            self.turn += 1
            time.sleep(0.2)

    def misbehave(self, batch, body):
        """Acts as if the receipt had been lost, then reuses a number."""
        self.turn += 1
        self.deliver(batch, body)
        if self.whims.random() < 0.3:
            other = traffic.line_of((now(), "never.saved", "/", 200, 1, 1), self.whims).encode()
            batch.conflicts.append(self.post(batch, batch.sequence - self.whims.randrange(2), other))

    def post(self, batch, sequence, body):
        headers = {"Content-Type": "application/x-ndjson", "Skycube-Producer": self.name,
                   "Skycube-Sequence": str(sequence)}
        if batch.has_lease:
            headers["Skycube-Sent-Through"] = str(batch.made)  # The next batch has no earlier record.
        if self.habits.is_unruly:
            body, headers["Content-Encoding"] = gzip.compress(body, 1, mtime=0), "gzip"
        node = nodes_of(self.site)[self.turn % 3]
        return self.web.call(node, "POST", "/v1/records", body, headers, "ingest", self.habits.patience_seconds)
