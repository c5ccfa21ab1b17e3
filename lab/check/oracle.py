"""The truth: SQLite over the records that clients sent, booked as their receipts say."""

import bisect
import functools
import json
import math
import re
import sqlite3
from fractions import Fraction

from record import REGIONS
from traffic import ADDED_FIELDS, added_values

COLUMNS = ("booked, position, site, region, domain, parent_domain, path, section, status, status_class, bytes, "
           "latency_us, step, event_step, status_tens, country, asn, asn_block, cost")


class PercentileDisc:
    def __init__(self):
        self.values = []

    def step(self, value, fraction):
        if value is not None:
            self.values.append(value)
        self.fraction = fraction

    def finalize(self):
        if not self.values:
            return None
        return sorted(self.values)[max(1, math.ceil(Fraction(self.fraction) * len(self.values))) - 1]


@functools.lru_cache(100_000)
def like(pattern, text):
    """SQLite's own ignores case and stops at a NUL."""
    return bool(re.fullmatch("".join({"%": ".*", "_": "."}.get(c, re.escape(c)) for c in pattern), text, re.DOTALL))


def round_as_duckdb(value, digits):
    """DuckDB rounds the scaled double, while SQLite's own goes by the decimal digits."""
    if value is None:
        return None
    return math.copysign(math.floor(Fraction(abs(value) * 10 ** digits) + Fraction(1, 2)), value) / 10 ** digits


def in_sqlite(value):
    value = re.sub(r"percentile_disc\((.*?)\) WITHIN GROUP \(ORDER BY (\w+)\)", r"percentile_disc(\2, '\1')", value)
    return value.replace(" / ", " * 1.0 / ")


def parent_of(domain):
    return domain.split(".", 1)[1] if domain.count(".") >= 2 else domain


def section_of(path):
    return "/".join(path.split("/")[:2])


def widened_positions(record, site):
    """The batches whose added fields the site kept. No receipt says so, so the first export is asked. judge_columns
    checks that the site had that choice, and judge_saving that the values are right and all nodes agree."""
    replies = [reply for place, _, _, reply in record.exports if place == site and reply.status == 200]
    lines = replies[0].text.split("\n")[:-1] if replies and record.added_fields else ()
    return {line["position"] for line in map(json.loads, lines) if any(line.get(name) for name in ADDED_FIELDS)}


class Ledger:
    """Each site's saved batches in the order of its log, as (receipt, when it came, batch)."""

    def __init__(self, record):
        self.entries = {site: [] for site in REGIONS}
        for batch in record.batches:
            for reply in batch.receipts[:1]:
                self.entries[batch.site].append((reply.json, reply.got, batch))
        for entries in self.entries.values():
            entries.sort(key=lambda entry: entry[0]["position"])
        self.booked = {site: [sorted(max(r[0], receipt["sealed_before"]) for r in batch.records)
                              for receipt, _, batch in entries] for site, entries in self.entries.items()}
        self.widened = {site: widened_positions(record, site) for site in REGIONS}

    @functools.lru_cache(None)
    def records(self, site):
        """As (booked, position, the founding fields, the added ones)."""
        return [(max(each[0], receipt["sealed_before"]), receipt["position"], *each,
                 *(added_values(each) if receipt["position"] in self.widened[site] else [None] * len(ADDED_FIELDS)))
                for receipt, _, batch in self.entries[site] for each in batch.records]

    @functools.lru_cache(None)
    def last_narrow_sending(self, site):
        """When the newest batch whose added fields the site dropped was first sent."""
        return max((batch.replies[0].sent for receipt, _, batch in self.entries[site]
                    if receipt["position"] not in self.widened[site]), default=0)

    @functools.lru_cache(None)
    def batches_in(self, site, start, end):
        """Those with records booked in the span, as (position, when the receipt came, late records in the span)."""
        return [(receipt["position"], got, receipt["late"] if start <= receipt["sealed_before"] < end else 0)
                for (receipt, got, _), booked in zip(self.entries[site], self.booked[site])
                if bisect.bisect_left(booked, start) < bisect.bisect_left(booked, end)]

    @functools.lru_cache(None)
    def misplaced(self, site, start, end):
        """How many records of producers with a lease have a `ts` in the span, and were booked after it."""
        return sum(start <= each[0] < end <= receipt["sealed_before"]
                   for receipt, _, batch in self.entries[site] if batch.has_lease for each in batch.records)


