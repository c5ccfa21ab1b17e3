"""What clients sent and got, and which faults were in force. The judges see nothing else."""

import json
import math
import pickle
import time
import zlib
from dataclasses import dataclass, field

REGIONS = {"ams": "europe", "lis": "europe", "osa": "asia"}
HOMES = {"ams": "east", "lis": "west", "osa": "east", "sao": "west"}
HUBS = ("east", "west")
FOURTH_SITE = {"sao": "america"}  # A run that needs it adds it to REGIONS before it builds its cluster.


def now():
    return int(time.time() * 1000)


@dataclass
class Reply:
    """One HTTP exchange. Status 0 means that no reply came."""

    node: str
    request: str
    sent: int
    got: int
    status: int
    packed: bytes
    content_type: str = ""
    retry_after: str = None

    @property
    def text(self):
        return zlib.decompress(self.packed).decode()

    @property
    def json(self):
        return json.loads(self.text)


@dataclass
class Batch:
    """A batch: its good records as (ts, domain, path, status, bytes, latency_us), and every reply to it.
    A sender without a name has None for `producer`."""

    site: str
    producer: str
    sequence: int
    made: int
    records: list
    bad_lines: list
    replies: list = field(default_factory=list)
    conflicts: list = field(default_factory=list)
    has_lease: bool = False

    @property
    def receipts(self):
        return [reply for reply in self.replies if reply.status == 200]


@dataclass
class Reading:
    """One answer, with the pages that were read. A client reads one at a time."""

    client: str
    start: int
    end: int
    pages: list
    after: str = None


@dataclass
class Subject:
    """A standing query as acknowledged, or a question to /v1/sql, and all that was read of it."""

    name: str
    query: object
    first_window: int = None
    acknowledged: int = 0
    hubs: tuple = HUBS
    retired: float = math.inf
    readings: list = field(default_factory=list)


@dataclass
class Spell:
    """A fault in force. The kinds are those of faults.py."""

    kind: str
    where: str
    what: str
    start: int
    end: float = math.inf


@dataclass
class Record:
    scenario: str
    seed: int
    regions: dict = field(default_factory=REGIONS.copy)
    is_skewed: bool = False
    began: int = 0
    traffic_ended: int = 0
    batches: list = field(default_factory=list)
    subjects: list = field(default_factory=list)
    exports: list = field(default_factory=list)  # (site, from, to, reply)
    live_exports: list = field(default_factory=list)  # the same, but made while records came and nodes failed
    searches: list = field(default_factory=list)  # for log lines: (WHERE, ORDER BY, LIMIT, reply)
    added_fields: tuple = ()
    columns_added: int = 0
    joined: dict = field(default_factory=dict)  # site -> its `since`
    spells: list = field(default_factory=list)
    disk_changes: list = field(default_factory=list)  # (node, time)
    retired: dict = field(default_factory=dict)  # site -> its `until`
    written_off: dict = field(default_factory=dict)  # site -> from when
    write_off_made: int = 0
    retention_millis: float = math.inf  # of records
    producer_waits: dict = field(default_factory=dict)  # site -> milliseconds, where a run can outlast the wait
    notices: list = field(default_factory=list)  # what Alertmanager got, as (time, labels, whether it has ended)
    expectations: list = field(default_factory=list)  # (promise, held, evidence)

    def expect(self, promise, held, evidence):
        """For promises that one exchange settles on the spot."""
        self.expectations.append((promise, bool(held), f"{self.clock(now())} {evidence}"))
        return held

    def sites_owing(self, query, answer):
        return {site for site in query.sites if answer["window"]["start"] < self.retired.get(site, math.inf)
                and answer["window"]["end"] > self.joined.get(site, 0) and site not in answer.get("written_off", ())}

    def clock(self, millis):
        return f"t={(millis - self.began) / 1000:.1f}s"

    def save(self, folder):
        (folder / "record.pickle").write_bytes(pickle.dumps(self))

    @staticmethod
    def load(folder):
        record = pickle.loads((folder / "record.pickle").read_bytes())
        REGIONS.update(record.regions)
        return record
