/**
 * Measures how a site reads lines and stores batches, beside the designs that lost. {@code journal/} has the figures.
 */
package skycube.lab.intake;
