# Who did what, and signing in

Date: 2027-01-01
Status: current

The options here were weighed on paper. Only the chosen ones were built.

## Where the actor is recorded

One audit log for the cluster would be a choke point, and a batch operation would write a million entries to it. It could also lose an entry whose change was committed, or the reverse.
So the actor is committed with the change: in the instance's journal, in the batch operation, or in the catalog. The price is that no single route lists everything. The export's view `millrace_audit` lists the journals' part.

Starts, messages and the results of jobs have no actor. It would add a name to nearly every step of every instance, and always the name of a program.

## Sessions

Sessions in the catalog would make each sign-in a write to the one group that all nodes share. Sessions in a node's memory would need sticky load balancing.
So the cookie holds the provider's own token, and any node checks it as it checks a bearer token. The price is that signing out cannot end the token's life, and that the token must fit into a cookie.
