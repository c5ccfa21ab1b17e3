/**
 * The {@link skycube.wire.codec.LearningCodec}: lossless for any report, the same on every machine, and bounded in
 * memory. {@code docs/codec.md} walks through the format.
 *
 * <p>From the outside in: a {@code ChainEnd} codes reports, with {@code Outlines} for their headers and a {@code Lane}
 * for each run of like tables. A lane keeps a {@code Roster} of keys made of shared {@code Names}, and models that say
 * what to expect of each. {@code Forecast} and {@code Odds} turn expectations into probabilities, and a {@code Coder}
 * turns those into bytes.
 *
 * <p>Both ends must compute the same probabilities to the bit. The models therefore use only integers, the float
 * operations that Java specifies exactly (+, -, *, /, square root and conversions), and {@link StrictMath}.
 */
package skycube.wire.codec;
