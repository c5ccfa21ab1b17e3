# A pane of 5 s hid the roll-up of its minute

Area: expiry and clocks.

**How it showed.** A standing query counted records. A minute had some in its first 5 s, and none in a later 5 s. Once the
records had expired, `count(*)` for that minute was 410, while the same with `sum(bytes)` added was answered. The independent
check of the site's cube found it. It took a `retention.records` under two hours.

**Cause.** `Cover` took the first slice's pane, as the cheapest source. An empty slice has no pane, and the roll-up's minute no
longer fitted what was left. Retained totals had met the same trouble earlier, and had been given first place for it.

**Fix.** For expired time `Cover` takes the longest piece that any source has, and the cheapest source only among equals.
Slices, minutes and hours nest, so that finds a cover whenever there is one, in whatever order the sources stand.

**Cost.** An expired minute that only 5 s panes and the roll-up have is now derived from the roll-up, which is larger. Not measured.

**Test.** `ExpiredTimeTest.thePaneOfAMinutesFirstSliceDoesNotHideTheRollUpOfThatMinute`.

**Tried first.** Asking the roll-up before the panes. It mends this case, but would pass over an hour's small pane too.
