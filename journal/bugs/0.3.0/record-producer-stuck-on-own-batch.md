# The Java producer was stuck on its own saved batch

Area: the shipper and formats.

Found by an independent test of intake.

**How it showed.** After a level was added, a batch got 415 in binary and was saved as lines, and that receipt was lost. From then on
the binary form got 409, and every `flush` threw.

**Cause.** The two forms have different hashes. `BinaryDestination` allowed for lines after binary, but not for binary after lines.
Its lines also changed when a column was added, and it then made up a receipt that hid their rejections.

**Fix.** A 409 for its own number makes it send the lines, which get the first receipt. The lines have only the batch's own fields, so
they are the same at every try. One hash for both forms would mean writing every batch as lines, which the binary form is there to avoid.

**Test.** `BinaryDestinationTest`.
