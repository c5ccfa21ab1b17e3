"""Leads a record past every judge and sums up."""

import functools
import itertools
import math
import multiprocessing
from collections import Counter, defaultdict

from judge_alerts import judge_alerts
from judge_columns import judge_added_fields, judge_kept_from
from judge_history import judge_history
from judge_leases import judge_silence
from judge_records import judge_records
from judge_saving import judge_saving
from judge_time import Timeline, is_usefulness_owed, judge_deadlines, judge_refusal
from judge_truth import judge_coverage, judge_rows, judge_usefulness
from oracle import Ledger, Oracle
from record import HUBS

PROCESSES = 4
STREAM_LAG = 10_000
SLICE = 5000
CURSOR_LIFE = 30_000
HELD_CURSORS = ("final-cursors", "moved-cursors", "open-cursors", "lost-disk-cursors")


class Findings:
    def __init__(self):
        self.checked = Counter()
        self.broken = defaultdict(list)
        self.worst = {}

    def check(self, promise, held, evidence):
        self.checked[promise] += 1
        if not held:
            self.broken[promise].append(evidence())
        return held

    @property
    def has_failed(self):
        return bool(self.broken)

    def note_worst(self, name, millis):
        self.worst[name] = max(millis, self.worst.get(name, 0))

    def add(self, other):
        self.checked += other.checked
        for promise, evidence in other.broken.items():
            self.broken[promise] += evidence
        for name, millis in other.worst.items():
            self.note_worst(name, millis)


class Court:
    def __init__(self, record):
        self.record = record
        self.ledger = Ledger(record)
        self.oracle = Oracle(self.ledger)
        self.timeline = Timeline(record)

    def hear(self, subject):
        findings = Findings()

        def check_at(reading):
            reply = reading.pages[0]
            place = (f"{self.record.clock(reply.got)} {subject.name} at {reply.node} by {reading.client.split()[0]}, "
                     f"window {reading.start} ({self.record.clock(reading.start)})")
            return lambda promise, held, evidence: findings.check(promise, held, lambda: f"{place}: {evidence()}")

        readings = sorted(subject.readings, key=lambda reading: (reading.start, reading.pages[0].got))
        finals = []
        for _, of_window in itertools.groupby(readings, key=lambda reading: reading.start):
            seen = self.hear_window(subject, of_window, check_at, findings)
            judge_history(self.record, subject.query, seen, check_at)
            finals += [reading for reading, answer in seen if answer["final"]]
        self.hear_streams(subject, finals, check_at)
        return findings

    def hear_window(self, subject, readings, check_at, findings):
        seen, refused_since = [], {}
        for reading in readings:
            reply, check = reading.pages[0], check_at(reading)
            if reply.status == 200:
                refused_since.pop(reading.client, None)
                seen.append((reading, self.hear_answer(subject, reading, check, findings)))
            elif reading.client == "sql":
                excused = (0, 429, 503, 422) if self.is_too_costly(subject, reading) else (0, 429, 503)
                has_expired = reply.status == 410 and self.may_have_expired(subject.query, reading, reply)
                check("looking-back", reply.status in excused or has_expired, lambda: f"{reply.status} {reply.text}")
            else:
                judge_refusal(self.timeline, subject, reading, refused_since.setdefault(reading.client, reply.sent),
                              check)
        return seen

    def may_have_expired(self, query, reading, reply):
        """Only if the roll-up cannot answer, and a slice of the span is past its retention and needed by no query."""
        is_rolled_up = (reading.start % 60_000 == reading.end % 60_000 == 0
                        and not any(word in query.sql for word in ("path", "percentile")))
        is_held_by_fault = any(spell.start <= reading.end and reply.sent < spell.end for spell in self.record.spells)
        sites = query.sites if reply.node in HUBS else [reply.node.split("-")[0]]
        old_slices = [start for start in range(reading.start, reading.end, SLICE)
                      if reply.got - start > self.record.retention_millis]
        return not is_rolled_up and not is_held_by_fault and any(
            self.needed_until.get((site, start), 0) < reply.got for site in sites for start in old_slices
            if reply.node not in HUBS or start < self.record.retired.get(site, math.inf))

    @functools.cached_property
    def needed_until(self):
        """By site and slice, the last time that a hub was seen to need that site for a window over that slice.
        Until the window is final, it may ask a complete site for more, unless it has every group exactly."""
        until = {}
        for subject in self.record.subjects:
            for reading in subject.readings:
                if reading.client.startswith("poll") and (reply := reading.pages[0]).status == 200:
                    answer, query = reply.json, subject.query
                    is_plain = query.lists_every_group and not query.has_percentile
                    has_all = answer["final"] or answer["exact"] and is_plain
                    done = {site for site, entry in answer["sites"].items() if entry["complete"] and has_all}
                    for place in itertools.product(self.record.sites_owing(query, answer) - done,
                                                   range(reading.start, reading.end, SLICE)):
                        until[place] = max(reply.sent, until.get(place, 0))
        return until

    def is_too_costly(self, subject, reading):
        """A site may refuse to group by the keys of its own flood."""
        return {"domain", "path"} & {*subject.query.keys} and any(
            batch.producer == "flood" and reading.pages[0].node.startswith(batch.site)
            and reading.start <= batch.made < reading.end for batch in self.record.batches)

    def hear_answer(self, subject, reading, check, findings):
        is_slow = reading.client.startswith("browse")
        spans_restart = is_slow and self.timeline.lost_its_hub(reading)
        reply, answer = reading.pages[0], joined(reading, check, (200, 410) if spans_restart else (0, 200))
        if spans_restart:
            judge_held_cursor(self.record, reading, answer, check)
        elif is_slow:
            check("slow-pages", answer["is_whole"] and all(page.status == 200 for page in reading.pages),
                  lambda: f"{len(answer['rows'])} of {answer['row_count']} rows; {reading.pages[-1].text[:200]}")
        answer["read_as"] = f"{self.record.clock(reply.got)} at {reply.node}"
        answer["may_lack_quorum"] = self.timeline.may_lack_quorum(reply.node, reply.got)
        answer["later_sites"] = self.timeline.sites_added_after(max(reply.sent, reply.got - STREAM_LAG))
        if answer["is_from_hub"] and self.timeline.has_no_quorum(reading.end, reply.got):
            check("no-quorum", not answer["final"], lambda: f"is final without a quorum: {answer['sites']}")
        judge_silence(self.record, self.ledger, reading, answer, check)
        judge_coverage(self.record, self.ledger, subject.query, answer, check)
        judge_kept_from(self.record, self.ledger, subject.query, answer, check)
        truth = judge_rows(self.oracle, subject.query, answer, check)
        if reading.client.startswith("poll"):
            judge_deadlines(self.ledger, self.timeline, subject, reply, answer, check, findings.note_worst)
            if is_usefulness_owed(self.timeline, subject, reply, answer):
                judge_usefulness(subject.query, answer, truth, check)
        if not answer["is_from_hub"]:
            check("site-exact", answer["exact"], lambda: f"degraded: {answer['sites']}")
        if reading.client == "sql" and self.timeline.free_since(reply) == self.record.began:
            check("looking-back", not answer["missing"] or not answer["is_from_hub"],
                  lambda: f"lacks {answer['missing']}")
        return answer

    @staticmethod
    def hear_streams(subject, finals, check_at):
        """A stream that went on long after a poll had seen a final must have carried that final."""
        last_events = {each.client: each.pages[0] for each in subject.readings if each.client.startswith("stream")}
        for client, last in last_events.items():
            carried = {each.start for each in finals if each.client == client}
            for polled in finals:
                if (polled.client == f"poll {last.node}" and polled.start >= int(client.split()[-1])
                        and last.sent < polled.pages[0].got < last.got - STREAM_LAG):
                    check_at(polled)("stream-finals", polled.start in carried, lambda: f"skipped by {client}")


