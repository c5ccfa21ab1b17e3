/**
 * Answers as clients see them: JSON, a page at a time, with cursors. Hubs and site nodes share it. All of it runs on
 * the requests' own threads, never on the protocol's.
 */
package skycube.app.answers;
