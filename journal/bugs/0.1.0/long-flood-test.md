# Why the long case of `FloodedLinksTest` is not in every build

Area: floods and overload.

**The question.** Its flood of 35 s needed over 4 GB and 333 s, so the build runs one of 15 s. Reviewers objected that this is weaker. Was a bug the cause?

**What a profile showed.** None. Eight window lengths each hold the flood's 105,000 names of 240 bytes, at three sites and two hubs, and one JVM has all of
those and their disks. In the first 150 s, 42% of the time went on spelling the random names, which is the product's own work, and 43% on the judge, which reads
and checks every row of every revision. The judge also held some 2.8 million rows: each with its own copy of the name and four more objects, and nine truths for each query.

**What changed.** Exact rows now share their names and arrays, and the judge keeps fewer large truths. It checks what it did before.
The case passes in the tests' 3 GB.

**What did not.** It takes about as long. In a full build the short case already takes 275 s, among the last of `lab`, and the long one would add several minutes.
Checking fewer revisions or spelling names more cheaply would make it another test. So it still [runs on request](../../../CONTRIBUTING.md).
