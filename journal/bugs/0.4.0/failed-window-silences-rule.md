# One failed window of its source silenced a rule for an hour

Area: alerts.

**Found by** an independent test of queries over answers, in `failed-source-window-silences-rule`.

**How it showed.** A source failed on `log10(0)` for one window. Each window of a rule that looked back over it was 422, and its state stayed `running`.

**Cause.** The source's failure passed through `DerivedAnswers` unnoted, and the follower dropped the window.

**Fix.** The failed window is left out and marked, like an expired one. The reader's window fails only if the source has no answer in its own time, or if it is a rule with an upper limit, which would take the gap for low traffic.
The reader is then suspended with the source's reason. `SkycubeRuleFailing` pages for any rule whose newest windows fail.

**Cost.** Answers that read a failed window are marked `data_loss`, and never final. The hub checks 200 rules a second.

**Tests.** `FailingRulesTest`.
