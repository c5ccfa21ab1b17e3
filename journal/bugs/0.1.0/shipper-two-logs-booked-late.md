# A quiet log made a busy log's lines late

Area: the shipper and formats.

**How it showed.** One shipper followed two logs through a site's outage of 60 s, and took 50 s to catch up. Of 838,500 punctual lines,
399,639 were booked late. The same lines in one log were all on time. The independent check of the clients found it.

**Cause.** Each log had a whole batch in turn, so the quiet one reached the present first. A site holds its seal only as far back as a
producer has got, and so sealed over the busy log's backlog.

**Fix.** Lines that are read during an outage now wait in the order in which they were written
([shipper-blind-in-outage](shipper-blind-in-outage.md)). For lines that wait in their files, as after a stop of the shipper, `TimeOrder`
looks at the next lines of each log, and gives each the share of the batch that takes all to the same time. A log that is far behind what was
already sent, such as a new one with a day of old lines, takes turns as before, so it cannot make the others late.

An independent attempt to break this found that a batch from the backlog could end in the middle of a look, which put some logs ahead again. The
backlog now keeps each look whole.

**Cost.** With several logs, new lines are read once more. Not measured. While the shipper passes over a long part of a compressed file that
it has sent already, it does not keep this order.

**Test.** `TimeOrderTest`.
