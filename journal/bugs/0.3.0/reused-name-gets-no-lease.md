# A reused name got no lease

Area: the shipper and formats.

Found by an independent test of intake.

**How it showed.** Nine days after a lease was given back, a producer of that name began again at number 1. Its batches were saved, it had
no lease, and its backlog was late.

**Cause.** The site forgets a name's batches after eight days, but not the number with which its lease ended. So every renewal looked like
a delayed one.

**Fix.** An ending has its time. A renewal that has sent a day beyond that is new, whatever its number. The rule holds from folder format 9
on, since nodes of two releases must seal alike. The time fits in a field that a lease which was given back did not use.

| option | why not |
| --- | --- |
| Forget an ending with its name | The Kafka consumer asks for that number after its group was deleted |
| Let the first saved batch of an unknown name pass | Written first. But a producer's very first batch may itself be delayed beyond its give-back, and would take the lease again |

**Test.** `ResentBatchTest.aNameThatTheSiteHasForgottenTakesALeaseWithItsFirstNumber`.
