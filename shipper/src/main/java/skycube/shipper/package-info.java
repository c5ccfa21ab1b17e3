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
 */
package skycube.shipper;
