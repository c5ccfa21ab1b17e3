/**
 * Seeded CDN traffic: skewed, drifting and clumped, with floods of new keys, as NDJSON lines or as batches, and the
 * standing queries that operators might ask of it. The same seed and the same calls give the same records.
 */
package skycube.lab.traffic;
