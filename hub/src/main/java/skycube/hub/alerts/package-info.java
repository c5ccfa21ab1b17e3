/**
 * Turns the answers of queries that have an alert rule into alerts, and keeps what Alertmanagers have yet to be told. It knows
 * the hub only as an {@link skycube.hub.alerts.AnswerFeed}, and has no clock, thread or socket.
 *
 * <p>{@link skycube.hub.alerts.RuleState} decides, one for each rule. {@link skycube.hub.alerts.AlertOutbox} delivers.
 * {@link skycube.hub.alerts.Alerting} connects them. {@code docs/alerts.md} has the promises.
 */
package skycube.hub.alerts;
