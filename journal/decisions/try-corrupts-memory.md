# Values of a lookup turned null

Area: SQL.

## The problem

A tester got about 25 wrong finals within three minutes, with eight clients at two hubs. Values of three lookups were null, and the same wrong values came
again and again. Each of those lookups had an empty field, so nulls were blamed, and tables were staged with a flag in the place of each null. Nothing
could make it happen again, with or without that change.

## The cause

It had nothing to do with nulls, lookups or concurrency. When a row fails inside `try(x)`, DuckDB 1.5 evaluates `x` again row by row, into a vector with room
for **one** value. CASE and `coalesce` write their result at the row's place in the chunk, which is up to 2,047. So `try(coalesce(…))` writes up to 32 KiB beyond that
buffer. It is DuckDB's [issue 25280](https://github.com/duckdb/duckdb/issues/25280). The sources of 1.5.6 have the bug, and those of its main branch do not.

The cutter wraps every expression over a record in `try()`, and one of the tester's 240 questions was `GROUP BY coalesce(regexp_extract(path, 'w=(\w+)', 1)::INT, -1)`.
A child keeps lookups between questions, so they are nearly all that lives long enough to show the damage. Whether one is hit depends on
where the allocator has put it.

## How it was found

| try | outcome |
| --- | --- |
| Reading the driver's appender and its validity mask | Sound: the mask is fetched anew after each reset |
| 6,000 tables with nulls through the bare driver: with checkpoints, with `MALLOC_PERTURB_`, with `-Xcomp` | None wrong |
| The tester's questions against the old build again | No lookup wrong |
| Recording one child's input (14,000 requests), and replaying it with other settings of the allocators | 8 replies differed, five of them `SELECT * FROM tags`. So a child's replies were no function of its input |
| The same replay, reading every kept table after every request | The table was right when loaded, and changed during that one SELECT. Another run crashed |

Wrong guesses: the appender's mask, the JIT, a double free, and the checkpoint of tables in memory. All of them looked at the victim. The replay found the culprit.

## The cure

| option | verdict |
| --- | --- |
| DuckDB 2.0 | Its syntax tree differs, and queries are promised the meaning of 1.5 |
| A checksum over kept tables | It would turn damage to a lookup into an error, but not damage to the running query |
| Stage no nulls | No cure, since any memory can be hit. Taken out again |
| Print every `try(x)` as `try([x])[1]` (chosen) | A function's arguments have vectors of full size, and the function writes only row 0 |

`SqlEngine.print` does it, so it covers the cutter's `try`, the user's, and a CASE that a macro such as `nullif` hides. Statements that are not printed
from a tree get the same at [the gate](statement-gate.md). Without the cure, `AgainstDuckDbTest.aChoiceThatFailsOnSomeRowsHarmsNeitherItsAnswerNorALookup` crashed its child in three runs of three.
With it, and with nulls staged as before, the recorded input gave the same 14,343 replies under all three settings of the allocators.
