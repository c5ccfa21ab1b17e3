"""The faults, each a `with` block that notes its spell in the record.

The kind of a spell tells the judges what is still owed:
  node     one node of a site is lost               hub      a hub is lost
  way      a site cannot reach one hub              between  the link between the hubs is cut or thin
  tight    a link is at a tenth, or flooded         starved  a link is below a tenth
  cut      a site cannot reach either hub           stopped  a site has no quorum
  silent   a producer with a lease sends nothing
"""

import shutil
import signal
import time
from contextlib import contextmanager, suppress

from links import USUAL_BITS
from record import HUBS, Spell, now


class Faults:
    def __init__(self, cluster, record, chance):
        self.cluster = cluster
        self.record = record
        self.chance = chance

    @contextmanager
    def spell(self, kind, places, what):
        spells = [Spell(kind, place, what, now()) for place in places]
        self.record.spells += spells
        yield
        for each in spells:
            each.end = now()

    @contextmanager
    def losing(self, names, what):
        """Lasts until the nodes are healthy again."""
        if names[0] in HUBS:
            kind, places = "hub", names
        else:
            kind, places = "node" if len(names) == 1 else "stopped", [names[0].split("-")[0]]
        with self.spell(kind, places, f"{what} {' '.join(names)}"):
            yield
            self.record.expect("nodes-return", self.cluster.await_healthy(names, 90), f"health after {what} {names}")

    @contextmanager
    def killed(self, *names, disk=None):
        """kill -9. `disk` is what befalls their folders meanwhile."""
        with self.losing(names, f"kill and {disk.__name__}" if disk else "kill"):
            self.cluster.kill(*names)
            yield
            for name in names:
                if disk:
                    disk(name)
                self.cluster.start(name)

    @contextmanager
    def paused(self, *names):
        with self.losing(names, "pause"):
            for name in names:
                self.cluster.signal(name, signal.SIGSTOP)
            yield
            for name in names:
                self.cluster.signal(name, signal.SIGCONT)

    @contextmanager
    def silenced(self, producer):
        """The producer goes on making records, and sends them afterwards."""
        with self.spell("silent", [producer.site], f"silence {producer.name}"):
            producer.may_send.clear()
            yield
            producer.may_send.set()

    def back_up(self, name):
        with self.paused(name):
            time.sleep(0.3)
            shutil.rmtree(self.backup_of(name), ignore_errors=True)
            shutil.copytree(self.cluster.data(name), self.backup_of(name))

    def backup_of(self, name):
        return self.cluster.data(f"{name}.old")

    def wipe(self, name):
        self.record.disk_changes.append((name, now()))
        shutil.rmtree(self.cluster.data(name))

    def roll_back(self, name):
        self.wipe(name)
        shutil.copytree(self.backup_of(name), self.cluster.data(name))

    def void_hint(self, name):
        """Leaves a site node as after a reboot: docs/site-log.md says that this file ties the folder to its hint."""
        (self.cluster.data(name) / "log/run").unlink(missing_ok=True)

    def flip_bits(self, name):
        """Flips one bit in about half of the files, short of any padding at their end."""
        self.record.disk_changes.append((name, now()))
        for path in sorted(self.cluster.data(name).rglob("*")):
            if path.is_file() and self.chance.random() < 0.5 and (used := len(path.read_bytes().rstrip(b"\0"))):
                content = bytearray(path.read_bytes())
                content[self.chance.randrange(used)] ^= 1 << self.chance.randrange(8)
                path.write_bytes(content)

    def spoil_records(self, name):
        """Deletes, shortens or flips a bit in most of the record files, sorted or not."""
        self.record.disk_changes.append((name, now()))
        for path in sorted((self.cluster.data(name) / "log/records").glob("*.records")):
            content, harm = bytearray(path.read_bytes()), self.chance.choice(("none", "delete", "shorten", "flip"))
            if harm == "delete":
                path.unlink()
            elif harm == "shorten":
                path.write_bytes(content[:int(self.chance.random() * len(content))])
            elif harm == "flip" and content:
                content[self.chance.randrange(len(content))] ^= 1 << self.chance.randrange(8)
                path.write_bytes(content)
        # A node verifies every file of a folder that lacks this one, so no damage stays hidden until the next disk's turn.
        (self.cluster.data(name) / "log/original").unlink(missing_ok=True)

    def drop_panes(self, name):
        """Deletes about half of a running node's `views-` files, as docs/cube.md allows at any time."""
        for path in self.some_panes(name):
            path.unlink(missing_ok=True)

    def spoil_panes(self, name):
        """Overwrites a byte in about half of them."""
        self.record.disk_changes.append((name, now()))
        for path in self.some_panes(name):
            with suppress(FileNotFoundError), path.open("r+b") as pane:
                pane.seek(int(self.chance.random() * path.stat().st_size))
                pane.write(b"\xa5")

    def some_panes(self, name):
        panes = sorted((self.cluster.data(name) / "panes").glob("views-*"))
        self.record.expect("scenario-ran", panes, f"{name} has no panes")
        return self.chance.sample(panes, len(panes) // 2)

    @contextmanager
    def severed(self, kind, place, ways, directions):
        with self.spell(kind, [place], f"cut {ways} {'+'.join(directions)}"):
            for way in ways:
                self.cluster.network.cut(way, directions)
            yield
            for way in ways:
                self.cluster.network.cut(way, ())

    def cut(self, site):
        return self.severed("cut", site, [(site, hub) for hub in HUBS], ("up", "down"))

    def cut_way(self, site, hub, directions=("up", "down")):
        return self.severed("way", site, [(site, hub)], directions)

    def cut_between_hubs(self):
        return self.severed("between", "hubs", [HUBS, HUBS[::-1]], ("up", "down"))

    @contextmanager
    def squeezed(self, *sites, share=0.1):
        with self.spell("tight" if share >= 0.1 else "starved", sites, f"squeeze to {share}"):
            for site in sites:
                self.cluster.network.limit(site, int(USUAL_BITS * share))
            yield
            for site in sites:
                self.cluster.network.limit(site, USUAL_BITS)

    @contextmanager
    def squeezed_between_hubs(self, share):
        with self.spell("between", ["hubs"], f"squeeze to {share}"):
            for hub in HUBS:
                self.cluster.network.limit(hub, int(USUAL_BITS * share))
            yield
            for hub in HUBS:
                self.cluster.network.limit(hub, USUAL_BITS)

    def reset(self, source):
        with self.spell("tight", [source if source not in HUBS else "hubs"], "reset"):
            self.cluster.network.reset(source)
