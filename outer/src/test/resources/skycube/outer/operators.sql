-- Questions in the manner of CDN operators, and of the SQL that dashboard tools generate. A model wrote them.

-- Traffic and content
SELECT coalesce(nullif(regexp_extract(path, '\.([a-z0-9]+)$', 1), ''), 'none') AS extension, count(*) AS hits, format_bytes(sum(bytes)::BIGINT) AS volume FROM requests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15
SELECT split_part(path, '?', 1) AS page, count(DISTINCT nullif(split_part(path, '?', 2), '')) AS variants, count(*) AS hits FROM requests GROUP BY page HAVING hits > 5 ORDER BY variants DESC, page LIMIT 5
SELECT power(2, floor(log2(greatest(bytes, 1))))::BIGINT AS size_from, count(*) AS n, round(100 * sum(count(*)) OVER (ORDER BY size_from) / sum(count(*)) OVER (), 1) AS cumulative FROM requests GROUP BY 1 ORDER BY 1
SELECT string_split(domain, '.')[-1] AS tld, count(DISTINCT domain) AS hosts, sum(bytes) * 8 / 180 / 1e6 AS mbit FROM requests WHERE domain <> '' GROUP BY ALL ORDER BY ALL
SELECT domain, histogram(status) AS statuses, entropy(path) > 1 AS varied FROM requests GROUP BY domain ORDER BY domain
SELECT site, histogram(latency_us, [100, 500, 1000, 2000]) AS buckets FROM requests GROUP BY site ORDER BY site
SELECT region, len(approx_top_k(path, 3)) AS leaders FROM requests GROUP BY region ORDER BY region
SELECT count(*) FILTER (hits = 1) / count(*) AS one_hit_wonders FROM (SELECT domain, path, count(*) AS hits FROM requests GROUP BY ALL)
SELECT decile, sum(volume) AS volume FROM (SELECT sum(bytes) AS volume, ntile(10) OVER (ORDER BY sum(bytes) DESC, domain || path) AS decile FROM requests GROUP BY domain || path) GROUP BY decile ORDER BY decile
SELECT domain, quantile_cont(bytes * 8.0 / nullif(latency_us, 0), [0.1, 0.5])[2] > 0 AS moves FROM requests WHERE bytes > 1000 GROUP BY domain ORDER BY domain

-- Errors and goals
SELECT DISTINCT ON (domain) domain, status, count(*) AS n FROM requests WHERE status >= 400 GROUP BY domain, status ORDER BY domain, n DESC, status
SELECT domain, arg_max(path, (ts, path)) AS last_path, max(ts) AS last_seen, now() - max(ts) AS ago FROM requests WHERE status >= 500 GROUP BY domain ORDER BY last_seen DESC, domain
SELECT site, (countif(latency_us <= 500) + countif(latency_us BETWEEN 501 AND 2000) / 2) / count(*) AS apdex FROM requests GROUP BY site ORDER BY apdex, site
SELECT a.domain, a.n AS recent, b.n AS before, a.n / b.n AS change FROM (SELECT domain, count(*) AS n FROM requests WHERE ts >= now() - INTERVAL 1 MINUTE GROUP BY 1) a FULL JOIN (SELECT domain, count(*) AS n FROM requests WHERE ts < now() - INTERVAL 1 MINUTE GROUP BY 1) b USING (domain) ORDER BY change DESC, a.domain
SELECT DISTINCT path FROM requests WHERE status = 404 EXCEPT SELECT DISTINCT path FROM requests WHERE status = 204 AND site = 'fra' ORDER BY 1
SELECT domain FROM requests WHERE status >= 500 INTERSECT SELECT domain FROM requests WHERE site = 'gru' ORDER BY 1
SELECT kind, count(*) AS n FROM (SELECT 'slow' AS kind FROM requests WHERE latency_us > 2000 GROUP BY path UNION ALL SELECT 'failed' FROM requests WHERE status >= 500 GROUP BY path) GROUP BY kind ORDER BY kind
SELECT path, count(*) AS n FROM requests WHERE latency_us > (SELECT quantile_cont(latency_us, 0.95) FROM requests) GROUP BY path ORDER BY n DESC, path LIMIT 3
SELECT site, domain, count(*) AS n FROM requests r GROUP BY site, domain HAVING count(*) > (SELECT count(*) / 3 FROM requests s WHERE s.domain = r.domain) ORDER BY ALL
SELECT site, round(corr(bytes, latency_us), 6) AS r, round(regr_slope(latency_us, status), 6) AS slope, round(stddev(latency_us), 6) AS spread, mad(latency_us) AS usual FROM requests GROUP BY site ORDER BY site
SELECT minute, round((n - avg(n) OVER w) / stddev(n) OVER w, 6) AS z FROM (SELECT time_bucket('20 seconds', ts) AS minute, count(*) AS n FROM requests GROUP BY 1) WINDOW w AS (ORDER BY minute RANGE INTERVAL 1 MINUTE PRECEDING) ORDER BY minute
SELECT DISTINCT try(coalesce(n::SMALLINT, -1)) FROM (SELECT latency_us * 11 AS n FROM requests GROUP BY latency_us, status)

