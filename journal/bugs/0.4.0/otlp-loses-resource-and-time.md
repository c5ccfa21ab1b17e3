# OTLP's records lost their resource's domain, or their own time

Area: the shipper and formats.

**Found** by an independent test of the clients (`otlp-line-loses-resource`).

**A line with a `format` or `map` got the domain `-`.** The resource was spliced into the line's text, which works only for JSON, and only under a column's own name. Now it follows the line after a zero byte, and
`FormatWithDefaults` gives it to the mapping as each column's last source. Splicing in all the mapping's fields was the first idea. It would have let a resource outrank a line's second choice, and does nothing for nginx's lines.

**A record with `timestamp` got the time at which the collector read it.** The observed time was written as `ts`, which outranks every other member. It is now the last choice.

**Cost.** A resource is mapped once for each run of its lines.

**Tests.** `LineSyntaxTest.aMappedLineTakesWhatItLacksFromItsOwnResource` and `anAgentsMemberForTheTimeOutranksOnlyTheTimeOfReading`.
