/**
 * The types that every part of a hub shares: what a hub is built from, what it is asked and what it replies. This package
 * depends on no other package of the hub.
 */
package skycube.hub.model;
