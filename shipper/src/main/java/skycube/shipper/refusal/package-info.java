/** How the shipper stops, and what an operator may decide, when going on could lose or double a line. */
package skycube.shipper.refusal;
