/**
 * Keeps the totals of each standing query's view, slice by slice. {@link skycube.site.views.SiteCube} is the way in.
 *
 * <p>Open slices are totalled in memory as the log commits. Sealed slices go to pane files, which are rolled up to
 * minutes and hours. Followers copy the leader's panes instead. All of it is derived: whatever is missing, damaged or too large to hold is computed again from the
 * records, so trouble here costs time and never a right answer.
 *
 * <p>A one-time question scans what no pane has. {@code StripeQueue} shares that scan with the followers, whose {@link
 * skycube.site.views.ScanServer}s reply with totals or log lines.
 */
package skycube.site.views;
