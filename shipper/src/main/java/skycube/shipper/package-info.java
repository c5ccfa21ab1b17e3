/**
 * {@code skycube ship}: follows log files on an edge server and gets each line to a site exactly once.
 *
 * <p>One rule gives that. A batch is written to the shipper's own disk, together with its sequence number and how far
 * it took each file, before it is first sent. After any crash the shipper sends those very bytes again, which the site
 * recognises, and reads on from there. Lines that are read while the site is away reach its disk in the same way, and
 * wait there: see {@link skycube.shipper.state.ReadAheadSpoolFile}.
 *
 * <p>A line that does not count is never given up: see {@link skycube.shipper.accounting.RejectedLinePolicy}. The site's
 * finals wait for the lines that are yet to come: see {@link skycube.shipper.LeaseKeeper}.
 *
 * <p>How far a file was taken is tied to its text, and not to its name or inode: see {@link
 * skycube.shipper.progress.FileProgress}. So renaming, copying, compressing and moving need no rules of their own.
 *
 * <h2>When the shipper cannot tell whether lines are saved</h2>
 *
 * <table>
 *   <tr><th>it found <th>the usual cause
 *   <tr><td>a file that begins like one that was read, and goes on differently <td>an older copy was put back and
 *       written to, or the log was edited
 *   <tr><td>a file that holds lines which were read from another <td>files were joined ({@code cat}), cut at their
 *       start ({@code tail}) or edited ({@code sed -i.bak})
 *   <tr><td>a rotated file whose times lie within those of another <td>it is a piece of that one ({@code grep})
 *   <tr><td>a file that only its name ties to a log <td>the log was moved or copied to a subfolder, or its link was
 *       changed, before a record of it was read
 *   <tr><td>a file that is named like a rotated one, but was written at the same time as the log <td>it is another
 *       log, such as {@code access.80.log} beside {@code access.1.log}
 *   <tr><td>a newly changed file with old lines, in a subfolder that was just found <td>the folder was copied without
 *       its times
 *   <tr><td>two files that begin with the same records <td>a copy, or a log of nearly equal lines that was rotated
 *       twice in a second
 *   <tr><td>a new log of which the site has lines already <td>a lost state
 *   <tr><td>another shipper on this machine that follows the same log with the same token <td>it was started twice;
 *       stop one
 *   <tr><td>{@code --to} names another site than the one that may have saved the last batch <td>it was moved with a
 *       batch under way
 * </table>
 */
package skycube.shipper;
