/**
 * Turns the answers of queries that have an alert rule into alerts, and keeps what Alertmanagers have yet to be told. It knows
 * the hub only as an {@link skycube.hub.alerts.AnswerFeed}, and has no clock, thread or socket.
 *
 * <p>{@link skycube.hub.alerts.RuleState} decides, one for each rule. {@link skycube.hub.alerts.AlertOutbox} delivers.
 * {@link skycube.hub.alerts.Alerting} connects them. {@code docs/alerts.md} has the promises.
 *
 * <p>{@code Alerting} follows each rule's answers as a stream's reader does. The rule's {@code RuleState} decides what
 * fires and what is resolved, by each row's {@code RowCoverage}. A tolerance goes by the rates that the sites report
 * to {@code SiteRateTable}. That goes into the {@code AlertOutbox}, which one {@code AlertmanagerSender} drains for
 * each Alertmanager.
 */
package skycube.hub.alerts;
