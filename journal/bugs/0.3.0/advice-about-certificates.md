# Two messages about certificates gave bad advice

Area: clients and tests.

**Found** by an independent test of replacing the authority.

| how it showed | cause | fix |
| --- | --- | --- |
| A site node that was locked out by its certificate suggested `accept-data-loss`, though both peers ran | A failed handshake counted as silence | A refused certificate, at either end, shows that the peer runs. The node says which files to renew, and suggests no loss |
| A repeated `authority retire` said to run `authority add` first | A finished replacement looks like none | It names the time of the one authority, and what is left to do if that is the new one |

Letting the repeat succeed lost: an operator who had skipped the first two steps would think that a stolen key was out.

**Tests.** `RecoveryMessagesTest`, and `CertificateChangesTest.aRepeatedRetirementSaysThatTheReplacementIsOver`.
