/** A small client for Java programs that have their records as values, and so need no log file. */
package skycube.app.producer;
