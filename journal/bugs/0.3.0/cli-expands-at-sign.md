# An argument with an at sign was replaced by a file

Area: clients and tests.

**Found** by an independent test of the command line. `--search @babel` found nothing beside a file `babel`.

**Cause.** picocli does that by default.

**Fix.** Only the two commands of the lab whose manual offers it do so.

**Test.** `CommandLineTest.anArgumentThatBeginsWithAnAtSignStaysText`.
