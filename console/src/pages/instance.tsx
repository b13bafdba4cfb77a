import { useEffect, useState } from "preact/hooks";
import { get, search } from "../api";
import type { Mark } from "../drawing";
import { moment, plural, sum, words } from "../format";
import { openRetryAll } from "../forms/batch";
import { Erase } from "../forms/erase";
import { listHeld, whileSuspended } from "../forms/hold";
import { InstanceActions } from "../forms/instance";
import { Retry } from "../forms/retry";
import { often, seldom, useRead, useSettled } from "../hooks";
import { nameOf, useModel, type Model } from "../model";
import { Diagram, marksOf } from "../parts/diagram";
import { Card, Page, type Tone } from "../parts/layout";
import { Empty, Loaded, Notice } from "../parts/states";
import { InstanceLink, Pill, ProcessLink, State, When } from "../parts/values";
import { bookmark, link } from "../place";
import type { Incident, Instance, Journal, JournalEvent, Key, SequenceFlow, Wait } from "../replies";
import { Events, eventsPerPage, Stepper } from "./journal";
import { VariableCards } from "./variables";
import { Why } from "./why";

/** present is the version that follows an instance as it goes on. */
const present = Infinity;

export function InstancePage({ instanceKey, version }: { instanceKey: Key; version?: string }) {
  const reading = useRead(() => get<Instance>(`api/v1/instances/${instanceKey}`), [], often);
  const now = reading.value;
  return (
    <Page
      title={now?.businessId ?? `Instance ${instanceKey}`}
      beside={now && <State of={now} />}
      lead={now && <Origin of={now} />}
      aside={now && (now.endDate ? <Erase of={now} /> : <InstanceActions of={now} />)}
    >
      <Loaded reading={reading}>
        {(now) => <History key={version} now={now} asked={Number.parseInt(version ?? "") || present} />}
      </Loaded>
    </Page>
  );
}

const Origin = ({ of }: { of: Instance }) => (
  <>
    <ProcessLink to={of} /> · key <code>{of.processInstanceKey}</code> · started {moment(of.startDate)}
    {of.endDate && ` · ended ${moment(of.endDate)}`}
    {of.parentProcessInstanceKey && [" · called by ", <InstanceLink to={{ processInstanceKey: of.parentProcessInstanceKey }} />]}
  </>
);

/** History shows an instance as of a version. The shard folds the journal, so the past is exactly what it was. */
function History({ now, asked }: { now: Instance; asked: number }) {
  const path = `api/v1/instances/${now.processInstanceKey}`;
  const [chosen, choose] = useState(Math.max(1, asked));
  const step = (to: number) => choose(to < now.journalVersion ? to : present);
  const version = Math.min(chosen, now.journalVersion);

  const settled = useSettled(chosen);
  const isPast = settled < now.journalVersion;
  useEffect(() => bookmark(`instances/${now.processInstanceKey}`, isPast ? { version: String(settled) } : {}), [settled]);
  const past = useRead(async () => (isPast ? get<Instance>(`${path}?version=${settled}`) : null), [isPast && settled]);
  const shown = (isPast && past.value) || now;

  const from = 1 + eventsPerPage * Math.floor((Math.min(settled, now.journalVersion) - 1) / eventsPerPage);
  const until = Math.min(from + eventsPerPage - 1, now.journalVersion);
  const journal = useRead(() => get<Journal>(`${path}/journal?from=${from}&limit=${eventsPerPage}`), [from, until]);
  const events = journal.value?.events ?? [];

  const flowsPath = `v2/process-instances/${now.processInstanceKey}/sequence-flows`;
  const flows = useRead(() => get<{ items: SequenceFlow[] }>(flowsPath), [now.journalVersion]);
  // The reply does not say when each flow was taken, so an earlier version shows none.
  const taken = isPast ? [] : (flows.value?.items ?? []);

  const model = useModel(shown);
  return (
    <>
      {now.state === "SUSPENDED" && (
        <Notice tone="warn">
          This instance is suspended. {whileSuspended} Instances that it has called go on, unless they are suspended too.
          {listHeld(model.value, now.holdBefore)}
        </Notice>
      )}
      {(now.hasIncident || now.waits.some((wait) => wait.kind === "CHILD")) && <Incidents of={now} model={model.value} />}
      {!now.endDate && <Why of={now} />}
      <Loaded reading={model}>
        {(model) => <Diagram key={model.xml} model={model} marks={instanceMarks(model, shown, events, taken, isPast)} />}
      </Loaded>
      <Stepper
        version={version}
        last={now.journalVersion}
        event={events.find((e) => e.version === version)}
        model={model.value}
        step={step}
      />
      <div class="columns">
        <Card title="Journal" aside={<span class="muted">{plural(now.journalVersion, "event")}</span>}>
          <Loaded reading={journal}>
            {({ events }) => (
              <Events events={events} version={version} last={now.journalVersion} model={model.value} step={step} />
            )}
          </Loaded>
        </Card>
        <div class="stack">
          {isPast && past.error ? (
            <Loaded reading={past}>{() => null}</Loaded>
          ) : (
            <Standing of={shown} model={model.value} isPast={shown !== now} />
          )}
        </div>
      </div>
    </>
  );
}

