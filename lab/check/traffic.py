"""Records and bad lines. A shape says which domain and path come next."""

import base64
import itertools
import json
import zlib
from datetime import datetime, timedelta, timezone

FIELDS = ("ts", "domain", "path", "status", "bytes", "latency_us")
ADDED_FIELDS = ("country", "asn", "cost")
STATUSES = (200,) * 12 + (206, 301, 304, 404, 404, 429, 499, 500, 503, 599)
HOSTILE = ("", ".", "..", "a.", ".a.b", "a..b", "/", "//", "/a//b", "nodots", "o'brien.ie", 'q"uote.x.y', "back\\slash",
           "%", "_", "100%_a", "tab\there", "line\nbreak", "data: x\n\n", "nul\0byte", " ", "null", "É.é.fr",
           "e\u0301.fr",
           "\uffee.x.jp", "\U0001f600.x.jp", "\ud7ff.x", "\u2028", "\x7f", "<script>", "'; DROP TABLE requests; --",
           "A.B.C", "a.b.c", "/é/ü", "/\U0001f600/x", "long" * 200)
DAY = 86_400_000


def ranked(count, exponent):
    weights = list(itertools.accumulate(1 / rank ** exponent for rank in range(1, count + 1)))
    return lambda chance: chance.choices(range(count), cum_weights=weights)[0]


def named(domain, path):
    return f"d{domain}.zone{domain % 7}.example", f"/s{path % 11}/item{path}"


