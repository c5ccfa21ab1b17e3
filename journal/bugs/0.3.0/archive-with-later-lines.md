# The lease passed the last lines of an archive

Area: the shipper and formats.

**Found** by an independent test of the shipper. A server's old workers wrote on to a rotated file while the shipper was stopped, and the file was then compressed. Those lines were booked late.

**Cause.** A rotated file that had once been read to its end was taken for finished, so the lease followed the clock while the shipper decompressed its way there.

**Fix.** That holds only if this run has seen the end.

**Cost.** After a start, finals wait until each archive that was made during the stop has been decompressed once.

**Test.** `LeaseTest.itClaimsNoTimeOfALineThatARotatedFileGainedBeforeItWasCompressed`.
