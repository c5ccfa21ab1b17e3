# Requests behind an agent's prefix were taken for messages

Area: the shipper and formats.

**Found** by an independent test of [the fix for servers' messages](server-messages-hold-finals.md). None of 100 requests was saved or kept, with exit code 0.

**Cause.** The new `skip` patterns took any three capitals, or any word between tabs, for a level. rsyslog's host `FRA-edge1` and Fluentd's tag `envoy` fit that.

**Fix.** They name the real levels, and match no line that has a request's fields. Trying the layout before `skip` would have been more general, but an operator's own `skip` may be meant for requests.

**Test.** `FormatResolverTest.aRequestBehindAnAgentsPrefixIsNoMessage`.
