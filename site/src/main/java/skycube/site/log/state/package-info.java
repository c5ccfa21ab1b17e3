/**
 * What the log means, whatever carries it: the state that all nodes compute alike from the same commands, and the
 * leader's rules for when to seal. Nothing here knows of Raft, disks, threads or clocks, so a simulator can run it.
 */
package skycube.site.log.state;
