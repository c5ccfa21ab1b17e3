"""The scenarios. Each gets a World, begins the traffic and makes trouble; all end healed."""

from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from itertools import accumulate
from time import sleep

import probes
from cluster import nodes_of
from farewells import farewells
from features import features
from gaps import gaps
from growth import growth
from links import spawn
from queries import QUERIES, TOP_HUNDREDS
from record import HOMES, HUBS, REGIONS, Subject, now
from rewrites import old_files, rewrites
from thresholds import thresholds
from traffic import drifting, flat, flood, hostile, monolith, risers, rivals, seesaw, skewed, sprawl, terraces
from upgrade import first_upgrade, upgrade

COSTLY = ("paths", "paths-bounded", "top-paths", "top-bytes", "domains", "domains-bounded", "percentiles",
          "site-percentile", "total", "places", "bottom", "busy", "largest")


def calm(world):
    """No fault: every query on hostile text, and the promises that single requests settle."""
    world.begin(hostile, sorted(QUERIES), rate=200)
    sleep(20)
    probes.run_all(world)
    for name in ("top-paths", "percentiles", "places"):
        world.register(f"{name}-since", replace(QUERIES[name], window=20, slide=10), "west", since=world.record.began)
    probes.old_cursor(world)


def leaders(world):
    """Leaders are killed and paused, on flat data. One site loses all three nodes, twice."""
    world.begin(flat)
    faults, ranked = world.faults, world.cluster.ranked
    sleep(10)

    def lose_leader(site, fault, *spans):
        for seconds in spans:
            with fault(ranked(site)[0]):
                sleep(seconds)
            sleep(4)

    def lose_all():
        with faults.killed(*nodes_of("osa")):
            sleep(12)
        sleep(8)
        with faults.paused(*nodes_of("osa")):
            sleep(30)

    world.together(lambda: lose_leader("ams", faults.killed, 22, 1, 8),
                   lambda: lose_leader("lis", faults.paused, 3, 62), lose_all)


def disks(world):
    """Nodes return on empty, old and damaged disks, and one site meets the hard case."""
    world.begin(skewed(0.8))
    faults, ranked = world.faults, world.cluster.ranked
    sleep(8)

    def spoil(site, *disks):
        for disk in disks:
            victim = world.chance.choice(ranked(site)[:2])
            faults.back_up(victim)
            sleep(6)
            with faults.killed(victim, disk=disk):
                sleep(2)

    world.together(lambda: spoil("ams", faults.wipe, faults.roll_back, faults.wipe),
                   lambda: spoil("lis", faults.flip_bits, faults.flip_bits, faults.roll_back),
                   lambda: hard_case(world, "osa"))


def hard_case(world, site, rebooted=False):
    """A and B commit while C is down. A dies and B returns on an old copy: only A has the records."""
    cluster, faults = world.cluster, world.faults
    a, b, c = cluster.ranked(site)
    with faults.losing([a, b, c], "hard case"):
        faults.back_up(b)
        cluster.kill(c)
        sleep(10)
        cluster.kill(a, b)
        faults.roll_back(b)
        for name in (a, b, c) if rebooted else ():
            faults.void_hint(name)
        cluster.start(b)
        cluster.start(c)
        waiting = now()
        sleep(20)
        for _ in range(10):
            reply = world.web.call(b, "GET", "/health")
            world.record.expect("waits-for-the-record", reply.status != 200, f"{b}: {reply.text}")
            sleep(1)
        early = [batch.sequence for batch in list(world.record.batches) if batch.site == site
                 and any(reply.sent > waiting for reply in batch.receipts)]
        world.record.expect("waits-for-the-record", not early, f"{site} gave receipts without {a}: {early[:5]}")
        cluster.start(a)


