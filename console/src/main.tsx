import { render } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { CallerContext, hasTenants, holds, mayWrite } from "./caller";
import { seldom, useRead, type Reading } from "./hooks";
import { BatchesPage, BatchPage } from "./pages/batches";
import { ClusterPage } from "./pages/cluster";
import { DurationsPage } from "./pages/durations";
import { IncidentsPage } from "./pages/incidents";
import { InstancePage } from "./pages/instance";
import { InstancesPage } from "./pages/instances";
import { ProcessPage } from "./pages/process";
import { ProcessesPage } from "./pages/processes";
import { QueuesPage } from "./pages/queues";
import { MessagePage, SendPage, SignalPage } from "./pages/send";
import { TaskPage } from "./pages/task";
import { TasksPage } from "./pages/tasks";
import { TimersPage } from "./pages/timers";
import { LateFailures } from "./parts/late-failures";
import { Page } from "./parts/layout";
import { Empty, Loaded } from "./parts/states";
import { addressedTenant, go, isKey, link, usePlace, type Place } from "./place";
import { usePulse, verdict, type Pulse } from "./pulse";
import { get, Problem, search } from "./api";
import type { Caller } from "./replies";
import { Account, SessionEnded, SignedOut, useSessionEnded } from "./session";
import { enterTenant, NoSuchTenant, TenantChoice } from "./tenant";

/** A section is shown to those who may read everything, and to those with a grant of one of its actions. */
const sections = [
  { path: "", name: "Cluster", actions: ["monitor"], wholeCluster: true },
  { path: "processes", name: "Processes", actions: ["read", "write"] },
  { path: "instances", name: "Instances", actions: ["read", "write"] },
  { path: "incidents", name: "Incidents", actions: ["read", "write"] },
  { path: "tasks", name: "Tasks", actions: ["read", "write", "clerk"] },
  { path: "batches", name: "Batches", actions: ["read", "write"] },
  { path: "queues", name: "Queues", actions: ["monitor"] },
  { path: "timers", name: "Timers", actions: ["monitor"], wholeCluster: true },
  { path: "send", name: "Send", actions: ["publish", "broadcast"], writes: true },
];

/** homes has the sections of the pages that have none of their own. */
const homes = new Map(Object.entries({ signals: "send", messages: "send", durations: "processes" }));

function App() {
  // A renewed token, or a sign-in in another tab, may bring other roles and tenants.
  const { value: caller, error } = useRead(() => get<Caller>("api/v1/caller").then(enterTenant), [], seldom);
  const ended = useSessionEnded();
  if (ended && !caller) return <SignedOut />;
  // Without the caller it is not known which tenant a page would read and change.
  if (!caller)
    return (
      error && (
        <main>
          <Loaded reading={{ error }}>{() => null}</Loaded>
        </main>
      )
    );
  if (!caller.tenants.includes(addressedTenant())) return <NoSuchTenant caller={caller} />;
  return (
    <CallerContext.Provider value={caller}>
      <Console caller={caller} ended={ended} />
    </CallerContext.Provider>
  );
}

function Console({ caller, ended }: { caller: Caller; ended: boolean }) {
  const shown = sections.filter(
    ({ actions, wholeCluster, writes }) =>
      (writes ? mayWrite : holds)(caller, ...actions) && !(wholeCluster && hasTenants(caller)),
  );
  const asked = usePlace();
  const place = { ...asked, section: asked.section || (shown[0]?.path ?? "") };
  const monitors = holds(caller, "monitor");
  const pulse = usePulse(monitors);
  const section = homes.get(place.section) ?? place.section;
  const forbidden = sections.some((one) => one.path === section && !shown.includes(one));
  return (
    <>
      <header class="top">
        <a class="brand" href="#/">
          <img src="console/icon.svg" alt="" width="26" height="26" />
          Millrace
        </a>
        <nav aria-label="Sections">
          {shown.map(({ path, name }) => (
            <a href={link(path)} aria-current={path === section ? "page" : undefined}>
              {name}
            </a>
          ))}
        </nav>
        {holds(caller, "read", "write") && <Finder />}
        {monitors && <Health pulse={pulse} />}
        <TenantChoice caller={caller} section={section} />
        <Account caller={caller} />
      </header>
      {ended && <SessionEnded />}
      <LateFailures />
      {forbidden ? <Forbidden caller={caller} /> : <Screen key={`${place.section}/${place.key}`} place={place} pulse={pulse} />}
    </>
  );
}

