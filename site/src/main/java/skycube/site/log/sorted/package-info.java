/**
 * The form in which records rest: a group of batches, sorted by slice and by the first dimensions, and cut into blocks of columns. It
 * loses nothing, so the batches can be had again with their records in order. This package knows bytes, but no files.
 *
 * <p>One follower sorts the file, with up to a twelfth of its heap, and compares every record of the result with the
 * original. The other nodes check and copy it. A crash leaves either the old file or the new one. A file with a batch
 * that is too large for that memory stays plain, and is tried again after a restart.
 * journal/decisions/sorted-segments.md has the figures.
 */
package skycube.site.log.sorted;