def hubs(world):
    """Each hub in turn is killed, paused and rolled back, while queries come and go at the other."""
    world.begin(skewed(1.4))
    faults = world.faults
    doomed = world.register("doomed", QUERIES["domains"], "east")
    sleep(10)
    faults.back_up("west")
    with faults.killed("east"):
        world.register("while-east-is-dead", QUERIES["top-by-site"], "west", since=world.record.began)
        sleep(20)
    sleep(8)
    with faults.paused("west"):
        world.delete(doomed, "east")
        sleep(22)
    sleep(8)
    with faults.killed("west", disk=faults.roll_back):
        world.register("doomed", QUERIES["worst-ratio"], "east")
    sleep(8)
    with faults.killed(*HUBS):
        sleep(1)
    sleep(5)


def amnesia(world):
    """A hub's disk is damaged. Then one is wiped with the other dead, and then both at once."""
    world.begin(skewed(1.1), 10)
    faults = world.faults
    doomed = world.register("doomed", QUERIES["total"], "west")
    sleep(15)
    with faults.killed("east", disk=faults.flip_bits):
        world.delete(doomed, "west")
    sleep(8)
    with faults.killed("east"):
        world.register("kept-by-a-site", QUERIES["bottom"], "west")
        with faults.killed("west", disk=faults.wipe):
            pass
        sleep(18)
    sleep(8)
    with faults.killed(*HUBS, disk=faults.wipe):
        sleep(3)
    sleep(20)


def partitions(world):
    """Ways are cut, also in one direction only. The hubs are parted and give one name to two queries."""
    world.begin(skewed(1.0), 12)
    faults = world.faults
    doomed = world.register("doomed", QUERIES["busy"], "east")
    sleep(8)
    with faults.cut_way("ams", "east"), faults.cut_way("lis", "west", ["up"]), faults.cut_way("osa", "east", ["down"]):
        sleep(25)
    sleep(8)
    with faults.cut_between_hubs():
        sleep(20)
        with faults.cut_way("ams", "west"), faults.cut_way("lis", "east"), faults.cut_way("osa", "west"):
            older = world.register("twin", QUERIES["domains"], "west", hubs=("west",))
            older_id = world.catalog["twin"]
            younger = world.register("twin", QUERIES["bottom"], "east", hubs=("east",))
            younger_id = world.catalog["twin"]
            world.delete(doomed, "west")
            sleep(10)
            older.retired = younger.retired = now()
    with faults.cut("osa"):
        world.register("while-cut", QUERIES["top-by-region"], "west", since=world.record.began)
        sleep(25)
    for name, twin, identity in (("twin", older, older_id), (f"twin~{younger_id}", younger, younger_id)):
        world.catalog[name] = identity
        world.follow(Subject(name, twin.query, twin.first_window, now()))
    sleep(12)


def flooded(world):
    """Links fall to a tenth while a flood of unique keys needs more than that."""
    world.begin(skewed(1.1), COSTLY)
    sleep(12)
    with world.faults.squeezed(*REGIONS):
        source = world.produce("osa", "flood", flood, 2500)
        sleep(45)
        source.is_running = False
        sleep(15)


def starved(world):
    """Links far below a tenth, and reset again and again: no deadline holds, but every bound must."""
    world.begin(skewed(0.7), 18, rate=500)
    faults = world.faults
    sleep(8)
    with faults.squeezed("ams", share=0.002), faults.squeezed("lis", share=0.006), faults.squeezed("osa", share=0.02):
        source = world.produce("osa", "flood", flood, 300)
        for _ in range(6):
            sleep(11)
            faults.reset(world.chance.choice([*REGIONS, *HUBS]))
        source.is_running = False


