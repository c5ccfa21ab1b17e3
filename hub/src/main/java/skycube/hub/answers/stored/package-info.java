/**
 * Keeps the final answers on disk until they expire.
 */
package skycube.hub.answers.stored;
