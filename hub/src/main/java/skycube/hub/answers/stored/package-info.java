/**
 * Keeps the final answers on disk until they expire.
 *
 * <h2>History</h2>
 *
 * <p>A final is first stored by itself. Its heading names its list of sites by a digest, so each list is stored once
 * ({@code SiteLists}). Two minutes after each hour, {@code FinalsArchiver} moves a plan's finals of that hour into an
 * {@code Archive}: blocks of columns, sorted by key, in the same store. That is one write, so a crash leaves either
 * form, and {@code FinalAnswerStore} gives the same bytes from both. An emptied hub copies whole archives ({@code
 * ArchiveCopier}).
 *
 * <p>The finals of a query over answers lie under its own fingerprint ({@code ReaderFinalStore}). {@code
 * ReaderProgressStore} knows how far they are made, and so which of the sources' finals must stay.
 *
 * <p>For {@code answers.NAME}, {@code AnswersScan} picks the blocks whose ranges of keys the WHERE allows, without the
 * hub's thread. DuckDB's child opens no file: it asks its parent for blocks while it scans ({@code BlockTable}), and
 * gets only those of its session. journal/decisions/history-store.md compares this with Parquet files.
 */
package skycube.hub.answers.stored;
