# A slip in `only_if` passed over every line for good

Area: the shipper and formats.

**Found** by an independent test of the clients (`only-if-slip-spends-lines`). With `only_if = ClientRequestSource "eyeball"` the shipper exited with 0, and after the mend no line counted.

**Cause.** Any word was a value, and a line that fails the condition was neither kept nor counted.

**Fix.** Quotes, commas and operators are refused, in the shipper, the Kafka member and `map`. A misspelt value cannot be told from a shield's log, so until a format has let one line count, the shipper keeps
the lines that the user's own `only_if` or `skip` passes over, and sends them when the format changes. Lines of `only_if` also hold the lease. Those of `skip` do not, since an idle server writes messages too.

| option | why not |
| --- | --- |
| keep them for stock formats too | Those have no slips, and a shield's shipper would hold the finals |
| judge each log by itself | One log of a shipper may be a shield's. The slip is in the format, which all its logs share |
| judge each process | A short run with `--once` may meet only inner requests |

**Cost.** One flag at the end of the checkpoint, which 0.4.0 passes over. A shipper with a condition of its own that no line ever meets fails until one does.

**What remains.** The Kafka member still passes over every record for a misspelt value. They stay in the topic.

**Tests.** `InnerRequestsTest.theLinesThatASlipPassesOverCountOnceItIsMended`, and `CdnFormatsTest.aConditionInTheSyntaxOfAnotherLanguageIsRefused`.
