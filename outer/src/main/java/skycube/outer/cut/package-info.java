/**
 * Cuts a SELECT in DuckDB's SQL into <em>parts</em>, which are queries in the sites' dialect, and <em>outer SQL</em> over
 * their rows. {@link skycube.outer.cut.QueryCutter} is the way in, and goes by these steps:
 *
 * <ol>
 *   <li>{@code Normalizer} refuses what has no one answer or reaches outside, and spells out WITH and macros.
 *   <li>{@code RecordQueryFinder} finds each {@code Selection} over the records, with all names resolved.
 *   <li>{@code RecordPredicateTranslator} and {@code AggregateFormulas} spell conditions and aggregates in the dialect.
 *   <li>{@code AggregationCutter} and {@code RecordListingCutter} write each selection's part, and the SQL that replaces it. As much
 *       as can be is folded into the part. What a site cannot finish becomes further keys.
 * </ol>
 */
package skycube.outer.cut;
