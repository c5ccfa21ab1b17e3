/**
 * Makes the data folders of a cluster that has run for days, for {@code skycube bench --age}. The product's own state
 * machines and stores run through that past in this process, and are told a virtual time. No node has a clock to set.
 *
 * <p>It also has the commands that time a hub with a long past or a large catalog: {@code history} and {@code query-folder}.
 */
package skycube.lab.history;
