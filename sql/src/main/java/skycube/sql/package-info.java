/**
 * The SQL dialect: text becomes a {@link skycube.sql.Plan}, and a plan turns bounded totals
 * ({@link skycube.sql.BoundedGroups}) into rows whose bounds always hold ({@link skycube.sql.Result}). It knows nothing of
 * sites, hubs or links.
 */
package skycube.sql;
