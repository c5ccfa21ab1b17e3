openapi: 3.1.0
info:
  title: Skycube
  version: 0.5.0
  description: |
    The HTTP interface of hubs and site nodes. Each operation's tags say which of the two serves it. Times are
    milliseconds since the epoch. docs/api.md explains it, and docs/promises.md says what answers guarantee. Later
    versions may add members to any object.

    Ports speak HTTP/1.1, over TLS unless the topology turns that off. A connection stays open only after a request with
    a valid token. An unknown key in a body is 400, and so is a URL parameter that is unknown or given twice. A URL and
    headers of over 64 KB, or over 100 header fields, are 414 or 431.
security: [{operator: []}]
tags: [{name: hub}, {name: site}]

paths:
  /health:
    get:
      tags: [hub, site]
      summary: Whether the node can serve
      security: []
      responses:
        "200":
          description: It can.
          content:
            application/json:
              schema: {type: object, required: [role], properties: {role: {enum: [leader, follower, hub]}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      tags: [hub, site]
      summary: The node's own metrics
      description: They hold nothing from any record, and name queries only to an operator's token.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/records:
    post:
      tags: [site]
      summary: Save a batch of records
      description: >-
        A site remembers at most 500,000 producers' names (skycube_site_producers), and further new ones get 429.
        Requests under way may take a quarter of a node's heap, each counted at three times its decoded size, or more for
        OTLP, and further ones get 429. A 409 for the newest number with another body has `rejected`, with that body's
        lines that did not count, if it needs no mapping and can be a part of the saved one. A receipt has `uncounted`
        if it repeats a batch that was saved before a write-off or a retirement cut the site's service short. A reply to
        a producer without a name stays under 4,096 bytes, since Fluent Bit takes a longer one for a failure. It then
        lists fewer bad lines, with shorter reasons, but `rejected_count` is complete.
      security: [{ingest: []}]
      parameters:
        - {$ref: "#/components/parameters/lineFormat"}
        - {$ref: "#/components/parameters/lineMap"}
        - {name: Skycube-Producer, in: header, description: "Names that begin with skycube-mark: are the shipper's.", schema: {type: string, maxLength: 128}}
        - {name: Skycube-Sequence, in: header, schema: {type: integer, minimum: 0}}
        - {name: Skycube-Sent-Through, in: header, description: "Takes or renews the producer's lease, unless every line is bad.", schema: {type: integer}}
        - {name: Skycube-Site, in: header, description: A node of another site replies 421., schema: {type: string}}
        - {name: Content-Encoding, in: header, schema: {enum: [gzip, zstd]}}
      requestBody:
        required: true
        description: Up to 16 MiB once decoded.
        content:
          application/x-ndjson: {}
          application/x-skycube-batch: {}
          text/plain: {}
          application/json: {schema: {type: [array, object], items: {type: object}}}
      responses:
        "200":
          description: The batch is fsynced on two nodes.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      tags: [site]
      summary: Export the records booked in a span
      description: >-
        It has every batch with a receipt. Unless the span is sealed, the node first catches up with its leader, and
        replies 503 if that takes over 8 s. An expired span is 410. An export that breaks off lacks its last chunk, so
        HTTP/1.0 is 505. The reply's header Skycube-Through is the position that the node had reached, and
        Skycube-Sealed-Before the time before which nothing more can be booked. docs/api.md explains Skycube-Data-Loss.
      parameters:
        - {name: from, in: query, required: true, schema: {type: integer}}
        - {name: to, in: query, required: true, schema: {type: integer}}
        - {name: Skycube-Site, in: header, description: A node of another site replies 421., schema: {type: string}}
      responses:
        "200": {description: "A record to a line, with its `position` and `booked` time.", content: {application/x-ndjson: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/logs:
    post:
      tags: [site]
      summary: Save OpenTelemetry log records (OTLP/HTTP)
      description: >-
        A request may have 100,000 log records and 64 MiB, of which the saved values may take 16 MiB. Rejected records are
        reported as a partial success. Every error is in the request's encoding. A full disk is 503, which OTLP's
        clients retry.
      security: [{ingest: []}]
      parameters:
        - {$ref: "#/components/parameters/lineFormat"}
        - {$ref: "#/components/parameters/lineMap"}
      requestBody: {required: true, content: {application/x-protobuf: {}, application/json: {}}}
      responses:
        "200": {description: OTLP's reply., content: {application/x-protobuf: {}, application/json: {}}}
        default: {description: "What was wrong, as a Status message. Try again after 429 or 503.", content: {application/x-protobuf: {}, application/json: {}}}
  /v1/leases:
    get:
      tags: [site]
      summary: The producers for which the site holds its seal
      responses:
        "200":
          description: The one that is furthest behind comes first.
          content:
            application/json:
              schema:
                type: object
                required: [site, clock, sealed_before, producer_wait_ms, leases]
                properties:
                  site: {type: string}
                  clock: {type: integer}
                  sealed_before: {type: integer}
                  producer_wait_ms: {type: integer}
                  leases:
                    type: array
                    items:
                      type: object
                      required: [producer, address, sent_through, renewed_at, state]
                      properties:
                        producer: {type: string}
                        address: {type: string}
                        sent_through: {type: integer}
                        renewed_at: {type: integer}
                        state: {enum: [current, silent, overdue]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/leases/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    put:
      tags: [site]
      summary: Take or renew a producer's lease without a batch
      description: >-
        Requests are ordered by their sequence numbers, so a delayed one neither takes a lease that was given back, nor
        ends a newer one. A day after its lease has ended, a name can take one with any number. A name with a lease may
        not hold any of `/ \ % ; ? #`. A site has at most 50,000 leases, and a new one beyond that is 429. It takes none
        before its `since`.
      security: [{ingest: []}]
      parameters:
        - {name: Skycube-Sequence, in: header, required: true, description: The number of the producer's next batch., schema: {type: integer, minimum: 0}}
        - {name: Skycube-Sent-Through, in: header, required: true, schema: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/Lease"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      tags: [site]
      summary: Give a lease back, or end it
      security: [{ingest: []}, {operator: []}]
      parameters:
        - {name: Skycube-Sequence, in: header, description: "From the producer itself: its next number, which this uses up.", schema: {type: integer, minimum: 0}}
      responses:
        "200": {$ref: "#/components/responses/Lease"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rejected:
    get:
      tags: [site]
      summary: A sample of the lines that this node rejected
      description: The last 200 since its start, up to ten from each batch, each with its first 1,000 bytes.
      responses:
        "200":
          description: Newest first.
          content:
            application/json:
              schema:
                type: object
                required: [rejected_count, samples]
                properties:
                  rejected_count: {type: integer}
                  samples:
                    type: array
                    items:
                      type: object
                      required: [at, source, line, error, text]
                      properties:
                        at: {type: integer}
                        source: {type: string}
                        line: {type: integer}
                        error: {type: string}
                        text: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/queries:
    get:
      tags: [hub]
      summary: List the standing queries
      parameters:
        - {name: confirmed, in: query, description: "It is 503 unless the list has every acknowledged change, and a quorum of the sites has all that it lists.", schema: {type: boolean}}
        - {name: search, in: query, description: "Only those whose name contains this, in any case.", schema: {type: string}}
        - {name: state, in: query, schema: {enum: [suspended]}}
        - {name: sort, in: query, description: "By cost, the most bytes a minute come first.", schema: {enum: [name, cost], default: name}}
        - {name: limit, in: query, description: "By default, all.", schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: Those that match.
          content:
            application/json:
              schema:
                type: object
                required: [queries]
                properties:
                  matching: {type: integer, description: "How many match, whatever the limit."}
                  queries: {type: array, items: {$ref: "#/components/schemas/Query"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    put:
      tags: [hub]
      summary: Add or replace a standing query
      description: >-
        A name is 1 to 63 letters, digits, `_`, `.` and `-`, and begins with a letter or a digit. It is 422 if the catalog
        would have more than 20,000 queries or 8 MiB, or 40,000 replacements or 16 MiB whose windows are kept. A query
        takes the bytes of its SQL, its name and its owner's name, and about 30 more. Hubs that have each filled the
        catalog while apart keep all queries of both.
      parameters:
        - {name: replace, in: query, description: "A definition that differs, or whose lookup has a new version, is replaced from the next window on.", schema: {type: boolean}}
        - {name: dry_run, in: query, description: It only checks the definition and its readers and the room for it., schema: {type: boolean}}
      requestBody: {$ref: "#/components/requestBodies/Definition"}
      responses:
        "200": {$ref: "#/components/responses/Query"}
        "201": {$ref: "#/components/responses/Query"}
        "204": {description: A dry run found nothing wrong.}
        default: {$ref: "#/components/responses/Problem"}
    get:
      tags: [hub]
      summary: Read a query's definition
      responses:
        "200": {$ref: "#/components/responses/Query"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      tags: [hub]
      summary: Delete a query, as its owner or an admin
      description: >-
        With `id`, a repeat is 204 again, or 404 after 1,000 later deletions. Without, a repeat is 404, or 409 if it may be
        meant for another query of that name: one that was deleted, however long ago, or one that had the name when an
        earlier try reached this hub. Once 200,000 different names have been deleted, every DELETE takes `id`.
      parameters:
        - name: id
          in: query
          description: Delete only the query with this id, so that a repeat at either hub touches no other.
          schema: {type: string, pattern: "^[0-9a-f]{16}$"}
      responses:
        "204": {description: A quorum of the sites knows that it is deleted.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{name}/windows/{start}:
    get:
      tags: [hub]
      summary: Read a page of one window's answer
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {name: start, in: path, required: true, schema: {type: integer}}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/cursor"}
        - {$ref: "#/components/parameters/sort"}
        - {$ref: "#/components/parameters/order"}
        - {$ref: "#/components/parameters/search"}
        - {$ref: "#/components/parameters/heading"}
        - {$ref: "#/components/parameters/offset"}
        - {$ref: "#/components/parameters/after"}
        - {$ref: "#/components/parameters/id"}
      responses:
        "200": {$ref: "#/components/responses/Answer"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{name}/stream:
    get:
      tags: [hub]
      summary: Follow a query's revisions
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/after"}
        - {$ref: "#/components/parameters/id"}
        - {$ref: "#/components/parameters/sort"}
        - {$ref: "#/components/parameters/order"}
        - {$ref: "#/components/parameters/search"}
        - {$ref: "#/components/parameters/heading"}
        - {$ref: "#/components/parameters/offset"}
        - {name: from, in: query, description: Begin with every window from this start., schema: {type: integer}}
        - {name: Last-Event-ID, in: header, description: The last event's `id` from either hub. No final answer is then skipped., schema: {type: integer}}
      responses:
        "200":
          description: Events named `answer`, each an Answer's first page, and `deleted` if the query ends.
          headers:
            Skycube-Unfinished-From: {description: All windows that start before this were final when the stream began., schema: {type: integer}}
          content: {text/event-stream: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stream:
    get:
      tags: [hub]
      summary: Follow many queries on one stream
      description: >-
        It is 404 if a name is unknown, or no longer has that ID. An event's `id` is the end of the oldest window whose
        final the reader may lack. A `deleted` event has `{"query": NAME}`, and the stream goes on while any query is
        left. A hub follows 200,000 queries on all its streams together, and more are 429.
      parameters:
        - {name: queries, in: query, required: true, description: "`NAME` or `NAME:ID` for each, with commas between them.", schema: {type: string}}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/sort"}
        - {$ref: "#/components/parameters/order"}
        - {$ref: "#/components/parameters/search"}
        - {$ref: "#/components/parameters/heading"}
        - {$ref: "#/components/parameters/offset"}
        - {name: ending_from, in: query, description: Begin with every window that ends at this time or later., schema: {type: integer}}
        - {name: Last-Event-ID, in: header, description: The last event's `id` from either hub. No final answer is then skipped., schema: {type: integer}}
      responses:
        "200":
          description: Events named `answer`, each an Answer's first page, and `deleted` for each query that ends.
          content: {text/event-stream: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{name}/metrics:
    get:
      tags: [hub]
      summary: Scrape a query's latest answer
      description: >-
        The metrics are skycube_answer_value, _low, _high, _maybe, _final, _exact, _rows, _rows_omitted, _unlisted_low,
        _unlisted_high, _window_end_timestamp_seconds, and _sites with the states covered, complete, missing,
        written_off, data_loss and silent_producers. A null value has no sample, but may have bounds. A scrape has up to
        64 MB, or a 32nd of the hub's heap if that is less. A hub makes two scrapes of over 1,000 rows at a time for one
        token. Another waits up to 5 s, and is then 429.
      parameters:
        - {$ref: "#/components/parameters/name"}
        - name: limit
          in: query
          description: The rows beyond it are counted in skycube_answer_rows_omitted.
          schema: {type: integer, minimum: 0, maximum: 100000, default: 100000}
        - {name: window, in: query, schema: {enum: [ended, open], default: ended}}
        - {$ref: "#/components/parameters/id"}
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/explain:
    post:
      tags: [hub]
      summary: Check a definition and say what would run where, without adding it
      description: With `"once":true`, `from` or `to` in the body, it checks the text as a one-time question, whose `now()` is `to`.
      parameters:
        - {name: query, in: query, description: It describes the standing query of this name as it was added. The body is ignored., schema: {type: string}}
        - {name: estimate, in: query, description: "With `false` it asks the sites nothing, and answers sooner.", schema: {type: boolean, default: true}}
        - {$ref: "#/components/parameters/id"}
      requestBody: {$ref: "#/components/requestBodies/Definition"}
      responses:
        "200":
          description: It is valid.
          content:
            application/json:
              schema:
                type: object
                required: [view, view_bytes_per_minute, columns, group_columns, sites, shared_with]
                properties:
                  view: {type: string, description: What sites would total.}
                  view_bytes_per_minute: {type: [integer, "null"], description: Null unless a query uses the view or a one-time question has in the last minute.}
                  link_kb_per_site_minute: {type: [number, "null"], description: "An estimate for a new standing query that is read, both ways, at a site that has records for it. Null for any other, or if the sites give no sample within 8 s."}
                  no_room: {type: [string, "null"], description: "Why the catalog would refuse it as a new query, if it would."}
                  columns: {$ref: "#/components/schemas/Names"}
                  group_columns: {$ref: "#/components/schemas/Names"}
                  where: {type: [string, "null"], description: "A condition that all the records which the query reads pass."}
                  where_is_whole: {type: boolean, description: "False if the query has further conditions, as in a join."}
                  aggregate_conditions: {type: array, items: {type: string}, description: "The conditions on a record by which the sites' aggregates are filtered."}
                  group_expressions: {type: object, additionalProperties: {type: string}, description: "By group column that shows no dimension, its SQL over a record."}
                  dimensions: {type: object, additionalProperties: {type: string}, description: "By group column, the dimension that it shows."}
                  sites: {$ref: "#/components/schemas/Names"}
                  shared_with: {$ref: "#/components/schemas/Names", description: The queries that would share the view.}
                  column_types: {$ref: "#/components/schemas/Names"}
                  at_sites:
                    type: array
                    items:
                      type: object
                      properties: {table: {type: string}, sql: {type: string}, view: {type: string}, sites: {$ref: "#/components/schemas/Names"}}
                  at_hub: {type: [string, "null"], description: The SQL over the parts' tables. Null if the only part is the whole query.}
                  warnings: {$ref: "#/components/schemas/Names"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lookups:
    get:
      tags: [hub]
      summary: List the lookups
      responses:
        "200":
          description: In the order of their names.
          content:
            application/json:
              schema: {type: object, required: [lookups], properties: {lookups: {type: array, items: {$ref: "#/components/schemas/Lookup"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lookups/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      tags: [hub]
      summary: Add or replace a table that queries can join
      requestBody: {required: true, description: "CSV with a header, in UTF-8, up to 16 MiB.", content: {text/csv: {}}}
      responses:
        "200": {description: It has replaced another., content: {application/json: {schema: {$ref: "#/components/schemas/Lookup"}}}}
        "201": {description: It is new., content: {application/json: {schema: {$ref: "#/components/schemas/Lookup"}}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      tags: [hub]
      summary: Download a lookup
      responses:
        "200": {description: The file as it was uploaded., content: {text/csv: {}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      tags: [hub]
      summary: Delete a lookup. Standing queries keep their versions
      responses:
        "204": {description: It is deleted.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/boards:
    get:
      tags: [hub]
      summary: List the boards that the token may see
      responses:
        "200":
          description: In the order of their names.
          content:
            application/json:
              schema: {type: object, required: [boards], properties: {boards: {type: array, items: {$ref: "#/components/schemas/Board"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/check-board:
    post:
      tags: [hub]
      summary: Check a board without storing it
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/BoardDocument"}}}}
      responses:
        "200": {description: The board with its defaults filled in., content: {application/json: {schema: {$ref: "#/components/schemas/BoardDocument"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/boards/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
      - {name: owner, in: query, description: "Whose board it is, if not the token's own.", schema: {type: string}}
    put:
      tags: [hub]
      summary: Add or replace a board of the console
      requestBody: {required: true, description: "Up to 64 KiB.", content: {application/json: {schema: {$ref: "#/components/schemas/BoardDocument"}}}}
      responses:
        "200": {description: It has replaced another., content: {application/json: {schema: {$ref: "#/components/schemas/Board"}}}}
        "201": {description: It is new., content: {application/json: {schema: {$ref: "#/components/schemas/Board"}}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      tags: [hub]
      summary: Read a board
      responses:
        "200": {description: The document as it was put., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      tags: [hub]
      summary: Delete a board
      responses:
        "204": {description: It is deleted.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sql:
    post:
      tags: [hub, site]
      summary: Answer one query over a span of the past
      description: >-
        A hub's catalog has room for 1,000 questions and 4 MiB, beyond which they are 503. A hub drops a question 15 s
        after its client has closed or half-closed the connection. At a site node, a question is 422 if its result would
        not fit the memory, and 503 when its timeout passes. As for an export, the node first catches up with its leader,
        an expired span is 410, and the header Skycube-Site makes a node of another site reply 421.
      parameters:
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/cursor"}
        - {$ref: "#/components/parameters/sort"}
        - {$ref: "#/components/parameters/order"}
        - {$ref: "#/components/parameters/search"}
        - {$ref: "#/components/parameters/heading"}
        - {$ref: "#/components/parameters/offset"}
      requestBody:
        description: Not needed with a cursor.
        content:
          application/json:
            schema:
              type: object
              required: [sql]
              properties:
                sql: {type: string}
                from: {type: integer, multipleOf: 5000, description: "By default, the lower limit that WHERE sets on ts."}
                to: {type: integer, multipleOf: 5000, description: "By default, the newest time that is sealed."}
                timeout: {$ref: "#/components/schemas/Duration", default: 10s, description: Up to an hour.}
                wait_for_missing: {type: boolean, default: false, description: Whether a hub waits for a site that has been unreachable for 15 s.}
      responses:
        "200": {$ref: "#/components/responses/Answer"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts:
    get:
      tags: [hub]
      summary: List the alerts, the firing ones first
      description: It is 503 while the hub catches up.
      parameters:
        - {name: name, in: query, description: Only those with this alertname., schema: {type: string}}
        - {name: limit, in: query, description: The most alerts to list. The counts are of all., schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: As this hub has decided them.
          content:
            application/json:
              schema:
                type: object
                required: [alerts, rules, more]
                properties:
                  alerts: {type: array, items: {$ref: "#/components/schemas/Alert"}}
                  rules: {type: array, items: {$ref: "#/components/schemas/AlertCounts"}, description: The rules that have any alert.}
                  more: {type: integer, description: "True rows that have no alert because of their rule's cap."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      tags: [hub]
      summary: The cluster as this hub sees it, also while it catches up
      responses:
        "200": {description: The status., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/schema:
    get:
      tags: [hub]
      summary: The cluster's schema
      responses:
        "200": {description: The schema., content: {application/json: {schema: {$ref: "#/components/schemas/Schema"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      tags: [hub]
      summary: Add dimensions, levels and measures for good, with an administrator's token
      description: >-
        It is 200 also if they were there already, and 400 if the body is no valid schema. It is 409, and adds nothing,
        if the body removes, renames or changes a column, changes the order of the founding fields, adds `event_ts`, or
        has over 256 columns. It is 503 while the other hub or a quorum of the sites is out of reach, and asking again is
        safe.
      parameters: [{name: erase, in: query, description: "The added dimensions, with commas between them, that `rollup: false` may erase from the roll-up.", schema: {type: string}}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Schema"}}}}
      responses:
        "200": {description: The schema in force., content: {application/json: {schema: {$ref: "#/components/schemas/Schema"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sites/{site}:
    put:
      tags: [hub]
      summary: Add, retire or move a site, with an administrator's token
      description: >-
        A time that is left out stays as it is. For this and every other change of a site, a time of ten digits looks
        like seconds and is 400, a 503 says whether the change may yet take effect, and asking again is safe. At most 256
        such requests wait.
      parameters: [{name: site, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [region], properties: {region: {type: string}, since: {type: [integer, "null"]}, until: {type: [integer, "null"]}}}}}
      responses:
        "200":
          description: The site's entry in the fleet.
          content:
            application/json:
              schema: {type: object, required: [site, region, since, until], properties: {site: {type: string}, region: {type: string}, since: {type: [integer, "null"]}, until: {type: [integer, "null"]}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sites/{site}/drain:
    post:
      tags: [hub]
      summary: Take a site out of service for planned work, with operator.token
      parameters: [{name: site, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [for], properties: {for: {type: string, example: 2h}}}}}
      responses:
        "200":
          description: The site may be switched off until then.
          content:
            application/json:
              schema: {type: object, required: [site, until], properties: {site: {type: string}, until: {type: integer}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sites/{site}/write-off:
    post:
      tags: [hub]
      summary: Give up a lost site for good, with operator.token
      parameters: [{name: site, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [from], properties: {from: {type: integer, description: It is rounded down to 5 s.}}}}}
      responses:
        "200":
          description: Windows that end after `from` no longer wait for the site.
          content:
            application/json:
              schema: {type: object, required: [site, from], properties: {site: {type: string}, from: {type: integer}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes:
    get:
      tags: [hub]
      summary: Each node's version and certificates
      responses:
        "200":
          description: What this hub has heard on its own connections.
          content:
            application/json:
              schema:
                type: object
                required: [format, unheard, nodes]
                properties:
                  format: {type: integer, description: The one that the fleet has confirmed.}
                  unheard: {type: array, items: {type: string}, description: "Hubs, sites in service and single nodes."}
                  nodes:
                    type: array
                    items:
                      type: object
                      required: [node, member, version, format, ca_edition, serial_numbers, certificate_expires]
                      properties:
                        node: {type: string}
                        member: {type: string, description: "Its site, or the hub's own name."}
                        version: {type: string}
                        format: {type: integer, description: The newest that it can read.}
                        ca_edition: {type: integer}
                        serial_numbers: {type: array, items: {type: string}}
                        certificate_expires: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/confirm-release:
    post:
      tags: [hub]
      summary: Let the fleet use the format of the release that every node runs, with an admin's token
      responses:
        "200":
          description: The format that is confirmed. It is 409 instead while a node is unheard or cannot read the newest.
          content:
            application/json:
              schema: {type: object, required: [format], properties: {format: {type: integer}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sites/{site}/accept-loss:
    post:
      tags: [hub]
      summary: Let a site count again whose log was restored or begun anew, with operator.token
      parameters: [{name: site, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: The site's accepted losses. Nothing is added to them unless this hub refuses the site's log.
          content:
            application/json:
              schema: {type: object, required: [site, data_losses], properties: {site: {type: string}, data_losses: {$ref: "#/components/schemas/DataLosses"}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    operator: {type: http, scheme: bearer, description: operator.token or a named operator's token.}
    ingest: {type: http, scheme: bearer, description: ingest.token.}

  parameters:
    lineFormat: {name: format, in: query, description: "A stock log format, or json for loose records.", schema: {type: string}}
    lineMap: {name: map, in: query, description: "Lines of a format file, with semicolons between them.", schema: {type: string}}
    name: {name: name, in: path, required: true, schema: {type: string}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 100000, default: 1000}}
    sort: {name: sort, in: query, description: "A column by which all rows are sorted before they are paged. Text sorts by its UTF-8 bytes, and a bounded value by its estimate. Ties go by all columns, left to right. A node sorts or searches two long answers at a time for one token. Another waits up to 20 s, and is then 429.", schema: {type: string}}
    order: {name: order, in: query, description: Of `sort`. Nulls come last either way., schema: {enum: [asc, desc], default: asc}}
    search: {name: search, in: query, description: "Only rows with a text that contains this, in any case, or with an exact number that equals it. It may also be a time such as `2027-01-08 09:00:00`, in UTC, or a fraction as the console rounds it. `row_count` counts only those rows, but `unlisted` and `rollups` stay those of the whole answer.", schema: {type: string, maxLength: 1000}}
    heading: {name: heading, in: query, description: "`short` gives `coverage` in place of `sites`.", schema: {enum: [full, short], default: full}}
    offset: {name: offset, in: query, description: How many rows to skip., schema: {type: integer, minimum: 0, maximum: 100000, default: 0}}
    cursor: {name: cursor, in: query, description: "From the page before, and null on the last page. It keeps that page's heading, sort and search, and is for the same node. That of a final answer also works at the other hub or at another node of the same site. The second page of millions of rows takes some seconds to sort.", schema: {type: string}}
    id: {name: id, in: query, description: The reply is 404 unless the name stands for the query with this id., schema: {type: string, pattern: "^[0-9a-f]{16}$"}}
    after: {name: after, in: query, description: A revision that the answer must not regress from., schema: {type: string}}

  requestBodies:
    Definition:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [sql]
            properties:
              sql: {type: string}
              window: {$ref: "#/components/schemas/Duration", default: 1m}
              slide: {$ref: "#/components/schemas/Duration"}
              refresh: {$ref: "#/components/schemas/Duration", default: 5s}
              live: {enum: [exact, bounded, on_demand], default: exact}
              keep: {$ref: "#/components/schemas/Duration", description: "How long its finals are kept, be that more or less than retention.finals."}
              since:
                type: integer
                description: >-
                  Earlier windows are answered from this time on. Of those that are older than the retention of finals,
                  the newest 10,000 within 400 days are computed at once. The others are computed once they are read, and
                  streams skip them until they are final.
              lookups: {enum: [pinned, latest], default: pinned}
              shared: {type: boolean, default: false, description: Whether each token with a condition may read its own rows.}
              alert: {$ref: "#/components/schemas/AlertRule"}

  responses:
    Problem:
      description: RFC 9457. 429, 503 and 507 carry Retry-After.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Lease:
      description: The request is fsynced on two nodes.
      content:
        application/json:
          schema:
            type: object
            required: [producer, held, sent_through, sealed_before, clock]
            properties:
              producer: {type: string}
              held: {type: boolean, description: Whether the producer has a lease now.}
              sent_through: {type: [integer, "null"]}
              sealed_before: {type: integer}
              producer_wait_ms: {type: integer}
              clock: {type: integer, description: The site's.}
              sequence: {type: integer, description: "For a DELETE with the number 0: the higher number with which the lease has ended."}
    Prometheus: {description: Prometheus's text format., content: {text/plain: {}}}
    Query: {description: The query., content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}}
    Answer: {description: One page., content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}}

  schemas:
    Schema:
      type: object
      description: A topology's `schema`, with all its columns.
      properties:
        table: {type: string, default: requests}
        dimensions: {type: array, items: {type: object}}
        measures: {type: array, items: {type: [string, object]}}
    KeptFrom: {type: object, description: "For each added field that the query reads, the time from which it was kept.", additionalProperties: {type: integer}}
    Names: {type: array, items: {type: string}}
    Duration: {type: string, pattern: "^[0-9]+(ms|s|m|h|d)$"}
    Degradations: {type: array, items: {enum: [time, dimensions, sketch]}}
    LineRanges:
      description: For a named producer with over 100 bad lines, the first and last number of each run of them.
      type: array
      items: {type: array, minItems: 2, maxItems: 2, items: {type: integer}}
    Rejections:
      type: array
      maxItems: 100
      items: {type: object, required: [line, error], properties: {line: {type: integer}, error: {type: string}}}
    Problem:
      type: object
      required: [type, title, status, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: What was wrong and how to mend it.}
        line: {type: integer, description: Of an error in SQL; from 1.}
        column: {type: integer}
        existing: {$ref: "#/components/schemas/Query"}
        newest_sequence: {type: integer}
        out_of_service: {enum: [not_yet, retired, written_off], description: Why no answer would count the batch. It is not saved.}
        rejected: {$ref: "#/components/schemas/Rejections"}
        rejected_lines: {$ref: "#/components/schemas/LineRanges"}
        rejected_count: {type: integer}
        kept_from: {type: integer}
        routes: {$ref: "#/components/schemas/Names", description: What the node does serve.}
    Receipt:
      type: object
      required: [position, saved, late, sealed_before, rejected, rejected_count]
      properties:
        position: {type: integer}
        saved: {type: integer}
        late: {type: integer}
        uncounted: {type: integer, description: "If there are any, the saved records that lie outside the site's time in service."}
        in_service: {type: object, description: It comes with uncounted., properties: {since: {type: integer}, until: {type: integer}}}
        sealed_before: {type: integer}
        rejected: {$ref: "#/components/schemas/Rejections"}
        rejected_lines: {$ref: "#/components/schemas/LineRanges"}
        rejected_count: {type: integer}
    Query:
      type: object
      required: [name, id, sql, window, slide, refresh, live, from, owner, created_at, view, shared_with, bytes_per_minute]
      properties:
        name: {type: string}
        id: {type: string}
        sql: {type: string}
        window: {$ref: "#/components/schemas/Duration"}
        slide: {$ref: "#/components/schemas/Duration"}
        refresh: {$ref: "#/components/schemas/Duration"}
        live: {enum: [exact, bounded, on_demand]}
        keep: {$ref: "#/components/schemas/Duration"}
        shared: {type: boolean, description: "Only if true. A token with a condition gets such a query without its view, costs and alert."}
        from: {type: integer, description: The start of the first window that is answered.}
        replaced_from: {type: integer, description: "The start of this definition's first window, if it has replaced another."}
        definitions:
          description: Only in the GET of one query that has been replaced, the oldest first. Each has the windows that start from `from` and before `until`.
          type: array
          items:
            type: object
            required: [sql, window, slide, columns, from]
            properties: {sql: {type: string}, window: {type: string}, slide: {type: string}, columns: {$ref: "#/components/schemas/Names"}, from: {type: integer}, until: {type: integer}}
        read_by: {type: array, items: {type: string}, description: "The standing queries that read its answers. While there are any, a DELETE is 409."}
        lookups: {enum: [latest]}
        has_outdated_lookup: {type: boolean, description: It reads an old version of a lookup.}
        has_undecided_replacement: {type: boolean, description: "A replacement may yet take effect. Until that is decided, its windows get no final."}
        alert: {$ref: "#/components/schemas/AlertRule"}
        owner: {type: string, description: The name of the token that added it.}
        created_at: {type: integer}
        view: {type: string, description: What sites total for it.}
        shared_with: {type: integer, description: How many other queries use its view.}
        bytes_per_minute: {type: object, additionalProperties: {type: integer}, description: "What the views of all its parts have cost on the link in the last minute, both ways, by site. Each query that shares a view shows all of it. Like queries that are reported together get even shares of their cost, which tells a little of how busy they all are. Beyond 25,000 pairs of a site and a query, the list and /metrics give only the sum, as the site `*`."}
        state: {type: string, description: "`running`, or `suspended: ` and the reason."}
        lacking_windows: {type: array, items: {type: integer}, description: The starts of the first 100 windows that it lacks while suspended.}
    Texts: {type: object, additionalProperties: {type: string}}
    AlertRule:
      type: object
      description: Makes each row of the query's answers an alert. `for` may be up to 30 days, and there may be 32 labels and 32 annotations.
      properties:
        for: {$ref: "#/components/schemas/Duration", default: 0s}
        labels: {$ref: "#/components/schemas/Texts"}
        annotations: {$ref: "#/components/schemas/Texts"}
        tolerate_missing: {type: number, minimum: 0, exclusiveMaximum: 1, description: The share of records that missing sites may have had.}
    Alert:
      type: object
      required: [labels, state, annotations, since]
      properties:
        labels: {$ref: "#/components/schemas/Texts"}
        state: {enum: [firing, pending, undecided]}
        annotations: {$ref: "#/components/schemas/Texts", description: "The row's other values."}
        since: {type: integer}
    AlertCounts:
      type: object
      required: [firing, pending, undecided, more]
      properties:
        name: {type: string, description: "The rule's, unless the counts are of all rules."}
        firing: {type: integer}
        pending: {type: integer}
        undecided: {type: integer}
        waiting_for: {$ref: "#/components/schemas/Names", description: The sites without which the rule cannot be judged.}
        more: {type: integer}
    Bounds:
      type: object
      description: By column, the least and the most that the truth can be. Null is no limit.
      additionalProperties: {type: array, minItems: 2, maxItems: 2, items: {type: [number, "null"]}}
    Row:
      type: object
      properties: {_bounds: {$ref: "#/components/schemas/Bounds"}, _maybe: {const: true}}
      additionalProperties: {type: [string, number, boolean, array, object, "null"]}
    BoardDocument:
      type: object
      required: [panels]
      properties:
        title: {type: string, maxLength: 200}
        span: {type: string, default: 5m, description: "It shows the last so long, up to 400d."}
        from: {type: [integer, string], description: "In place of span, it shows the time since then."}
        to: {type: [integer, string], description: "With from, it is pinned."}
        filters:
          type: array
          maxItems: 32
          items:
            type: object
            description: Either a column and its value, or sql.
            properties: {column: {type: string}, value: {type: [string, integer, "null"]}, excludes: {type: boolean}, sql: {type: string}}
        panels:
          type: array
          minItems: 1
          maxItems: 24
          items:
            type: object
            properties:
              title: {type: string, maxLength: 200}
              show: {enum: [chart, total, top, lines], default: chart}
              value: {type: string, description: "An aggregate in SQL. Lines have none."}
              unit: {enum: [count, share, bytes, ns, us, ms, seconds], default: count}
              per_second: {type: boolean, default: false}
              by: {type: string, description: "A dimension. A top list needs one, and a chart may have one."}
              limit: {type: integer, description: "Up to 8 series of a chart, 5 by default. Up to 100 rows of a top list, 10 by default."}
              where: {type: string, description: A further condition for lines.}
    Board:
      type: object
      required: [name, owner, updated_at, bytes]
      properties: {name: {type: string}, owner: {type: string}, updated_at: {type: integer}, bytes: {type: integer}}
    Lookup:
      type: object
      required: [name, rows, columns]
      properties:
        name: {type: string}
        rows: {type: integer}
        columns: {type: array, items: {type: object, properties: {name: {type: string}, type: {type: string}}}}
        owner: {type: string}
        created_at: {type: integer}
    Answer:
      type: object
      required: [query, window, revision, final, exact, columns, missing, rows, row_count, cursor, unlisted]
      oneOf: [{required: [sites]}, {required: [coverage]}]
      properties:
        query: {type: [string, "null"]}
        window: {type: object, required: [start, end], properties: {start: {type: integer}, end: {type: integer}}}
        revision: {type: string}
        final: {type: boolean}
        exact: {type: boolean}
        columns: {$ref: "#/components/schemas/Names"}
        sites:
          type: object
          additionalProperties:
            type: object
            required: [through, complete]
            properties:
              through: {type: integer}
              complete: {type: boolean}
              late: {type: integer}
              silent_producers: {type: integer, description: Producers with a lease whose records the window may lack.}
              kept_from: {$ref: "#/components/schemas/KeptFrom"}
              data_loss: {type: boolean, description: The site may have lost records of this window or is sending it again after a loss.}
              degraded_by: {$ref: "#/components/schemas/Degradations"}
        coverage:
          type: object
          description: With `heading=short`, the entries of `sites` taken together.
          required: [sites, complete, late, degraded_by, data_loss, silent_producers]
          properties:
            sites: {type: integer}
            complete: {type: integer}
            late: {type: integer}
            degraded_by: {$ref: "#/components/schemas/Degradations"}
            data_loss: {$ref: "#/components/schemas/Names"}
            kept_from: {$ref: "#/components/schemas/KeptFrom"}
            silent_producers: {$ref: "#/components/schemas/Names"}
        missing: {$ref: "#/components/schemas/Names"}
        missing_because: {type: object, description: "By site, in a hub's answer to a one-time question.", additionalProperties: {enum: [unreachable, timeout, expired, too_costly]}}
        written_off: {$ref: "#/components/schemas/Names"}
        drained: {$ref: "#/components/schemas/Names"}
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        row_count: {type: integer, description: The rows of all pages.}
        cursor: {type: [string, "null"]}
        unlisted: {oneOf: [{type: "null"}, {$ref: "#/components/schemas/Bounds"}]}
        rollups: {type: array, items: {$ref: "#/components/schemas/Row"}}
    Status:
      type: object
      required: [hub, version, time, you, waiting_for, peer, peer_reachable, queries, views, table, columns, sites]
      properties:
        hub: {type: string}
        version: {type: string}
        time: {type: integer}
        you: {type: string, description: The name of the token that asked.}
        role: {type: string, description: That token's role. One with a condition gets no member beyond this.}
        waiting_for: {type: [string, "null"], description: Why the hub does not serve yet.}
        fleet_version: {type: integer, description: 0 until the hub has heard of the fleet or founded it.}
        warnings: {type: array, items: {type: string}, description: "Notes for an operator, such as that the hub lacks a quorum."}
        copying_finals: {type: boolean, description: Whether the other hub may have the only copy of some final answers.}
        fleet_confirmed: {type: boolean, description: "False while the hub may have missed a change of the fleet, and makes no final answer."}
        peer: {type: [string, "null"]}
        peer_reachable: {type: boolean}
        queries: {type: integer}
        views: {type: integer}
        alerts: {$ref: "#/components/schemas/AlertCounts"}
        alertmanagers:
          type: array
          items:
            type: object
            required: [url, failure, backlog]
            properties:
              url: {type: string}
              failure: {type: [string, "null"], description: What went wrong with the latest request to it.}
              backlog: {type: integer, description: Alerts that it has yet to be told of.}
        table: {type: string}
        dimensions: {type: object, additionalProperties: {type: string}, description: "By name, text or integer. Levels, site and region count."}
        measures: {$ref: "#/components/schemas/Names"}
        columns: {$ref: "#/components/schemas/Names"}
        sites: {type: array, items: {$ref: "#/components/schemas/SiteStatus"}}
    DataLosses: {type: array, items: {type: object, properties: {from: {type: integer}, to: {type: integer}}}}
    SiteStatus:
      type: object
      required: [site, region, route, reachable, retired, silent_ms, position, bytes_received, bytes_per_minute,
        link_bytes_per_second, backlog_bytes, windows_owed, ms_to_final, degraded_by]
      properties:
        site: {type: string}
        region: {type: string, description: "Its newest region, which may hold only from a few seconds ahead."}
        region_changes:
          type: array
          description: The oldest first. Windows that start at `from` or later have the site in `region`.
          items:
            type: object
            required: [from, region, before]
            properties:
              from: {type: integer}
              region: {type: string}
              before: {type: string, description: The region that it had until then.}
        route: {type: [string, "null"], description: The hub that its reports come through.}
        reachable: {type: boolean}
        retired: {type: boolean, description: "Its nodes may be stopped, because its service has not begun or is wholly over."}
        refused: {type: [string, "null"], description: Why the hub takes none of its reports.}
        since: {type: [integer, "null"]}
        until: {type: [integer, "null"]}
        written_off_from: {type: [integer, "null"]}
        drained_until: {type: [integer, "null"]}
        data_losses: {$ref: "#/components/schemas/DataLosses"}
        finals_held_after: {type: [integer, "null"], description: Later windows stay open until the hubs agree on the history of its log.}
        finals_may_differ:
          type: [object, "null"]
          description: The hubs' finals with this site can differ for windows that end in this span.
          properties: {from: {type: integer}, to: {type: integer}}
        drained_finals_may_lack_records:
          type: [object, "null"]
          description: The site went back to old disks in a drain. Finals of this span that name it in `drained` lack any records that it saved then.
          properties: {from: {type: integer}, to: {type: integer}}
        needed_from: {type: integer, description: This hub has the final answers of the site's windows that start before this.}
        keeps_for: {type: array, items: {type: string}, description: The absent hub and the first 64 absent sites for which it keeps more than its retention.}
        keeps: {type: [string, "null"], enum: [totals, records, null], description: What it keeps for them.}
        silent_ms: {type: [integer, "null"], description: Since it was last heard.}
        position: {type: integer, description: How far into its log it has reported.}
        bytes_received: {type: integer}
        bytes_per_minute: {type: integer, description: What it has lately sent.}
        link_bytes_per_second: {type: integer, description: The site's own estimate.}
        backlog_bytes: {type: integer, description: What it has yet to send.}
        silent_producers: {type: integer, description: Producers with a lease that have fallen silent.}
        windows_owed: {type: integer, description: "Ended windows that wait for it. While it is in reach, only those that ended over 30 s plus its lateness ago."}
        owed_since: {type: [integer, "null"], description: The end of the oldest of those windows.}
        ms_to_final: {type: [integer, "null"], description: Expected from the backlog and the rate.}
        degraded_by: {$ref: "#/components/schemas/Degradations"}
