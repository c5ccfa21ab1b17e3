/**
 * Makes answers final. Each is claimed, then stored and synced, and only then shown. Large ones are merged on disk.
 */
package skycube.hub.answers.finals;
