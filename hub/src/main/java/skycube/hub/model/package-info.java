/**
 * The types that every part of a hub shares: what a hub is built from, what it is asked and what it replies. This package
 * depends on no other package of the hub.
 *
 * <h2>What a flood can grow in the heap</h2>
 *
 * <table>
 *   <tr><th>what <th>share <th>beyond it
 *   <tr><td>totals of open windows <td>1/2, and 1/4 of the free disk <td>sites withhold small groups; its final is
 *       merged on disk
 *   <tr><td>pages of flooded windows on their way <td>1/32, up to 24 MB <td>sites wait. So does one whose pages take
 *       more of the disk than is free
 *   <tr><td>answers being worked out <td>1/6 <td>others wait. Sites withhold groups from a window that needs half of
 *       this share. One that needs more than all of it is 503 until it is final
 *   <tr><td>answers kept for readers <td>1/4 <td>the largest are worked out again when they are read
 * </table>
 */
package skycube.hub.model;