/** instanceMarks shows where an instance is, and by the events at hand where it has been. */
function instanceMarks(model: Model, shown: Instance, events: JournalEvent[], taken: SequenceFlow[], isPast: boolean): Mark[] {
  const left = events.filter((e) => e.version <= shown.journalVersion && /^ELEMENT_(COMPLETED|TERMINATED)$/.test(e.type));
  const lastLeaving = new Map(left.map((e) => [e.elementId ?? "", e.type === "ELEMENT_COMPLETED" ? "passed" : "cut"]));
  const concerned = isPast && events.find((e) => e.version === shown.journalVersion)?.elementId;
  return [
    ...[...lastLeaving].map(([id, how]) => ({ id, classes: [how] })),
    ...taken.map(({ elementId }) => ({ id: elementId, classes: ["taken"] })),
    ...marksOf(model, shown.elements),
    ...shown.waits
      .filter((wait) => wait.kind === "RESUMPTION" && wait.elementId)
      .map((wait) => ({ id: wait.elementId, classes: ["held"] })),
    ...(concerned ? [{ id: concerned, classes: ["concerned"] }] : []),
  ];
}

/** mostListed keeps a multi-instance of thousands from filling the page. */
const mostListed = 50;
const mostIncidents = 3;

/** Incidents includes those of the instances that this one has called. */
function Incidents({ of, model }: { of: Instance; model?: Model }) {
  const query = { filter: { state: "ACTIVE" }, page: { limit: mostListed } };
  const read = () => search<Incident>(`process-instances/${of.processInstanceKey}/incidents`, query);
  const found = useRead(read, [of.journalVersion], seldom).value;
  if (!found?.items.length) return null;
  const incidents = found.items;
  const total = Math.max(incidents.length, found.page.hasMore ? sum(of.elements, (element) => element.incidents) : 0);
  const more = found.page.hasMore && of.waits.some((wait) => wait.kind === "CHILD") ? "at least " : "";
  const label = total > 1 ? `Retry ${plural(total, "incident")}` : "Retry";
  return (
    <Notice tone="bad">
      <div class="row spread">
        <div>
          {incidents.slice(0, mostIncidents).map((incident) => (
            <p>
              <strong>{`${words(incident.errorType)} at ${nameOf(incident.processDefinitionKey === of.processDefinitionKey ? model : undefined, incident.elementId)}:`}</strong>{" "}
              {incident.errorMessage}
              {incident.processInstanceKey !== of.processInstanceKey && [
                " (in the called instance ",
                <InstanceLink to={incident} />,
                ")",
              ]}
            </p>
          ))}
          {total > mostIncidents && (
            <p>
              And {more}
              {plural(total - mostIncidents, "other")}.
            </p>
          )}
        </div>
        {total > incidents.length ? (
          <button onClick={() => openRetryAll({ processInstanceKey: of.processInstanceKey, state: "ACTIVE" })}>{label}</button>
        ) : (
          <Retry label={label} incidents={incidents} />
        )}
      </div>
    </Notice>
  );
}

