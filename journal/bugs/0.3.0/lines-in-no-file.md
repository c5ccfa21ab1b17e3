# Lines that are in no file

Area: the shipper and formats.

A review suggested that the shipper stop at a truncation, unless the operator allows it. That was weighed and not built.

The lines between the two steps of `copytruncate`, and those of a file that came and went during a stop, are gone before the shipper can know of them. Stopping brings none back.
It would end the shipper at every such rotation, which the manual offers, and a stopped shipper is what lets further files come and go. So it goes on reporting them.

Three cases in which the lines were in a file, and were missed unnoticed, [are mended](shipper-misses-named-files.md).