def storm(world):
    """Faults drawn from the seed overlap at every site and at the hubs, while queries come and go."""
    chance, faults = world.chance, world.faults
    world.begin(chance.choice((flat, hostile, skewed(0.5), skewed(2.0))), 12)
    until = now() + 75_000

    def repeat(*choices):
        while now() < until:
            sleep(chance.uniform(1, 8))
            with chance.choice(choices)():
                sleep(chance.uniform(1, 14))

    def at_nodes(site):
        def victim():
            return chance.choice(world.cluster.ranked(site)[:2])

        return lambda: repeat(lambda: faults.killed(victim()), lambda: faults.paused(victim()),
                              lambda: faults.killed(victim(), disk=chance.choice((faults.wipe, faults.flip_bits))),
                              lambda: faults.killed(*nodes_of(site)))

    def at_links(site):
        return lambda: repeat(lambda: faults.cut(site), lambda: faults.cut_way(site, chance.choice(HUBS)),
                              lambda: faults.squeezed(site, share=0.004))

    def at_hubs():
        repeat(lambda: faults.killed(chance.choice(HUBS)), lambda: faults.paused(chance.choice(HUBS)),
               lambda: faults.killed(chance.choice(HUBS), disk=faults.wipe), faults.cut_between_hubs)

    def at_catalog():
        for number in range(4):
            sleep(12)
            hub = "east" if world.cluster.role("east") else "west"
            world.register(f"storm-{number}", QUERIES[chance.choice(sorted(QUERIES))], hub, since=now() - 20_000)

    world.together(*map(at_nodes, REGIONS), *map(at_links, REGIONS), at_hubs, at_catalog)


def blackout(world):
    """Whole sites die and return with one bad disk. Hubs that showed degraded answers restart with nobody to ask."""
    world.begin(skewed(0.9), 14, rate=400)
    faults = world.faults

    def lose_site(site, disk):
        leader = world.cluster.ranked(site)[0]
        faults.back_up(leader)
        sleep(10)
        with faults.killed(*nodes_of(site)):
            disk(leader)

    with faults.squeezed("ams", "lis", share=0.003):
        hard_case(world, "osa", rebooted=True)
        with faults.cut("ams"), faults.cut("lis"), faults.cut("osa"), faults.cut_between_hubs():
            with faults.killed(*HUBS):
                pass
            sleep(6)
        world.together(lambda: lose_site("ams", faults.roll_back), lambda: lose_site("lis", faults.flip_bits),
                       lambda: lose_site("osa", faults.wipe))
        sleep(10)


def newcomers(world):
    """Producers that the site has never heard of, or not for a while, begin at a node that has just stalled."""
    world.begin(skewed(1.0), 6)
    sleep(30)

    def stall(site, place):
        for number in range(2):
            victim = world.cluster.ranked(site)[place]
            with world.faults.paused(victim):
                world.produce(site, f"new-{number}", flat, 20, first_node=victim, patience_seconds=9,
                              pause_millis=17_000)
                sleep(12)
            sleep(6)

    world.together(lambda: stall("ams", 1), lambda: stall("lis", 0), lambda: stall("osa", 2))


def years(world):
    """Records are kept for only 20 s through a longer cut. One site buffers, one retires, one is written off."""
    record, faults = world.record, world.faults
    record.retired["lis"] = now() // 5000 * 5000 + 65_000
    ams, lis, _ = world.cluster.topology["sites"]
    ams["lateness"], lis["until"] = "12s", record.retired["lis"]
    record.retention_millis = 20_000
    world.cluster.topology["retention"] = {"records": f"{record.retention_millis // 1000}s"}
    world.begin(skewed(1.2), 12)
    world.register("asia", replace(QUERIES["total"], where="region = 'asia'", only_sites=("osa",)), "east")
    world.produce("ams", "buffering", flat, 50, lag_millis=11_000)
    sleep(5)
    with faults.cut("ams"), faults.killed("west"):
        sleep(max(0, record.retired["lis"] - now()) / 1000 - 3)
        for producer in world.producers:
            producer.is_running &= producer.site != "lis"
        sleep(20)
    with faults.cut("osa"):
        sleep(10)
        record.written_off["osa"] = now() // 5000 * 5000 - 20_000
        reply = world.web.insist("west", "POST", "/v1/sites/osa/write-off", {"from": record.written_off["osa"]})
        record.write_off_made = reply.got
        record.expect("written-off", reply.status < 300, reply.text)
        sleep(10)
    sleep(10)


