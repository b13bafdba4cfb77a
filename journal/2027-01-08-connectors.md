# Connectors: Kafka, HTTP and webhooks outside the nodes

## The problem

A model with Camunda's connectors deployed and then waited for ever. Customs messages arrive on Kafka, carriers are
booked over HTTP and call back by webhook, so every user had to write the same glue, and get exactly once right in it.

The behaviour follows Camunda's public documentation. That describes most fields by their labels, so their names in the
XML were first written from memory. For that reason every field that is not understood gets a warning.

## What the field names were checked against

They were later compared with Camunda's documents for versions 8.2 to 8.10, and with eight public models, from
camunda/camunda-8-tutorials, camunda-community-hub/camunda-8-examples and epollum/c8-kafka. The tests have their shapes.

| Connector | Seen in a model | Still from memory, or from the documents' labels |
|---|---|---|
| REST | `url`, `method`, `headers`, `queryParameters`, `body`, two time-outs, `storeResponse`, `ignoreNullValues`, `noAuth`, and the result, error and back-off headers | The fields of each kind of authentication, and `followRedirects` |
| Webhook | A plain start event from a derived template: the id, method, response, result and deduplication fields, with HMAC and authentication off | The fields of HMAC, Basic and API keys, verification, activation and correlation |
| Kafka consumer | A message start event of template version 5, with SASL in its additional properties | The user name, the password and `schemaStrategy` |
| Kafka producer | None was found | All, though `topic` is as in the consumer |

No name that was seen was wrong. The faults were in how models use them.

| Fault | Now |
|---|---|
| With a character such as `ä` or `\|` in a URL's path, Go spelled the path anew, and a variable's `..%2F` became `../` | Such characters are escaped first |
| Templates for particular services put a secret or a part of the path into an input that a later one reads. The secret was sent as its mark, and the path's slashes were escaped | The earlier input's outline takes the place of its name, up to 256 parts |
| `secrets.NAME` without braces was taken as text, even as a webhook's password | It is refused. Replacing it could not be told from text such as a topic's name |
| An unknown member of `authentication` or `topic` drew no warning | It does |
| `response.headers.Location`, and the documents' `request.headers["x-id"]`, were null without a word | They draw a warning. The second needs a change to FEEL itself |
| `ignoreError`, the newer names of the error functions' parameters, `writeTimeoutInSeconds`, Kafka's string serializers, and `response` in a consumer were unknown | They work |
| A byte order mark or trailing spaces became part of a secret | They are dropped |

## Where they run

In the nodes, connectors would need no second process. But a node would then hold secrets and call out, and a slow
carrier would share its memory. A separate process on the public API costs one more hop and nothing else.

One package, `model/connector`, reads the templates' fields for both the warnings and the runtime, so the two cannot
disagree. It evaluates nothing, because nodes call it for each deployment.

## Exactly once from Kafka

The request id names the record's place, and offsets follow acknowledgements. Four things break that simple rule.

| What happens | Options | Choice |
|---|---|---|
| A topic is made again, or Kafka loses the end of a partition, so a place is used twice | The place alone would drop the new record as a repeat | The id also hashes the topic's id and the record's timestamp |
| A repeat has other content, after a new version or from `now()` | Treat 422 as a bad record, or as a repeat | A repeat: the id stands for the record |
| The repeat comes after the dedup window | Document it; keep ids for ever; notice it | Notice it, and stop |
| A deployment renames the start message between two attempts, and ids are scoped by name | Replay with the old version; notice it | Notice it, and stop |

To notice, a consumer commits a note beside the offset *before* it sends a batch: how far it will send, since when, and
what the records start. That costs one commit for each batch, which also moves the offset, and it shuts out a consumer
that has lost its place in the group. An open-ended note, renewed every second, would keep the commit off the path of
a lone record, but would stop partitions on records that nobody had sent.

Order needs no fence. Every sender waits for the record before, so a frozen consumer that wakes up can only repeat.
A batch is sent in waves, and a record's wave is one after that of the last with its key. Each partition has its own
goroutine, so a bad record stops no other.

`latest` has a gap in most consumers: until the first commit, a new owner begins at a later end. So the end is
committed on assignment. The note also has the topic's number of partitions, so that one which is added later is read
from its start.

Two faults of the first version were found by reading it again. Stopped partitions counted towards the consumer's 32 MiB,
so eight of them stopped all the others. And a copy that started while a shard was down could miss an older version whose
last instances were there, and acknowledge inputs without that version's messages. It now waits for all shards once.
Serving every version meanwhile would be worse, because an old group would replay records that are long forgotten.

## Secrets that data cannot summon

The engine evaluates `="Bearer {{secrets.A}}" + note`, and the job has only the result.

| Option | Fault |
|---|---|
| Replace every mark, as Camunda's documents describe | Any variable can read any secret |
| Replace the names that the element mentions | A variable can copy the token into the body |
| Evaluate the input again, with the marks made unique | Variables may have changed, an input may hide the variable that it reads, and `uuid()` differs |
| Have the engine keep the origin of text | Changes stored rows, for a feature that nodes do not run |
| **Lay the result over the expression's outline** | A mark inside a function call is not replaced, which `check` says |

The same division says which parts of a URL are data, to be escaped. The first idea was to match the outline alone.
But `base + "/" + id` fits in several ways whenever `base` has a slash, so the job's variables decide such cases.
Where they cannot, the job fails and says so.

Masking what comes back was first meant for secrets of any length. An account number of `42` would then have changed
replies, so variables are masked from six bytes on.

## The export

Cursors go into a compacted topic, in the transaction that has the events. After any failure the exporter starts again
from that topic. It reads up to a record of its own, since the end offset says nothing of a transaction that is still
being settled. At first a fenced exporter ended. But a transaction that times out can give the same errors, so it retries.

## Measurements

`make bench-kafka` on three cores of a busy machine: one for the connector, and two for the broker and the nodes.

| Nodes | Records | Distinct keys | Uneven keys | CPU for a record | Peak memory |
|---|---|---|---|---|---|
| 6 | 200,000 | 25,900 a second | 11,500 a second | 27 and 33 µs | 240 MiB |
| 3 | 1,000,000 | 33,800 a second | 20,600 a second | 24 and 26 µs | 265 MiB |
| 3, three later runs | 1,000,000 | 21,800, 35,300 and 34,400 | 20,400, 20,400 and 23,600 | 23 to 29 µs | 280 MiB |

The connector's core was never full. With uneven keys the likely limit is the busiest key's chain of acknowledgements, and
so the nodes' latency. No run has given the nodes more cores.

The test with kills was checked by making request ids differ on a repeat, and it then finds a doubled record.

A producer with a wrong password took 45 s to fail, because the client retries a login like an outage. A new client
now logs in once by itself.
