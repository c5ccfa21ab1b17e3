/**
 * The form in which records rest: a group of batches, sorted by slice and by the first dimensions, and cut into blocks of columns. It
 * loses nothing, so the batches can be had again with their records in order. This package knows bytes, but no files.
 */
package skycube.site.log.sorted;