def unseat(world, site, fault, seconds):
    with fault(world.cluster.ranked(site)[0]):
        sleep(seconds)


def marathon(world):
    """Leaders die and stall again and again under long and sliding windows, while keys rise into the top lists."""
    world.begin(risers(1.3), [], rate=600, ahead=())
    faults, began = world.faults, world.record.began
    world.register_over(35, 35, "top-paths", "percentiles", "domains-bounded")
    world.register_over(55, 5, "domains", "top-bytes")
    world.register_over(120, 40, "top-paths", "busy", since=began - 80_000, refresh=5)
    world.register_over(300, 100, "worst-ratio", since=began - 300_000, refresh=10)
    world.register_over(390, 130, "places", since=began - 390_000, refresh=10)
    sleep(30)

    def trouble(site, *steps):
        """A rest of 40 s outlasts the new leader's hold on the seal, so that its followers copy again."""
        for fault, seconds, rest in steps:
            unseat(world, site, fault, seconds)
            sleep(rest)

    killed, paused = faults.killed, faults.paused
    world.together(lambda: trouble("ams", (killed, 2, 40), (killed, 1, 1), (killed, 6, 3), (killed, 1, 0)),
                   lambda: trouble("lis", (paused, 4, 2), (paused, 9, 40), (paused, 18, 1), (paused, 3, 15)),
                   lambda: trouble("osa", (paused, 1, 6), (killed, 30, 10), (paused, 7, 2), (killed, 3, 10)))


def homecoming(world):
    """Leaders change during an outage, just after it, and while it is made good. Queries are added meanwhile."""
    world.begin(seesaw, [], rate=2000, ahead=("lis",))
    faults = world.faults
    world.register_over(35, 5, "top-paths", refresh=5)
    world.register_over(55, 55, "domains", "bottom", "site-percentile")
    world.register_over(15, 15, "top-one", "quiet", "paths")
    sleep(12)

    def away(site, seconds, share, then):
        with faults.squeezed(site, share=share):
            with faults.cut(site):
                back = now() + seconds * 1000
                sleep(seconds - 45)
                unseat(world, site, faults.killed, 2)
                sleep(max(0, back - now()) / 1000)
            then()
            sleep(20)

    def at_once():
        unseat(world, "ams", faults.killed, 3)

    def twice():
        for fault in (faults.paused, faults.killed):
            sleep(3)
            unseat(world, "lis", fault, 6)

    def in_a_slow_backfill():
        sleep(8)
        unseat(world, "osa", faults.killed, 1)

    def at_catalog():
        sleep(25)
        world.register_over(120, 60, "top-by-site", since=world.record.began - 60_000)
        sleep(25)
        world.register_over(25, 5, "largest")

    world.together(lambda: away("ams", 55, 1, at_once), lambda: away("lis", 65, 0.1, twice),
                   lambda: away("osa", 60, 0.004, in_a_slow_backfill), at_catalog)


def heirs(world):
    """Followers that began on an empty disk, or lost their copies of the leader's totals, come to lead."""
    world.begin(risers(1.7), [], rate=3000, ahead=())
    cluster, faults = world.cluster, world.faults
    world.register_over(35, 35, "top-paths", "domains", "percentiles", refresh=5)
    world.register_over(120, 60, "top-bytes", since=world.record.began - 60_000, refresh=10)
    world.register_over(15, 5, "extremes", "europe")
    sleep(35)

    def both_wiped(site):
        for follower in cluster.ranked(site)[1:]:
            with faults.killed(follower, disk=faults.wipe):
                pass
        unseat(world, site, faults.killed, 20)

    def only_heir(site):
        """The other follower misses the last entries, so that only the wiped one can be elected."""
        leader, heir, other = cluster.ranked(site)
        with faults.killed(heir, disk=faults.wipe):
            pass
        with faults.losing([leader, other], "kill in turn"):
            cluster.kill(other)
            sleep(2)
            cluster.kill(leader)
            cluster.start(other)
            cluster.await_healthy([heir, other], 60)
            cluster.start(leader)

    def bad_copies(site):
        leader, *followers = cluster.ranked(site)
        faults.spoil_panes(leader)
        sleep(6)
        for follower in followers:
            faults.drop_panes(follower)
        unseat(world, site, faults.paused, 12)

    world.together(lambda: both_wiped("ams"), lambda: only_heir("lis"), lambda: bad_copies("osa"))
    world.register_over(55, 55, "top-paths", "domains", refresh=5)
    sleep(18)
    with faults.killed(*HUBS, disk=faults.wipe):  # so that the heirs must give every window again
        pass
    sleep(18)


