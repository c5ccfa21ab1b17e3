/**
 * Turns a synced snapshot of a window into an answer, and into what the sites are asked for next. Workers do most of
 * that. They only read the hub's state, and the hub's thread acts on their results.
 */
package skycube.hub.answers.evaluating;