const Forbidden = ({ caller }: { caller?: Caller }) => (
  <Page title="Not allowed">
    <Empty title="Your roles do not allow this page">You have {caller?.roles.join(", ")}.</Empty>
  </Page>
);

function Screen({ place: { section, key, query }, pulse }: { place: Place; pulse: Reading<Pulse> }) {
  switch (key === "" ? section : `${section}/${isKey(key) ? "KEY" : key}`) {
    case "":
      return <ClusterPage pulse={pulse} />;
    case "processes":
      return <ProcessesPage />;
    case "processes/KEY":
      return <ProcessPage definitionKey={key} />;
    case "durations/KEY":
      return <DurationsPage definitionKey={key} query={query} />;
    case "instances":
      return <InstancesPage query={query} />;
    case "instances/KEY":
      return <InstancePage instanceKey={key} version={query.version} />;
    case "incidents":
      return <IncidentsPage query={query} />;
    case "tasks":
      return <TasksPage query={query} />;
    case "tasks/KEY":
      return <TaskPage taskKey={key} />;
    case "batches":
      return <BatchesPage />;
    case "batches/KEY":
      return <BatchPage batchKey={key} />;
    case "queues":
      return <QueuesPage pulse={pulse} />;
    case "timers":
      return <TimersPage />;
    case "send":
      return <SendPage />;
    case "signals/KEY":
      return <SignalPage signalKey={key} />;
    case "messages/KEY":
      return <MessagePage messageKey={key} />;
  }
  return (
    <Page title="No such page">
      <Empty title="The console has nothing at this address">
        Go to the <a href="#/">cluster</a>.
      </Empty>
    </Page>
  );
}

/** find takes a text for a key only if an instance has it, since a business id may be all digits too. */
async function find(text: string) {
  const byKey =
    isKey(text) && (await search("process-instances", { filter: { processInstanceKey: text } }).catch(() => undefined));
  if (byKey && byKey.items.length + byKey.missingShards.length > 0) go(`instances/${text}`);
  else go("instances", { businessId: text });
}

function Finder() {
  const input = useRef<HTMLInputElement>(null);
  useEffect(() => {
    const focus = (event: KeyboardEvent) => {
      if (event.key !== "/" || (event.target as Element).closest("input, textarea, select")) return;
      event.preventDefault();
      input.current?.focus();
    };
    addEventListener("keydown", focus);
    return () => removeEventListener("keydown", focus);
  }, []);
  const submit = (event: Event) => {
    event.preventDefault();
    find(input.current!.value.trim());
    input.current!.value = "";
  };
  return (
    <form role="search" onSubmit={submit}>
      <input ref={input} aria-label="Find an instance" placeholder="Business id or instance key" aria-keyshortcuts="/" />
      <kbd>/</kbd>
    </form>
  );
}

function Health({ pulse: { value, error } }: { pulse: Reading<Pulse> }) {
  const {
    tone,
    text,
    section = "",
  }: { tone: string; text: string; section?: string } = error
    ? { tone: "bad", text: error instanceof Problem && error.status === 401 ? "Signed out" : "No answer" }
    : value
      ? verdict(value.cluster)
      : { tone: "", text: "Connecting" };
  return (
    <a class={`health ${tone}`} href={link(section)} aria-live="polite">
      {text}
    </a>
  );
}

render(<App />, document.body);
