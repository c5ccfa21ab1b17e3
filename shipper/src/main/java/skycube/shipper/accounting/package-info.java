/**
 * Accounts for every line that leaves a log: {@link skycube.shipper.accounting.RejectedLinePolicy} says when the shipper is
 * done with it.
 */
package skycube.shipper.accounting;
