# LIKE, and the work of one query's conditions

Area: a site's cube.

**The problem.** The matcher went back to the last `%` at each mismatch, so it took the product of the two lengths. We
measured how long a cheap query took to cover one batch of 500 paths of 16 KB, beside one costly query. These are single
runs of real nodes on a busy machine.

| the costly query | before | after |
| --- | ---: | ---: |
| none | 0.8 s | 0.4 s |
| `LIKE '%aaa…b%'`, 8,000 letters | 26.9 s | 0.4 s |
| `LIKE '%a_a_…b%'`, 8,000 characters | 26.0 s | 0.9 s |
| 128 patterns like `'%aaaaaaaa7b%'`, the most that is now accepted | 9.5 s | 5.7 s |

**The choice.** The pattern is cut at each `%`, and each piece takes its earliest place, so no search is repeated.

| to find a piece | worst case | |
| --- | --- | --- |
| `String.indexOf`, or a regular expression | the product of the lengths, or worse | no gain |
| Knuth, Morris and Pratt | linear | chosen for plain text. It cannot do `_` |
| Shift-And | one step for each byte and each 64 bytes of the piece | chosen for pieces with `_` |
| convolution | n log m, with `_` | too much code for patterns that nobody writes |

What stays above linear is counted, and refused with 422 beyond [128 passes](../../docs/sql.md#limits). Patterns add up in the
same count, since many short ones cost as much as one long one.

**Relatives.**
- An `IN` list of integers that was not the filter's indexed term made one pass over the batch for each value, and each
  pass kept an array as long as the batch. A test with 250,000 values ran out of memory. The ranges of a column are now one
  binary search, and negations share their arrays.
- HAVING compiled its pattern again for each group.
- Only the length of the text bounded the number of tests for each record. Now 512 do.

**Left open.** The limits are for one query. Several queries at the limit still add up, and nothing yet slows the costliest first.
