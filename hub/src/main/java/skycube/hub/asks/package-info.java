/**
 * Asks the sites for what decides an answer, and for nothing else. {@code DecidingGroups} finds what that is. In an open window
 * {@code OpenWindowSteering} turns it into standing orders; in a sealed one {@code RefinementRound} asks round by round until the
 * answer is exact. This is TPUT (Cao and Wang, 2004), made continuous and applied to any HAVING and ORDER BY.
 *
 * <p>The percentiles of a few groups become exact by splitting the bucket that holds each rank. Those of many groups are found by a {@code
 * RankSearch}, whose rounds {@link skycube.wire.RankOrder} describes.
 */
package skycube.hub.asks;
