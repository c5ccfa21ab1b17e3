# A node stayed down after passing trouble

Area: clients and tests.

**Found** by an independent test of the operator's tools. The units never restart after exit status 2, which a busy `postgres` port gave, and so did a clock past
the certificate's end. Reading showed the same for an I/O error, a quota or a lack of inodes in the data folder.

**Cause.** 2 is the default of `CommandFailure`, and only a disk with no free byte was excepted.

**Fix.** The port and the clock give 3. `CommandFailure.ofFile` names the errors that are mistakes, and any other gives 70, also for the topology and the secrets.

**Cost.** A node whose certificate really has ended is restarted until it is renewed.

**Tests.** `PostgresPortTest`, `NodeCredentialsTest.aClockPastTheCertificatesEndDoesNotEndTheRestarts` and `DataFolderTest.aFailedWriteInvitesAnotherStartButAWrongPathDoesNot`.
