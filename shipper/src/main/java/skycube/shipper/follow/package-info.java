/**
 * Reads the lines that were not read before, from all files of all logs, in the order of their times.
 *
 * <h2>The missed targets of a symbolic link</h2>
 *
 * <p>If the link has changed while the shipper was stopped or paused, it looks at each file that lies as deep as the
 * old or the new target, under the folder that holds both, or under the link's if that is above it. A link leads to
 * one file at a time, so it goes by the times of a file's lines:
 *
 * <table>
 *   <tr><th>the file <th>the shipper
 *   <tr><td>has no line in the log's format, or was mostly written before the last line that was read <td>leaves it
 *       alone
 *   <tr><td>was written while the link is known to have led elsewhere <td>leaves it alone as another log's, and so all
 *       files whose paths have its letters, unless a target's had them too
 *   <tr><td>was written at another time, and only its numbers or English dates differ from both targets', and lie
 *       between theirs <td>sends it
 *   <tr><td>was written at another time under any other name, or has such numbers but times that do not fit <td>exits
 *       with 2, and names the file
 * </table>
 *
 * <h2>The order of a backlog</h2>
 *
 * <p>Logs that are behind catch up together, in the order of their times. A log that is far behind the others takes
 * turns with them instead, and its lines enter the backlog only if their file is deleted. If more than nine compressed
 * files have unsent lines, or several of which one is xz, they are read one after the other, and only the lease keeps
 * their lines on time.
 */
package skycube.shipper.follow;
