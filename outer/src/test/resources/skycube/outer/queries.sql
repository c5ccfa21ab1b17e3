-- One query on each line. A final ORDER BY must leave no ties.

-- Spellings
SELECT count(), count(1), count(path), count(NULL), countif(status = 404), sum(CASE WHEN status >= 500 THEN 1 ELSE 0 END) FROM requests
SELECT count(*), sum(bytes), avg(bytes), median(bytes), count(DISTINCT path), countif(status = 1) FROM requests WHERE domain = 'nowhere'
SELECT domain, CAST(round(sum(bytes::BIGINT)) AS BIGINT) AS n FROM requests GROUP BY domain ORDER BY n DESC, domain LIMIT 3
SELECT r.domain, round(avg(r.latency_us) / 1000, 1) AS ms FROM main.requests AS r GROUP BY ALL ORDER BY ALL
FROM requests SELECT site, count(*) * 1e-1 AS x, sum(bytes) * 0.1 AS y, 1. AS z GROUP BY ALL
SELECT status // 100 AS status, count(*) FROM requests GROUP BY status
SELECT site, sum(bytes) AS bytes FROM requests GROUP BY site HAVING bytes > 1000 AND max(bytes) > 5 ORDER BY bytes DESC, site
SELECT countif(status > 0) AS domain, domain AS d FROM requests GROUP BY requests.domain ORDER BY d DESC LIMIT 3
SELECT upper(site) c, count(*) n, n * 2 twice FROM requests WHERE c <> 'FRA' GROUP BY site
SELECT 'all' AS kind, count(*) FROM requests GROUP BY kind
SELECT 'all' AS kind, 1 AS one FROM requests HAVING count(*) > 0
SELECT 7 AS seven FROM requests GROUP BY ()
SELECT count(*) AS n, count(*) AS n FROM requests WHERE true
SELECT count(*) FROM requests WHERE false
SELECT count(*) FROM requests WHERE NOT (site = 'fra' OR status < 400) AND domain NOT IN ('a.com', NULL)
SELECT count(*) FROM requests WHERE domain = 'b.com' COLLATE nocase
SELECT DISTINCT domain FROM requests ORDER BY 1 DESC LIMIT 4
SELECT DISTINCT lower(domain), status >= 500 FROM requests
SELECT DISTINCT count(*) > 30 FROM requests GROUP BY domain
SELECT DISTINCT ON (site) site, domain, count(*) AS n FROM requests GROUP BY 1, 2 ORDER BY site, n DESC, domain
SELECT count(*)::FLOAT / 7, sum(bytes)::NUMERIC(30, 2), sum(bytes) // count(*), count(*) % 7 FROM requests
SELECT sum(bytes / 1024), avg(latency_us / 1000.0), sum(latency_us - 2000), sum(-bytes), max(latency_us / 1000), min(5000 - latency_us) FROM requests

-- Subqueries and WITH
WITH slow(d, b) AS (SELECT domain, bytes FROM requests WHERE latency_us > 1000), t AS (SELECT d, sum(b) AS n FROM slow GROUP BY d) SELECT d, n FROM t WHERE n > 5 ORDER BY n DESC, d LIMIT 3
WITH requests AS (SELECT * EXCLUDE (path) FROM requests WHERE status = 200) SELECT site, count(*) FROM requests GROUP BY 1
SELECT upper(domain), round(n / 7, 1) FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1 ORDER BY n DESC, domain LIMIT 4) ORDER BY 2, 1
SELECT n, count(*) FROM (SELECT path, domain, count(*) n FROM requests GROUP BY 1, 2) GROUP BY n
SELECT count(*) FROM (SELECT DISTINCT domain FROM requests)
SELECT domain, count(*) / (SELECT count(*) FROM requests) AS share FROM requests GROUP BY 1
SELECT time_bucket(INTERVAL 30 SECOND, ts) t, domain, count(*) FROM requests WHERE domain IN (SELECT domain FROM requests GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 2) GROUP BY ALL
WITH top AS (SELECT domain, sum(bytes) b FROM requests GROUP BY 1 ORDER BY b DESC, 1 LIMIT 3) SELECT r.domain, status, count(*) FROM requests r JOIN top USING (domain) GROUP BY 1, 2
WITH a AS (SELECT domain, count(*) n FROM requests WHERE ts >= now() - INTERVAL 30 SECOND GROUP BY 1), b AS (SELECT domain, count(*) n FROM requests WHERE ts < now() - INTERVAL 60 SECOND GROUP BY 1) SELECT domain, a.n - b.n FROM a FULL JOIN b USING (domain)
SELECT site, count(*) FROM requests r WHERE latency_us > (SELECT avg(latency_us) FROM requests other WHERE other.domain = r.domain) GROUP BY 1
SELECT owner, (SELECT count(*) FROM requests WHERE requests.domain = owners.domain) FROM owners
SELECT domain, count(*) AS n, (SELECT max(owner) FROM owners o WHERE o.domain = r.domain) FROM requests r GROUP BY domain HAVING n > (SELECT count(*) FROM meanings)
SELECT 'errors' k, count(*) FROM requests WHERE status >= 500 UNION ALL SELECT 'slow', count(*) FROM requests WHERE latency_us > 1000
SELECT domain FROM requests WHERE status = 200 GROUP BY 1 EXCEPT SELECT DISTINCT domain FROM requests WHERE status = 503
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5) SELECT i, count(*) FROM requests JOIN n ON status_class = i GROUP BY i
SELECT g.t, coalesce(n, 0) FROM generate_series(now() - INTERVAL 4 MINUTE, now(), INTERVAL 1 MINUTE) g(t) LEFT JOIN (SELECT date_trunc('minute', ts) t, count(*) n FROM requests GROUP BY 1) c USING (t)
PIVOT (SELECT site, status, count(*) AS n FROM requests GROUP BY ALL) ON status IN (200, 404) USING sum(n)
SELECT 1 + 1, now(), [1, 2], {a: 'b'}, true

