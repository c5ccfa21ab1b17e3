/** Turns the lines of a log into the records that a site takes. Nothing here knows of files or of sites. */
package skycube.formats;
