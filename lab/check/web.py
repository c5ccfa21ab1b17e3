"""HTTP to the nodes. Every exchange comes back as a Reply, also one that failed."""

import http.client
import json
import select
import threading
import time
import zlib

from record import Reply, now


def has_ended(idle):
    """Like any pool, this one drops a connection that the node has closed since its last use."""
    poll = select.poll()
    poll.register(idle, select.POLLRDHUP)
    return bool(poll.poll(0))


class Web:
    def __init__(self, ports, secrets):
        self.ports = ports
        self.tokens = {name: (secrets / f"{name}.token").read_text().strip() for name in ("ingest", "operator")}
        self.local = threading.local()
        self.tls = None  # an SSLContext, if the nodes serve HTTPS

    def call(self, node, method, path, body=None, headers=None, token="operator", timeout=5):
        headers = {**self.authorization(token), **(headers or {})}
        if isinstance(body, dict):
            body = json.dumps(body).encode()
            headers["Content-Type"] = "application/json"
        sent = now()
        connection = self.connection(node, timeout)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return Reply(node, f"{method} {path}", sent, now(), 0, zlib.compress(repr(error).encode()))
        return Reply(node, f"{method} {path}", sent, now(), response.status, zlib.compress(content, 1),
                     response.getheader("Content-Type", ""), response.getheader("Retry-After"))

    def insist(self, node, method, path, body=None, seconds=30, timeout=15):
        """Asks again while the node is silent or says to come back."""
        deadline = now() + seconds * 1000
        while True:
            reply = self.call(node, method, path, body, timeout=timeout)
            if reply.status not in (0, 429, 503) or now() > deadline:
                return reply
            time.sleep(0.5)

    def events(self, node, path, is_wanted, resumption=None):
        """Yields the server-sent events of one connection, each dated from when the connection was asked for.
        `resumption` holds further headers, and gets the Last-Event-ID that a browser would send next."""
        resumption, pending = {} if resumption is None else resumption, {}
        connection = self.new_connection(node, timeout=20)
        sent = now()
        try:
            connection.request("GET", path, headers=self.authorization("operator") | resumption)
            response = connection.getresponse()
            while response.status == 200 and is_wanted() and (line := response.readline()).endswith(b"\n"):
                if line.startswith(b"data:"):
                    yield Reply(node, f"GET {path}", sent, now(), 200, zlib.compress(line[5:], 1))
                elif line.startswith(b"id:"):
                    pending = {"Last-Event-ID": line[3:].strip().decode()}
                elif not line.strip():
                    resumption.update(pending)
        except (OSError, http.client.HTTPException):
            return
        finally:
            connection.close()

    def authorization(self, token):
        return {"Authorization": f"Bearer {self.tokens.get(token, token)}"} if token else {}

    def new_connection(self, node, timeout):
        if self.tls:
            return http.client.HTTPSConnection("127.0.0.1", self.ports[node], timeout=timeout, context=self.tls)
        return http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=timeout)

    def connection(self, node, timeout):
        """One kept connection per thread and node."""
        kept = vars(self.local)
        if node not in kept or not kept[node].sock or has_ended(kept[node].sock):
            kept[node] = self.new_connection(node, timeout)
        kept[node].timeout = timeout
        if kept[node].sock:
            kept[node].sock.settimeout(timeout)
        return kept[node]