-- Window functions and grouping sets
SELECT status, count(*) AS n, round(count(*) * 100.0 / sum(count(*)) OVER (), 3) FROM requests GROUP BY status ORDER BY n DESC, status LIMIT 3
SELECT site, domain, count(*) n FROM requests GROUP BY 1, 2 QUALIFY row_number() OVER (PARTITION BY site ORDER BY n DESC, domain) <= 2
SELECT t, n - lag(n) OVER (ORDER BY t) FROM (SELECT date_trunc('minute', ts) t, count(*) n FROM requests GROUP BY 1)
SELECT * FROM (SELECT site, path, rank() OVER (PARTITION BY site ORDER BY count(*) DESC) AS place FROM requests GROUP BY 1, 2) WHERE place = 1
SELECT region, site, grouping(region, site) g, count(*), avg(bytes), countif(status = 200) FROM requests GROUP BY ROLLUP (region, site)
SELECT site, status, count(DISTINCT path), median(latency_us), count(*) FROM requests GROUP BY GROUPING SETS ((site), (status), ())
SELECT unnest([min(status), max(status)]) AS s, site FROM requests GROUP BY site

-- Lookups
SELECT r.status, m.meaning, count() AS n FROM requests r LEFT JOIN meanings m ON m.status = r.status GROUP BY 1, 2 ORDER BY n DESC, 1 LIMIT 3
SELECT status, meaning, count() AS n FROM requests JOIN meanings USING (status) GROUP BY 1, 2 ORDER BY n, 1 LIMIT 2
SELECT owner, sum(bytes * price), sum(bytes) * max(price), count(*), count(owner), median(latency_us) FROM requests LEFT JOIN owners USING (domain) GROUP BY 1
SELECT domain, owner, count(*) FROM owners RIGHT JOIN requests USING (domain) GROUP BY ALL
SELECT meaning, owner, count(*) FROM requests NATURAL JOIN meanings, owners WHERE owners.domain = requests.domain GROUP BY ALL
SELECT status, count(*) FROM requests ANTI JOIN meanings USING (status) GROUP BY 1
SELECT status, count(*) FROM requests WHERE status NOT IN (SELECT status FROM meanings) GROUP BY 1
SELECT site, count(*) FROM requests WHERE EXISTS (SELECT 1 FROM owners WHERE owners.domain = parent_domain AND price < status) GROUP BY 1
SELECT m.status, count(*) FROM requests r ASOF JOIN meanings m ON r.status >= m.status GROUP BY 1
SELECT site, sum(bytes) FILTER (WHERE meaning LIKE 'f%'), count(*) FILTER (WHERE meaning IS NULL) FROM requests LEFT JOIN meanings USING (status) GROUP BY 1
SELECT count(*) FROM requests, meanings
SELECT status FROM meanings WHERE status NOT IN (SELECT status FROM requests WHERE site = 'fra')
SELECT status FROM meanings m WHERE NOT EXISTS (SELECT * FROM requests r WHERE r.status = m.status) OR EXISTS (SELECT 1 FROM requests WHERE domain = meaning)
SELECT list(status ORDER BY status DESC)[1:3] FROM requests
SELECT site, meaning, count(*) FROM requests r, meanings m WHERE m.status = r.status AND m.meaning = 'fine' AND m.status > 200 GROUP BY ALL
SELECT site, count(*) FROM requests JOIN meanings USING (status) WHERE meaning = 'none' GROUP BY ALL
SELECT path, count(*) FROM requests JOIN meanings USING (status) WHERE meaning IS NULL OR bytes > 9 GROUP BY ALL
SELECT owner, count(*) FROM requests r JOIN meanings m ON r.status = m.status JOIN owners o ON o.price * 400 = m.status GROUP BY ALL
SELECT count(*) FROM requests WHERE domain NOT IN (SELECT meaning FROM meanings) AND status IN (SELECT status + 4 FROM meanings)
SELECT count(*) FROM requests WHERE domain NOT IN (SELECT meaning FROM meanings WHERE false) AND path NOT IN (SELECT '/' FROM meanings)
SELECT m.status, count(*), count(r.status), sum(bytes), countif(path = '/'), sum(CASE WHEN path = '/' THEN 1 ELSE 0 END), count(*) FILTER (path IS NULL), median(latency_us) FROM meanings m LEFT JOIN requests r ON m.status = r.status AND site = 'fra' GROUP BY 1
SELECT status, meaning FROM meanings LEFT JOIN requests USING (status) WHERE ts IS NULL GROUP BY ALL
SELECT status, count(*) FROM meanings LEFT JOIN requests USING (status) WHERE bytes > 5 GROUP BY ALL
SELECT status, sum(one), count(one), max(owner), histogram(one) FROM (SELECT *, 1 AS one FROM requests LEFT JOIN owners USING (domain) WHERE length(path) > 2) RIGHT JOIN meanings USING (status) GROUP BY 1
SELECT status, count(*), count(meaning), avg(bytes) FROM requests FULL JOIN meanings USING (status) GROUP BY 1
SELECT count(*), count(bytes) FROM meanings LEFT JOIN requests ON domain = 'nowhere'

