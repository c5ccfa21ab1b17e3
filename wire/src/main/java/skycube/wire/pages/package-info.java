/**
 * Groups in the order of their keys, packed into pages that each stand alone. Sites send a flooded window in this form, and hubs
 * store, merge and sort such windows in it. A sequence of pages with ascending keys is a <em>run</em>.
 */
package skycube.wire.pages;
