# A broken export looked whole

Area: clients and tests.

**How it showed.** A client sent `Connection: close`, as Python's `urllib` always does, and the node was killed midway. `curl --fail`
exited with 0 and had 17,494 of 300,000 records. The independent check of the clients found it.

**Cause.** Jetty ends the last reply of a connection by closing it, unless it is told to use chunks.

**Fix.** Every reply of unknown length is chunked. HTTP/1.0 has no chunks, so an export over it is 505.

**Cost.** A proxy in front of exports must speak HTTP/1.1, which nginx does only when told. Pages and streams are still served
over HTTP/1.0, since they show their own ends. So are scrapes, which Prometheus asks for over HTTP/1.1.

**Test.** `CommandChecks.anExportMarksItsEndOnAConnectionThatCloses`.
