/** {@code skycube demo}: a small real cluster on this machine, to watch and to break. */
package skycube.lab.demo;