def skewed(exponent):
    """Each site has favourites of its own, and they move every 20 s, so that yesterday's top list misleads."""
    domains, paths = ranked(500, exponent), ranked(3000, exponent)

    def shape(chance, site, ts, serial):
        shift = (ord(site[0]) + ts // 20_000 * 13) % 97 if chance.random() < 0.4 else 0
        return named(domains(chance) + shift, paths(chance) + shift)

    shape.is_skewed = True
    return shape


def risers(exponent):
    """Every 7 s each site makes a favourite of a key that the others see only now and then."""
    domains, paths = ranked(400, exponent), ranked(1200, exponent)

    def shape(chance, site, ts, serial):
        if chance.random() < 0.1:
            riser = 150 + (ord(site[0]) * 31 + ts // 7000 * 17) % 250
            return named(riser, 3 * riser)
        return named(domains(chance), paths(chance))

    shape.is_skewed = True
    return shape


def drifting(exponent):
    """The ranking moves on by one key every 3 s, and the old favourite falls to the very end."""
    domains, paths = ranked(700, exponent), ranked(2000, exponent)

    def shape(chance, site, ts, serial):
        return named((domains(chance) + ts // 3000) % 700, (paths(chance) + ts // 3000) % 2000)

    shape.is_skewed = True
    return shape


def rivals(exponent):
    """Below a skewed head, 120 keys vie for the last places of a top 100. Each has most of its records at one site,
    and at another every 11 s. One path in ten is heavy, so that a ranking by bytes is not the one by count."""
    head = ranked(1500, exponent)

    def shape(chance, site, ts, serial):
        if chance.random() < 0.2:
            key = 60 + 3 * chance.randrange(40) + ("alo".index(site[0]) + ts // 11_000) % 3
        else:
            key = head(chance)
        return named(key % 450, key)

    shape.is_skewed = shape.has_heavy_paths = True
    return shape


def terraces(chance, site, ts, serial):
    """Seven steps of 1, 3, 9 ... keys that tie, so that every LIMIT cuts through a tie. The keys of every other step
    belong to one site, and those of the lower steps are replaced every 15 s."""
    step = serial % 7
    key = 3 ** step + serial // 7 % 3 ** step
    key += step % 2 * ord(site[0]) * 10_000 + (ts // 15_000 % 5 * 2000 if step > 3 else 0)
    return named(key, key)


terraces.is_skewed = True


def sprawl(chance, site, ts, serial):
    """60,000 long paths in turn, from another place at each site: a large listing in which nearly all counts tie."""
    key = (ord(site[0]) * 17_000 + serial * 7) % 60_000
    domain, path = named(key % 90, key)
    return domain, f"{path}/{'chapter/' * 12}index.html"


def seesaw(chance, site, ts, serial):
    """What is large at ams is small at lis, and osa is flat: the totals all but tie, and no site can tell."""
    turn, other = serial % 24, serial // 24 % 24
    key = {"ams": min(turn, other), "lis": max(turn, other), "osa": turn}[site]
    return named(key, key + 24 * (serial // 576 % 6))


def monolith(chance, site, ts, serial):
    """One key has most of the records, and the rest tie in a tail that no two sites share."""
    if serial % 5:
        return named(0, 0)
    return named(ord(site[0]) * 1000 + serial // 5 % 120, ord(site[0]) * 1000 + serial // 5 % 360)


def flat(chance, site, ts, serial):
    """Every key in turn, so that nearly all counts tie."""
    return named(serial % 150, serial % 400)


def hostile(chance, site, ts, serial):
    if chance.random() < 0.5:
        return chance.choice(HOSTILE), chance.choice(HOSTILE)
    return named(int(chance.expovariate(0.02)), int(chance.expovariate(0.01)))


def only(domain):
    return lambda chance, site, ts, serial: (domain, "/s0/item0")


def flood(chance, site, ts, serial):
    """Never the same path twice, and nothing to compress."""
    noise = base64.urlsafe_b64encode(chance.randbytes(150)).decode()
    return f"{noise[:10]}.victim.example", f"/flood/{noise}"


def record_of(shape, chance, site, ts, serial):
    if shape in (flat, seesaw, terraces):
        measures = 1000, 50 * (serial % 3)
    elif shape is hostile and chance.random() < 0.05:
        measures = chance.choice((0, 1, 2 ** 40)), chance.choice((0, 1, 2 ** 40))
    else:
        measures = int(chance.lognormvariate(9, 1.5)), int(chance.lognormvariate(chance.choice((6, 6, 11)), 0.7))
    domain, path = shape(chance, site, ts, serial)
    if hasattr(shape, "values"):
        return ts, domain, path, *shape.values(chance, site, ts, domain)
    if getattr(shape, "has_heavy_paths", False) and path.endswith("7"):
        measures = 300 * measures[0], measures[1]
    return ts, domain, path, chance.choice(STATUSES), *measures


def stray_time(chance, ts, may_be_ahead):
    offset = chance.choice((-6 * DAY, -90_000, -20_000, -7000, -4000, 3000, 12_000, 40_000, 540_000))
    return ts + (offset if may_be_ahead else min(offset, 0))


def added_values(record):
    """The record's values of ADDED_FIELDS. They follow from its other fields, and each is now and then null."""
    mix = zlib.crc32(repr(record).encode())
    return ((None, "", "de", "de", "de", "jp", "null", "Ü")[mix % 8], None if mix % 7 == 0 else (mix >> 8) % (1 + mix % 499),
            None if mix % 5 == 0 else (mix >> 12) % 1000)


def line_of(record, chance, added_fields=()):
    """Mostly plain, and now and then in one of the other spellings that JSON and the contract allow."""
    fields = dict(zip(FIELDS, record))
    if added_fields:  # Every other null is left out.
        fields |= {name: value for name, value in zip(added_fields, added_values(record))
                   if value is not None or record[0] % 2}
    if chance.random() > 0.05:
        return json.dumps(fields, ensure_ascii=False, separators=(",", ":"))
    moment = datetime(1970, 1, 1, tzinfo=timezone.utc) + timedelta(milliseconds=record[0])
    zone = timezone(timedelta(minutes=chance.choice((0, 330, -480))))
    fields["ts"] = moment.astimezone(zone).isoformat(timespec="milliseconds")
    fields["extra"] = {"status": [1, {"bytes": "}"}], "site": "elsewhere"}
    return json.dumps(dict(chance.sample(list(fields.items()), len(fields))))


def bad_line(chance, ts):
    good = dict(zip(FIELDS, (ts, "bad.example", "/bad", 200, 1, 1)))
    flaws = ({"status": "OK"}, {"bytes": -1}, {"bytes": 2 ** 40 + 1}, {"latency_us": 2 ** 64 + 5}, {"bytes": 1.5},
             {"ts": ts + 1_200_000}, {"ts": ts - 8 * DAY}, {"ts": "noon"}, {"domain": None})
    return chance.choice([json.dumps({**good, **flaw}) for flaw in flaws]
                         + [json.dumps(good)[:-1], json.dumps(good) + "x", json.dumps({"ts": ts}), "[]", "[" * 3000])
