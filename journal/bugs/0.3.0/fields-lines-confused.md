# Logs with as many columns shared one header

Area: the shipper and formats.

**Found** by a review of the documented limits. Status and bytes were swapped.

**Cause.** One reader served all files, and knew headers only by their number of columns.

**Fix.** Each run of lines is stored after its file's headers, also among kept lines. A start reads the sent part of such a file once.

**Test.** `FieldsHeaderTest`.
