# A large answer was shown as exact and complete, but not final

Area: the hub.

**How it showed.** In `lab/check/run flooded --seed 41`, four answers of a listing by long paths were exact and had every site
complete, yet said `final: false`. The promises say that such an answer is final.

**Cause.** An answer with over 8 MB of keys is stored in steps, and is final only once it is on disk. Meanwhile it was shown as
an ordinary revision.

**Fix.** It is not shown until it is final. Readers have the revision before it meanwhile, or wait if there is none.

**Cost.** Such a window's last batches show later, by as long as the storing takes. Not measured.

**Test.** `EvaluatorTest.anExactAnswerWhoseLongKeysAreStoredStepByStepIsNotShownBeforeItIsFinal`.

In the same run a hub twice refused a sound frame for taking over 3 s of CPU to decode, and one window was not final in time.
That limit is now 30 s. The next run, on cores that it shared with other tests, showed neither fault, but missed the 15 s by 8 s
and had wide bounds meanwhile.
