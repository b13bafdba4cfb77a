import { get, write } from "../api";
import { useSeesInstances } from "../caller";
import { count, moment, words } from "../format";
import { Choice, Field, Form, VariablesField, type Entries } from "../forms/form";
import { often, useRead } from "../hooks";
import { Card, Page, Table, Tile } from "../parts/layout";
import { Empty, Loaded } from "../parts/states";
import { InstanceLink, Pill } from "../parts/values";
import { go, link } from "../place";
import type { Key, Message, Signal } from "../replies";

async function publish(entries: Entries, requestId: string) {
  const [name, correlationKey, timeToLive] = ["name", "correlationKey", "timeToLive"].map((field) => entries.text(field));
  const body = { name, correlationKey, timeToLive, variables: entries.variables() };
  go(`messages/${(await write<{ messageKey: Key }>("POST", "v2/messages/publication", body, requestId)).messageKey}`);
}

async function broadcast(entries: Entries, requestId: string) {
  const body = { signalName: entries.text("name"), variables: entries.variables() };
  go(`signals/${(await write<{ signalKey: Key }>("POST", "v2/signals/broadcast", body, requestId)).signalKey}`);
}

const timesToLive = [
  ["3600000", "An hour"],
  ["86400000", "A day"],
  ["604800000", "A week"],
  ["0", "Not at all"],
];

export function SendPage() {
  return (
    <Page title="Send" lead="To reach one instance that you know, open it and send the message there.">
      <div class="columns">
        <Card title="Publish a message">
          <Form verb="Publish" submit={publish}>
            <Field
              label="Message name"
              name="name"
              required
              hint="It reaches at most one instance of each process, or starts one."
            />
            <Field label="Correlation key" name="correlationKey" />
            <Choice label="If nobody waits, keep it" name="timeToLive" options={timesToLive} />
            <VariablesField />
          </Form>
        </Card>
        <div class="stack">
          <Card title="Broadcast a signal">
            <Form verb="Broadcast" submit={broadcast}>
              <Field
                label="Signal name"
                name="name"
                required
                hint="It reaches every instance that waits for it, on all shards."
              />
              <VariablesField />
            </Form>
          </Card>
          <Card title="Follow a broadcast">
            <Form verb="Show progress" submit={async (entries) => go(`signals/${entries.text("key")}`)}>
              <Field
                label="Signal key"
                name="key"
                required
                inputmode="numeric"
                pattern="\s*\d+\s*"
                hint="From the reply to the broadcast."
              />
            </Form>
          </Card>
        </div>
      </div>
    </Page>
  );
}

/** A broadcast is delivered within seconds, so it is watched closely. */
const closely = 500;

export function SignalPage({ signalKey }: { signalKey: Key }) {
  const reading = useRead(() => get<Signal>(`api/v1/signals/${signalKey}`), [], closely);
  const signal = reading.value;
  const seesInstances = useSeesInstances();
  return (
    <Page
      title={`Signal ${signal?.signalName ?? signalKey}`}
      beside={signal && (signal.complete ? <Pill tone="good">Delivered</Pill> : <Pill tone="live">Delivering</Pill>)}
      lead={signal && `key ${signalKey} · broadcast ${moment(signal.broadcastAt)}`}
    >
      <Loaded reading={reading}>
        {({ complete, delivered, shards, shardsDone }) => (
          <>
            <div class="tiles">
              <Tile
                label="Instances reached"
                value={count(delivered)}
                href={seesInstances ? link("instances", { signal: signalKey }) : undefined}
              >
                <span>{!complete ? "On the shards that are done" : delivered === 0 && "None was waiting for it"}</span>
              </Tile>
              <Tile label="Shards done" value={`${shardsDone} of ${shards}`}>
                <progress aria-label="Shards done" max={shards || 1} value={complete ? shards || 1 : shardsDone} />
              </Tile>
            </div>
            <p class="muted">A signal goes only to the shards on which instances wait for it, or lately did.</p>
          </>
        )}
      </Loaded>
    </Page>
  );
}

const messageTones = { BUFFERED: "live", DELIVERED: "good", EXPIRED: "" } as const;

export function MessagePage({ messageKey }: { messageKey: Key }) {
  const reading = useRead(() => get<Message>(`api/v1/messages/${messageKey}`), [], often);
  const message = reading.value;
  return (
    <Page
      title={`Message ${message?.name ?? messageKey}`}
      beside={message && <Pill tone={messageTones[message.state]}>{words(message.state)}</Pill>}
      lead={message && `correlation key ${message.correlationKey || "none"} · published ${moment(message.publishedAt)}`}
    >
      <Loaded reading={reading}>
        {({ deliveries, state, expiresAt }) => (
          <Card title="Delivered to">
            {deliveries.length === 0 ? (
              <Empty title="No instance has taken it">
                {state === "EXPIRED" ? "It expired at" : "It is kept until"} {moment(expiresAt)}.
              </Empty>
            ) : (
              <Table
                rows={deliveries}
                id={(delivery) => delivery.processInstanceKey}
                columns={[
                  { name: "Instance", cell: (delivery) => <InstanceLink to={delivery} /> },
                  { name: "Process", cell: (delivery) => delivery.processDefinitionId },
                ]}
              />
            )}
          </Card>
        )}
      </Loaded>
    </Page>
  );
}