-- Aggregates without totals
SELECT domain, count(DISTINCT path) c, count(DISTINCT status) FILTER (WHERE status >= 500), count(*) FROM requests GROUP BY 1 HAVING c > 2
SELECT site, arg_max(path, (bytes, path)), first(domain ORDER BY domain DESC), string_agg(DISTINCT section, ',' ORDER BY section), min(path), max(ts) - min(ts) FROM requests GROUP BY 1
SELECT site, stddev(latency_us), var_pop(status) FILTER (WHERE bytes > 0), geomean(latency_us + 1), weighted_avg(latency_us, status), count(*) FROM requests GROUP BY 1
SELECT site, corr(status, latency_us), histogram(status_class), max(status, 3), sum(bytes), count(path), median(length(path)) FROM requests GROUP BY 1
SELECT site, median(bytes), quantile_cont(latency_us / 1000, 0.9), approx_quantile(latency_us, [0.5, 0.99]), percentile_cont(0.1) WITHIN GROUP (ORDER BY bytes DESC) FROM requests GROUP BY 1
SELECT lower(domain), median(bytes), quantile_disc(latency_us, [0, 0.5, 1]), percentile_cont(0.1) WITHIN GROUP (ORDER BY bytes DESC), median(path) FROM requests GROUP BY 1
SELECT avg(bytes * 8.0 / latency_us), sum(length(path) * 0.1), median(ts) FROM requests

