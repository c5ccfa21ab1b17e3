/**
 * What the shipper keeps in {@code --state}: the checkpoint, and the lines that have left their logs and are not saved
 * yet.
 */
package skycube.shipper.state;
