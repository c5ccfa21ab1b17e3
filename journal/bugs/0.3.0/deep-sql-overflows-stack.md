# Deep SQL overflowed a site node's stack

Area: security.

**Found** by `RandomStatementsTest`, which failed now and then. With seed 2, a site node replied 500 to a condition of some hundred nested calls.

**Cause.** A tree may be 600 levels deep, and a parsed one 1,000, but a site node's threads had stacks of 512 kB, and a hub's or a test's 1 MB. So the end of the stack was the real limit, and it moved with the compiler's work.
290 nested calls were answered by a hub and refused by a site. `QueryCutter` catches the overflow, but `Pattern.compile` turns it into another exception, hence the 500.
By the code, an overflow could also spoil a class that was being initialised, or leave half a request in a child's pipe.

**Fix.** Nodes have stacks of 4 MB, so the stated limit comes first. Lowering the limit instead would have refused queries that hubs have accepted. A session also gives up its child after any exchange that was cut short.
Eight kinds of nesting, just within and far beyond the limit, then got the same reply at a hub and at a site.

**Test.** `RandomStatementsTest` asks both kinds of node at two fixed depths, and `LauncherTest` checks that real nodes get the same stack.
