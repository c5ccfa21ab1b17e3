"""Holds answers against what docs/ingest.md promises about producers with a lease that fall silent."""

from judge_time import FRESH

SILENT = 15_000


def judge_silence(record, ledger, reading, answer, check):
    reply = reading.pages[0]
    for site, entry in answer["sites"].items():
        is_marked = bool(entry.get("silent_producers"))
        silences = [spell for spell in record.spells if spell.kind == "silent" and spell.where == site]
        if answer["final"] and ledger.misplaced(site, reading.start, reading.end):
            check("silence-marks-finals", is_marked, lambda: f"{site} {entry} lacks a leased producer's records")
        if answer["final"] and site not in record.producer_waits:
            check("silence-marks-finals", not is_marked, lambda: f"{site} {entry}, but no wait ran out there")
        if reading.client.startswith("poll") and any(
                spell.start + SILENT + FRESH < reply.sent and reply.got < min(spell.end, reading.end)
                for spell in silences):
            check("silence-shown", is_marked, lambda: f"{site} {entry} has a silent producer")
