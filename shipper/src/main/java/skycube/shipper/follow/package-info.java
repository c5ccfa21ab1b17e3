/** Reads the lines that were not read before, from all files of all logs, in the order of their times. */
package skycube.shipper.follow;