def deluge(world):
    """Every site is flooded at once on a tenth of its link, while each hub restarts and a leader dies."""
    world.begin(skewed(1.25), [], rate=600, ahead=("osa",))
    faults = world.faults
    world.register_over(35, 35, "top-paths", "paths", "top-bytes", "percentiles", refresh=5)
    world.register_over(15, 5, "total", "places")
    world.register_over(55, 55, "domains-bounded")
    sleep(15)
    with faults.squeezed(*REGIONS):
        sources = [world.produce(site, "flood", flood, 2500) for site in REGIONS]
        sleep(15)
        with faults.killed("east"):
            sleep(4)
        sleep(18)
        for source in sources:
            source.is_running = False
        with faults.killed("west"):
            pass
        sleep(5)
        unseat(world, "ams", faults.killed, 2)
        sleep(15)


def pileup(world):
    """All sites return at once, to hubs that are apart and have new queries. One hub then loses its disk."""
    world.begin(monolith, [], rate=1200, ahead=())
    faults = world.faults
    doomed = world.register("doomed", QUERIES["paths"], "east")
    world.register_over(55, 5, "top-by-region", refresh=10)
    world.register_over(35, 35, "top-paths", "paths-bounded", "slow-domains", "nulls", refresh=5)
    world.register_over(5, 5, "domains", "total")
    sleep(20)
    with faults.squeezed(*REGIONS):
        with faults.cut("ams"), faults.cut("lis"), faults.cut("osa"):
            sleep(10)
            world.delete(doomed, "west")
            world.register_over(120, 60, "paths", since=world.record.began - 60_000)
            world.together(lambda: unseat(world, "lis", faults.paused, 15), lambda: sleep(40))
            world.register_over(25, 25, "difference", "any-ratio")
        with faults.cut_between_hubs():
            sleep(2)
            world.together(lambda: unseat(world, "osa", faults.paused, 8), lambda: sleep(25))
        with faults.killed("east", disk=faults.wipe):
            unseat(world, "ams", faults.killed, 1)
        sleep(20)


def handover(world):
    """Again and again a hub returns, and within seconds loses the other hub, which may still be relaying to it."""
    world.begin(drifting(1.55), [], rate=900, ahead=("ams",))
    chance, faults = world.chance, world.faults
    one, other = chance.sample(HUBS, 2)
    world.register_over(45, 15, "top-paths", "domains")
    world.register_over(65, 65, "paths", "percentiles", "top-bytes", refresh=10)
    world.register_over(25, 5, "busy", "places")
    sleep(12)

    def restart(hub):
        with faults.killed(hub):
            sleep(chance.uniform(0, 4))

    def soon(*troubles):
        sleep(chance.uniform(0, 7))
        with ExitStack() as stack:
            for trouble in troubles:
                stack.enter_context(trouble)
            sleep(21)

    with faults.killed(one):
        world.register_over(85, 85, "domains-bounded", "worst-ratio", hub=other)
        sleep(8)
    soon(faults.killed(other))
    soon(faults.cut_between_hubs())
    restart(one)
    soon(faults.squeezed_between_hubs(0.002))
    restart(other)
    soon(faults.paused(one))
    restart(one)
    soon(*(faults.cut_way(site, other) for site in REGIONS))


