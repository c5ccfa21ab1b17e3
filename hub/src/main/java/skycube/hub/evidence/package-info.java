/**
 * From sheets to intervals: merges the sites' facts about one window into the {@link skycube.sql.Groups} that a plan
 * evaluates. Every bound here holds always, and can only narrow as facts are added at the same coverage.
 */
package skycube.hub.evidence;