def judge_held_cursor(record, reading, answer, check):
    """The hub was killed after the first page. A final's cursor has no end; another may have, if the hub took 30 s."""
    first, last = reading.pages[0], reading.pages[-1]
    age = last.got - [page for page in reading.pages if page.status == 200][-1].sent
    if answer["final"]:
        promise = "final-cursors" if last.node == first.node else "moved-cursors"
    elif any(node == first.node and first.sent <= time <= last.got for node, time in record.disk_changes):
        promise = "lost-disk-cursors"
    else:
        promise = "open-cursors"
    if last is not first and (answer["is_whole"] or answer["final"] or last.status == 410 and age < CURSOR_LIFE):
        check(promise, answer["is_whole"], lambda: f"{last.status} after {age} ms: {last.text[:200]}")


def joined(reading, check, last_statuses):
    """The answer, with the rows of all the pages that were read."""
    pages = [reply.json for reply in reading.pages if reply.status == 200]
    answer = {**pages[0], "rows": [row for page in pages for row in page["rows"]],
              "is_from_hub": reading.pages[0].node in HUBS}
    answer["is_whole"] = len(answer["rows"]) == answer["row_count"]
    check("pages", answer["window"] == {"start": reading.start, "end": reading.end}
          and all(page["revision"] == answer["revision"] for page in pages)
          and (answer["is_whole"] or pages[-1]["cursor"] or reading.client.startswith("stream"))
          and reading.pages[-1].status in last_statuses,
          lambda: f"{len(answer['rows'])} of {answer['row_count']} rows; last page {reading.pages[-1].text[:200]}")
    return answer


def hear_in_worker(index):
    return hear_in_worker.court.hear(hear_in_worker.court.record.subjects[index])


def judge(record):
    findings = Findings()
    for promise, held, evidence in record.expectations:
        findings.check(promise, held, lambda: evidence)
    court = hear_in_worker.court = Court(record)
    judge_saving(record, court.ledger, findings)
    judge_records(record, court.ledger, court.oracle, findings)
    judge_added_fields(record, court.ledger, findings)
    judge_alerts(record, court.ledger, findings)
    with multiprocessing.get_context("fork").Pool(PROCESSES) as pool:
        for each in pool.imap(hear_in_worker, range(len(record.subjects))):
            findings.add(each)
    return findings


def summary(record, findings, examples):
    lines = [f"{'FAILED' if findings.has_failed else 'passed'} {record.scenario}, seed {record.seed}: "
             f"{sum(len(batch.records) for batch in record.batches):,} records, {findings.checked['pages']:,} answers "
             f"({findings.checked['bounds']:,} degraded), {findings.checked.total():,} checks"]
    lines += [f"  longest {name}: {millis / 1000:.1f} s" for name, millis in findings.worst.items()]
    lines += [f"  {name} held over a restart: {findings.checked[name]}" for name in HELD_CURSORS
              if findings.checked[name]]
    for promise, evidence in sorted(findings.broken.items()):
        lines.append(f"  BROKEN {promise}, {len(evidence)} of {findings.checked[promise]}:")
        lines += [f"    {each[:350 * examples]}" for each in evidence[::-(-len(evidence) // examples)]]
    if examples > 2:
        lines += [f"  {record.clock(spell.start)} to {record.clock(spell.end)}: {spell.what} ({spell.where})"
                  for spell in record.spells]
        lines.append(f"  t=0 is {record.began}; checks made: {dict(sorted(findings.checked.items()))}")
    return "\n".join(lines)