def browsers(world):
    """Large listings full of ties are paged slowly, while the hubs restart in turn, one of them on an old disk."""
    world.begin(flat, [], rate=200, ahead=())
    faults, began = world.faults, world.record.began
    one, other = world.chance.sample(HUBS, 2)
    for site in REGIONS:
        world.produce(site, "flood", sprawl, 1000)
    for name, listing in (("by-path", replace(QUERIES["paths"], window=65, refresh=3)),
                          ("by-count", replace(QUERIES["paths"], window=55, order=("n DESC",)))):
        spawn(world.readers.browse, world.register(name, listing, one, since=began))
    world.register_over(35, 5, "domains", "total")
    sleep(15)
    faults.back_up(one)
    sleep(35)
    world.readers.hold_cursors(one)
    with faults.killed(one, disk=faults.roll_back):
        world.register_over(95, 95, "bottom", hub=other)
        sleep(6)
    sleep(world.chance.uniform(0, 5))
    with faults.killed(other):
        sleep(3)
    with faults.cut("osa"):
        sleep(10)
        world.register_over(45, 45, "top-by-site")
        sleep(10)
    sleep(22)
    with faults.killed(one):
        sleep(8)
    sleep(world.chance.uniform(0, 5))
    with faults.squeezed_between_hubs(0.01):
        sleep(22)
    unseat(world, "lis", faults.killed, 2)
    sleep(10)


def arrears(world):
    """A site that owes hundreds of short windows returns while its hub restarts. Cursors are held over each restart."""
    world.begin(terraces, [], rate=500, ahead=("lis",))
    faults, began = world.faults, world.record.began
    world.produce("osa", "level", flat, 150)
    world.register_over(5, 5, "domains", "top-paths", "site-percentile", "bottom", refresh=3)
    world.register_over(15, 5, "paths-bounded", "top-by-site", refresh=7)
    world.register_over(105, 35, "top-bytes", since=began - 70_000, refresh=9)
    sleep(25)

    def restart(hub, seconds):
        world.readers.hold_cursors(hub)
        with faults.killed(hub):
            sleep(seconds)

    def away():
        with faults.squeezed("osa"):
            with faults.cut("osa"):
                sleep(50)
                unseat(world, "osa", faults.killed, 2)
                sleep(max(0, began + 135_000 - now()) / 1000)
            sleep(12)
            unseat(world, "osa", faults.paused, 6)
            sleep(30)

    def at_hubs():
        sleep(15)
        world.register_over(10, 5, "quiet", "slow-domains", hub="west")
        restart("west", 0)
        sleep(20)
        with faults.cut_between_hubs():
            world.register_over(5, 5, "worst-ratio", hub="east")
            world.register_over(95, 95, "paths", hub="west", since=began - 95_000)
            sleep(20)
        sleep(max(0, began + 131_000 - now()) / 1000)
        restart("east", world.chance.uniform(0, 4))
        sleep(22)
        restart("west", 1)

    world.together(away, at_hubs)


