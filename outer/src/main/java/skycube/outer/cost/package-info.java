/**
 * Estimates what a standing query would cost on the links. {@code LinkCostEstimator} asks the sites a few small questions, from which it
 * makes a {@code KeySample}, and {@code LinkCostModel} turns that into bytes. No answer depends on this package.
 */
package skycube.outer.cost;