const waitTones: Record<string, Tone> = { INCIDENT: "bad", RESUMPTION: "warn" };

function placeOf({ kind, elementId, name }: Wait, model?: Model) {
  if (!elementId) return kind === "RESUMPTION" ? "at the instance's end" : "between elements";
  return `${kind === "RESUMPTION" && !name ? "before" : "at"} ${nameOf(model, elementId)}`;
}

function Standing({ of, model, isPast }: { of: Instance; model?: Model; isPast: boolean }) {
  const asOf = isPast && <Pill tone="warn">As of version {of.journalVersion}</Pill>;
  const joins = (of.joins ?? []).toSorted((a, b) => Number(a.canOpen ?? true) - Number(b.canOpen ?? true));
  const unlisted = sum([joins, of.waits], (all) => Math.max(0, all.length - mostListed));
  return (
    <>
      <VariableCards of={of} model={model} asOf={asOf} />
      <Card title="Waits for" aside={asOf}>
        {of.waits.length + joins.length === 0 && (
          <Empty title={of.endDate ? "Nothing: it has ended" : "Nothing at this moment"} />
        )}
        <dl>
          {joins.slice(0, mostListed).map(({ elementId, tokens, canOpen }) => (
            <div>
              <dt>
                <Pill tone={canOpen === false ? "bad" : "live"}>Join</Pill>
              </dt>
              <dd>
                {canOpen === false ? "A token that can no longer come" : "The other branches"}
                <small>
                  at {nameOf(model, elementId)}, which holds {plural(tokens, "token")}
                </small>
              </dd>
            </div>
          ))}
          {of.waits.slice(0, mostListed).map((wait) => (
            <div>
              <dt>
                <Pill tone={waitTones[wait.kind] ?? "live"}>{words(wait.kind)}</Pill>
              </dt>
              <dd>
                <Awaited wait={wait} model={model} isPast={isPast} />
                <small>
                  {placeOf(wait, model)}
                  {wait.since && [", opened ", <When time={wait.since} />]}
                </small>
              </dd>
            </div>
          ))}
        </dl>
        {unlisted > 0 && <footer class="muted">And {plural(unlisted, "other")}.</footer>}
      </Card>
    </>
  );
}

function Awaited({ wait, model, isPast }: { wait: Wait; model?: Model; isPast: boolean }) {
  if (wait.kind === "RESUMPTION")
    return <>Held until the instance is resumed{wait.name && [", and then throws ", <code>{wait.name}</code>]}</>;
  if (!wait.elementId) return <>Its turn to go on</>;
  if (wait.kind === "USER_TASK") return <a href={link(`tasks/${wait.key}`)}>{nameOf(model, wait.elementId)}</a>;
  if (wait.dueAt)
    return (
      <>
        Due {moment(wait.dueAt)} (<When time={wait.dueAt} />)
      </>
    );
  if (wait.kind === "CHILD" && wait.key) return <InstanceLink to={{ processInstanceKey: wait.key }} />;
  if (wait.errorMessage) return <>{wait.errorMessage}</>;
  return (
    <>
      <code>{wait.name ?? wait.key}</code>
      {wait.correlationKey && [" with the key ", <code>{wait.correlationKey}</code>]}
      {wait.kind === "JOB" && <span class="muted"> · retries: {wait.retries ?? 0}</span>}
      {wait.kind === "JOB" && !isPast && (
        <small>
          {wait.leasedUntil
            ? `Held by ${wait.worker ?? "a worker without a name"} until ${moment(wait.leasedUntil)}`
            : "No worker holds it"}
        </small>
      )}
    </>
  );
}
