"""Holds what Alertmanager got against the records. Each alarming domain has one site, and one stretch of traffic."""

import math
from collections import Counter, defaultdict

from judge_time import FRESH
from queries import ALARM_COUNT, RULE

WINDOW = RULE.window * 1000
OWN_ALERTS = {"cut": "SkycubeSiteMissing", "silent": "SkycubeProducerSilent"}


def judge_alerts(record, ledger, findings):
    if record.scenario != "features":  # No other has an Alertmanager.
        return
    notices = defaultdict(list)
    for at, labels, has_ended in record.notices:
        if labels["alertname"] == "rule":
            notices[labels["domain"]].append((at, has_ended))
            findings.check("alert-labels", labels == {"alertname": "rule", "domain": labels["domain"],
                                                      **RULE.alert["labels"]}, lambda: f"{labels}")
    alarms = alarming_batches(ledger)
    for domain in {*notices, *alarms}:
        judge_alert(record, domain, alarms[domain], notices[domain], findings)
    judge_own_alerts(record, findings)


def alarming_batches(ledger):
    """By domain and in the log's order: a batch, one of its windows, and that window's count with this batch."""
    alarms, counts = defaultdict(list), Counter()
    for entries in ledger.entries.values():
        for receipt, _, batch in entries:
            added = Counter((domain, max(ts, receipt["sealed_before"]) // WINDOW * WINDOW)
                            for ts, domain, *_ in batch.records if domain.startswith("alarm."))
            counts += added
            for domain, start in added:
                alarms[domain].append((batch, start, counts[domain, start]))
    return alarms


def judge_alert(record, domain, alarms, notices, findings):
    def check(promise, held, evidence):
        findings.check(promise, held, lambda: f"{domain}: {evidence}")

    true = [(batch, start) for batch, start, count in alarms if count >= ALARM_COUNT]
    for at, _ in notices:
        check("alert-true", true and true[0][0].replies[0].sent <= at, f"sent at {record.clock(at)}, and not true")
    if not true:
        return
    if due := next((batch.receipts[0].got for batch, _, count in alarms if count >= 2 * ALARM_COUNT), None):
        check("alert-soon", any(at <= due + FRESH and not has_ended for at, has_ended in notices),
              f"twice true at {record.clock(due)}, and sent at {[record.clock(at) for at, _ in notices[:1]]}")
    clear = max(start for _, start in true) + 2 * WINDOW  # the end of the first window without the row
    holds = [spell for spell in record.spells if spell.kind in OWN_ALERTS and spell.where == true[0][0].site]
    for at in (at for at, has_ended in notices if has_ended):
        is_held = any(spell.start < clear and spell.start <= at < spell.end for spell in holds)
        check("alert-held", at >= clear and not is_held, f"ended at {record.clock(at)}, clear at {record.clock(clear)}")
    # The other hub may take a moment longer to see the window that ends it.
    ended = next((at for at, has_ended in notices if has_ended), math.inf)
    revivals = [record.clock(at) for at, has_ended in notices if not has_ended and at > ended + FRESH]
    check("alert-stays-ended", not revivals, f"ended at {record.clock(ended)}, and firing again at {revivals}")
    check("alert-ends", notices and notices[-1][1], f"not ended, though clear at {record.clock(clear)}")


def judge_own_alerts(record, findings):
    """Each takes 15 s to become true, and may take as long again to be sent."""
    for spell in record.spells:
        if spell.kind in OWN_ALERTS and spell.end - spell.start > 2 * FRESH:
            is_raised = any(labels["alertname"] == OWN_ALERTS[spell.kind] and labels["site"] == spell.where
                            and not has_ended and spell.start < at < spell.start + 2 * FRESH
                            for at, labels, has_ended in record.notices)
            findings.check("own-alerts", is_raised, lambda: f"{record.clock(spell.start)} {spell.what} ({spell.where})")
