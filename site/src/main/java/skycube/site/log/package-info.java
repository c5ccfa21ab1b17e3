/**
 * The site's replicated log: {@link skycube.site.log.ReplicatedLog} is the way in. {@code state} says what entries
 * mean, {@code store} keeps what they leave behind, {@code raft} carries them, and this package runs the three
 * together.
 *
 * <h2>When a seal is held back</h2>
 *
 * <table>
 *   <tr><th>for <th>how long
 *   <tr><td>a producer with a lease that has not sent so far <td>until it has, or for the site's {@code producer_wait}
 *   <tr><td>a new leader, a quorum that was gone for over 5 s, or a time that was in doubt since only two clocks, far
 *       apart, were known <td>25 s
 *   <tr><td>a site that refuses records because disks are full or no hub has followed it yet, or puts off old ones
 *       <td>as long as it does, and then 25 s
 *   <tr><td>a node that became unreachable or stepped aside, or a leader that stalled or took 2 s to commit an entry
 *       <td>15 s
 *   <tr><td>a node that stays away or is 503, since a producer may be waiting for it <td>seals run 11 s behind, until
 *       11 s after it is back
 *   <tr><td>a follower that fails within 11 s after the other was away, or a moment without a quorum while one is
 *       <td>seals run 22 s behind, for 22 s
 *   <tr><td>a request that has reached a node but has no outcome yet, or got 429 or 503 from the log <td>up to 15 s
 *       from its arrival
 *   <tr><td>a batch that is committed <td>until it is applied
 *   <tr><td>an unnamed producer that lags <td>14 s
 * </table>
 *
 * <p>A drained site seals the time before its drain as usual, and the drain itself by its clock alone. It then holds the seal for 25 s.
 *
 * <p>The seal is also held for a named producer without a lease:
 *
 * <table>
 *   <tr><th>if that producer <th>how long
 *   <tr><td>has fallen silent <td>15 s
 *   <tr><td>is new, and already behind <td>15 s, less what it lags beyond 8 s and the lateness
 *   <tr><td>sends a backlog <td>while it gains a second on the clock at least every 15 s. For 5 minutes after a
 *       failure of the site, it need only advance
 *   <tr><td>is slowed by a busy site <td>while it advances at least every 2 minutes
 * </table>
 *
 * <h2>A folder of another log</h2>
 *
 * <p>Each leader begins an <i>epoch</i> with a random id. Before a node takes part, it compares its epochs with those
 * of its peers.
 *
 * <table>
 *   <tr><th>the folder holds <th>the node
 *   <tr><td>nothing, or an earlier state of the site's log <td>catches up
 *   <tr><td>another log, as from another cluster or from before all three folders were emptied <td>exits with 2, and
 *       leaves its records untouched
 *   <tr><td>entries that the site has lost, and whose loss was accepted <td>drops those entries and their totals, and
 *       catches up
 *   <tr><td>entries that the site has lost, and whose loss nobody has accepted <td>keeps them and waits. {@code
 *       /health} says how to go back to them, and how to give them up
 * </table>
 *
 * <p>A folder of another history is treated as an old copy, and overwritten, if its checkpoint is damaged or it ends
 * before the 1,000 epochs that the log remembers.
 *
 * <h2>On disk</h2>
 *
 * <p>Everything is under {@code DIR/log}.
 *
 * <table>
 *   <tr><th>path <th>holds <th>if it is damaged or missing
 *   <tr><td>{@code records/*.records} <td>batches, first plain and then sorted. A file ends after 32 MB or 10 minutes,
 *       and with its epoch <td>copied from a peer, or pieced together
 *   <tr><td>{@code records/*.suspect}, {@code records/*.lost} <td>marks for a file that is to be verified, and for one
 *       whose loss was accepted <td>without the second, the loss must be accepted again
 *   <tr><td>{@code settings} <td>the retention and lateness in the topology that this node last ran with <td>written
 *       anew, and the topology asks for no change
 *   <tr><td>{@code checkpoint} <td>all replicated state but the records. It is written after 32 MB of log or 20 s
 *       <td>taken from the leader
 *   <tr><td>{@code raft/} <td>Ratis's log since the checkpoint before the last <td>cut back to its sound part; the
 *       leader sends the rest
 *   <tr><td>{@code original}, {@code original.ctime} <td>an empty file and its change time, which show whether the
 *       folder is a copy <td>without the first, the folder counts as a copy
 *   <tr><td>{@code run}, {@code fields}, {@code members} <td>which hint belongs to this folder; the schema's fields;
 *       the nodes' names <td>written anew
 *   <tr><td>{@code spare-room} <td>a megabyte to delete when the disk has no byte left <td>written anew
 * </table>
 *
 * <p>Records expire by whole files, once the retention has passed and two nodes have their roll-up and the totals that
 * a hub still needs.
 */
package skycube.site.log;
