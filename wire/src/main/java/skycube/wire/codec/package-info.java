/**
 * The {@link skycube.wire.codec.LearningCodec}: lossless for any report, the same on every machine, and bounded in
 * memory. {@code docs/codec.md} walks through the format.
 *
 * <p>From the outside in: a {@code ChainCoder} codes reports, with {@code OutlineCoder} for their headers and a {@code TableCodingModel}
 * for each run of like tables. A lane keeps a {@code KnownKeys} of keys made of shared {@code NameDictionary}, and models that say
 * what to expect of each. {@code ForecastCoder} and {@code HashedBitModel} turn expectations into probabilities, and a {@code RangeCoder}
 * turns those into bytes.
 *
 * <p>Both ends must compute the same probabilities to the bit. The models therefore use only integers, the float
 * operations that Java specifies exactly (+, -, *, /, square root and conversions), and {@link StrictMath}.
 */
package skycube.wire.codec;
