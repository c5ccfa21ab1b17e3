# Two values that an export mishandled

Area: clients and tests.

**Found** by an independent test of the command line.

| how it showed | cause | fix |
| --- | --- | --- |
| A Parquet export failed at a final with an integer of 39 digits, and so did each later run | Every integer beyond 64 bits was taken for a `DECIMAL(38,0)` | Such a column is text in that file. A double would lose digits |
| CSV left `/a;=1+1` unquoted, so a spreadsheet that also splits at semicolons or tabs would run the rest | Only RFC 4180's characters were quoted | Semicolons and tabs are quoted too |

A spreadsheet that splits at semicolons alone misreads the whole file, and no quoting helps there.

**Tests.** `ParquetFileTest` and `RowPrinterTest.textWithASemicolonOrATabStaysOneCell`.

## A column named `Window_Start`

A later independent test got DuckDB's "Duplicate struct entry name" from a Parquet export, which adds `window_start`. The export's own check minded case, and DuckDB does not.
The file now refuses such a pair by name, and CSV takes it as before. Test: `ParquetFileTest`.
