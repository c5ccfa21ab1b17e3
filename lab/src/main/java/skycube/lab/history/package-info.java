/**
 * Makes the data folders of a cluster that has run for days, for {@code skycube bench --age}. The product's own state
 * machines and stores run through that past in this process, and are told a virtual time. No node has a clock to set.
 */
package skycube.lab.history;
