/**
 * Wide-area links on one machine, without root: TCP proxies that limit the rate, add delay, cut and reset connections,
 * and count bytes. They shape a stream, not packets, so there is no loss and the kernel's congestion control is idle.
 */
package skycube.lab.shaper;
