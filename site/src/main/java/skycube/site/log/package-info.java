/**
 * The site's replicated log: {@link skycube.site.log.ReplicatedLog} is the way in. {@code state} says what entries
 * mean, {@code store} keeps what they leave behind, {@code raft} carries them, and this package runs the three
 * together.
 */
package skycube.site.log;
