# Under a mixed overload, publications to live instances are refused while starts are accepted

**How it showed.** Three nodes on one core were offered more starts of 40 processes than they could take. In three runs of five, 75 to 473 of about 20,000 publications got 503, and some got 504. A sampled timer was up to 8.9 s late. All that was accepted ended.

**Cause.** The publications of one name are one flow, and get one share beside the starts, timers and job results of each process. Admission holds no process to less than that share, so 40 of them can fill the shard. A model of a leader shows this. The real runs may have a second cause, since their leaders also compete for the core.

**Still open.** Three fixes were tried in that model. Less weight for the starts had a bystander's refused beside a flood of messages. More weight for the oldest queue left refusals, or made timers three times as late if it counted against them too.
A bound on the starts of all processes together, while such a queue is overdue, ended most refusals after the first seconds, but refused a light process's starts. On real nodes it did not help: three runs of five had 342 to 1,101 publications refused, and timers up to 11 s late. So none was kept.
Fair queueing between the kinds of work first, and between processes only within each, has not been tried. A refused publication is not stored, and can be sent again with the same id.

**Test.** `TestNoRequestToALiveInstanceIsRefusedWhileStartsAreAccepted` in `internal/flow/known_issues_test.go` is expected to fail.
