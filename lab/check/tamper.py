"""Shows that the judges can fail: forges the record of `calm`, `features` or `growth`, one lie at a time, and expects each to be caught."""

import copy
import json
import zlib

from judge_alerts import judge_alerts
from judge_saving import judge_saving
from oracle import Ledger
from verdict import Court, Findings


def forge(reply, lie):
    body = reply.json
    lie(body)
    reply.packed = zlib.compress(json.dumps(body).encode())


def in_rows(change):
    return lambda answer: [change(row) for row in answer["rows"][:1]]


def in_sites(**changes):
    return lambda answer: [entry.update(changes) for entry in answer["sites"].values()]


def blur(answer, **more):
    answer.update(exact=False, final=False, **more)


# (the promise that must object, the query whose answers are forged, the lie)
LIES_IN_ANSWERS = (
    ("exact", "domains", in_rows(lambda row: row.update(n=row["n"] + 1))),
    ("exact", "domains", lambda answer: answer["rows"].reverse()),
    ("bounds", "domains",
     lambda answer: (blur(answer), in_rows(lambda row: row.update(_bounds={"n": [0, 0]}))(answer))),
    ("unlisted", "domains", lambda answer: blur(answer, rows=[], row_count=0, cursor=None, unlisted=None)),
    ("order", "domains", lambda answer: (blur(answer), answer["rows"].reverse())),
    ("maybe", "top-one",
     lambda answer: (blur(answer), in_rows(lambda row: row.update(domain="?", _maybe=False))(answer))),
    ("rollups", "domains", lambda answer: answer.update(rollups=[{"n": -1, "errors": 0}])),
    ("complete", "total", in_sites(complete=True)),
    ("late-count", "total", in_sites(late=0)),
    ("every-site-named", "total", lambda answer: answer["sites"].pop("osa", None)),
    ("final-means", "total", lambda answer: answer.update(final=True)),
    ("no-regress", "domains", in_sites(through=1)),
    ("after", "total", in_sites(through=1)),
    ("finals-agree", "total", in_rows(lambda row: row.update(n=-1))),
    ("fresh", "domains-bounded", in_sites(through=1)),
    ("refresh", "domains", in_sites(through=1)),
    ("not-missing", "total", lambda answer: answer.update(missing=["ams"])),
    ("live-exact", "domains", blur),
    ("pages", "paths", lambda answer: answer.update(row_count=10 ** 6, cursor=None)),
)


def with_retry(record):
    return next(batch for batch in record.batches if len(batch.receipts) > 1)


def edit_export(record, edit):
    reply = record.exports[0][-1]
    reply.packed = zlib.compress("".join(edit([line + "\n" for line in reply.text.split("\n")[:-1]])).encode())


def in_receipt(**changes):
    return lambda record: forge(record.batches[50].receipts[0], lambda receipt: receipt.update(changes))


LIES_IN_SAVING = (
    ("nothing-lost", lambda record: edit_export(record, lambda lines: lines[1:])),
    ("nothing-twice", lambda record: edit_export(record, lambda lines: lines + lines[:1])),
    ("same-receipt", lambda record: forge(with_retry(record).receipts[1], lambda receipt: receipt.update(position=1))),
    ("bad-lines", in_receipt(saved=1)),
    ("booking", in_receipt(late=10 ** 6)),
    ("punctual", in_receipt(sealed_before=2 ** 60)),
    ("positions", in_receipt(position=10 ** 9)),
)


def in_notices(change):
    return lambda record: setattr(record, "notices", [change(*notice) for notice in record.notices])


def make_backlog_late(record):
    batch = next(each for each in record.batches if each.has_lease and each.site == "ams")
    forge(batch.receipts[0], lambda receipt: receipt.update(sealed_before=2 ** 60))


LIES_IN_FEATURE_ANSWERS = (
    ("exact", "rounded", in_rows(lambda row: row.update(percent=row["percent"] + 0.01))),
    ("exact", "shares", in_rows(lambda row: row.update(size="?"))),
    ("exact", "chart", in_rows(lambda row: row.update(step=row["step"] + 2000))),
    ("no-quorum", "billing", lambda answer: answer.update(final=True)),
    ("final-means", "billing", lambda answer: answer.update(final=False)),
    ("silence-shown", "total", in_sites(silent_producers=0)),
    ("silence-marks-finals", "total", in_sites(silent_producers=0)),
)
LIES_IN_FEATURE_RECORDS = (
    ("lease-holds", make_backlog_late),
    ("alert-true", in_notices(lambda at, labels, has_ended: (at, labels | {"domain": "alarm.decoy"}, has_ended))),
    ("alert-soon", in_notices(lambda at, labels, has_ended: (at + 20_000, labels, has_ended))),
    ("alert-held", in_notices(lambda at, labels, has_ended: (at, labels, True))),
    ("alert-ends", in_notices(lambda at, labels, has_ended: (at, labels, False))),
    ("alert-stays-ended", lambda record: record.notices.extend(
        [(at + 60_000, labels, False) for at, labels, _ in record.notices])),
    ("own-alerts", in_notices(lambda at, labels, has_ended: (at, labels | {"site": "?"}, has_ended))),
)
LIES_ABOUT_GROWTH = (
    ("bounds", "distinct-domains", lambda answer: blur(answer, rows=[{"domains": 1, "_bounds": {"domains": [1, 2]}}])),
    ("exact", "countries", in_rows(lambda row: row.update(country=None))),
    ("kept-from", "countries", in_sites(kept_from={"country": 1, "cost": 1})),
    ("every-site-named", "total", lambda answer: answer["sites"].pop("sao", None)),
)
LIES = {"calm": (LIES_IN_ANSWERS, LIES_IN_SAVING), "features": (LIES_IN_FEATURE_ANSWERS, LIES_IN_FEATURE_RECORDS),
        "growth": (LIES_ABOUT_GROWTH, ())}


def objections_to_answers(court, subject, promise):
    return len(court.hear(subject).broken[promise])


def objections_to_saving(record, promise):
    findings = Findings()
    for judge in (judge_saving, judge_alerts):
        judge(record, Ledger(record), findings)
    return len(findings.broken[promise])


def uncaught_lies(record):
    """Yields the promise of each lie that brought no more objections than the true record does."""
    court = Court(record)
    in_answers, in_records = LIES[record.scenario]
    for promise, name, lie in in_answers:
        subject = next(each for each in record.subjects if each.name == name)
        forged = copy.deepcopy(subject)
        for reading in forged.readings[::3]:
            if reading.pages[0].status == 200:
                del reading.pages[1:]
                forge(reading.pages[0], lie)
        if objections_to_answers(court, forged, promise) <= objections_to_answers(court, subject, promise):
            yield promise
    record.subjects = []
    for promise, lie in in_records:
        forged = copy.deepcopy(record)
        lie(forged)
        if objections_to_saving(forged, promise) <= objections_to_saving(record, promise):
            yield promise


def tell_of_lies(record):
    """Returns whether all were caught."""
    uncaught, planted = list(uncaught_lies(record)), sum(map(len, LIES[record.scenario]))
    print(f"  {planted - len(uncaught)} of {planted} lies planted in the record were caught", *uncaught, flush=True)
    return not uncaught
