/**
 * One site: {@code ingest} turns lines into batches, {@code log} makes them durable on three nodes, {@code views}
 * totals them, and {@code uplink} tells the hubs what they need. This package holds the interfaces between those four.
 */
package skycube.site;
