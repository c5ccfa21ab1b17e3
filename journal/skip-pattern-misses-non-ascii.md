# A pattern with a letter beyond ASCII never matched

**Found** by an independent test of the formats. `skip = .*/prüfung` skipped nothing.

**Cause.** Lines are matched as bytes, and the pattern was not.

**Fix.** The pattern is read as bytes too. Such a letter is thus several characters, which matters within `[…]` and before a quantifier.

**Test.** `FormatResolverTest.aPatternMayHaveLettersBeyondAscii`.