SELECT path, count(*) AS n FROM requests WHERE status > (SELECT min(status) FROM meanings) AND domain <> (SELECT max(meaning) FROM meanings) GROUP BY path ORDER BY n DESC, path LIMIT 2

-- What dashboard tools generate
SELECT floor(extract(epoch from ts) / 0.2) * 0.2 AS "time", count(*) AS value FROM requests WHERE ts BETWEEN '2027-01-03T23:58:12.345Z' AND '2027-01-04T00:00:40.678Z' GROUP BY 1 ORDER BY 1
SELECT time_bucket('30.000s', ts) AS "time", status_class || 'xx' AS metric, count(*) / 30.0 AS value FROM requests WHERE site IN ('fra', 'ams') AND ('All' = 'All' OR domain = 'All') GROUP BY 1, 2 ORDER BY 1, 2
SELECT DISTINCT domain AS __text, domain AS __value FROM requests WHERE domain ~ '.*(com|org)' ORDER BY lower(domain), 1 LIMIT 100
SELECT DATE_TRUNC('minute', ts) AS __timestamp, requests.domain AS domain, sum(bytes) AS "SUM(bytes)" FROM main.requests JOIN (SELECT domain AS domain__, sum(bytes) AS mme_inner__ FROM main.requests GROUP BY domain ORDER BY mme_inner__ DESC LIMIT 3) AS series_limit ON domain = domain__ GROUP BY DATE_TRUNC('minute', ts), requests.domain ORDER BY "SUM(bytes)" DESC, 1, 2 LIMIT 10000
SELECT "main"."requests"."site" AS "site", COUNT(*) AS "count" FROM "main"."requests" WHERE LOWER("main"."requests"."path") LIKE '%a%' OR "main"."requests"."path" IS NULL GROUP BY "main"."requests"."site" ORDER BY "main"."requests"."site" ASC
SELECT FLOOR((("source"."latency_us" - 0.0) / 375.0)) * 375.0 + 0.0 AS "latency_us", CAST(SUM(CASE WHEN "source"."status" >= 500 THEN 1 ELSE 0.0 END) AS float) / NULLIF(COUNT(*), 0) AS "share" FROM (SELECT latency_us, status FROM requests) AS "source" GROUP BY 1 ORDER BY 1
SELECT CAST(DATE_TRUNC('week', ts + INTERVAL '1 day') + INTERVAL '-1 day' AS date) AS "week", COALESCE(NULLIF((extract(dow from ts) + 1) % 7, 0), 7) AS "day", count(DISTINCT (domain, path)) AS urls FROM requests GROUP BY 1, 2 ORDER BY 1, 2
SELECT SUM(1) AS "cnt:requests:ok", MIN(CAST(domain AS TEXT)) AS "first" FROM requests HAVING (COUNT(1) > 0)
SELECT region, site, grouping(region, site) AS level, count(DISTINCT domain) AS hosts, median(latency_us) AS usual FROM requests GROUP BY CUBE (region, site) ORDER BY ALL FETCH FIRST 20 ROWS ONLY
FROM (SELECT site, status_class, count(*) AS n FROM requests GROUP BY ALL) PIVOT (sum(n) FOR status_class IN (2, 4, 5)) ORDER BY site
UNPIVOT (SELECT site, countif(status < 400) AS fine, countif(status >= 400) AS failed FROM requests GROUP BY site) ON fine, failed INTO NAME metric VALUE n ORDER BY site, metric
SELECT s.site, t.path, t.n FROM (SELECT DISTINCT site FROM requests) s, LATERAL (SELECT path, count(*) AS n FROM requests r WHERE r.site = s.site GROUP BY path ORDER BY n DESC, path LIMIT 2) t ORDER BY 1, 3 DESC, 2
SELECT o.owner, m.meaning, count(*) AS n FROM owners o CROSS JOIN meanings m JOIN requests r ON r.domain = o.domain AND r.status = m.status GROUP BY ALL ORDER BY ALL
-- Several parts for one aggregation
SELECT status, count(*), count(DISTINCT path), count(DISTINCT domain), count(DISTINCT latency_us) FILTER (WHERE bytes > 9), min(path) FROM requests GROUP BY 1
SELECT count(*) / count(DISTINCT path), count(DISTINCT (domain, path)), quantile_disc(latency_us, 0.9), avg(bytes) FROM requests
SELECT domain, count(DISTINCT path) AS n, median(latency_us), sum(bytes) FROM requests GROUP BY 1 HAVING count(*) > 20 ORDER BY n DESC, 1 LIMIT 3
SELECT site, stddev_pop(latency_us), mad(status), count(DISTINCT lower(domain)), quantile_disc(length(path), 0.5), entropy(path) FROM requests GROUP BY 1
SELECT region, site, grouping(site), count(*), quantile_disc(latency_us, 0.99), avg(status) FROM requests GROUP BY ROLLUP (region, site)
SELECT nullif(status, 200) AS s, section, median(bytes), count(DISTINCT domain) FROM requests GROUP BY GROUPING SETS ((s), (section))
SELECT status, site, count(DISTINCT path), count(DISTINCT domain) FROM requests GROUP BY CUBE (status, site)
SELECT owner, count(DISTINCT path), count(DISTINCT bytes), count(*) FROM owners LEFT JOIN requests USING (domain) GROUP BY 1
SELECT site, arg_max(path, bytes), last(status ORDER BY ts, status), first(domain ORDER BY latency_us DESC, domain) FILTER (WHERE status = 404) FROM requests GROUP BY 1
-- Steps of time as tools write them
SELECT time_bucket(INTERVAL 1 HOUR, event_ts, INTERVAL 20 MINUTE), count(*), median(status) FROM requests GROUP BY 1
SELECT time_bucket(INTERVAL 1 DAY, event_ts::TIMESTAMPTZ, 'Asia/Kolkata'), count(*), median(status) FROM requests GROUP BY 1
SELECT time_bucket('7 seconds', ts, TIMESTAMP '2001-01-01 00:00:03')::VARCHAR, count(*), median(status) FROM requests GROUP BY 1
SELECT epoch_ms(ts) - epoch_ms(ts) % 30000, count(*), median(status) FROM requests GROUP BY 1
SELECT trunc(epoch(ts) / 30) * 30, count(*), median(status) FROM requests GROUP BY 1
SELECT date_diff('minute', ts, TIMESTAMP '2027-01-04 00:00:13'), count(*), median(status) FROM requests GROUP BY 1
SELECT DATE_TRUNC('hour', event_ts) + INTERVAL '5 minutes' * FLOOR(EXTRACT(MINUTE FROM event_ts) / 5), count(*), median(status) FROM requests GROUP BY 1
-- Window functions and second aggregations that need every group
SELECT path, sum(count(*)) OVER () FROM requests GROUP BY 1 HAVING count(*) > 43 ORDER BY 1 LIMIT 2
SELECT path, sum(count(DISTINCT status)) OVER (), lead(path) OVER (ORDER BY path), rank() OVER (ORDER BY path DESC) FROM requests GROUP BY 1 ORDER BY 1 LIMIT 2
SELECT path, sum(count(*)) OVER (ORDER BY max(status)) FROM requests GROUP BY 1 ORDER BY max(status), 1 LIMIT 2
SELECT path FROM requests GROUP BY 1 QUALIFY rank() OVER (ORDER BY max(status)) <= 2
SELECT path FROM (SELECT path, row_number() OVER (ORDER BY path) AS place FROM requests GROUP BY 1) WHERE place <= 3 AND path <> '/'
SELECT place FROM (SELECT path, row_number() OVER (ORDER BY path) AS place FROM requests GROUP BY 1) WHERE path <> '/' ORDER BY 1 LIMIT 2
SELECT sum(n), min(least) FROM (SELECT path, count(*) AS n, min(bytes) AS least FROM requests GROUP BY 1) WHERE path = 'none'
SELECT sum(n), count(*) FROM (SELECT path, count(*) AS n FROM requests GROUP BY 1)
SELECT sum(n) FROM (SELECT path, count(*) AS n FROM requests GROUP BY 1) WHERE n > 43
SELECT site, sum(n), sum(sum(n)) OVER () FROM (SELECT site, path, countif(status = 200) AS n FROM requests GROUP BY ALL) GROUP BY ROLLUP (site)
SELECT sum(n) FROM (SELECT path, count(DISTINCT status) AS n FROM requests GROUP BY 1)
