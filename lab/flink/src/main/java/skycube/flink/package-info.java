/** The conventional design, for comparison: Flink aggregates at a site, and its totals cross the link through Kafka. */
package skycube.flink;
