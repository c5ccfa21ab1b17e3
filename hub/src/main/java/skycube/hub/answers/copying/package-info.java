/**
 * Copies final answers and sites' totals from the other hub, which spares the sites' thin links.
 */
package skycube.hub.answers.copying;
