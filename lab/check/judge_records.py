"""Holds what was exported and searched during the faults against the records that were saved."""

from collections import Counter

from judge_saving import exported_records


def judge_records(record, ledger, oracle, findings):
    for site, start, end, reply in record.live_exports:
        if was_served(record, reply, findings):
            judge_live_export(record, ledger, site, start, end, reply, findings)
    for where, order, limit, reply in record.searches:
        if was_served(record, reply, findings):
            rows, truth = reply.json["rows"], oracle.lines(where, order, limit, reply.json)
            findings.check("log-lines", rows == truth, lambda: f"{place_of(record, reply)} {where} by {order}: "
                           f"{len(rows)} for {len(truth)}, {[pair for pair in zip(rows, truth) if pair[0] != pair[1]][:1]}")


def place_of(record, reply):
    return f"{record.clock(reply.sent)} {reply.node} {reply.request}"


def was_served(record, reply, findings):
    findings.check("reading-records", reply.status in (0, 200, 429, 503),
                   lambda: f"{place_of(record, reply)}: {reply.status} {reply.text}")
    return reply.status == 200


def judge_live_export(record, ledger, site, start, end, reply, findings):
    """It must have each batch that had a receipt when it was asked for, and may have later ones."""
    exported = exported_records(reply)
    saved = Counter(each for each in ledger.records(site) if start <= each[0] < end)
    newest = max((receipt["position"] for receipt, got, _ in ledger.entries[site] if got < reply.sent), default=0)
    owed = Counter({each: count for each, count in saved.items() if each[1] <= newest})
    for promise, surplus in (("nothing-lost", owed - exported), ("nothing-twice", exported - saved)):
        findings.check(promise, not surplus,
                       lambda: f"{place_of(record, reply)}: {surplus.total()} records, such as {next(iter(surplus))}")
