/**
 * Describes one revision of an answer: which frames lie behind it, which others it follows, and how long it is fresh.
 */
package skycube.hub.answers.revisions;