-- Expressions over a record
SELECT CAST(pow(2, floor(log2(latency_us + 1))) AS BIGINT) bucket, count(*) FROM requests GROUP BY 1
SELECT array_to_string(list_transform(string_split(domain, '.')[1:2], lambda path: lpad(path, 3, '0')), '.') AS net, count(*) FROM requests GROUP BY 1
SELECT s.site, count(*) FROM (SELECT struct_pack(site, status) AS s FROM requests) GROUP BY 1
SELECT s.r.status, count(*) FROM (SELECT status, {'r': {'status': status + 1}} AS s FROM requests) r GROUP BY 1
SELECT main.requests.status, count(*) FROM main.requests GROUP BY 1
SELECT to_timestamp(floor(epoch(ts) / 60) * 60) AS "time", quantile_disc(latency_us, 0.9) FROM requests WHERE ts BETWEEN '2027-01-03T23:58:10.123Z' AND '2027-01-04T00:00:40.456Z' GROUP BY 1 ORDER BY 1 DESC LIMIT 2
SELECT date_trunc('day', event_ts AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Kathmandu') AS day, date_trunc('week', event_ts), time_bucket(INTERVAL 1 MONTH, event_ts), count(*) FROM requests GROUP BY ALL
SELECT CASE WHEN ts > now() - INTERVAL 1 MINUTE THEN 'new' ELSE 'old' END, dayname(ts), count(*) FROM requests GROUP BY 1, 2
SELECT min(ts), max(date_trunc('minute', ts)), count() FROM requests WHERE ts + INTERVAL 1 MONTH > TIMESTAMP '2027-02-03 23:59:00'
SELECT epoch(ts)::BIGINT AS second, count(*) AS n, median(bytes) FROM requests GROUP BY 1 HAVING n > 2 ORDER BY n DESC, second LIMIT 4
SELECT domain COLLATE nocase = 'b.COM' AS b, count(*) FROM requests WHERE ts AT TIME ZONE 'UTC' > '2027-01-03 23:59:00+00' GROUP BY 1
WITH ok AS (FROM requests WHERE status < 400) SELECT site, count(*) FROM ok a WHERE bytes > (SELECT avg(bytes) FROM ok b WHERE b.path = a.path) GROUP BY 1
WITH ok AS (FROM requests WHERE status < 400) SELECT path, max(n), count(*) FROM ok JOIN (SELECT path, count(*) AS n FROM ok GROUP BY 1) USING (path) GROUP BY 1
SELECT domain, (SELECT count(*) FROM requests b WHERE b.domain = a.domain AND status = 200) AS fine, count(*) FROM requests a GROUP BY domain
SELECT domain, count(*) AS n FROM requests GROUP BY 1 HAVING EXISTS (SELECT 1 FROM meanings WHERE status > length(domain) * 100) ORDER BY (SELECT max(price) FROM owners WHERE owners.domain = requests.domain), 1
SELECT site, sum(bytes) AS total, total / sum(total) OVER (), count(*) FILTER (status = 200) FROM requests GROUP BY CUBE (site)
SELECT max(n), min(n), list(path ORDER BY n DESC, path)[1:2] FROM (SELECT path, count(*) AS n FROM requests GROUP BY 1)
SELECT a.domain, b.n FROM (SELECT DISTINCT domain FROM requests) a, LATERAL (SELECT count(*) AS n FROM requests r WHERE r.domain = a.domain) b
SELECT count(*), count(DISTINCT (domain, path)), approx_count_distinct(site), mode(status), sum(status = 200) FROM requests
SELECT site, region, count(*) FROM requests WHERE (site, status) IN (('fra', 200), ('gru', 404)) GROUP BY ALL
SELECT domain, count(*) FROM requests WHERE domain LIKE 'a\_%' ESCAPE '\' OR domain SIMILAR TO '.*de' OR domain GLOB 'w*' OR domain = ANY (['17']) GROUP BY 1
SELECT domain FROM requests GROUP BY domain ORDER BY sum(bytes) DESC, domain LIMIT 30%
SELECT domain, count(*) FROM requests GROUP BY 1 ORDER BY 1 LIMIT (SELECT count(*) FROM owners) OFFSET 1
UNPIVOT (SELECT count(*) AS hits, max(status) AS worst FROM requests) ON hits, worst
SELECT owner, (SELECT count(*) + 1 FROM requests WHERE lower(domain) = lower(owner)), (SELECT 1 FROM requests WHERE domain = owner HAVING count(*) = 0) FROM owners
SELECT domain, countif(status >= 500)::FLOAT / count(*) * 100.0 AS pct, round(sum(bytes)::REAL / 1024, 2) FROM requests GROUP BY 1 ORDER BY pct DESC, 1 LIMIT 3

-- Names that could mean two things
SELECT status + 1 AS status, count(*) FROM requests WHERE status > 200 GROUP BY status ORDER BY -status
SELECT -status AS status, count(*) FROM requests GROUP BY requests.status ORDER BY status LIMIT 2
SELECT -status AS status, count(*) FROM requests GROUP BY requests.status ORDER BY status + 0 LIMIT 2
SELECT -status AS status, count(*) FROM requests GROUP BY requests.status HAVING status > 300
SELECT site, -max(bytes) AS bytes FROM requests GROUP BY site ORDER BY max(bytes) DESC, site LIMIT 1
SELECT site, count() AS latency_us FROM requests GROUP BY site HAVING sum(latency_us) > 140000
SELECT path AS domain, domain AS path, count() FROM requests GROUP BY domain, path ORDER BY domain DESC, path LIMIT 3
SELECT n AS domain, domain AS n FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) WHERE n > 10 ORDER BY n DESC LIMIT 2
SELECT -n AS n, domain FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1) ORDER BY n + 0, domain LIMIT 2
SELECT DOMAIN, Count() AS "A ""b""" FROM REQUESTS AS R WHERE r.Status <> 200 GROUP BY r."domain" ORDER BY "a ""B""" DESC, 1 LIMIT 2
SELECT b, count(*) FROM requests AS r(a, b, c) WHERE c = 'a.com' GROUP BY 1
SELECT x, count(*) FROM (SELECT path AS x, domain AS x FROM requests) GROUP BY 1

