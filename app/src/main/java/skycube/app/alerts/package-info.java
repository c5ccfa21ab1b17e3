/**
 * A hub's alerts as a running service: their threads, their delivery to Alertmanagers, and their JSON. What fires and resolves is
 * decided in {@code skycube.hub.alerts}.
 */
package skycube.app.alerts;
