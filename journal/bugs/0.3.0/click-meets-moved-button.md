# A test of the console clicked beside a button

Area: clients and tests.

**Found** in a run of the whole suite.

**Cause.** A chart arrived above the button between aiming and clicking.

**Fix.** Whatever lies below that chart is pressed without aiming, as most tests did already. A click that the browser has not delivered is aimed again. The assertions are the same.
