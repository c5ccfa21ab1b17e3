/**
 * Makes and serves the answers of the catalog's queries. {@code AnswerComponents} is the way in, and puts together the
 * packages below this one. {@code AnswerScheduler} decides when each window is worked on.
 *
 * <h2>When an answer is made</h2>
 *
 * <p>Each turn has one immutable {@code HubKnowledge}: the fleet, the time, each site's standing, and when the hub
 * itself was away. From that, {@code ShowPolicy} decides whether a window's answer is final, shown or held. A {@code
 * Hold} names its reason and what ends it. <b>To make a window wait, add a reason there.</b>
 *
 * <p>{@code AnswerScheduler} visits a plan after an event, at a deadline, or in turn with the plans whose holds only
 * new knowledge can end.
 *
 * <p>A window is evaluated when all the sites that it expects have reported, or a second after the first of them. An
 * open window that nobody reads is evaluated only if the sites are steered by it. {@code FreshnessBudget} has all the
 * timers that must fit into the promised 15 s.
 *
 * <h2>While nobody reads</h2>
 *
 * <p>Each hub knows which plans it has readers for ({@code WatchedPlans}). It tells the other hub, and tells every
 * site what either watches ({@code WatchedViewsExchange}). For all other views a site lowers its demands ({@code
 * WatchedViews}), and marks its reports as slowed. A first reader therefore waits until no site's report is slowed any
 * more, or for 2 s ({@code PlanWatch}; why (journal/decisions/unwatched-queries.md)).
 *
 * <h2>While a site is away</h2>
 *
 * <p>A window that has ended, and waits only for sites that are absent or cannot seal it, is <i>parked</i> ({@code
 * BacklogScheduler}). All that is left of it is each site's totals on the disk, and its place in a range of windows
 * that wait for the same sites ({@code ParkedRanges}). Even its entry in the ledger's index leaves the heap ({@code
 * ShelvedWindows}). The ranges are stored with the query's progress, so a start opens none of them.
 *
 * <p>A parked window counts as not yet opened, and is opened by the same code as after a start:
 *
 * <ul>
 *   <li>when it is read, or a new follower is owed it;
 *   <li>when any one site that it waits for can supply it. It takes what that site has, and is parked again for the
 *       rest. A top list or a percentile may then wait for another site, so it becomes final even if its sites are
 *       never all in reach together;
 *   <li>when the fleet changes, or when it is followed and has new totals.
 * </ul>
 *
 * <p>The plans take turns at 4,096 places for woken windows, and each plan begins with its newest. Live windows have
 * their own queue for evaluation. A plan's oldest waiting window is never parked, so that expiry and the other hub's
 * finals still reach the rest ({@code WindowBacklog}). journal/decisions/parking.md has the costs.
 *
 * <h2>Bundles</h2>
 *
 * <p>A report costs a hub the same however few groups it has, and most views differ only in a customer's name. A
 * <i>bundle</i> is one view for up to 256 such constants: {@code WHERE domain = 'a'} is a row of {@code WHERE domain
 * IN (…) GROUP BY domain}. A member has no other key and no percentile ({@code BundleMember}), so no flood can enlarge
 * a bundle, and sites always send all of it.
 *
 * <p>Only the source of a member's totals changes ({@code BundleSlice}). Its windows, revisions and finals stay its
 * own. A bundle's caps would tell of other customers, so while a new leader loads a window, a member's upper bounds
 * are null.
 *
 * <p>Each hub says in the catalog which bundles it uses, and only for windows that have not begun ({@code
 * BundleManager}). So no window changes its view, and the hubs need not agree: sites report what either uses ({@code
 * BundledDemands}). The first hub chooses the members ({@code BundlePlanner}), and the other copies it. A hub goes by
 * its own disk, and mends the catalog if that was lost or is old. journal/decisions/bundles.md has the gains.
 *
 * <h2>After a start or a pause</h2>
 *
 * <p>{@code Readiness} keeps a hub at 503 until it has the other nodes' catalogs and a fresh frame from each site, or
 * has waited long enough. {@code MissedChangeCheck} decides when the hub can be sure of the fleet; until then it makes
 * no final. {@code ShowPolicy} holds each open answer until the sites have reported its window again. Whenever the
 * hubs meet, {@code FinalsRecovery} copies the finals that only the other has. Only the windows of the last 15 s are opened at once.
 * The older ones take turns in the {@code BacklogScheduler}.
 */
package skycube.hub.answers;
