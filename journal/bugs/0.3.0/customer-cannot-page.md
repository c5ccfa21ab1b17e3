# A token with a condition got no second page

Area: security.

**Found** by an independent test of tokens. The cursor of a final one-time answer was 400 with its question, and 410 without.

**Cause.** `AnswerPages` compared the plan of the text as written with that of the rows, which has the token's condition.

**Fix.** It adds the condition first. Since [such a token has pins of its own](cursor-of-another-token.md), a page no longer runs the question again, nor counts against the quota. It costs nothing.

**Test.** `ScopedTokenTest`, in `checkQuestions`.
