# An older topology file deleted records and finals

Area: expiry and clocks.

**How it showed.** Retention was raised from 20 s to 24 hours, and finals to 30 days. One site node and one hub were then started
with the earlier file. The whole site deleted its records, and a final was 410 at the other hub. The independent check of the
operators' procedures found it. An earlier `until` or a later `since` would likewise have left records uncounted.

**Cause.** A replaced value counted as an edit if the node had last started with the value in force. An old file that is put
back by mistake looks exactly like that.

**Fix.** `SettingHistory` never takes a replaced value for an edit if it would keep or count less: a shorter retention, an
earlier `until`, a later `since`. The node says that its file is outdated.

**Cost.** To go back on purpose, an operator must give a value that the cluster has not had, such as `1439m`. The log, the
status and the documents say so. The history still holds only the last 64 values.

**Tests.** `SettingsRequestTest.anOlderFileNeverShortensARetentionButANewValueDoes`, and the two tests of `TopologyRequestTest`
that begin with `anOlderFileNeverShortens`. One test in each class stated the old rule, and now goes back to a value that
deletes nothing. So did one of `FleetChangesTest`, which now moves an `until` back with a new value.
