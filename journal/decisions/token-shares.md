# A share of everything for each token

Area: the hub.

## The problem

One customer, within its quota, could take all of a node's [processes for questions](../bugs/0.3.0/slow-questions-keep-others-out.md), those [for standing queries](../bugs/0.3.0/slow-queries-hold-up-pages.md),
its [PostgreSQL sessions](../bugs/0.3.0/one-token-takes-postgres-port.md) or its [exports](../bugs/0.3.0/one-token-takes-exports.md). Each limit was a plain semaphore. Only the HTTP port's memory had a share for each token.
Reading the other semaphores showed the same for a node's questions, streams, large scrapes, sorts, and the port's waiting results and catalog child.

## The options

We weighed them by arithmetic.

| option | verdict |
| --- | --- |
| Count a question against its quota until its outer SQL is done | It helps only where a quota is set, and eight under way are more than six processes |
| Half for one token | A cluster with one token loses half, and two customers fill all |
| Keep one process for alert rules | Every other reader would still wait |
| Serve the tokens in turn | A slow question holds its process for up to 60 s, and the next turn comes only then |
| Three quarters of what the others leave (chosen) | It was the HTTP port's rule. Of six places, three greedy tokens get 4, 1 and 1 |

`SharedCapacity` has that rule, and all those limits use it. It lies in the module `cube`, below all its users.
When every place is taken, a free one goes to the oldest waiter that is within its share.

## The cost

Where the manual gave a small number and more was refused, the total has grown so that one token keeps that number: questions at a hub from 16 to 22, exports from 4 to 6, and large scrapes, long sorts and a site node's processes from 2 to 3.
The catalog has a second child. Elsewhere one token alone has less than before: 4 of 6 and 3 of 4 processes at a hub, and 96 of 128 sessions with a heap of 1 GB.

Four greedy tokens can still fill four places, and a fifth then waits for one run to end. [Five more limits got shares later](../bugs/0.3.0/limits-without-shares.md).
