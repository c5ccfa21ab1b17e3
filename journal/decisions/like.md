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

## The details in release 0.4

**How conditions are counted.** Two more limits bound the work for each record and group. They are for one part's WHERE, all FILTERs and HAVING together, and more is 422.

- **512 tests.** Each comparison and each `LIKE` is one. In WHERE and FILTER an `IN` list is one, however long. In HAVING
  each of its values is one.
- **128 passes over a text.** A pattern such as `'/video/%'` or `'/a_/%.ts'` compares only the ends, and needs none. One with
  text between two `%` needs one pass, however long it is. Each such piece of text that holds an `_` needs one more for
  every 64 bytes, or part of them. So `'%bot%'` needs one, and `'%/v_/%'` two.

The conditions of **all of a token's queries together** may need 512 passes for one record, and 2,048 tests. A `PUT` that would pass either is 422, and changes
nothing. HAVING does not count here, nor do the tests of a query that has at most 16. Queries with the same view count once. A query whose WHERE asks for up
to 16 values of a text column, as `domain = 'a.example' AND …` does, counts only for those values, and all other queries share equal patterns.
One-time questions at a hub have the same room among themselves, and beyond it are 503.

WHERE and all FILTERs together may have **100,000 nested literals**, which bounds the work of compiling. More is 422 too. A
literal counts once for every `AND`, `OR` and `IN` around it, so a list of 10,000 values may lie nine levels deep.
