/**
 * Apache Ratis, made safe for disks that come back with less than they had. It carries opaque entries, and knows
 * nothing of records. {@link skycube.site.log.raft.RollbackGuard} has the argument; {@code journal/decisions/ratis-changes.md} lists what else is
 * cured here.
 */
package skycube.site.log.raft;
