/**
 * Merges the sites' totals of one window into intervals: the {@link skycube.sql.BoundedGroups} that a plan
 * evaluates. Every bound here holds always, and can only narrow as reports are added at the same coverage.
 */
package skycube.hub.evidence;
