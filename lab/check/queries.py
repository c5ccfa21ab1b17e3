"""The queries under test, kept in parts so that the oracle can ask the same of SQLite."""

from dataclasses import dataclass

from record import REGIONS

COUNT = {"n": "count(*)"}
BYTES = {"b": "sum(bytes)"}
ERRORS = {"errors": "count(*) FILTER (WHERE status >= 500) / count(*)"}
EXTREMES = {"least": "min(latency_us)", "most": "max(bytes)", "mean": "avg(latency_us)"}


def percentile(fraction, column="latency_us"):
    return f"percentile_disc({fraction}) WITHIN GROUP (ORDER BY {column})"


@dataclass(frozen=True)
class Query:
    keys: tuple
    values: dict
    where: str = None
    having: str = None
    order: tuple = ()  # such as "n DESC"
    limit: int = None
    window: int = 10
    slide: int = None
    refresh: int = 5
    live: str = "exact"
    sites: tuple = tuple(REGIONS)  # those that `where` leaves in

    @property
    def sql(self):
        columns = [*self.keys, *(f"{value} AS {alias}" for alias, value in self.values.items())]
        clauses = {"WHERE": self.where, "GROUP BY": ", ".join(self.keys), "HAVING": self.having,
                   "ORDER BY": ", ".join(self.order), "LIMIT": self.limit}
        tail = "".join(f" {word} {text}" for word, text in clauses.items() if text)
        return f"SELECT {', '.join(columns)} FROM requests{tail}"

    @property
    def definition(self):
        return {"sql": self.sql, "window": f"{self.window}s", "slide": f"{self.slide_millis // 1000}s",
                "refresh": f"{self.refresh}s", "live": self.live}

    @property
    def slide_millis(self):
        return (self.slide or self.window) * 1000

    @property
    def lists_every_group(self):
        return not self.limit and not self.having

    @property
    def has_percentile(self):
        return "percentile" in self.sql


QUERIES = {
    "total": Query((), COUNT | BYTES | EXTREMES, window=5, refresh=1),
    "places": Query(("region", "site", "status_class"), COUNT | BYTES, window=15, slide=5, refresh=1),
    "domains": Query(("domain",), COUNT | ERRORS, window=25),
    "domains-bounded": Query(("domain",), COUNT | ERRORS | BYTES, window=35, live="bounded"),
    "paths": Query(("path",), COUNT, window=20, refresh=10),
    "paths-bounded": Query(("path",), COUNT | BYTES, order=("b DESC",), window=30, slide=15, live="bounded"),
    "top-paths": Query(("path",), COUNT, order=("n DESC",), limit=100, window=30, refresh=2),
    "top-bytes": Query(("domain",), BYTES | COUNT, order=("b DESC",), limit=100, window=45, slide=15),
    "top-one": Query(("domain", "section"), COUNT | EXTREMES, order=("n DESC",), limit=1, window=5),
    "top-by-site": Query(("site", "domain"), COUNT, order=("n DESC",), limit=12, window=20, slide=10),
    "top-by-region": Query(("path", "region"), BYTES, "status <> 404", order=("b DESC",), limit=7, window=15),
    "bottom": Query(("domain",), COUNT | BYTES, order=("n ASC", "b DESC"), limit=15),
    "worst-ratio": Query(("domain",), COUNT | ERRORS, having="n >= 8", order=("errors DESC",), limit=10, window=15),
    "any-ratio": Query(("path",), ERRORS, order=("errors DESC",), limit=5, live="bounded"),
    "busy": Query(("path",), COUNT | BYTES, having="n > 20 OR b > 900000", window=20, slide=5),
    "quiet": Query(("domain",), COUNT, having="n BETWEEN 2 AND 4", order=("domain DESC",), refresh=10),
    "largest": Query(("path",), EXTREMES, order=("most DESC",), limit=10, window=15),
    "fastest": Query(("domain",), EXTREMES, order=("least ASC", "mean DESC"), limit=10, refresh=1),
    "extremes": Query(("parent_domain", "section"), EXTREMES, window=15, live="bounded"),
    "percentiles": Query(("region",), {"p50": percentile(0.5), "p99": percentile(0.99), "p0": percentile(0),
                                       "p100": percentile(1, "bytes")}, window=25),
    "site-percentile": Query(("site",), {"p90": percentile(0.9) + " FILTER (WHERE status < 400)"}, window=30, slide=10),
    "slow-domains": Query(("domain",), COUNT | {"p95": percentile(0.95)}, having="n >= 5", order=("p95 DESC",),
                          limit=8, window=15),
    "domain-percentiles": Query(("domain",), {"p50": percentile(0.5)}, window=20),
    "four-keys": Query(("status", "section", "parent_domain", "site"), COUNT, "status >= 400", refresh=10),
    "europe": Query(("section",), COUNT, "region = 'europe' AND path LIKE '/s_/%1'", sites=("ams", "lis")),
    "mixed-where": Query(("parent_domain",), COUNT | BYTES,
                         "site = 'osa' OR NOT (bytes BETWEEN 900 AND 9000 OR status IN (200, 304))", window=15),
    "odd-text": Query(("domain",), COUNT, "domain > 'e' OR domain LIKE '_.%' OR domain IN ('o''brien.ie', '')",
                      order=("domain DESC",), limit=9),
    "nothing": Query((), COUNT | BYTES | ERRORS | {"p50": percentile(0.5)}, "status = 999"),
    "nulls": Query(("domain",), {"rare": "sum(bytes) FILTER (WHERE status = 599)",
                                 "odds": "count(*) / count(*) FILTER (WHERE status = 429)"},
                   order=("odds ASC", "rare DESC"), limit=30),
    "difference": Query(("domain",), {"gap": "count(*) FILTER (WHERE status = 200) - 3 * count(*) FILTER "
                                             "(WHERE status > 400)"}, order=("gap DESC",), limit=6, window=15),
}

# Apart from QUERIES, from which seeds draw.
TOP_HUNDREDS = {
    "by-count": Query(("path",), COUNT | BYTES, order=("n DESC",), limit=100, window=50, slide=25, refresh=2),
    "by-bytes": Query(("path",), BYTES, order=("b DESC",), limit=100, window=60, slide=20, live="bounded"),
    "by-failures": Query(("domain",), {"failures": "count(*) FILTER (WHERE status >= 400)"}, order=("failures DESC",),
                         limit=100, window=70, slide=35, refresh=10),
    "by-largest": Query(("domain",), {"most": "max(bytes)"}, order=("most DESC",), limit=100, window=40),
    "by-ratio": Query(("domain",), COUNT | ERRORS, having="n >= 30", order=("errors DESC",), limit=100, window=45),
    "by-two-keys": Query(("domain", "status_class"), COUNT, order=("n DESC",), limit=100, window=55, refresh=7),
    "by-region": Query(("region", "path"), COUNT, "status < 400", order=("n DESC",), limit=100, window=40, refresh=3),
    "in-europe": Query(("domain",), BYTES, "region = 'europe'", order=("b DESC",), limit=100, window=65,
                       sites=("ams", "lis")),
}
