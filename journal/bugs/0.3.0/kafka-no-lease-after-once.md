# A member had no lease after a run with `--once`

Area: Kafka.

**Found** by an independent test of the Kafka source. Records behind an open transaction were booked late, and no lease was listed.

**Cause.** A site takes an ended lease again only for a higher number or a later time. The number is the offset, which had not moved, and a member that is behind can claim no time.

**Fix.** A member asks with which number the lease ended, and uses the next. It leaves that number at the site, since a successor's renewals would otherwise be ignored.
Claiming the present time would have been simpler, but false while another partition holds the seal. A site of 0.2.0 does not tell the number.

**Test.** `KafkaSourceTest.neitherTheLeaseNorOnceGetsPastRecordsBehindAnOpenTransaction`.
