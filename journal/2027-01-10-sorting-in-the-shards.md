# Sorting in the shards

Date: 2027-01-10
Status: current

## The problem

The node that was asked gathered all the matches of a sorted search, and refused beyond 5,000. So a firm could not list its ten most
urgent tasks. The aim was ten of a million within 200 ms, without a wrong or silently partial page, and at no cost to shipments.

## Each shard keeps its best

A sorted search walks the index as any other does, in the same steps of 1 ms, and keeps the first items in its order. Nodes merge those
pages. A shard whose time is over gives what it has, and a gap in the cursor that says where it stopped. The gateway asks again as of
the first position, and merges until no gap is left. It never shows a page before that, and answers 413 after 25 s.

A page that has been cut says so, and a merge ends at its last item. Cutting by bytes alone would have been wrong, because the gateway
takes the tenants off the names, and so changes the sizes between two merges.

The shards cannot use the REST API's structs, so `internal/view/search/members.go` has each member a second time. A test compares the two for every member.

## The cursor

| option | verdict |
|---|---|
| the last item's values | It has no bound, but skips and repeats items whose values change, which was [a bug](bugs/2027-01-02-sorted-pages-skip.md) once. |
| all pages as of the first position | The shard would have to read all that has changed since then, for as long as a person looks at a page. |
| a hash of each returned item, as before | Chosen. It means the same on any shard, so splits and failovers need no code. It bounds the depth of paging, at 50,000 items or 530 kB. |

The first two were weighed on paper only. The cursor no longer forgets the items that have stopped matching, since nobody sees all the matches.

## Priorities in the index

Reading a million tasks takes seconds. So an entry has a term for the priority of each open task. Once the page is full, the search
reads only the instances with a better one. An instance without user tasks gains no term.

A new format of the index would have made every shard rebuild its view at the upgrade, and answer no search meanwhile. Instead, an entry has
exactly as many of these terms as it has tasks. While the index counts fewer priorities than tasks, it has an old entry, and the search reads every candidate.

`BenchmarkMostUrgentOfAMillion` has a million instances with one task each on one shard, in a store in memory, with random priorities. It times the
view alone, without the queue, the network or the gateway. These are means of five searches in one run, on a machine with a load of 120 on 32 cores.

| the first ten open tasks | time |
|---|---|
| by priority | 2.8 ms |
| of one of three groups, by priority | 4.6 ms |
| by priority and then business id | 249 ms |

The last has to read all 9,900 tasks of the highest priority.

Three real nodes then shared four busy cores with their client. They had three shards and 100,000 instances with ten tasks each. This is one run, through the REST API.

| the first ten of a million open tasks | searches | median | slowest |
|---|---|---|---|
| by priority | 21 | 7.0 ms | 24 ms |
| of their candidate group, by priority | 21 | 5.4 ms | 37 ms |
| the same, beside 2,800 starts a second of an empty process | 21 | 18 ms | 29 ms |
| by priority and then creation date | 3 | 252 ms | 323 ms |
| by name and then priority, which reads all | 1 | 1.8 s | |

## Ranges of text

A filter gives a variable's value as JSON text. Comparing that by its bytes would put 1000 below 900, so numbers are compared as decimals of any
length, and strings without their escapes. A sort by `value` still goes by the bytes of the JSON, as it did in the releases.

## Paging back

In the search's own order, the gateway reads the instances in reverse from the cursor, and on to the end of the last, because the items
within an instance do not come in reverse. In another order, the cursor lists the earlier items as they were returned, so the page before is
the end of that list. The shards are asked for those items only. That reads every candidate, since such a page never fills and so sets no bound on priorities.
A sorted answer now has two such lists, one in each cursor.

## What is left

- It has not been timed beside the main job, and the cost of the new terms to steps of user tasks has not been measured.
- Any other order, such as by `dueDate`, reads every candidate, and gets 413 when that takes too long. So does a second field, if most tasks have one priority.
- An old entry keeps its shard from using the priorities until that instance has a step, or the view is rebuilt. Nothing starts such a rebuild.
- [busy-instance-refuses-sort](bugs/2027-01-09-busy-instance-refuses-sort.md) is still open. A shard must still take a changed instance back to the answer's position.
- `page.before` has [run on real nodes](runs/2027-01-10-check-of-replay-and-paging-back.md), but not in the simulator or with Camunda's clients.
  It is refused in the order of instances' `endDate`, whose unended instances come last in either direction.
- Counts by element and one indexed variable are not built. The index has only a 32-bit hash of each value and no counter, so it can neither name a group
  nor keep two apart. They need either counted terms with the values themselves, which every step of an indexed process would pay for, or a tally that reads each instance.
