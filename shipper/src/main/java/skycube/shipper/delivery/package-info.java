/** Speaks to a site over HTTP, and tries node after node until one has judged a request. */
package skycube.shipper.delivery;
