# Logs as they are

Area: ingest and the site's log.

**The problem.** A new user could ship no server's default log. Agents' requests were refused for `"200"`, a dash, a time in seconds or a single object. Envoy's flush every 10 s made 28 to 68% of records late.

## Where loose spellings apply

| option | why not, or why |
| --- | --- |
| Everywhere | Released producers rely on `"status":"203"` and `"domain":null` being rejected in NDJSON |
| Only if the URL asks | Logstash's and OTLP's defaults would still fail |
| A mapping from each column's own name | Clean arrays would lose the fast parser, and a misspelt field would silently be null |
| **By who sends: `application/json`, OTLP, the shipper, or `?format=`** | Chosen. The fast parser goes first, and only a line that it refuses is read loosely |

A fraction for an integer stays an error, since `0.012` in `latency_us` surely has another unit.

## Where a site's mapping lives

A file on each node could differ between nodes, so that a retry would get other bad lines. An entry in the catalog needs an API and versions. **The URL** needs neither, and a retry brings it along.
It may not bring a pattern, whose cost nobody could bound. A format is compiled for each request, since CloudFront's layout remembers headers.

## Who knows that a column is optional

A shipper stores a batch's body before it sends it, perhaps while no site answers, so it cannot go by the schema. Sending null for missing text would put every line of nginx's `combined` on the slow parser.
So formats write a dash, and the site makes null of it in optional columns, by a look at each dictionary. A column that was added under a running shipper was filled from the next batch on, after one 415 for its binary form.

## Lateness

A longer default `lateness` would delay every site's finals. Instead a format has a `delay` for the shipper's lease, and a batch of an unnamed sender with a record 2 to 20 s old holds the seal for 14 s.
That uses the log's existing hold for requests in hand. Named producers are left out: their own hold covers flushes, and a few late records in each batch would delay all finals.

## OTLP

Raising the limit to 64 MiB would have let a request of 80 kB expand to that much, so lines may be 500 times the request. 401, 403, 413 and 415 stay `problem+json`.

## Checks

The facts of Envoy's, Akamai's and Cloudflare's formats were compared with their makers' documents, and Fastly's and Traefik's with published configurations and logs. nginx, Caddy 2.6 and HAProxy 2.6 run in the tests.
CloudFront is checked only against a sample, and Istio's layout only against a line of our own. One run of Varnish 7.1 showed that `OPTIONS *` and an `https` target spoiled the domain.
344 re-saved forms of the twelve samples gave no silent misread. Reading the patterns found two: a field that was appended to Envoy's layout became the domain,
and Caddy's error line counted as a request if its members were in another order.

A line takes 2 to 9 µs to map (thread CPU on a shared machine, so rough), the most for Envoy's and HAProxy's patterns. That was left, since shippers and partitions divide the work.
