"""Stands in for Alertmanager, and writes down each alert that a hub posts."""

import json
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from links import spawn
from record import now


def serve_alertmanager(record, port):
    """Returns its URL."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"]))):
                has_ended = datetime.fromisoformat(alert["endsAt"]).timestamp() * 1000 <= now() + 1
                record.notices.append((now(), alert["labels"], has_ended))
            self.send_response(200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    spawn(ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever)
    return f"http://127.0.0.1:{port}"
