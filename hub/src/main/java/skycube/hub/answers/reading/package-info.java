/**
 * Serves readers and streams, and tells them when a window has expired. It hands out what was made, and makes nothing.
 */
package skycube.hub.answers.reading;
