/**
 * Turns a request's body into a batch and hands it to the log. {@link skycube.site.ingest.IngestService} is the way in.
 *
 * <p>Every format becomes lines of JSON, so one set of rules decides what a good record is. Those rules are written
 * twice: {@code ReferenceLineParser} states them plainly and words the complaints, and {@code FastLineParser} applies them to raw
 * bytes. Fuzzing holds the two to the same verdict on every input.
 */
package skycube.site.ingest;
