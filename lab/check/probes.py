"""Promises that a few requests to a healthy cluster settle."""

import gzip
import json
import socket
import ssl
import time
from urllib.parse import quote

from queries import QUERIES
from record import now

NDJSON = {"Content-Type": "application/x-ndjson"}
REFUSED_SQL = ("SELECT * FROM requests", "SELECT count(*) FROM other",
               "SELECT ts, path FROM requests LIMIT 10",
               "SELECT first(domain) FROM requests", "SELECT domain, count(*) FROM requests", "", "'",
               "SELECT count(*) FROM requests WHERE status = 'x'",
               "SELECT count(*) FROM requests WHERE random() < 0.5",
               "SELECT count(*) FROM requests a JOIN requests b USING (path)",
               "SELECT " + "(" * 40_000 + "count(*)" + ")" * 40_000 + " FROM requests")
REFUSED_TIMES = ({"window": "7s"}, {"window": "25h"}, {"window": "0s"}, {"window": "10m", "slide": "5s"},
                 {"window": "25s", "slide": "10s"}, {"refresh": "11s"}, {"refresh": "0s"}, {"live": "maybe"})


def run_all(world):
    def expect(promise, status, *request, **options):
        reply = world.web.call(*request, **options)
        is_explained = status < 400 or "problem+json" in reply.content_type and reply.json.get("detail")
        world.record.expect(promise, reply.status == status and is_explained,
                            f"{str(request)[:200]}: wanted {status}, got {reply.status} {reply.text[:300]}")
        return reply

    for probe in (tokens, strangers, refused_records, refused_queries, windows):
        probe(world, expect)


def tokens(world, expect):
    for node in ("east", "ams-2"):
        expect("tokens", 200, node, "GET", "/health", token=None)
        expect("tokens", 200, node, "GET", "/metrics", token=None)
    attempts = [("ams-1", "POST", "/v1/records", "operator"), ("ams-1", "GET", "/v1/records?from=0&to=5000", "ingest"),
                ("ams-1", "POST", "/v1/sql", "ingest"), ("east", "GET", "/v1/queries", "ingest"),
                ("west", "DELETE", "/v1/queries/total", "ingest"),
                ("west", "GET", "/v1/queries/total/stream", "ingest")]
    for node, method, path, wrong in attempts:
        for token in (None, "forged", wrong):
            status = world.web.call(node, method, path, token=token).status
            world.record.expect("tokens", status in (401, 403), f"{method} {path} with token {token}: {status}")
    for name, token in world.web.tokens.items():
        folder = world.cluster.folder
        is_private = (folder / "secrets" / f"{name}.token").stat().st_mode & 0o077 == 0
        is_logged = any(token in log.read_text() for log in folder.glob("*.log"))
        world.record.expect("tokens", is_private and not is_logged, f"{name}.token is exposed")


def strangers(world, expect):
    """A client without a certificate hears nothing from a `link` or `log` port, and garbage harms nobody."""
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["h2"])
    for node in ("east", "west", "ams-1"):
        address = "127.0.0.1", world.cluster.inner[node]
        with socket.create_connection(address, 5) as plain:
            plain.sendall(world.chance.randbytes(1000))
        try:
            with context.wrap_socket(socket.create_connection(address, 5)) as secure:
                is_refused = not secure.recv(1)
        except OSError as error:
            is_refused = not isinstance(error, TimeoutError)
        world.record.expect("mutual-tls", is_refused, f"{node} kept a client without a certificate")


def old_cursor(world):
    """Takes 29 s, in which the open window that it pages through is revised many times."""
    path = f"/v1/queries/paths-bounded/windows/{now() // 15_000 * 15_000}?limit=2"
    for _ in range(10):
        if (first := world.web.call("west", "GET", path)).json.get("cursor"):
            break
        time.sleep(1)
    time.sleep(29)
    second = world.web.call("west", "GET", f"{path}&cursor={quote(first.json['cursor'])}")
    world.record.expect("pages", second.json.get("revision") == first.json["revision"], f"after 29 s: {second.text}")


def refused_records(world, expect):
    def post(status, body, **headers):
        expect("bad-lines", status, "lis-1", "POST", "/v1/records", body, NDJSON | headers, token="ingest")

    line = json.dumps({"ts": now(), "domain": "never.saved", "path": "/", "status": 1, "bytes": 1, "latency_us": 1})
    post(400, b"nonsense\n{}\n")
    post(400, b"")
    post(400, line.encode().replace(b"never", b"\xff\xfe"))
    post(400, gzip.compress(f"{line}\n".encode() * 500)[:-9], **{"Content-Encoding": "gzip"})
    post(413, gzip.compress(f"{line}\n".encode() * 200_000), **{"Content-Encoding": "gzip"})


def refused_queries(world, expect):
    same = QUERIES["total"].definition
    for hub in ("east", "west"):
        expect("registration", 200, hub, "PUT", "/v1/queries/total", same)
        expect("registration", 409, hub, "PUT", "/v1/queries/total", same | {"window": "10s"})
    for change in [*({"sql": sql} for sql in REFUSED_SQL), *REFUSED_TIMES]:
        expect("refusals", 400, "east", "PUT", "/v1/queries/refused", same | change)
    expect("refusals", 400, "west", "POST", "/v1/sql", {"sql": same["sql"], "from": 1, "to": 5001})


def windows(world, expect):
    first = expect("registration", 200, "east", "GET", "/v1/queries/domains").json["from"]
    path = "/v1/queries/domains/windows"
    expect("pages", 404, "east", "GET", f"{path}/{first - 25_000}")
    expect("pages", 404, "east", "GET", f"{path}/{first + 250_000}")
    first = expect("registration", 200, "east", "GET", "/v1/queries/total").json["from"]
    path = f"/v1/queries/total/windows/{first}"
    expect("pages", 400, "east", "GET", f"{path}?limit=100001")
    page = expect("pages", 200, "east", "GET", f"{path}?limit=0").json
    world.record.expect("pages", page.get("rows") == [] and page.get("row_count") == 1, f"limit=0: {page}")
