"""The scenario for null measures, a stream of many queries and short headings."""

from time import sleep

from links import spawn
from queries import COUNT, Query, percentile
from record import HUBS, REGIONS
from traffic import STATUSES, skewed


def over(column):
    return {"known": f"count({column})", "total": f"sum({column})", "mean": f"avg({column})",
            "least": f"min({column})", "most": f"max({column})"}


OVER_NULLS = {
    "sizes": Query(("domain",), COUNT | over("bytes"), window=20, slide=10),
    "largest-totals": Query(("path",), over("bytes"), order=("total DESC",), limit=20, window=15),
    "smallest-totals": Query(("domain",), over("bytes"), order=("total ASC",), limit=20),
    "least-minima": Query(("domain",), over("latency_us"), order=("least ASC",), limit=10, window=15),
    "slow-means": Query(("domain",), over("latency_us"), having="mean > 20000", window=25),
    "medians": Query(("section",), {"p50": percentile(0.5), "p0": percentile(0)}, window=20),
    "slow-tails": Query(("domain",), {"p90": percentile(0.9)}, having="p90 > 50000", window=15),
}


def gaps(world):
    """Measures are null in some records, and in all of some domains, while links, nodes and a hub fail."""
    chance, faults = world.chance, world.faults
    shape = skewed(1.0)
    shape.is_skewed = False  # No width is promised for bounds over nulls.
    shape.values = gappy_values
    world.begin(shape, ["total", "domains"], rate=300)
    away, thin, wiped = chance.sample(sorted(REGIONS), 3)
    subjects = [world.register(name, query, chance.choice(HUBS)) for name, query in OVER_NULLS.items()]
    spawn(world.readers.resume, *subjects)
    spawn(world.readers.compare_headings, subjects)
    sleep(20)
    with faults.cut(away):
        sleep(20)
    with faults.squeezed(thin, share=0.003):
        with faults.killed(world.cluster.ranked(wiped)[0], disk=faults.wipe):
            sleep(3)
        with faults.killed(chance.choice(HUBS), disk=faults.wipe):
            sleep(3)
    world.register("sizes-again", OVER_NULLS["sizes"], chance.choice(HUBS), since=world.record.began)
    sleep(20)
    places = world.readers.resumed_at
    world.record.expect("resumed-finals", min(places.values()) > world.record.began + 40_000, f"they stand at {places}")


def gappy_values(chance, site, ts, domain):
    kind = sum(domain.encode()) % 5
    size = None if kind == 0 or chance.random() < 0.2 else chance.choice((0, chance.randrange(90_000)))
    latency = None if kind == 1 or chance.random() < 0.4 else int(chance.lognormvariate(9, 1.3))
    return chance.choice(STATUSES), size, latency
