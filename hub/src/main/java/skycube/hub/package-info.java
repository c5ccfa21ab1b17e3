/**
 * One hub: the catalog of standing queries, the window store of the sites' totals, the asks that make answers exact, and the
 * relay to the other hub. It never sees a raw record. {@link skycube.hub.Hub} is the way in.
 *
 * <h2>The parts of a hub</h2>
 *
 * <p>A hub works in <i>turns</i>. In each, {@code Hub} gives every part one step, and may split a step among the
 * threads of its {@code WorkerPool}. {@code HubThread} checks that only the hub's own thread changes the totals or a
 * window's state. A package uses only those below it in this table.
 *
 * <table>
 *   <tr><th>package <th>does <th>start reading at
 *   <tr><td>{@code hub.alerts} <td>makes alerts from answers <td>{@code Alerting}
 *   <tr><td>{@code hub.catalog} <td>adds and deletes queries and lookups <td>{@code CatalogWriter}
 *   <tr><td>{@code hub.fleet} <td>changes the fleet <td>{@code FleetManager}
 *   <tr><td>{@code hub.answers} <td>schedules the work on answers <td>{@code AnswerComponents}
 *   <tr><td>{@code hub.migration} <td>takes over earlier releases' data <td>
 *   <tr><td>{@code hub.answers.reading} <td>serves readers and streams <td>{@code AnswerReader}
 *   <tr><td>{@code hub.answers.evaluating} <td>makes answers from totals, and steers the sites <td>{@code Evaluator}
 *   <tr><td>{@code hub.answers.copying} <td>copies finals and totals from the other hub <td>{@code
 *       PeerCopyCoordinator}
 *   <tr><td>{@code hub.answers.finals} <td>claims, merges and stores finals <td>{@code FinalPublisher}
 *   <tr><td>{@code hub.answers.windows} <td>has the live queries and their windows <td>{@code WindowState}
 *   <tr><td>{@code hub.answers.policy} <td>says whether an answer is final, shown or held <td>{@code ShowPolicy}
 *   <tr><td>{@code hub.answers.stored} <td>keeps finals on disk, and archives them <td>{@code FinalAnswerStore}
 *   <tr><td>{@code hub.answers.revisions} <td>compares revisions <td>{@code AnswerVersion}
 *   <tr><td>{@code hub.claims} <td>has the sites record claims <td>{@code ClaimSender}
 *   <tr><td>{@code hub.tails} <td>fetches and stores flooded windows <td>{@code TailFetcher}
 *   <tr><td>{@code hub.links} <td>keeps the connections and takes in frames <td>{@code LinkComponents}
 *   <tr><td>{@code hub.asks} <td>decides what to ask of the sites <td>{@code OpenWindowSteering}, {@code
 *       RefinementRound}
 *   <tr><td>{@code hub.evidence} <td>computes bounds from the sites' totals <td>{@code BoundsMerger}
 *   <tr><td>{@code hub.ledger} <td>keeps every site's totals of the windows that are not final <td>{@code WindowStore}
 *   <tr><td>{@code hub.history} <td>knows how far each site's log has been counted <td>{@code CountedLogPrefix}
 *   <tr><td>{@code hub.model} <td>has the types that all share, and the keys on the disk <td>{@code StoreTable}
 * </table>
 */
package skycube.hub;
