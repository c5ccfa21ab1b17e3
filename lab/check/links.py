"""TCP proxies that stand in for the wide-area links: rate, delay, silent cuts and resets."""

import contextlib
import multiprocessing
import queue
import socket
import struct
import threading
import time

USUAL_BITS = 20_000_000
CATCH_UP_SECONDS = 0.05  # what a proxy that woke late may make up for, so that a busy machine does not thin the link


def spawn(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


class Line:
    """The capacity that a site's ways to both hubs share, in each direction."""

    def __init__(self, delay):
        self.bits = USUAL_BITS
        self.delay = delay
        self.free_at = {"up": 0, "down": 0}
        self.lock = threading.Lock()

    def carry(self, direction, size):
        with self.lock:
            start = max(self.free_at[direction], time.monotonic() - CATCH_UP_SECONDS)
            done = self.free_at[direction] = start + size * 8 / self.bits
        time.sleep(max(0, done - time.monotonic()))


class Way:
    """One `via` address. A cut swallows everything without a word, as a dead cable does."""

    def __init__(self, port, target, line):
        self.target = target
        self.line = line
        self.cut = set()
        self.sockets = set()
        self.listener = socket.create_server(("127.0.0.1", port))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        spawn(self.accept)

    def reset(self):
        for each in list(self.sockets):
            self.drop(each)

    def accept(self):
        while True:
            spawn(self.join, self.listener.accept()[0])

    def join(self, caller):
        try:
            callee = socket.create_connection(("127.0.0.1", self.target))
        except OSError:
            self.drop(caller)
            return
        self.sockets |= {caller, callee}
        for source, sink, direction in ((caller, callee, "up"), (callee, caller, "down")):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            in_flight = queue.Queue(256)
            spawn(self.take, source, in_flight, direction)
            spawn(self.deliver, source, sink, in_flight, direction)

    def take(self, source, in_flight, direction):
        with contextlib.suppress(OSError):
            while chunk := source.recv(max(512, min(16384, self.line.bits // 200))):
                self.wait_out_cut(direction)
                self.line.carry(direction, len(chunk))
                in_flight.put((time.monotonic() + self.line.delay, chunk))
        in_flight.put((0, None))

    def deliver(self, source, sink, in_flight, direction):
        with contextlib.suppress(OSError):
            while True:
                due, chunk = in_flight.get()
                time.sleep(max(0, due - time.monotonic()))
                self.wait_out_cut(direction)
                if chunk is None:
                    break
                sink.sendall(chunk)
        self.drop(source)
        self.drop(sink)

    def wait_out_cut(self, direction):
        while direction in self.cut:
            time.sleep(0.1)

    def drop(self, connection):
        self.sockets.discard(connection)
        with contextlib.suppress(OSError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.shutdown(socket.SHUT_RD)
        connection.close()


class Network:
    """The ways, by (source, hub). They run in a process of their own, where no client parsing a page holds them up."""

    def __init__(self, delays, ports):
        """`ports` has each way's own port and its target."""
        self.orders = multiprocessing.SimpleQueue()
        multiprocessing.get_context("fork").Process(target=self.serve, args=(delays, ports), daemon=True).start()

    def cut(self, way, directions):
        self.orders.put(("cut", way, directions))

    def limit(self, source, bits):
        self.orders.put(("limit", source, bits))

    def reset(self, source):
        self.orders.put(("reset", source, None))

    def serve(self, delays, ports):
        lines = {source: Line(delay) for source, delay in delays.items()}
        ways = {(source, hub): Way(*pair, lines[source]) for (source, hub), pair in ports.items()}
        while True:
            match self.orders.get():
                case "cut", way, directions:
                    ways[way].cut = set(directions)
                case "limit", source, bits:
                    lines[source].bits = bits
                case "reset", source, _:
                    for way in (way for (start, _), way in ways.items() if start == source):
                        way.reset()
