"""The scenario for rules whose groups sit on their thresholds, where sites may stay silent about them."""

from time import sleep

from links import spawn
from queries import BYTES, COUNT, ERRORS, Query, percentile
from record import HUBS, REGIONS
from traffic import flood, named, ranked

MEAN = {"mean": "avg(latency_us)"}
RULES = {
    "ratio-above": Query(("domain",), COUNT | ERRORS, having="errors > 0.1", window=20),
    "ratio-from": Query(("domain",), ERRORS, having="errors >= 0.2", window=30, slide=5, refresh=2),
    "ratio-with-floor": Query(("domain",), COUNT | ERRORS, having="n >= 20 AND errors > 0.1", window=40, slide=10),
    "ratio-below": Query(("path",), COUNT | ERRORS, having="n >= 10 AND errors < 0.1", window=25),
    "ratio-or-count": Query(("path",), COUNT | ERRORS, having="errors > 0.5 OR n > 60", window=15),
    "ratio-by-region": Query(("region", "domain"), COUNT | ERRORS, having="errors > 0.25 AND n >= 4", window=20),
    "mean-above": Query(("domain",), COUNT | MEAN, having="mean > 1000 AND n >= 5", window=30, slide=15),
    "mean-from": Query(("domain",), MEAN, "domain LIKE 'd%.example'", having="mean >= 1000"),
    "slow-tail": Query(("domain",), COUNT | {"p90": percentile(0.9)}, having="p90 > 1000 AND n >= 10", window=20),
    "floor": Query(("domain",), COUNT | BYTES, having="n >= 3", window=60, slide=5),
    "high-floor": Query(("domain",), COUNT | ERRORS, having="n >= 40", window=35),
    "worst": Query(("domain",), COUNT | ERRORS, having="n >= 10", order=("errors DESC",), limit=20, window=30, slide=10),
    "listing": Query(("domain",), COUNT, window=50, slide=10),
}
DOMAINS = ranked(600, 0.9)


def hovering(chance, site, ts, serial):
    return named(DOMAINS(chance), DOMAINS(chance))


def hovering_values(chance, site, ts, domain):
    """Over all sites, a tenth of a domain's requests fail and its mean is 1,000. One site has all its failures and
    slow requests, and another does every 8 s."""
    is_culprit = (sum(domain.encode()) + ts // 8000) % len(REGIONS) == sorted(REGIONS).index(site)
    status = 503 if is_culprit and chance.random() < 0.3 else 200
    return status, chance.randrange(2000), chance.choice((1000, 1200) if is_culprit else (900, 1000))


hovering.values = hovering_values


def thresholds(world):
    """Rules on ratios, means, percentiles and low floors, mostly over sliding windows, through a flood on thin links,
    lost leaders, a cut and a hub's restarts."""
    world.begin(hovering, [], rate=400)
    chance, faults = world.chance, world.faults
    subjects = [world.register(name, query, chance.choice(HUBS)) for name, query in RULES.items()]
    spawn(world.readers.resume, *subjects)
    spawn(world.readers.compare_headings, subjects)
    sleep(35)
    flooded, thin, cut = chance.sample(sorted(REGIONS), 3)
    source = world.produce(flooded, "flood", flood, 600)
    with faults.squeezed(thin, share=0.004):
        sleep(12)
        with faults.killed(world.cluster.ranked(flooded)[0]):
            sleep(3)
        with faults.killed(chance.choice(HUBS)):
            sleep(3)
        sleep(10)
    source.is_running = False
    with faults.cut(cut):
        sleep(25)
    with faults.killed(chance.choice(HUBS), disk=faults.wipe):
        sleep(2)
    sleep(20)
