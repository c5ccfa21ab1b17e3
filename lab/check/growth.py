"""The scenario in which a running fleet gains columns and a site."""

from time import sleep

from cluster import nodes_of
from gaps import gappy_values, over
from links import spawn
from queries import COUNT, Query, percentile
from record import FOURTH_SITE, HUBS, REGIONS, now
from rewrites import RecordReader
from traffic import ADDED_FIELDS, flood, skewed

GROWN_SCHEMA = {
    "table": "requests",
    "dimensions": [
        {"name": "domain", "levels": [{"name": "parent_domain", "after_first": "."}]},
        {"name": "path", "levels": [{"name": "section", "before_second": "/"}]},
        {"name": "status", "type": "integer",
         "levels": [{"name": "status_class", "divide_by": 100}, {"name": "status_tens", "divide_by": 10}]},
        {"name": "country"},
        {"name": "asn", "type": "integer", "levels": [{"name": "asn_block", "divide_by": 16}]}],
    "measures": ["bytes", "latency_us", "cost"]}

DISTINCT = {
    "distinct-paths": Query(("region",), COUNT | {"paths": "count(DISTINCT path)"}, window=20, has_outer_sql=True),
    "distinct-domains": Query((), {"domains": "count(DISTINCT domain)"}, window=30, slide=10, live="bounded",
                              has_outer_sql=True),
    "sliding-sizes": Query(("domain",), COUNT | over("bytes"), window=60, slide=5),
}
OVER_ADDED = {
    "countries": Query(("country",), COUNT | over("cost"), window=40, slide=5),
    "top-networks": Query(("asn", "country"), COUNT | over("cost"), order=("total DESC",), limit=20, window=15),
    "blocks": Query(("asn_block", "site"), COUNT, "country IS NULL OR cost > 500", live="bounded"),
    "median-costs": Query(("country",), {"p50": percentile(0.5, "cost")}, "asn <> 3", window=20, slide=10),
    "tens": Query(("status_tens",), COUNT, window=15),
    "distinct-networks": Query(("country",), {"networks": "count(DISTINCT asn)"}, window=20, live="bounded",
                               has_outer_sql=True),
}


def growth(world):
    """Columns are added while one site is cut off and another loses its leader. Nodes and a hub then go back to disks
    from before that, and a fourth site joins with a file that lacks the columns. Distinct counts run throughout."""
    chance, cluster, faults, record = world.chance, world.cluster, world.faults, world.record
    shape = skewed(1.0)
    shape.is_skewed, shape.values = False, gappy_values
    record.added_fields = ADDED_FIELDS  # Producers send them from the start.
    newcomer = cluster.topology["sites"].pop()
    record.joined[newcomer["name"]] = now() + 3_600_000
    world.begin(shape, ["total", "places"], rate=300)
    away, unseated, thin = chance.sample(sorted(REGIONS.keys() - FOURTH_SITE.keys()), 3)
    register(world, DISTINCT)
    old_node, old_hub = cluster.ranked(thin)[0], chance.choice(HUBS)
    sleep(10)
    for name in (old_node, old_hub):
        faults.back_up(name)
    with faults.cut(away):
        sleep(5)
        add_columns(world)
        sleep(chance.choice((0, 0.2, 1)))
        with faults.killed(cluster.ranked(unseated)[0], disk=faults.wipe):
            register(world, OVER_ADDED)
        sleep(12)
    with faults.killed(old_node, disk=faults.roll_back), faults.killed(old_hub, disk=faults.roll_back):
        sleep(2)
    with faults.squeezed(thin, share=0.003):
        source = world.produce(thin, "flood", flood, 150)  # more than the link carries, so that distinct counts get bounds
        add_site(world, newcomer, shape)
        spawn(RecordReader(world).run)
        sleep(20)
        source.is_running = False
    with faults.killed(*nodes_of(away)):
        faults.wipe(chance.choice(nodes_of(away)))
    with faults.killed(*HUBS, disk=faults.wipe):  # so that the sites must give the schema and every window again
        pass
    sleep(25)


growth.more_sites = FOURTH_SITE


def register(world, queries):
    for name, query in queries.items():
        world.register(name, query, world.chance.choice(HUBS), since=world.record.began)


def add_columns(world):
    reply = world.web.insist(world.chance.choice(HUBS), "PUT", "/v1/schema", GROWN_SCHEMA)
    world.record.expect("columns-added", reply.status == 200, reply.text)
    world.record.columns_added = reply.got


def add_site(world, entry, shape):
    """As docs/operations.md says, but one hub is dead as the site's time begins."""
    cluster, site = world.cluster, entry["name"]
    entry["since"] = world.record.joined[site] = now() // 5000 * 5000 + 35_000
    cluster.topology["sites"].append(entry)
    cluster.write_topology()
    with world.faults.spell("stopped", [site], "add before its start"):
        cluster.operate("apply", "site", site)
    with world.faults.losing(nodes_of(site), "found"):
        for node in nodes_of(site):
            cluster.start(node)
    sleep(max(0, entry["since"] - 3000 - now()) / 1000)
    with world.faults.killed(world.chance.choice(HUBS)):
        sleep(max(0, entry["since"] + 500 - now()) / 1000)
        world.produce(site, "steady", shape, 300)
        sleep(4)
