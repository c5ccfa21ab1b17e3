"""Holds answers against the deadlines of section 5, wherever the faults in force leave them owed."""

import functools
import itertools

from record import REGIONS

FRESH = 15_000
FINAL = 30_000
REFRESH_SLACK = 4000  # The contract gives `refresh` no tolerance; this is for the link, the commit and a busy machine.
MISSING_SLACK = 2000
QUORUMS = {3: 2, 4: 3}  # by the number of sites, from docs/fleet.md


class Timeline:
    def __init__(self, record):
        self.record = record

    @functools.lru_cache(None)
    def excuses(self, site, hub):
        """When a site's batches are not owed to a hub: under a fault beyond the contract's list, or two at once."""
        spells = [spell for spell in self.record.spells if spell.where == site or spell.where not in REGIONS]
        alone = [(spell.start, spell.end) for spell in spells
                 if spell.kind in ("cut", "stopped", "starved") or spell.where == hub]
        single = [spell for spell in spells if spell.kind in ("node", "way", "hub", "between")]
        return alone + [(max(a.start, b.start), min(a.end, b.end)) for a, b in itertools.combinations(single, 2)
                        if a.start < b.end and b.start < a.end]

    def owed_since(self, sites, reply):
        return max([self.record.began] + [end for site in sites for start, end in self.excuses(site, reply.node)
                                          if start <= reply.got])

    def free_since(self, reply, kinds=None):
        return max([self.record.began] + [spell.end for spell in self.record.spells
                                          if spell.start <= reply.got and (not kinds or spell.kind in kinds)])

    def may_lack_quorum(self, hub, at):
        """Whether faults of the last 15 s may have kept so many sites' votes from the hub that the rest are too few."""
        def is_hindered(site):
            elections = [(spell.start, spell.end) for spell in self.record.spells
                         if spell.kind == "node" and spell.where == site]
            return any(start <= at < end + FRESH for start, end in self.excuses(site, hub) + elections)

        return len(REGIONS) - sum(map(is_hindered, REGIONS)) < QUORUMS[len(REGIONS)]

    def has_no_quorum(self, since, until):
        """Whether too many sites were cut off from both hubs during all of that time."""
        away = {spell.where for spell in self.record.spells
                if spell.kind == "cut" and spell.start < since and until < spell.end}
        return len(REGIONS) - len(away) < QUORUMS[len(REGIONS)]

    def sites_added_after(self, time):
        return {spell.where for spell in self.record.spells if spell.what.startswith("found") and spell.start > time}

    def lost_its_hub(self, reading):
        first, last = reading.pages[0], reading.pages[-1]
        return any(spell.where == first.node and spell.what.startswith("kill") and first.sent <= spell.start <= last.got
                   for spell in self.record.spells)

    def was_starved_after(self, site, end, reply):
        """A starved link is no outage, so a window that ended before it had room again rightly names the site until it has come."""
        return any(spell.kind == "starved" and spell.where == site and spell.start <= reply.got and end <= spell.end
                   for spell in self.record.spells)

    def is_cut_off(self, site, reply):
        return any(spell.kind == "cut" and spell.where == site and reply.got < spell.end
                   and max(spell.start, self.free_since(reply, ["hub"])) + FRESH + MISSING_SLACK < reply.sent
                   for spell in self.record.spells)


def judge_deadlines(ledger, timeline, subject, reply, answer, check, note_worst):
    query, end = subject.query, answer["window"]["end"]
    if reply.sent < subject.acknowledged + FRESH:
        return
    is_calm = timeline.free_since(reply) == timeline.record.began
    for site in timeline.record.sites_owing(query, answer):
        entry = answer["sites"].get(site, {"through": -1, "complete": False})
        owed_since = timeline.owed_since([site], reply)
        waits = [reply.sent - got for position, got, _ in ledger.batches_in(site, answer["window"]["start"], end)
                 if position > entry["through"] and got > owed_since]
        wait = max(waits, default=0)
        if reply.sent > owed_since + FRESH:
            note_worst("wait for coverage", wait)
            check("fresh", wait <= FRESH, lambda: f"{site} {entry} lacks a batch saved {wait} ms ago")
            if not timeline.was_starved_after(site, end, reply):
                check("not-missing", site not in answer["missing"], lambda: f"{site} is healthy, but missing: {entry}")
        if is_calm and reply.sent < end:
            check("refresh", wait <= query.refresh * 1000 + REFRESH_SLACK,
                  lambda: f"{site} lacks a batch saved {wait} ms ago, with refresh {query.refresh} s")
        if timeline.is_cut_off(site, reply) and not entry["complete"]:
            check("missing", site in answer["missing"], lambda: f"{site} is cut off, but not missing")
    if is_calm and not timeline.record.retired:  # that run sets a lateness too, which delays finals
        wait = 0 if answer["final"] else reply.sent - max(end, subject.acknowledged)
        note_worst("wait for a final without faults", wait)
        check("final-soon", wait <= FINAL, lambda: f"not final after {wait} ms: {answer['sites']}")
    has_had_room = min(reply.sent - timeline.free_since(reply, ["tight"]),
                       reply.sent - timeline.owed_since(query.sites, reply)) > FRESH
    is_live_exact = query.live == "exact" and query.lists_every_group and not query.has_percentile
    if has_had_room and reply.sent < end and is_live_exact:
        check("live-exact", answer["exact"], lambda: f"degraded: {answer['sites']}")


def is_usefulness_owed(timeline, subject, reply, answer):
    start = answer["window"]["start"]
    return (timeline.record.is_skewed and answer["is_whole"] and timeline.owed_since(REGIONS, reply) <= start
            and reply.sent >= max(start, subject.acknowledged) + FRESH)


def judge_refusal(timeline, subject, reading, refused_since, check):
    """A standing query's window was not answered."""
    reply = reading.pages[0]

    def evidence():
        return f"{reply.status} for {reply.sent - refused_since} ms: {reply.text}"

    check("retry-after", reply.status in (0, 404) or reply.status == 503 and reply.retry_after, evidence)
    check("pages", "cursors" not in reply.text, evidence)  # No disk is ever full here.
    owed_since = max(timeline.owed_since(subject.query.sites, reply), subject.acknowledged)
    if reading.after:
        if reply.status == 503:
            waited = reply.sent - max(refused_since, owed_since, timeline.free_since(reply, ["tight"]))
            check("after-soon", waited <= FRESH, evidence)
    elif reading.client.startswith("poll"):
        check("answers", reply.sent <= owed_since + FRESH, evidence)
    if reply.status == 404 and not any(spell.start < subject.acknowledged + FRESH and spell.end > subject.acknowledged
                                       or spell.kind in ("cut", "stopped") for spell in timeline.record.spells):
        check("queries-survive", reply.sent < subject.acknowledged + FRESH, evidence)
