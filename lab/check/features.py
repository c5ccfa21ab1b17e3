"""The scenario for leases, unnamed retries, the sites' vote, wider SQL, alerts and resumed streams."""

from time import sleep

from alertmanager import serve_alertmanager
from links import spawn
from queries import RULE, WIDER_SQL
from record import FOURTH_SITE, HUBS, now
from traffic import only, skewed
from unnamed import retry_through_stall

SHORT_WAIT_SECONDS = 25


def features(world):
    """Four sites. Leased producers fall silent and a sender retries. Then the hubs lose their quorum."""
    record, topology = world.record, world.cluster.topology
    topology["alertmanagers"] = [serve_alertmanager(record, next(world.cluster.free_ports))]
    topology["sites"][1]["producer_wait"] = f"{SHORT_WAIT_SECONDS}s"
    record.producer_waits["lis"] = SHORT_WAIT_SECONDS * 1000
    world.begin(skewed(1.1), ["total", "domains", "top-paths", "europe"], rate=250)
    for name, query in (WIDER_SQL | {"rule": RULE}).items():
        spawn(world.readers.resume, world.register(name, query, world.chance.choice(HUBS)))
    world.produce("sao", "decoy", only("alarm.decoy"), 5)
    sleep(25)
    lose_producers(world)
    calm_since = now()
    lose_quorum(world)
    sleep(40)
    places = world.readers.resumed_at
    record.expect("resumed-finals", min(places.values()) > calm_since, f"the streams stand at {places}")


features.more_sites = FOURTH_SITE


def lose_producers(world):
    """One silence is shorter than its site waits, and one is longer. Each producer keeps an alert true."""
    faults, ranked = world.faults, world.cluster.ranked
    patient, overdue = (world.produce(site, "leased", only(f"alarm.{site}"), 50, has_lease=True)
                        for site in ("ams", "lis"))
    sleep(20)

    def fall_silent():
        with faults.silenced(patient), faults.silenced(overdue):
            sleep(8)
            with faults.killed(ranked("ams")[0], disk=faults.wipe):
                sleep(5)
            sleep(25)
            with faults.killed("east"):
                sleep(5)
            sleep(10)
        sleep(15)
        patient.is_running = overdue.is_running = False

    def retry():
        for rank in (0, 1, 2, 0, 1, 0):
            retry_through_stall(world, "osa", ranked("osa")[rank])
            sleep(5)

    world.together(fall_silent, retry)


def lose_quorum(world):
    """Three sites of four still make Europe's finals, and two do not. The first to go has an alert that fires."""
    faults = world.faults
    alarm = world.produce("osa", "alarm", only("alarm.osa"), 50)
    sleep(25)
    with faults.cut("osa"):
        alarm.is_running = False
        sleep(25)
        with faults.cut("sao"):
            sleep(25)
            with faults.killed("west", disk=faults.wipe):
                sleep(2)
            sleep(15)
        sleep(10)
