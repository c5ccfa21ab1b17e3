/**
 * Gets each record of a Kafka topic to a site exactly once, and keeps no state but the group's offsets.
 *
 * <p>Each partition is a producer of its own at the site, and a batch's sequence number is the offset at which it ends. That
 * offset is committed to the group before the batch is sent, and Kafka takes a commit only from a present member. So whoever
 * has the partition next sends the same records under the same number, and the site saves them once.
 *
 * <p>An offset holds only with its topic's id and its leader epoch, and the site keeps a copy of it. A member finishes
 * its batch before it hands a partition over.
 */
package skycube.kafka;
