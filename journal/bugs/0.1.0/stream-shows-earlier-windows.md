# A resumed stream showed an open revision after the final

Area: clients and tests.

**How it showed.** A reader had a window's final from east, which then lost its disk. It resumed with `from` beyond that window, as the documents say, and
was sent open revisions of it, one wider than the other. The independent check of the promises found it.

**Cause.** `from` only said where the first answers begin. Later revisions of all windows were sent.

**Fix.** A stream with `from` sends no earlier window.

**Cost.** None.

**Test.** `OldWindowStreamsTest.noWindowBeforeItsBeginningIsShown`.
