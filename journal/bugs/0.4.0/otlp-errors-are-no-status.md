# Some errors of OTLP were not in OTLP's form

Area: ingest and the site's log.

**How it showed.** An old token, an unknown URL parameter or an unknown compression got `application/problem+json`. OpenTelemetry's Java SDK then logs "Unable to parse response body", and the reason is lost.

**Cause.** The handler converted its own errors, but tokens, parameters, methods and limits are checked before it runs.

**Fix.** A path can have an `ErrorForm`, which the one place that writes refusals applies. Catching more in the handler would have left out 401, 405 and 500.
A request of an unknown type gets its `Status` in JSON. One that is so broken that it has no path still gets the usual form.

**Test.** `SiteApiTest.anErrorOfOtlpIsAStatusMessageInTheEncodingOfItsRequest`.
