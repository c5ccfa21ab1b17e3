# `query watch` and `export` stopped at a window that was gone

Area: clients and tests.

**How it showed.** A watch had shown a window open, which then became 410. At its next change of hub it exited, although the other hub was sound. An export
stopped at the first such window, and did not say which. The independent check of the clients found both.

**Cause.** Both took any refusal for the end. A stream does not say that a window is given up, so the watch asked for it again.

**Fix.** The watch remarks on the 410 and goes on. The export goes on too, then names the first and the last such window, and still exits with 1.

**Cost.** The watch asks for such a window at each change of hub, since the other hub may have it.

**Tests.** `QueryWatchTest.itGoesOnThoughAWindowThatItShowedOpenIsGone` and `ExportCommandTest.aWindowThatIsGoneIsNamedAndTheLaterOnesAreExported`.
