"""Holds receipts and exports against section 2 of the contract."""

import json
import math
from collections import Counter

from record import REGIONS
from traffic import ADDED_FIELDS, FIELDS

PUNCTUAL_MILLIS = 1000  # half of what is promised: the rest is for the way to the node


def judge_saving(record, ledger, findings):
    for batch in record.batches:
        place = f"{record.clock(batch.made)} {batch.site}/{batch.producer} #{batch.sequence}"
        judge_replies(record, batch, place, findings)
        if batch.receipts:
            judge_receipt(record, batch, place, findings)
    for site in REGIONS:
        judge_order(record, site, ledger.entries[site], findings)
    for site, start, end, reply in record.exports:
        judge_export(ledger, site, start, end, reply, findings)


def judge_replies(record, batch, place, findings):
    is_turned_away = batch.site in record.written_off and any(
        reply.status == 503 and reply.json.get("out_of_service") == "written_off" for reply in batch.replies)
    findings.check("saved-at-last", batch.receipts or is_turned_away,
                   lambda: f"{place}: {[r.text for r in batch.replies[-3:]]}")
    for reply in batch.replies:
        if reply.status not in (0, 200):
            findings.check("retry-after", reply.status in (429, 503, 507) and reply.retry_after,
                           lambda: f"{place} at {reply.node}: {reply.status} {reply.text}")
    for again in batch.receipts[1:]:
        findings.check("same-receipt", again.json == batch.receipts[0].json,
                       lambda: f"{place}: {batch.receipts[0].text}, then {again.text}")
    for reply in batch.conflicts:
        if reply.status not in (0, 429, 503):
            findings.check("conflict", reply.status == 409 and reply.json.get("newest_sequence") == batch.sequence,
                           lambda: f"{place}: {reply.status} {reply.text}")


def judge_receipt(record, batch, place, findings):
    receipt = batch.receipts[0].json
    late = [each[0] for each in batch.records if each[0] < receipt["sealed_before"]]
    listed = [each["line"] for each in receipt["rejected"]]
    findings.check("bad-lines", (receipt["saved"], receipt["rejected_count"], listed)
                   == (len(batch.records), len(batch.bad_lines), batch.bad_lines[:100]),
                   lambda: f"{place}: {len(batch.records)} good, bad {batch.bad_lines}: {receipt}")
    findings.check("booking", receipt["late"] == len(late), lambda: f"{place}: {len(late)} were late: {receipt}")
    if not batch.producer or has_outlasted_lease(record, batch):
        return
    tries = [(each.node, each.sent - batch.made, each.got - batch.made, each.status) for each in batch.replies[-6:]]
    promise = "lease-holds" if batch.has_lease else "punctual"
    findings.check(promise, max(late, default=0) < batch.made - PUNCTUAL_MILLIS,
                   lambda: f"{place}, made {batch.made}: sealed before {receipt['sealed_before']}; tries {tries}")


def has_outlasted_lease(record, batch):
    """Whether the batch was waiting to be sent while its producer's lease was further behind than the site waits."""
    wait = record.producer_waits.get(batch.site, math.inf) - PUNCTUAL_MILLIS
    return batch.has_lease and any(
        each.made <= batch.made <= receipt.got and receipt.got - each.made > wait
        for each in record.batches if each.has_lease and each.site == batch.site for receipt in each.receipts[:1])


def judge_order(record, site, entries, findings):
    latest_sending = 0
    for (before, _, earlier), (after, got, _) in zip(entries, entries[1:]):
        latest_sending = max(latest_sending, earlier.replies[0].sent)
        findings.check("positions", before["position"] < after["position"] and latest_sending <= got
                       and before["sealed_before"] <= after["sealed_before"],
                       lambda: f"{record.clock(got)} {site}: {before}, then {after}")


def exported_records(reply):
    return Counter((*(line[name] for name in ("booked", "position", *FIELDS)), *map(line.get, ADDED_FIELDS))
                   for line in map(json.loads, reply.text.split("\n")[:-1]))


def judge_export(ledger, site, start, end, reply, findings):
    place = f"{reply.node} {reply.request}"
    if not findings.check("export", reply.status == 200, lambda: f"{place}: {reply.status} {reply.text}"):
        return
    exported = exported_records(reply)
    saved = Counter(each for each in ledger.records(site) if start <= each[0] < end)
    for promise, surplus in (("nothing-lost", saved - exported), ("nothing-twice", exported - saved)):
        findings.check(promise, not surplus,
                       lambda: f"{place}: {surplus.total()} records, such as {next(iter(surplus))}")
