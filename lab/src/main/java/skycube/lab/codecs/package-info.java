/** Gives the same frames to the link's codec and to the designs that lost to it, and compares bytes and time. */
package skycube.lab.codecs;
