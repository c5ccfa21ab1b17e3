# Sorting and searching an answer at the node

Area: the hub.

The console sorted the first 1,000 rows of 5,000, and showed a leader with 391 errors where the true one had 686.

| option | memory | why not, or why |
| --- | --- | --- |
| send all rows to the browser | all rows, at each revision | a flood has millions |
| compile a second plan with another ORDER BY | the groups | stored finals have only rows, and SQL above the hub has no plan |
| sort an index of all rows | 12 bytes a row for numbers, and every key for text | strangers choose the keys' length; and a stored final decodes 2,048 rows to give one |
| **runs, each found by one pass with a heap** | one run: a 128th of the heap at most | chosen. It needs only `Rows` |

A run is as long as all before it, so the first 2,048 rows take one pass, and paging on takes a pass for each doubling until a run meets its memory. Ties go by the columns and not
by the query's order. That lets a pass read an open answer unsorted, instead of sorting every revision under a lock that the hub's own threads need.

In one run on four shared cores, an open answer of 1,000,000 rows gave a sorted first page in 0.5 s, a search in 0.6 s, and the page at offset 100,000 in 2.2 s.

The console also named "the likely victim" of a flood whenever an answer had rollups. Any long answer that is not exact yet has them, and a long tail of paths looks just like a flood of
new names, so no threshold can tell them apart. It now says only where most records are.
