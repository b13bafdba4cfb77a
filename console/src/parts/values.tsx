import type { ComponentChildren as Children } from "preact";
import { useSeesInstances } from "../caller";
import { count, moment, relative, words } from "../format";
import { link } from "../place";
import type { OfDefinition, OfInstance, Time, View } from "../replies";
import type { Tone } from "./layout";

export const Pill = ({ tone, children }: { tone: Tone; children: Children }) => <span class={`pill ${tone}`}>{children}</span>;

export function State({ of }: { of: View }) {
  if (of.state === "SUSPENDED") return <Pill tone="warn">{of.hasIncident ? "Suspended, with an incident" : "Suspended"}</Pill>;
  if (of.hasIncident) return <Pill tone="bad">Incident</Pill>;
  return <Pill tone={({ ACTIVE: "live", COMPLETED: "good", TERMINATED: "" } as const)[of.state]}>{words(of.state)}</Pill>;
}

export const Nothing = () => <span class="muted">–</span>;

export const When = ({ time }: { time: Time }) => (
  <time datetime={time} title={moment(time)}>
    {relative(time)}
  </time>
);

/** A Count leads to what it counts, if there is any. */
export const Count = ({ of, href, alarming }: { of: number; href: string; alarming?: boolean }) =>
  of === 0 ? (
    <span class="muted">0</span>
  ) : (
    <a href={href} class={alarming ? "alarm" : undefined}>
      {count(of)}
    </a>
  );

/** An OperatorsLink is plain text for a clerk. */
const OperatorsLink = ({ to, children }: { to: string; children: Children }) =>
  useSeesInstances() ? <a href={link(to)}>{children}</a> : <span>{children}</span>;

export const InstanceLink = ({ to }: { to: Pick<OfInstance, "processInstanceKey" | "businessId"> }) => (
  <OperatorsLink to={`instances/${to.processInstanceKey}`}>{to.businessId ?? to.processInstanceKey}</OperatorsLink>
);

export const ProcessLink = ({ to }: { to: OfDefinition }) => (
  <OperatorsLink to={`processes/${to.processDefinitionKey}`}>
    {to.processDefinitionId} <span class="muted">v{to.processDefinitionVersion}</span>
  </OperatorsLink>
);

/** longestLine is the most JSON that is shown without being asked for. */
const longestLine = 70;

export function Json({ value }: { value: unknown }) {
  const line = JSON.stringify(value);
  if (line.length <= longestLine) return <code>{line}</code>;
  return (
    <details>
      <summary>
        <code>{line.slice(0, longestLine - 20)}…</code>
      </summary>
      <pre>{JSON.stringify(value, null, 2)}</pre>
    </details>
  );
}
