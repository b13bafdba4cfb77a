# Tenants

Date: 2027-01-08
Status: current

**The problem.** Two teams could not deploy the same model to one cluster. Names meet in the catalog, the start table, mailboxes,
the signals' directories, job queues, the gossip of demand, bindings, schedules and admission. One place that forgets the tenant is a leak.

## Where the tenant goes

| option | why not |
|---|---|
| Shards of its own for each tenant | A Raft group costs too much for 1,000 tenants, and no tenant could use the whole cluster. |
| Bits of the key | There are none to spare, and most meetings are by name. |
| A field beside each name | Each table's key, envelope and map changes, stored rows need converting, and the default tenant pays for it. |
| A readable prefix, such as `acme/` | A released client may use any UTF-8 in a name, and so may FEEL. It could be forged. |
| **A prefix that is not UTF-8** | |

Only the last was built. A name of tenant T is `0xFF T 0xFF NAME`, and the default tenant's names stay as they are. The gateway
has always refused that byte. `api.Qualify` gives a name in the wanted tenant whatever bytes it gets, so FEEL need not be trusted either.
Business ids, correlation keys and most request ids are stored only under such a name, and need nothing. The three tables that keep request
ids under no name are the catalog's answers, batch operations and evaluations of conditions, and those ids are qualified too.
Mailboxes, signals, timers, calls and job queues did not change by a line.

A scope's `*` never crosses a tenant. A token's `admin` becomes a role within its tenants, which opens only a request whose rule limits it by
a name, a key or a scope. So a route that nobody has thought about is closed to tenants.

On the way out, one function visits every text of a response by reflection, and takes the prefixes off. A list of
fields would be faster, but the next feature would forget one. So only the frequent answers have such a list, and a test compares the two. Starts, messages, signals and polls of the default tenant, and all completions of jobs, skip it.

## Fair shares

Before, a tenant with 20 overloading processes got 20 shares. A third level of queues and buckets would have meant tuning admission
anew. One bucket for each tenant would have let a tenant's heavy process starve its light ones. Instead, work is charged times the number of
contenders in its tenant, which is one while there is a single tenant. In the model of a leader (`flow/tenants_test.go`), a tenant with one flow against another with 20 gets:

| overload by | as one tenant | as two |
|---|---|---|
| costly starts | 5.0% | 50.7% to 50.9% |
| starts with costly timers | | 50.7% to 50.9% |
| requests | | 50.0% |

A light process of the crowded tenant is refused nothing. A request to a key that the leader has not seen lately counts as the default tenant's.

## What it costs

The limit was 3% of the main job with `--secure`. So that no other gain could hide the cost, each feature was compared with the build just before it. Two clusters of three one-core nodes ran side by side on a quiet
EPYC machine, and changed cores after each of six rounds. They had 5,000 residents a node, were 67 to 76% busy, and always kept the limits.

| What is added | Builds | Load | µs a shipment before | After | Mean, and range of the pairs |
|---|---|---|---|---|---|
| Permissions | `174bd62c`, `9fc7d118` | 7,000 a second for 15 s | 379, 379, 376, 388, 371, 368 | 377, 383, 382, 386, 367, 373 | **+0.3%**, -1.1 to +1.6 |
| Tenants | `b7202775`, `f1995db0` | 8,500 for 20 s | 287, 298, 298, 307, 310, 298 | 287, 299, 302, 311, 309, 302 | **+0.7%**, -0.3 to +1.3 |
| Both, their later fixes, and all other work | `ae02345e`, `d22fe3dc` | 7,000 for 15 s | 364, 374, 364, 379, 372, 376 | 356, 369, 362, 370, 367, 367 | -1.7%, -2.4 to -0.5 |

That job has an `admin` token. Narrower ones cost more.
`BenchmarkTheChecksOfAShipment` takes seven requests through all the gateway's checks, with an engine that answers at once. Each poll gets one job, which
is the worst case. The last column is the share of the guard, the scopes and the qualifying in a 38 s profile of the main job, at 800 shipments a second. That ran on
one node without TLS, so followers and encryption would lower it. The machine was busy throughout.

| token | µs a shipment, in two or three runs | share of the node |
|---|---|---|
| `admin`, before permissions (ae02345e) | 2.9 to 3.0 | |
| `admin` | 3.4 to 3.7 | 0.7% |
| `write` in the default tenant | 5.3 to 6.7 | 2.8% |
| `write` in another tenant | 24 to 27 | not measured |

So another tenant's shipment cost up to a tenth more. Most of that was copying requests and responses by reflection. Copying only the changed parts of a response gained nothing that could be measured.

Now the frequent answers are copied without reflection, the frequent requests are qualified in place, and a tenant that the node knows takes no request to look up. That request had also copied the list of all tenants.
In three alternating runs on a quieter day, that row fell from between 15 and 25 µs to between 7 and 9, beside 3.3 to 5.9 for the default tenant. So another tenant now costs under 2% of a shipment more.

## Wrong guesses

- `read` and `write` first reached every tenant, as roles for the whole cluster. That would have opened each new tenant to every existing program.
  They now carry the default tenant's scope always. Doing so only once a tenant exists would be free, but a node with an old cache of the catalog would leak.
- The guard first remembered ids and tenants for good. A sandbox's purge gives keys out again, so it now asks the node's cache of the catalog each time.
- A shard answers a repeat before it looks at the scope. Two tenants with the same request ids would so have learned that a key exists. The tenant is now judged first.
- Two exports for two tenants into one database would have shared cursors, and each passed the other's events. A target now keeps to its tenants.
- The generated test found three requests without a rule for tenants: erasing, steering a batch operation, and searching DMN files. All three were refused, and none leaked.
- To find places that compare a qualified name with a bare one, a throwaway patch put every request into one tenant, and the end-to-end tests of
  features and `millrace verify` ran on that. They found three. A tenant's decision instances lacked their inputs and rules. And an instance's inbox already used
  the same byte, for the published messages of version 1, so a tenant's early message was journalled as one of those. Worst, a wait took its process's id from the root
  element, where it is bare. A mailbox then knew one process under two ids, and let a message expire during a migration.
