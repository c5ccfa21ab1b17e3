"""The queries under test, kept in parts so that the oracle can ask the same of SQLite."""

from dataclasses import dataclass, field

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
    only_sites: tuple = ()  # those that `where` leaves in, unless that is all
    spelling: str = None  # what Skycube is asked instead, where the parts are SQLite's way to say the same
    has_outer_sql: bool = False
    alert: dict = field(default=None, hash=False)

    @property
    def sites(self):
        return self.only_sites or tuple(REGIONS)

    @property
    def sql(self):
        columns = [*self.keys, *(f"{value} AS {alias}" for alias, value in self.values.items())]
        clauses = {"WHERE": self.where, "GROUP BY": ", ".join(self.keys), "HAVING": self.having,
                   "ORDER BY": ", ".join(self.order), "LIMIT": self.limit}
        tail = "".join(f" {word} {text}" for word, text in clauses.items() if text)
        return self.spelling or f"SELECT {', '.join(columns)} FROM requests{tail}"

    @property
    def definition(self):
        return {"sql": self.sql, "window": f"{self.window}s", "slide": f"{self.slide_millis // 1000}s",
                "refresh": f"{self.refresh}s", "live": self.live} | ({"alert": self.alert} if self.alert else {})

    @property
    def slide_millis(self):
        return (self.slide or self.window) * 1000

    @property
    def lists_every_group(self):
        return not self.limit and not self.having and not self.has_outer_sql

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
    "europe": Query(("section",), COUNT, "region = 'europe' AND path LIKE '/s_/%1'", only_sites=("ams", "lis")),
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
                       only_sites=("ams", "lis")),
}

FAILURES = "sum(CASE WHEN status >= 500 THEN 1 ELSE 0 END)"
WIDER_SQL = {
    "rounded": Query(("domain",), COUNT | {"percent": f"round(100 * {FAILURES} / count(*), 2)"}, having="n >= 8",
                     order=("percent DESC",), limit=10, window=15, spelling=f"""
        SELECT domain, n, round(100 * failures / n, 2) AS percent
        FROM (SELECT domain, count(*) AS n, {FAILURES} AS failures FROM requests GROUP BY domain)
        WHERE n >= 8 ORDER BY percent DESC, domain LIMIT 10"""),
    "shares": Query(("section",), COUNT | {"share": "round(100 * count(*) / sum(count(*)) OVER (), 3)",
                                           "size": "CASE WHEN count(*) >= 500 THEN 'large' ELSE 'small' END"},
                    window=20, slide=10, has_outer_sql=True, spelling="""
        SELECT section, count(*) AS n, round(100 * count(*) / (SELECT count(*) FROM requests), 3) AS share,
               CASE WHEN count(*) >= 500 THEN 'large' ELSE 'small' END AS size
        FROM requests GROUP BY section ORDER BY section"""),
    "chart": Query(("step", "region"), COUNT | BYTES, window=15, slide=5, spelling="""
        SELECT time_bucket(INTERVAL 2 SECOND, ts) AS step, region, count(*) AS n, sum(bytes) AS b
        FROM requests GROUP BY step, region"""),
    "billing": Query(("event_step",), BYTES, "region = 'europe'", only_sites=("ams", "lis"), spelling="""
        SELECT time_bucket(INTERVAL 10 SECOND, event_ts) AS event_step, sum(bytes) AS b
        FROM requests WHERE region = 'europe' GROUP BY event_step"""),
}

ALARM_COUNT = 100
RULE = Query(("domain",), COUNT, "domain LIKE 'alarm.%'", having=f"n >= {ALARM_COUNT}",
             alert={"labels": {"severity": "page"}})
