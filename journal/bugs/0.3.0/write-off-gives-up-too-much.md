# A write-off made windows 410 that could have had no final

Area: clients and tests.

**Found** by the simulator's seeds 4001531, 4001636 and 5000564. The first two were [a known issue](../../runs/causes-of-failing-seeds.md#what-remains), on the ground that an earlier date for a lost disk could allow a second final.

| seed | cause | fix | why it is safe |
| --- | --- | --- | --- |
| 4001531 | A hub dated its reboot for good once the other hub's clock agreed. Both were wrong | The sites' time corrects it once | A hub that hears the sites first has always gone by them |
| 4001636 | An emptied hub was restarted, learnt of a change that it had forgotten, and took that for a second loss of its disk | The first date stands while the hub is still in doubt | A hub in doubt sends no claim, so none can have been lost since |
| 5000564 | A site had stopped 4 s before a claim, and still seemed in reach. Six sites were behind, a claim names five, and names broke the tie | A claim prefers the sites whose seals are behind | Any choice of sites is safe |

A wrong guess at the third: a test that emptied the hubs before the write-off passed. The claim's other sites were behind too, and so it covered no window. It does once later claims have moved those on.

The limit of five stays, and [the manual](../../../docs/fleet.md#finals-that-only-one-hub-has) has it.

Seed 4001531 later failed again. The one site in reach had a wrong clock too, and its lagging seal fitted the hub's fast clock. Moving a date in the future back to the present mended that, and was undone:
two slow clocks could then move a right date back, and a final could be made twice.
The sites' first seals after the reboot would bound the date without any clock. That was considered and not built: a site that has gone back to a memory snapshot reports a lower seal, so it too trades a 410 for a second final.

**Tests.** `WindowsSparedByAWriteOffTest`. Three of its tests failed without these fixes. `alsoIfTheSitesClocksWereTooWrongAtThatRebootToCorrectTheHubs` is expected to fail.
