/**
 * Turns batches into the exact totals of many views at once, and those totals into bytes and back.
 *
 * <p>A view is first bound to its site ({@link skycube.cube.aggregate.ViewLocationSpecializer}). An {@link
 * skycube.cube.aggregate.Aggregator} then adds batches, column by column, to one {@link skycube.cube.aggregate.SliceAccumulator}
 * for each view and slice. A finished tally is coded as a {@link skycube.cube.aggregate.EncodedTotals}. Chunks of disjoint
 * records merge exactly, in any order. A {@link skycube.cube.Formula} is worked out once for each batch, and a {@link
 * skycube.cube.FormulaEncoding} turns it into ordinary integer columns. Nothing here knows of threads, clocks or files.
 */
package skycube.cube.aggregate;
