# Three holes in new fixes: a second drain, a renewal, and a cast at the port

Area: ingest and the site's log.

**Found** by independent tests of those fixes, on real processes. None was released.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Under a raised `lateness`, windows between two drains were final with 0 of 400 records, unmarked | While the first drain still closed, the log took the second for a lengthening | The log still joins the two, and marks all that it then seals (`WITH_GAP`) | `DrainTest.theTimeBetweenTwoDrainsIsNotSealedEmptyWithoutAMark` |
| After `cert renew`, an added site without a `since` confirmed records that no final counted | The renewal called every certified site a founding one | It keeps what the site's credentials say | `ProvisioningTest.anAddedSiteStaysOneWhenItsCertificatesAreRenewed` |
| `(string_to_array(path, '/'))[3]::int` failed at the port | The count of failing records put the port's own `error()` within `try` | Such an expression is counted in pieces | `FailingRecordsTest.anErrorThatIsNeverRaisedFailsNothing` |

**Not mended.** Behind a balancer, a drain still cuts earlier finals short. `/health` could stay 200 while the site awaits those records, but a drained site is promised to be 503.
Marking every such final would mark whole ones too, which `DrainTest` forbids. One of the two has to give way.