def key_of(row, keys):
    return tuple(map(row.__getitem__, keys))


class Truth:
    """`groups` holds every group by its key, and `belonging` those that HAVING and LIMIT leave, in order."""

    def __init__(self, groups, keys, limit):
        self.groups = {key_of(group, keys): group for group in groups}
        self.belonging = dict([each for each in self.groups.items() if each[1].get("_passes", True)][:limit])

    @functools.cached_property
    def heavy(self):
        """The groups with 0.02% of the records or more, going by the count `n`."""
        total = sum(group["n"] for group in self.belonging.values())
        return {key: group for key, group in self.belonging.items() if group["n"] * 5000 >= max(1, total)}


class Oracle:
    def __init__(self, ledger):
        self.ledger = ledger
        self.database = sqlite3.connect(":memory:")
        self.database.create_aggregate("percentile_disc", 2, PercentileDisc)
        self.database.create_function("like", 2, like, deterministic=True)
        self.database.create_function("round", 2, round_as_duckdb, deterministic=True)
        self.database.execute(f"CREATE TABLE requests ({COLUMNS})")
        rows = (
            (booked, position, site, region, domain, parent_of(domain), path, section_of(path), status, status // 100,
             size, latency, booked // 2000 * 2000, ts // 10_000 * 10_000, status // 10, country, asn,
             None if asn is None else asn // 16, cost) for site, region in REGIONS.items()
            for booked, position, ts, domain, path, status, size, latency, country, asn, cost in ledger.records(site))
        self.database.executemany(f"INSERT INTO requests VALUES ({','.join('?' * 19)})", sorted(rows, key=lambda row: row[0]))
        self.database.execute("CREATE INDEX by_time ON requests (booked)")
        self.truth_of = functools.lru_cache(40)(self.truth_of)

    def fetch(self, sql):
        cursor = self.database.execute(sql)
        names = [column[0] for column in cursor.description]
        return [dict(zip(names, row)) for row in cursor]

    def truth(self, query, answer):
        """Over the records that the answer says it covers."""
        order = ", ".join(f"{term} NULLS LAST" for term in (*query.order, *query.keys)) or "1"
        grouped = self.select(query, query.keys, self.covered(answer))
        return self.truth_of(f"SELECT *, {query.having or 1} AS _passes FROM ({grouped}) ORDER BY {order}",
                             query.keys, query.limit)

    def lines(self, where, order, limit, answer):
        """The table's own order is that of ties: by time, site, and the order of saving."""
        return self.fetch(f"SELECT booked AS ts, site, domain, path, status, bytes, latency_us FROM requests "
                          f"WHERE {self.covered(answer)} AND ({where}) ORDER BY {order}, rowid LIMIT {limit}")

    def rolled_up(self, query, answer, keys):
        return self.truth_of(self.select(query, keys, self.covered(answer)), keys, None)

    def truth_of(self, sql, keys, limit):
        return Truth(self.fetch(sql), keys, limit)

    def empty_group(self, query):
        return self.fetch(self.select(query, (), "0"))[0]

    @staticmethod
    def select(query, keys, condition):
        columns = [*keys, *(f"{in_sqlite(value)} AS {alias}" for alias, value in query.values.items())]
        grouping = f" GROUP BY {', '.join(keys)}" if keys else ""
        return f"SELECT {', '.join(columns)} FROM requests WHERE {condition} AND ({query.where or 1}){grouping}"

    def covered(self, answer):
        """Each `through` is lowered to a batch that matters, so that equal coverage gives equal text."""
        start, end = answer["window"]["start"], answer["window"]["end"]
        terms = []
        for site, entry in sorted(answer["sites"].items()):
            last = max((p for p, _, _ in self.ledger.batches_in(site, start, end) if p <= entry["through"]), default=-1)
            terms.append(f"site = '{site}' AND position <= {last}")
        return f"booked >= {start} AND booked < {end} AND ({' OR '.join(terms) or 0})"
