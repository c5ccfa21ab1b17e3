# 300 sites and 10,000 queries, on many machines

## The question

What gives way first in a hub of 8 cores at the target's size? One machine cannot say. At 19f0be3, 60 light sites under 4,000 queries took 10 of its 32 cores
and 18 GB by themselves, while each hub took 1.5 cores. So 300 of them under 10,000 queries need about 100 cores. The smallest cluster for that has twenty machines
of 8 cores with fifteen light sites each, one for each hub, and one for the readers.
