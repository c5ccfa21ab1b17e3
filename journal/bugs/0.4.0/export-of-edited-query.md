# An export of an edited or added-again query lacked windows, or had them twice

Area: clients and tests.

**Found** by an independent test of the operator's tools (`export-hides-expired-definition`, `readded-query-doubles-archive`).

| how it showed | cause | fix |
| --- | --- | --- |
| A span with 38 records exported nothing, with exit code 0 | An expired middle definition leaves a gap in `definitions`, and the export visited only those | A gap counts as expired windows, unless the folder covers it |
| After a query was deleted and added again with `since`, its Parquet archive summed to 144 for 72 | Only files with the query's id covered time, but the manual's glob reads all | Files of that name cover time whatever their id, and a remark says so |
| After an edit of `hits` to `Hits`, the archive could not go on | The columns of all definitions were joined by their exact spelling | They are joined without regard to case, under the newest spelling |

An independent test broke the second fix. If the new query had another slide, the export went on between two of its windows, and failed for good. It now goes on at the next window.

**Tests.** Four in `CommandLineTest`, from `anExportNamesTheTimeOfADefinitionThatHasExpired` on.
