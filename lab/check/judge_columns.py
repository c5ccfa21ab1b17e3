"""Holds the added fields of records, and what answers say about them, against docs/schema.md."""

import re

from judge_time import FRESH


def judge_added_fields(record, ledger, findings):
    """A site keeps them from 15 s after they were added or after its return."""
    for site, entries in ledger.entries.items() if record.added_fields else ():
        absences = [spell.end for spell in record.spells if spell.where == site and spell.kind in ("cut", "stopped")
                    and spell.start <= record.columns_added + FRESH]
        owed_from = max([record.columns_added, *absences]) + FRESH
        for receipt, _, batch in entries:
            is_kept = receipt["position"] in ledger.widened[site]
            findings.check("columns-kept", is_kept or batch.replies[0].sent < owed_from,
                           lambda: f"{record.clock(batch.replies[0].sent)} {site} dropped them in {receipt}")


def judge_kept_from(record, ledger, query, answer, check):
    used = {name for name in record.added_fields if re.search(rf"\b{name}", query.sql)}
    for site, entry in answer["sites"].items() if used else ():
        times = entry.get("kept_from", {})
        last_dropped = ledger.last_narrow_sending(site)
        check("kept-from", times.keys() >= used and all(time >= last_dropped for time in times.values()),
              lambda: f"{site} {entry}, but it dropped the fields of a batch that was sent at {last_dropped}")
