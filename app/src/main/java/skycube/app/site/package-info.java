/** The process of one site node: it joins the log, the cube and the uplink together, and serves them over HTTP. */
package skycube.app.site;
