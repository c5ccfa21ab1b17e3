/**
 * The column form of answers' rows. A hub stores old finals in it, and hands those same bytes to the process that runs SQL. Nothing here
 * knows of threads, clocks or files.
 */
package skycube.cube.columns;
