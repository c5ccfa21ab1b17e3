/**
 * A hub's copy of the catalog of queries: who has which name, what fits, and when a change is on a second machine and may be
 * acknowledged.
 *
 * <h2>How the catalog changes</h2>
 *
 * <p>A hub changes a query or a lookup in three steps, and requests that come together share each step.
 *
 * <ol>
 *   <li>It asks a quorum of the sites for their catalogs, and so has every change that was acknowledged before. A new
 *       query without a lookup skips this while the hubs are in touch.
 *   <li>It makes the change, and a quorum stores it.
 *   <li>Those sites grant an empty claim, which shows that no vote on the fleet has begun there. The client then gets
 *       its reply.
 * </ol>
 *
 * <p>Only while no site of the fleet votes is a second machine enough in place of a quorum.
 *
 * <p>A site's vote on the fleet counts only once it and the hub have exchanged catalogs. So a write-off loses no
 * acknowledged change, unless only one site of two had it, and both hubs lose their disks. <b>Whoever is removed
 * brings nothing back.</b> A hub takes no query or deletion from a site that is written off, as long as any site
 * votes. A hub that is added again drops those that no quorum has.
 *
 * <h2>Replacements</h2>
 *
 * <p>A query is its first definition and all that name that one as their query. The first alone has the name, and its tombstone deletes
 * all. {@link skycube.hub.model.QueryHistory} says which window has which, and {@link skycube.hub.catalog.ReplacementManager} why
 * both hubs agree. An earlier definition stays an ordinary query with an end, so its windows are made, copied and expired as any others.
 *
 * <h2>Deleted names</h2>
 *
 * <p>A deleted query never comes back. After 1,000 later deletions, only a digest of its name is kept. A repeat with
 * {@code id} is then 404, and a query from a hub that was away all that time keeps the plain name. Once 200,000
 * different names have been deleted, every {@code DELETE} takes {@code id}. No digest is kept of a deletion that was
 * that old before release 0.3 was confirmed.
 *
 * <h2>Older signatures</h2>
 *
 * <p>After new secrets, a revocation or an upgrade, each hub signs its catalog anew, and sites replace their copies as
 * they connect. A site that was away still has older signatures. A hub accepts those only until it has had that site's
 * whole catalog once. It checks them with the former authorities' public keys, which {@code init} copies from {@code
 * topology.yaml.cluster-id}.
 */
package skycube.hub.catalog;
