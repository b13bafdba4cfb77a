# Replies that generated clients accept

Date: 2027-01-01
Status: current, except that a node can [now be told to take larger variables](2027-01-01-last-gaps-to-camunda.md)

## The problem

Camunda's Python SDK could not take a job. It is generated from Camunda's OpenAPI document, which requires most
members even when they are null, and we left empty members out.

## Checking against the document

We do not keep a copy of the document. The tests install two clients that are generated from it, and have
each get every kind of reply. One follows 8.9 and the other 8.10, so replies have the members of both. A proxy
checks that the TypeScript client has asked for every operation that answers with a body. A few refusals are checked too. An element of every type is not.

A member that we have no value for is of the type `rest.Null`, so that our own OpenAPI document says so.

## More operations

All the new reads use the index and the journals as they are, so writes cost the same. The price is that a job's type and a
message's name are tested on each candidate instance. An index on them was only weighed on paper.

**Message correlation** looks like a publication followed by a read of its status, but is a little more. Its 404 must mean that the message
has reached nobody and never will. But a message can still reach a wait that opened in time on another shard, after its
mailbox has reported it as expired. So the mailbox refuses the message, and stores nothing, unless it has a subscription or can start an instance.
A stored message that nobody is seen to take gets 504, where Camunda would say 404.

**A request's variables are still limited to 1 MiB,** where Camunda takes more. The contract states that limit, and the bounds
on a log entry are derived from it.
