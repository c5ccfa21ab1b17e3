# One question with nested `nullif` stopped a node

Area: security.

**Found** by an independent test of tokens. A text of 60,000 letters inside twelve calls of `nullif` ended a hub in 1.6 s, and a site node in 4.2 s, with `OutOfMemoryError`.

**Cause.** `nullif` is a macro that names its first argument twice, so the tree had 4,096 uses of one text. Its limit counted nodes and not their texts, and printing it took 245 MB. WITH and aliases could double a text likewise.

**Fix.** `Trees.sizeOf` counts bytes: 64 for a node, and four times what a long text takes once it is escaped. The cache of templates is weighed too, since a template can hold a type as the user wrote it.
The port's lexer refuses more than 1,000 open parentheses, whose partners it looked for in quadratic time.

**Cost.** A query whose texts come to over 2 million letters when spelled out is 400.

**Test.** `RefusalsTest.aLongTextThatIsDoubledOftenIsRefusedBeforeItIsPrinted`.