def dominoes(world):
    """Five times, the sites fail within seconds of each other, under top 100s of eight kinds. Each has only one fault
    at a time and the hubs have none, so every deadline and every width stays owed."""
    shape = rivals(1.15)
    world.begin(shape, [], rate=400, ahead=())
    chance, faults = world.chance, world.faults
    large, middling, small = chance.sample(sorted(REGIONS), 3)
    world.produce(large, "large", shape, 1200)
    for name, query in TOP_HUNDREDS.items():
        world.register(name, query, chance.choice(HUBS), since=world.record.began)
    world.register_over(40, 40, "domains-bounded", "percentiles")
    sleep(35)

    def leader(site, fault, **more):
        return fault(world.cluster.ranked(site)[0], **more)

    def topple(*troubles):
        def strand(trouble, delay, seconds):
            sleep(delay)
            with trouble:
                sleep(seconds)

        delays = accumulate(chance.uniform(0.2, 4) for _ in troubles)
        world.together(*(partial(strand, trouble, delay, chance.uniform(4, 12))
                         for trouble, delay in zip(chance.sample(troubles, len(troubles)), delays)))
        sleep(chance.uniform(5, 12))

    topple(*(leader(site, faults.killed) for site in REGIONS))
    with faults.squeezed(*REGIONS):
        topple(*(leader(site, faults.paused) for site in REGIONS))
        topple(faults.cut_way(large, HOMES[large]), leader(middling, faults.killed, disk=faults.wipe),
               leader(small, faults.killed))
    for producer in world.producers:
        producer.is_running &= producer.site != small
    topple(leader(large, faults.killed), leader(middling, faults.paused), leader(small, faults.killed))
    world.produce(small, "awake", shape, 1200)
    topple(leader(large, faults.paused), faults.cut_way(middling, HOMES[middling], ["down"]),
           leader(small, faults.paused))
    sleep(10)


def lulls(world):
    """One site has no traffic, and later a lone batch every 17 s, while leaders and ways fail. Then all sites fall
    silent, and wake at once. As in `dominoes`, every deadline and every width stays owed."""
    shape = rivals(1.15)
    world.begin(shape, [], rate=400, ahead=())
    chance, faults = world.chance, world.faults
    quiet, *busy = chance.sample(sorted(REGIONS), 3)

    def silence(*sites):
        for producer in world.producers:
            producer.is_running &= producer.site not in sites

    silence(quiet)
    world.produce(busy[0], "large", shape, 1200)
    for name, query in TOP_HUNDREDS.items():
        world.register(name, query, chance.choice(HUBS), since=world.record.began)
    world.register_over(20, 20, "domains", "percentiles", "places")
    sleep(50)

    # A new leader holds its seals, so nothing at all moves the quiet site's position when the others fail.
    for first, second in (busy, busy[::-1], busy):
        unseat(world, quiet, faults.killed, 3)
        sleep(chance.uniform(7, 13))
        unseat(world, first, faults.killed, 3)
        unseat(world, second, faults.paused, chance.uniform(3, 8))
        sleep(5)
    world.produce(quiet, "seldom", shape, 6000, pause_millis=17_000)
    with faults.cut_way(quiet, HOMES[quiet]):
        sleep(20)
    unseat(world, quiet, faults.paused, 18)
    silence(*REGIONS)
    with faults.cut_between_hubs():
        sleep(25)
    for site in REGIONS:
        world.produce(site, "awake", shape, 800)
    sleep(25)


def outage(world):
    """A site is cut off for 30 minutes, loses nodes and disks meanwhile, and returns on a tenth of its link."""
    world.begin(skewed(1.0), [], rate=100)
    faults = world.faults
    for name in ("top-bytes", "domains-bounded", "percentiles", "bottom"):
        world.register(name, replace(QUERIES[name], window=60, slide=None), "east")
    sleep(10)
    with faults.squeezed("osa"):
        with faults.cut("osa"):
            back = now() + 1_800_000
            for disk in (None, faults.flip_bits, faults.wipe):
                sleep(480)
                with faults.killed(world.cluster.ranked("osa")[0], disk=disk), faults.killed("east", disk=disk):
                    sleep(5)
            world.register("during", replace(QUERIES["top-by-site"], window=120, slide=60), "west",
                           since=world.record.began)
            sleep((back - now()) / 1000)
        sleep(45)


USUAL = (features, arrears, lulls, dominoes, handover, browsers, marathon, homecoming, heirs, deluge, pileup, storm,
         partitions, flooded, years, blackout, hubs, leaders, disks, amnesia, starved, newcomers, calm,
         farewells, thresholds, gaps, rewrites, growth)
SCENARIOS = {each.__name__: each for each in (*USUAL, outage, old_files, upgrade, first_upgrade)}
