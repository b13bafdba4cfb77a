import { definitions, get } from "../api";
import { words } from "../format";
import { listHeld } from "../forms/hold";
import { IndexVariable, Suspension } from "../forms/process";
import { Start } from "../forms/start";
import { often, seldom, useRead } from "../hooks";
import { useModel, type Model } from "../model";
import { Diagram, marksOf } from "../parts/diagram";
import { Card, Page, Table, Tile } from "../parts/layout";
import { atLeast, Loaded, MissingShards, Notice } from "../parts/states";
import { Count } from "../parts/values";
import { go, link, type Query } from "../place";
import type { Counts, Definition, ElementCounts, Key } from "../replies";
import { standings } from "./processes";

export function ProcessPage({ definitionKey }: { definitionKey: Key }) {
  const definition = useRead(() => get<Definition>(`v2/process-definitions/${definitionKey}`), [], seldom);
  if (definition.value) return <Process definition={definition.value} />;
  return (
    <Page title="Process">
      <Loaded reading={definition}>{() => null}</Loaded>
    </Page>
  );
}

function Process({ definition }: { definition: Definition }) {
  const model = useModel(definition);
  const counts = useRead(() => get<Counts>(`api/v1/counts?processDefinitionKey=${definition.processDefinitionKey}`), [], often);
  const versions = useRead(() => definitions({ processDefinitionId: definition.processDefinitionId }), [], seldom).value;
  // A deleted version can still be read, for the sake of its instances, but no search lists it.
  const deleted = versions?.every((version) => version.processDefinitionKey !== definition.processDefinitionKey);
  const own = counts.value?.definitions[0];
  const scope = { process: definition.processDefinitionId, version: String(definition.version) };
  return (
    <Page
      title={model.value?.name ?? definition.processDefinitionId}
      beside={<Versions of={definition} versions={deleted || !versions ? [definition, ...(versions ?? [])] : versions} />}
      lead={
        <>
          <code>{definition.processDefinitionId}</code> from {definition.resourceName}. Choose a count or an element to see its
          instances.
          {definition.indexedVariables.length > 0 && ` Indexed variables: ${definition.indexedVariables.join(", ")}.`}
        </>
      }
      aside={
        <>
          <a href={link(`durations/${definition.processDefinitionKey}`)}>Durations</a>
          <IndexVariable of={definition} />
          <Suspension of={definition} />
          {!deleted && definition.state !== "SUSPENDED" && <Start of={definition} />}
        </>
      }
    >
      {deleted && <Notice tone="warn">This version has been deleted, so it cannot be started.</Notice>}
      {definition.state === "SUSPENDED" && (
        <Notice tone="warn">
          This version is suspended, so it cannot be started.{listHeld(model.value, definition.holdBefore)}
        </Notice>
      )}
      <MissingShards of={counts.value} />
      <Loaded reading={counts}>
        {() => (
          <div class="tiles five">
            {standings.map(({ label, count, state }) => (
              <Tile
                label={label}
                value={atLeast(own ? count(own) : 0, counts.value)}
                tone={state === "INCIDENT" && own?.withIncident ? "bad" : ""}
                href={link("instances", { ...scope, state })}
              />
            ))}
          </div>
        )}
      </Loaded>
      <Loaded reading={model}>
        {(model) => (
          <>
            <Diagram
              model={model}
              marks={marksOf(model, own?.elements ?? [])}
              onPick={(element) => go("instances", { ...scope, element })}
            />
            {counts.value && <Elements model={model} counts={own?.elements ?? []} scope={scope} />}
          </>
        )}
      </Loaded>
    </Page>
  );
}

function Versions({ of, versions }: { of: Definition; versions: Definition[] }) {
  return (
    <select
      aria-label="Version"
      value={of.processDefinitionKey}
      onChange={(event) => go(`processes/${event.currentTarget.value}`)}
    >
      {versions.map((definition) => (
        <option value={definition.processDefinitionKey}>v{definition.version}</option>
      ))}
    </select>
  );
}

/** Elements says all that the diagram does, for a keyboard or a screen reader. */
function Elements({ model, counts, scope }: { model: Model; counts: ElementCounts[]; scope: Query }) {
  const byId = new Map(counts.map((element) => [element.elementId, element]));
  return (
    <Card title="Elements">
      <Table
        rows={[...model.elements.values()]}
        id={(element) => element.id}
        columns={[
          { name: "Element", cell: (element) => element.name },
          { name: "Id", cell: (element) => <code>{element.id}</code> },
          { name: "Type", cell: (element) => <span class="muted">{words(element.type)}</span> },
          {
            name: "Active",
            numeric: true,
            cell: ({ id }) => <Count of={byId.get(id)?.active ?? 0} href={link("instances", { ...scope, element: id })} />,
          },
          {
            name: "Incidents",
            numeric: true,
            cell: ({ id }) => (
              <Count of={byId.get(id)?.incidents ?? 0} href={link("incidents", { ...scope, element: id })} alarming />
            ),
          },
        ]}
      />
    </Card>
  );
}