-- What looks as if it folds, and must not
SELECT countif(status BETWEEN 1e0 AND 199.999999999999999999), countif(status IN (200.000000000000000001, 1e0)), countif(status BETWEEN '200.4' AND 404.5) FROM requests
SELECT status FROM requests GROUP BY 1 HAVING status BETWEEN 1e0 AND 199.999999999999999999 OR max(status) IN (404.000000000000000001, 1e0)
SELECT * FROM (SELECT domain, count(*) AS n FROM requests GROUP BY 1 ORDER BY n DESC, 1 LIMIT 4) WHERE n < 70 ORDER BY domain LIMIT 2
SELECT domain, count(*) AS n FROM requests GROUP BY domain, status ORDER BY n DESC, domain LIMIT 3 OFFSET 1
SELECT status // 100 AS c, count(*) AS n FROM requests GROUP BY 1 HAVING n > 50 ORDER BY n, c LIMIT 2
SELECT status::VARCHAR AS s, count(*) FROM requests GROUP BY 1 ORDER BY s LIMIT 2
SELECT 0 - status AS s, count(*) FROM requests GROUP BY 1 ORDER BY s LIMIT 2
SELECT domain, min(bytes) FILTER (status = 20) AS m FROM requests GROUP BY 1 ORDER BY m NULLS FIRST, 1 LIMIT 3
SELECT date_trunc('minute', ts) AS m, count(*) AS n FROM requests WHERE second(ts) < 30 GROUP BY 1 HAVING n > 45
SELECT floor(epoch(ts) / 60) * 60 // 120 AS m, count(*) AS n FROM requests GROUP BY 1 ORDER BY n DESC, m LIMIT 1
SELECT date_trunc('milliseconds', ts) AS m, count(*) AS n FROM requests GROUP BY 1 ORDER BY n DESC, m LIMIT 2
SELECT time_bucket(INTERVAL 7 SECOND, ts, INTERVAL 2 SECOND) AS m, strftime(ts, '%S.%g'), count(*) FROM requests GROUP BY 1, 2
SELECT date_part('week', event_ts), date_part('dow', event_ts), date_trunc('quarter', event_ts), era(ts), count(*) FROM requests GROUP BY ALL
SELECT avg((status = 200)::INT), avg(CASE WHEN status = 200 THEN latency_us END), avg(if(status = 200, 1, 0)), sum(0), sum(NULL::INT), max(NULL) FROM requests
SELECT sum(CASE status WHEN 200 THEN 1 WHEN 404 THEN bytes END), min(if(status = 200, 'a', 'b')), count(TRY_CAST(domain AS INT)), sum(TRY_CAST(bytes AS SMALLINT)) FROM requests
SELECT count(*) FROM requests WHERE status::VARCHAR > '3' AND status::VARCHAR <> '0404' AND status NOT BETWEEN 500.5 AND 1e3 AND status
SELECT count(*) FROM requests WHERE regexp_matches(path, 'VIDEO', 'i') OR regexp_matches(path, '^/$|^$') OR regexp_matches(path, '\?x') OR contains(path, '%')
SELECT count(*) FILTER (status IN ('200', '404')), count(*) FILTER (domain IN (NULL) IS NULL), count(*) FILTER ((status > 300) IS NOT TRUE) FROM requests

