# What the fixes of 0.4 cost at the hub

Area: tests and the lab.

No cost showed. The busier hub took a median of 3.96 cores at beba6a27 (0.3.0) and 3.67 at b196644b. The second median is
within the range of the old runs, so this is no gain either.

The two took turns on one virtual machine of 32 cores and 128 GB, with 8 cores for each hub. The lab was that of b196644b in
all runs, and 28 of the 60 sites were [twins](../decisions/twins.md).

```
bin/skycube bench --light --project CHECKOUT --sites 60 --queries 10000 --follow 1000 --followed-refresh 1 \
    --sizes 1,1,2,8 --seconds 50 --settle 15 --audit-seconds 0 --seed 41
```

The runs are in order, and times are in seconds. The last column is how long the machine's cores waited for their host, in all.

| hubs | cores | followed: p50; p99; worst | unfollowed: p99 | kB a site-minute | registering | violations | waited |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| beba6a27 | 4.04 | 3.2; 10.7; 28.2 | 9.8 | 1,254 | 27.5 | 3,406 | 212 |
| b196644b | 4.01 | 2.1; 6.4; 11.5 | 7.4 | 1,349 | 17.3 | 0 | 28 |
| beba6a27 | 3.96 | 2.3; 9.8; 14.7 | 8.9 | 1,339 | 23.1 | 0 | 79 |
| b196644b | 3.67 | 1.9; 6.4; 11.2 | 6.7 | 1,428 | 21.1 | 0 | 4 |
| beba6a27 | 3.67 | 1.9; 7.0; 11.3 | 7.2 | 1,432 | 17.1 | 0 | 1 |
| b196644b | 3.46 | 1.8; 5.8; 9.5 | 6.5 | 1,501 | 16.6 | 0 | 1 |

- The host was busy at first and grew quiet, and both versions got faster with it. That favours the new one, which ran second
  in each pair. Only the last pair had an equally quiet host.
- The first run's violations were all of freshness: 3,341 for followed queries and 65 for cold reads. The lab itself stood
  still for 14% of that run, against 4 to 6% of the others.
- The new version's runs sent 5 to 8% more bytes in each pair. Bytes also rose as the host grew quiet, perhaps because sites
  report more often to a hub that keeps up. These runs cannot tell the two causes apart. [A later trial](../decisions/hub-turn.md#did-the-fixes-of-04-cost-bytes) found no difference.
- Each run had only 50 s of traffic, warming up included, so its cores do not compare with those of a second minute.
- No answer was audited, and light sites do not show what the fixes cost at a real site.
