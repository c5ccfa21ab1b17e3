# A pattern with a letter beyond ASCII never matched

Area: clients and tests.

**Found** by an independent test of the formats. `skip = .*/prüfung` skipped nothing.

**Cause.** Lines are matched as bytes, and the pattern was not.

**Fix.** Lines are decoded for such a pattern. The first fix read the pattern as bytes instead, and an independent test showed that it broke `µ?s` and `[^§]`.

**Test.** `FormatResolverTest.aPatternMayHaveLettersBeyondAscii`.

Another independent test showed that `\p{L}` and escapes were still matched against bytes. Every pattern now sees decoded lines, which removes the special case
and costs a copy of each line. `aPatternOfAsciiAloneMatchesSuchALetterAsOneCharacter` shows it.
