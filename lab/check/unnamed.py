"""A sender without a name. It gives up only where no 200 can be on its way, so each of its retries must count once."""

import gzip
import time

import traffic
from cluster import nodes_of
from links import spawn
from record import Batch, now


def retry_through_stall(world, site, taker):
    """Sends to `taker` while its two peers stand still, and afterwards sends the same body as a batch of its own."""
    chance = world.chance
    records = [traffic.record_of(traffic.flat, chance, site, now(), serial) for serial in range(200)]
    body = "\n".join(traffic.line_of(each, chance) for each in records).encode()
    retried, repeated = (Batch(site, None, 0, now(), records, []) for _ in range(2))
    peers = [node for node in nodes_of(site) if node != taker]
    with world.faults.paused(*peers):
        time.sleep(0.3)
        world.record.batches.append(retried)
        for _ in range(2):
            post(world, retried, taker, body, seconds=1)
        sender = spawn(deliver, world, retried, chance.sample(nodes_of(site), 3), body)
        time.sleep(1)
    sender.join()
    world.record.batches.append(repeated)
    deliver(world, repeated, chance.sample(nodes_of(site), 3), body)


def deliver(world, batch, nodes, body):
    for node in nodes * 20:
        if post(world, batch, node, body, seconds=60).status == 200:
            return
        time.sleep(0.3)


def post(world, batch, node, body, seconds):
    headers = {"Content-Type": "application/x-ndjson"}
    if world.chance.random() < 0.5:
        body, headers["Content-Encoding"] = gzip.compress(body), "gzip"
    world.web.connection(node, seconds).close()  # The node may have closed one that was idle.
    batch.replies.append(world.web.call(node, "POST", "/v1/records", body, headers, "ingest", seconds))
    return batch.replies[-1]
