/**
 * What the HTTP ports of both roles share: routes, tokens, problems, metrics, and answers as JSON. Each request has a
 * virtual thread, so handlers simply block.
 */
package skycube.app.http;