-- Values that the sites work out keep their type, their order and their nulls.
SELECT nullif(lower(domain), 'a.com') AS d, count(*) > 0 AS n FROM requests GROUP BY d ORDER BY d LIMIT 7
SELECT nullif(lower(domain), 'a.com') AS d, count(*) AS n FROM requests GROUP BY d ORDER BY d DESC LIMIT 3
SELECT nullif(lower(domain), 'a.com') AS d, count(*) AS n FROM requests GROUP BY d ORDER BY d NULLS FIRST LIMIT 3
SELECT if(length(path) > 3, '~', ':' || path) AS mark, max(status) AS worst FROM requests GROUP BY mark ORDER BY worst, mark LIMIT 2
SELECT 3 * (5 - length(path)) AS n, max(status) AS worst, median(bytes) FROM requests GROUP BY n ORDER BY worst DESC, n LIMIT 4
SELECT round((latency_us - 1500) / 1000) AS band, count(*) AS n FROM requests GROUP BY band ORDER BY n DESC, band LIMIT 2
SELECT (length(path) / 7)::FLOAT AS f, length(domain) * 0.25 AS d, hash(path) AS h, count(*) FROM requests GROUP BY ALL ORDER BY f, d, h LIMIT 9
SELECT DATE '2027-01-01' + length(path)::INTEGER AS day, make_timestamp(length(domain)) AS t, count(*) FROM requests GROUP BY ALL ORDER BY day, t LIMIT 9
SELECT site || left(path, 2) AS place, regexp_matches(domain, '(?i)^b') AS is_b, count(*) AS n FROM requests GROUP BY ALL ORDER BY n DESC, place, is_b LIMIT 5
SELECT upper(domain) || owner AS label, sum(length(path) * price), count(DISTINCT lower(path)), countif(path ILIKE '/A%' OR price > 1) FROM requests JOIN owners USING (domain) GROUP BY label
SELECT len(list_filter(string_split(path, '/'), domain -> length(domain) > 1)) AS n, count(*) FROM requests GROUP BY ROLLUP (n)
SELECT left(path, 3) AS prefix, meaning, count(*) AS n FROM requests r JOIN meanings m ON r.status = m.status GROUP BY ALL ORDER BY n DESC, 1, 2 LIMIT 9
SELECT domain, meaning, count(m.status) AS n, count(*) FROM requests r LEFT JOIN meanings m ON m.status = r.status AND m.status > 200 WHERE meaning IS NULL OR bytes > 0 GROUP BY ALL ORDER BY n DESC, 1, 2 LIMIT 9
SELECT meaning, count(*) AS n FROM requests r LEFT JOIN meanings m ON m.status = r.status AND bytes > 9 GROUP BY ALL ORDER BY n DESC, 1 LIMIT 9
SELECT path, meaning, count(*) AS n FROM requests r LEFT JOIN (SELECT status // 100 * 100 AS s, meaning FROM meanings) ON s = r.status GROUP BY ALL ORDER BY n DESC, 1, 2 LIMIT 9
SELECT domain, count(*) AS n FROM requests JOIN (SELECT status // 100 * 100 AS status FROM meanings) m USING (status) GROUP BY domain ORDER BY n DESC, domain LIMIT 3
SELECT domain, count(*) AS n FROM requests LEFT JOIN (SELECT status // 100 * 100 AS status FROM meanings) m USING (status) GROUP BY domain ORDER BY n DESC, domain LIMIT 3
SELECT count(*) AS n FROM requests LEFT JOIN (SELECT status // 100 * 100 AS s FROM meanings) m ON s = status AND bytes > 9 LIMIT 3

-- Nulls
SELECT domain, status, count(*), count(bytes), sum(bytes), avg(bytes), min(bytes), median(latency_us) FROM requests GROUP BY ALL ORDER BY domain DESC, status DESC
SELECT section, count(*) FROM requests WHERE domain IS NULL OR NOT (bytes > 100 AND path LIKE '/a%') GROUP BY 1 ORDER BY section NULLS FIRST LIMIT 2
SELECT status_class, sum(coalesce(bytes, 7)), sum(bytes + latency_us) FROM requests WHERE domain NOT IN ('a.com', '') AND latency_us >= 0 GROUP BY 1
SELECT domain, status + 1, count(*) FROM requests GROUP BY domain, status HAVING domain <> 'a.com' OR NOT status = 200
SELECT coalesce(domain, 'none'), count(DISTINCT status), countif(status IS DISTINCT FROM 200), sum(CASE WHEN bytes > 9 THEN 1 ELSE 2 END) FROM requests GROUP BY 1

-- Forms that are close to one which is rewritten, and mean something else.
SELECT trunc(epoch(ts), 1) AS t, trunc(epoch(ts) / 60, 2), count(*) FROM requests GROUP BY ALL
SELECT trunc(epoch(ts) / 60, 2), count(*) FROM requests GROUP BY ALL
SELECT mode() WITHIN GROUP (ORDER BY status) FROM requests
SELECT site, bytes.sum() FROM requests GROUP BY site
SELECT domain.upper() AS d, count(*) FROM requests WHERE path.starts_with('/a') GROUP BY d
SELECT count(*) FROM requests WHERE bytes.round(-1) > 0
SELECT count(*) FROM requests r WHERE r.status.greatest(latency_us, 300) > 400
SELECT time_bucket(INTERVAL 1 MINUTE, ts, INTERVAL '20 seconds') AS t, count(*) FROM requests GROUP BY t
SELECT time_bucket(INTERVAL 1 MONTH, event_ts, INTERVAL 7 HOUR) AS t, count(*) FROM requests GROUP BY t
SELECT strftime(ts, '%Y%m%d%H%M%S%g') AS t, count(*) FROM requests GROUP BY t
SELECT date_part('milliseconds', ts) AS t, date_part('epoch', ts), count(*) FROM requests GROUP BY ALL
SELECT count(*) FROM requests WHERE 1000 // (status - 300) > 2 OR 1000 - status > 700
SELECT count(*) FROM requests WHERE epoch(ts::TIME) > 30 AND year(event_ts) > 2026
SELECT sum(-bytes), min(-status), max(100 - status), quantile_disc(-latency_us, 0.3), quantile_disc(latency_us, -0.3) FROM requests
SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY latency_us DESC NULLS FIRST), sum(bytes ORDER BY ts), min(status, 2) FROM requests
SELECT count(*) FROM requests WHERE path LIKE '/a$_b%' ESCAPE '$' OR regexp_matches(domain, 'b.com', 'i') OR domain NOT ILIKE '%COM'
SELECT max(m), sum(n) FILTER (WHERE site = 'fra') FROM (SELECT site, path, max(bytes) FILTER (WHERE status = 500) AS m, count(*) AS n FROM requests GROUP BY ALL)
SELECT count(*) FROM requests WHERE greatest(domain, 'b' COLLATE nocase) = 'b'
SELECT sum(status // 100), sum(bytes % 7), avg(status::BOOLEAN::INTEGER), sum((status / 7)::DECIMAL(9, 1)) FROM requests

-- A subquery's column is a column, whatever its value.
SELECT kind, count(*) AS n FROM (SELECT 'teapot' AS kind, * FROM requests WHERE status = 418) GROUP BY ALL
SELECT n, sum(b) FROM (SELECT path, site, count(*) AS n, sum(bytes) AS b FROM requests GROUP BY ALL) GROUP BY ALL
SELECT a, b, count(*) AS n FROM (SELECT status AS a, status AS b FROM requests) GROUP BY ROLLUP(b, a)
SELECT a + 1, b, median(v) FROM (SELECT status AS a, status + 1 AS b, latency_us AS v FROM requests) GROUP BY CUBE(a, b)
SELECT coalesce(kind, 'all'), grouping(kind), count(*) FROM (SELECT 'web' AS kind FROM requests) GROUP BY ROLLUP(kind)
SELECT coalesce(k, 'all'), status + 1 FROM (SELECT 'x' AS k, status, status + 1 AS next FROM requests GROUP BY ROLLUP(k, status, next))
SELECT status AS a, status AS b, count(*) FROM requests GROUP BY ROLLUP(a, b)
SELECT 'x' AS k, count(*) FROM requests GROUP BY ROLLUP(k) HAVING k IS NULL
SELECT list_transform([1, 2], x -> x + 1), (SELECT max(price) FROM owners), count(*) FROM requests WHERE status = 418 GROUP BY ALL

-- Joins keep their order.
WITH g AS (SELECT domain, status, count(*) AS n FROM requests GROUP BY ALL) SELECT owner, count(*) FROM meanings CROSS JOIN g FULL JOIN (FROM owners UNION ALL VALUES ('none', 'cy', 1)) USING (domain) GROUP BY ALL
SELECT meaning, count(path), count(*) FROM requests CROSS JOIN owners RIGHT JOIN meanings USING (status) GROUP BY ALL
WITH g AS (SELECT domain, status, count(*) AS n FROM requests GROUP BY ALL) SELECT domain, status, coalesce(n, 0) FROM owners CROSS JOIN (VALUES (200), (500)) v(status) LEFT JOIN g USING (domain, status)
SELECT meaning, owner, count(*) FROM requests r JOIN meanings m ON r.status >= m.status JOIN owners USING (domain) GROUP BY ALL
WITH g AS (SELECT domain, status, count(*) AS n FROM requests GROUP BY ALL) SELECT owner, meaning, sum(n) FROM g NATURAL LEFT JOIN (owners CROSS JOIN meanings) GROUP BY ALL
WITH g AS (SELECT domain, status, count(*) AS n FROM requests GROUP BY ALL) SELECT owner, meaning, sum(n) FROM owners, g RIGHT JOIN meanings USING (status), unnest([1, 2]) GROUP BY ALL

FROM ((SELECT domain, count(*) AS n FROM requests GROUP BY 1) JOIN owners USING (domain)) PIVOT (sum(n) FOR owner IN ('ann', 'bob'))

-- A subquery's FROM names a column of the records.
SELECT status // 100 AS status, (SELECT max(s) FROM (FROM meanings m(s) WHERE s <= status)) FROM requests ORDER BY latency_us, ts, bytes, 1 LIMIT 3
SELECT (SELECT owner FROM (FROM owners WHERE price * 1000 <= bytes) ORDER BY price DESC LIMIT 1) AS o, count(*) FROM requests GROUP BY o
SELECT count(*) FROM requests WHERE EXISTS (FROM unnest(string_split(path, '/')) t(piece) WHERE piece = 'a')
SELECT count(*) FROM requests WHERE EXISTS (FROM owners, (SELECT domain AS d, status AS s) WHERE d = 'a.com' AND s = 200 AND bytes > 9)

-- A subquery's constant is no column's place.
SELECT DISTINCT ON (one) domain, n FROM (SELECT domain, 1 AS one, count(*) AS n FROM requests GROUP BY 1) ORDER BY n DESC, domain
SELECT DISTINCT ON (k) domain, n FROM (SELECT domain, 'x' AS k, count(*) AS n FROM requests GROUP BY 1) ORDER BY n DESC, domain

-- An alias or a lambda's parameter has a column's name.
SELECT upper(domain) AS domain, domain AS raw, count(*) FROM requests GROUP BY ALL HAVING domain = 'A.COM'
SELECT status AS s, count(*) AS status FROM requests GROUP BY ALL HAVING status > 100
SELECT code, count(*) AS status FROM (SELECT *, status AS code FROM requests) GROUP BY code HAVING status > 100
SELECT list_transform(['x'], path -> path || r.path)[1], count(*) FROM requests r GROUP BY 1

-- A name is not spelled just as a lambda's parameter is. It is a column in SELECT and HAVING, and the parameter in WHERE and ON.
SELECT list_transform(['x'], lambda Domain: domain || r.domain)[1], count(*) FROM requests r GROUP BY 1
SELECT list_transform([path], Domain -> domain || Domain)[1], count(*) FROM requests GROUP BY 1
SELECT count(*) FROM requests WHERE [domain FOR domain IN string_split(domain, '.') IF domain <> ''][1] = 'b'
SELECT [domain FOR domain IN string_split(domain, '.') IF domain <> ''][1], count(*) FROM requests GROUP BY 1
SELECT [part FOR part IN string_split(domain, '.') IF part <> ''][1], count(*) FROM requests GROUP BY 1
SELECT domain, count(*) FROM requests GROUP BY 1 HAVING [domain FOR domain IN ['x'] IF domain <> ''][1] <> 'x'
SELECT count(*) FROM requests WHERE list_transform([domain || 'x'], domain -> {'a': domain})[1].a LIKE '%x'
SELECT list_transform([domain || 'x'], domain -> {'a': domain, 'domain': domain})[1]::VARCHAR, count(*) FROM requests GROUP BY 1
SELECT max([domain FOR Domain IN [path]][1]) FROM requests
SELECT list_transform([domain], Other -> other || OTHER)[1], count(*) FROM requests GROUP BY 1
SELECT list_transform([d], Domain -> domain || 'x')[1], count(*) FROM (SELECT 'y' || domain AS d FROM requests) GROUP BY 1
SELECT list_transform([path], domain -> list_transform(['y'], Domain -> domain || Domain))[1][1], count(*) FROM requests GROUP BY 1
SELECT domain, list_transform([count(*)], Domain -> domain || Domain)[1] FROM requests GROUP BY 1
SELECT domain, count(*) FROM requests GROUP BY 1 HAVING list_transform(['x'], Domain -> domain)[1] <> 'x'
SELECT count(*) AS n, list_transform([7], N -> n)[1] FROM requests
SELECT count(*) FROM requests WHERE list_transform([domain || 'x'], Domain -> domain)[1] LIKE '%x'
SELECT * FROM (SELECT domain, count(*) FROM requests GROUP BY 1) WHERE list_transform([domain || 'x'], Domain -> domain)[1] LIKE '%x'
SELECT count(*) FROM requests JOIN (VALUES ('b.comx')) t(k) ON list_transform([domain || 'x'], Domain -> domain)[1] = k
SELECT domain, (SELECT list_transform(['x'], Domain -> domain || 'x')[1]), count(*) FROM requests r GROUP BY 1
SELECT domain, (SELECT list_transform(['x'], Domain -> domain)[1] FROM (VALUES ('own')) t(domain)), count(*) FROM requests GROUP BY 1
SELECT count(*) FROM requests r WHERE list_transform([{'domain': 'x'}], r -> r.domain)[1] = 'b.com'
SELECT count(*) FROM requests WHERE list_transform([{'x': domain}], domain -> domain.x)[1] = 'b.com'
SELECT count(*) FROM requests r WHERE list_transform([{'x': {'y': path}}], domain -> domain.x.y || r.domain)[1] LIKE '%b.com'
SELECT list_transform([{'x': domain}], x -> x.x)[1], count(*) FROM requests GROUP BY 1
SELECT list_transform([{'domain': 'x', 'y': path}], r -> r.domain || r.y)[1], count(*) FROM requests r GROUP BY 1
SELECT list_transform([{'domain': 'x'}], requests -> requests.domain || r.domain)[1], count(*) FROM requests r GROUP BY 1

-- No record of the span can pass a FILTER.
SELECT max(bytes) FILTER (ts < '2001-01-01'), typeof(min(bytes / 2) FILTER (false)) FROM requests
SELECT domain, count(DISTINCT status), min(latency_us) FILTER (ts < '2001-01-01') AS m FROM requests GROUP BY 1 HAVING m IS NULL
SELECT min(ts) FILTER (false), max(domain) FILTER (false), max(CASE WHEN ts < '2001-01-01' THEN bytes END) FROM requests

-- Collations.
SELECT quantile_disc(domain COLLATE NOCASE, 0.01) FROM requests WHERE domain > 'A'
SELECT median(domain COLLATE NOCASE), quantile_disc(domain COLLATE NOCASE, [0.01, 0.9])::VARCHAR FROM requests WHERE domain > 'A'
SELECT min(domain COLLATE NOCASE), min((domain COLLATE NOCASE) || 'x'), arg_min(domain, domain COLLATE NOCASE) FROM requests WHERE domain > 'A'
SELECT string_agg(DISTINCT domain COLLATE NOCASE, ',' ORDER BY domain COLLATE NOCASE) FROM requests
SELECT count(*) FROM requests WHERE coalesce(domain, '' COLLATE NOCASE) = 'b.com'
SELECT countif(CASE WHEN status = 200 THEN domain ELSE path COLLATE NOCASE END = 'b.com') FROM requests
SELECT countif(domain IN ('b.com', 'x' COLLATE NOCASE)), countif(domain BETWEEN 'b' AND 'c' COLLATE NOCASE) FROM requests
SELECT count(*) FROM requests GROUP BY if(status = 200, 'x', 'X' COLLATE NOCASE)
SELECT count(DISTINCT if(status = 200, upper(domain), domain COLLATE NOCASE)) FROM requests
SELECT count(*) FROM requests GROUP BY if(status = 200, upper(domain), domain COLLATE NOCASE)
SELECT domain FROM requests GROUP BY 1 HAVING domain IN ('b.com', 'x' COLLATE NOCASE)
SELECT domain FROM requests WHERE domain > 'A' GROUP BY 1 ORDER BY coalesce(domain, '' COLLATE NOCASE) LIMIT 2

-- A row is compared with a subquery column by column
SELECT count(*) FROM requests WHERE (domain, latency_us) NOT IN (SELECT domain, max(latency_us) FROM requests GROUP BY domain)
SELECT count(*) FROM requests WHERE (path, latency_us) IN (SELECT path, max(latency_us) FROM requests GROUP BY path)
SELECT count(*) FROM requests WHERE (domain, status) IN (VALUES ('a.com', 200), ('www.b.com', 404))
SELECT (domain, status + 0) IN (VALUES ('a.com', 200), ('www.b.com', NULL)) AS known, count(*) FROM requests GROUP BY 1
SELECT countif((domain, status * 0.01) IN (SELECT domain, CAST(price AS DECIMAL(9,4)) FROM owners)) FROM requests
SELECT count(*) FROM requests WHERE (domain, status) IN (('a.com', 200), ('www.b.com', NULL))

-- A failure within the query's own try makes all of it null
SELECT count(try(coalesce(CAST(path AS INTEGER), 1))) FROM requests
