# Saying why an instance waits

Date: 2027-01-08
Status: current, except that waits are now compared with the [statistics](2027-01-08-statistics.md)

**The problem.** In a trial of the product, 60 returns were stuck on an incident in a child, and looked healthy. The facts were all there, but in five places.

**It is made of ordinary reads,** on the node that is asked, so it costs writes nothing and obeys the caller's roles. The sentences are made there too, so that the
command and the console cannot differ. One read is new: the messages with a correlation key. Mailboxes are ordered by slot and name, so that is one seek for each
name in one slot. An index by correlation key would have added a row to every publication.

**Whether a wait is unusual.** Three ways were considered, and only the last was built.

| way | why not |
|---|---|
| Histograms for each element in the view | They would be exact and quick, but every step would pay for them. They remain the way to a heat map. |
| The newest runs that have ended | The newest instances have had little time, so only their quick runs have ended, and every normal wait looks long. |
| **The runs of the instances that started just before** | Those have had at least as much time. It costs a search of all shards, so it is done for three waits at most, and the console waits to be asked. |

Runs that have not ended are counted too. If they are the majority, no verdict is given, because a long step and a common outage look alike. The known causes of
an outage are recognized by themselves. Waits of boundary events are not compared, since an event that has fired shows a duration of zero.

**A message under another name is a hint and no trouble.** One that comes early for a later step looks just the same.
