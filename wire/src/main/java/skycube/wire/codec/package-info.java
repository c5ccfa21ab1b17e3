/**
 * The {@link skycube.wire.codec.LearningCodec}: lossless for any report, the same on every machine, and bounded in
 * memory.
 *
 * <p>From the outside in: a {@code ChainCoder} codes reports, with {@code OutlineCoder} for their headers and a {@code TableCodingModel}
 * for each run of like tables. A lane keeps a {@code KnownKeys} of keys made of shared {@code NameDictionary}, and models that say
 * what to expect of each. {@code ForecastCoder} and {@code HashedBitModel} turn expectations into probabilities, and a {@code RangeCoder}
 * turns those into bytes.
 *
 * <p>Both ends must compute the same probabilities to the bit. The models therefore use only integers, the float
 * operations that Java specifies exactly (+, -, *, /, square root and conversions), and {@link StrictMath}.
 *
 * <h2>The format, version 5</h2>
 *
 * <p>A frame is a body and a CRC-32C over the previous frame's CRC and that body. The first frame's CRC begins from a
 * magic number with the version, so a frame of another version counts as damaged.
 *
 * <p>Once the fleet has confirmed format 10, a frame with a table of over 4,096 known keys begins with a <i>symbol
 * stream</i>, and its CRC is marked. That stream has the small counts of such tables, coded by rANS ({@code
 * SmallCountCoder}, {@code SymbolStreamDecoder}). A hub then decodes a listing of counts in 0.5 to 0.6 of the time,
 * for 0.3% more bytes (journal/decisions/symbol-streams.md).
 *
 * <p>Such a frame has two more models. A large table leaves out its counts if they are a sum or difference of up to
 * twelve tables before it, of any views and frames ({@code RecentCounts}). And a sum of squares is coded against its
 * count and sum, from 257 cells on ({@code MeasureColumns}). See journal/decisions/same-keys.md.
 *
 * <p>The body holds raw bits, and then range-coded choices, each with a probability that both ends compute from the
 * same model. So any change to a model needs a new version, and a test pins the bytes. Each model is written once and
 * run by both ends (see {@code RangeCoder}).
 *
 * <pre>
 * body     { 1, report }, 0, a 32-bit digest of the values, padding
 * report   view, series, position, outline, { block }, { the rest of a status }
 * outline  one that another view has had at this position; or slowed, each block's regime and windows, each status's window and marks
 * block    a table of groups, a table for each histogram
 * rest     [ caps, totals, pressed, [ a table of coarse groups, caps ], { relative cap }, [ a filter of keys ] ], { split }
 * table    [ new names, new keys ], form, exposure, [ recent tables ], [ which known keys are listed ], [ a column of counts ], a column for each further measure
 * </pre>
 *
 * <table>
 *   <tr><th>field <th>coded against <th>class
 *   <tr><td>view <td>the view that followed the previous one last time; its id and shape cross once <td>{@code
 *       ViewCoder}
 *   <tr><td>outline <td>those of the views with the same series <td>{@code OutlineCoder}
 *   <tr><td>caps, totals <td>the same window's previous status <td>{@code StatusCoder}
 *   <tr><td>split <td>its grid, and the mean count of the pieces so far <td>{@code SplitCoder}
 *   <tr><td>new name <td>the name before it in sorted order, then a mix of four contexts of letters; where mixing
 *       saves little, one context <td>{@code NewNameCoder}, {@code NameByteModel}, {@code LetterTables}
 *   <tr><td>new key <td>the key before it, as gaps between the numbers of names that all views share <td>{@code
 *       NewKeyCoder}
 *   <tr><td>exposure <td>that of the other views' tables over the same records <td>{@code TrafficVolume}, {@code
 *       SharedTrafficVolume}
 *   <tr><td>listed keys <td>whether the key was listed lately, and what it must have gathered since <td>{@code
 *       KeyPresenceCoder}
 *   <tr><td>count <td>the key's rate, times the exposure since the key was last accounted for <td>{@code CountModel}
 *   <tr><td>filtered count <td>the count, times the key's past share; one flag for a column that has always been zero
 *       <td>{@code FilteredCountModel}
 *   <tr><td>sum, least, greatest <td>the count, times the key's past mean, with the key's own deviation <td>{@code
 *       SumModel}
 *   <tr><td>any larger value <td>first, whether it repeats that key's value in another view or window at this
 *       position; for a sum, also that of as many records earlier <td>{@code ValueCoder}
 * </table>
 *
 * <p>A <i>lane</i> is a run of tables that resemble one another, such as one view's whole reports. The encoder names
 * each block's <i>regime</i>, which picks its lane. The <i>exposure</i> is how much traffic a table stands for. The
 * classes in the table document the other fields.
 *
 * <p>A value is coded as one symbol and some raw bits ({@code ForecastCoder}). Its expected mean and variance choose a
 * table of the symbols' odds, and those odds are learned for each chain. All views share the tables, which makes
 * thousands of tiny views cheap.
 *
 * <h2>A flood's pages</h2>
 *
 * <p>A flooded window does not cross in frames, but in sorted pages that each stand alone. {@code PageFormat}
 * describes their bytes, and the journal (journal/decisions/tail-pages.md) has their sizes.
 *
 * <h2>Limits</h2>
 *
 * <table>
 *   <tr><th>what <th>bound <th>at the bound
 *   <tr><td>keys and names <td>36 MiB, counted alike at both ends <td>the least valuable quarter is forgotten
 *   <tr><td>learned odds <td>two tables of 2 MiB, one more and 1 MiB of letters for names; they grow on demand
 *       <td>young contexts are replaced
 *   <tr><td>counts kept for other views <td>twelve tables and 4.5 MiB, at 12 bytes a cell of one key <td>the oldest
 *       are dropped, and their siblings send their own counts
 *   <tr><td>views <td>about 12,000 <td>all are forgotten, and introduced again
 *   <tr><td>a decoder's work and allocation <td>2^22 units of about a byte, and 256 more for each byte of the frame,
 *       up to 2^30 <td>refused; an encoder pads a frame with zeros to pay for its work
 *   <tr><td>one frame at a hub <td>30 s of CPU, and work of a quarter of the heap, from 256 MB to 1 GB <td>refused,
 *       and the site begins a new chain
 * </table>
 *
 * <h2>Comparing codecs</h2>
 *
 * <p>{@code skycube codecs} compares it (as {@code learning} without symbol streams, and as {@code streams}) with two
 * simpler codecs, on made-up traffic, on your own records ({@code --replay FILE}), or on all frames of a run ({@code
 * trial --record FILE}, then {@code --frames FILE}). The journal has figures on bytes (journal/decisions/codec.md) and
 * speed (journal/decisions/codec-speed.md).
 */
package skycube.wire.codec;
