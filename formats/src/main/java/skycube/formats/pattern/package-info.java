/**
 * Matches the regular expressions of log formats several times faster than {@link java.util.regex.Pattern}, which still defines their
 * meaning. Whatever this package cannot match exactly as that class would, it declines.
 */
package skycube.formats.pattern;
