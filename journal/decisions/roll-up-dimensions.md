# Which dimensions outlive their records

Area: a site's cube.

**The problem.** Every dimension joined the long-term roll-up. With `client_ip` in the schema, addresses could be queried for 400 days after their records had expired.

Three things had to be decided. None was timed.

## How a node knows that its cluster is an old one

A new cluster keeps only the marked dimensions, and an old one must go on keeping all.

| option | why not, or why |
| --- | --- |
| The age of the site's log | A site that joins an old cluster would keep less than its neighbours, and make their common past 410. |
| A flag in the fleet | A site must start while it is cut off, and would not know it. |
| **The cluster's id** | Chosen. It is in every certificate, never changes, and survives lost disks and replaced secrets. New ids begin with eight fixed digits, which an old random one does once in 2^32. |

The id keeps 32 random bits. It only tells folders and secrets of different clusters apart, and is no secret. A new cluster that is founded with `init --cluster`
and an id of the operator's own making counts as an old one.

## How a file says what it holds

A file used to count as lost if it lacked the one view that the schema gives. Under that rule, any change of the marks would have discarded the whole roll-up.
Trying every subset of the dimensions is exponential, and a history of choices in the log grows. So a file's directory has an empty row for each dimension that it holds.
That needs no new version of the pane format, and no read beyond the directory. A file without such rows holds all dimensions.
An hour keeps the dimensions that all its minutes have.

## What a change of the marks destroys

The first design erased whatever was left out. But an old topology that is put back by mistake lacks a newer `rollup: true`, and would have erased 400 days of that dimension.
Refusing every return to an earlier choice, as for retentions, would have left no way to get rid of a dimension that was marked by mistake.
So there are two settings in the site's log. Leaving out hides a dimension and stops collecting it, and can be undone. Only an explicit `rollup: false` erases,
and a return to an earlier set of those is taken for an outdated file.

Each node erases by itself, during its round of reading all files, which begins anew when the setting changes. It derives the narrower view, writes and syncs that file, and deletes the old one.
