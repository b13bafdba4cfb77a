import type { ComponentChildren as Children } from "preact";
import { useRef, useState } from "preact/hooks";
import { parseJSON, Problem, searchUpTo, write } from "../api";
import { count } from "../format";
import { Form, type Entries } from "../forms/form";
import { useRead } from "../hooks";
import { nameOf, type Model } from "../model";
import { Card } from "../parts/layout";
import { Empty, Loaded } from "../parts/states";
import { Json } from "../parts/values";
import type { ElementInstance, Instance, Key, Variable } from "../replies";

/** mostLocal keeps the items of a wide multi-instance from filling the page. */
const mostLocal = 200;

/** VariableCards shows the variables of an instance and, unless it is shown as it was, those of its active elements. */
export function VariableCards({ of, model, asOf }: { of: Instance; model?: Model; asOf: Children }) {
  const live = !asOf && !of.endDate;
  const variables = Object.entries(of.variables);
  return (
    <>
      {live && <LocalVariables of={of} model={model} />}
      <Card title="Variables" aside={asOf}>
        {variables.length === 0 && <Empty title="No variables" />}
        <VariableList variables={variables} scopeKey={live ? of.processInstanceKey : undefined} />
      </Card>
    </>
  );
}

async function readLocalVariables(processInstanceKey: Key) {
  const [variables, elements] = await Promise.all([
    searchUpTo<Variable>(
      "v2/variables/search?truncateValues=false",
      { processInstanceKey, scopeKey: { $neq: processInstanceKey } },
      mostLocal,
    ),
    searchUpTo<ElementInstance>("v2/element-instances/search", { processInstanceKey, state: "ACTIVE" }, 1000),
  ]);
  if (variables.missingShards.length > 0) throw new Problem(503, "the shard that has the local variables did not answer");
  const elementIds = new Map(elements.items.map((element) => [element.elementInstanceKey, element.elementId]));
  return { scopes: [...Map.groupBy(variables.items, (variable) => variable.scopeKey)], elementIds, more: variables.more };
}

/** LocalVariables come first, because they hide the instance's variables of the same names from their element. */
function LocalVariables({ of, model }: { of: Instance; model?: Model }) {
  const reading = useRead(() => readLocalVariables(of.processInstanceKey), [of.journalVersion]);
  // If a later version cannot be read, the earlier one stays, and with it what has been typed into its editor.
  const seen = useRef(reading.value);
  seen.current = reading.value ?? seen.current;
  if (!seen.current && !reading.error) return null;
  return (
    <Loaded reading={{ ...reading, value: seen.current }}>
      {({ scopes, elementIds, more }) => (
        <>
          {scopes.map(([scopeKey, variables]) => {
            const hasKey = scopeKey !== "0";
            const elementId = hasKey && elementIds.get(scopeKey);
            return (
              <Card
                key={scopeKey}
                title={elementId ? `Local to ${nameOf(model, elementId)}` : "Local to other elements"}
                aside={<span class="muted">Read here before the instance's own</span>}
              >
                <VariableList
                  variables={variables.map(({ name, value }) => [name, parseJSON(value)])}
                  scopeKey={hasKey ? scopeKey : undefined}
                />
              </Card>
            );
          })}
          {more && <p class="muted">Only the first {count(mostLocal)} local variables are shown.</p>}
        </>
      )}
    </Loaded>
  );
}

/** A VariableList lets each variable be edited in place, if it is given the key of their scope. */
export function VariableList({ variables, scopeKey }: { variables: [string, unknown][]; scopeKey?: Key }) {
  const [editing, edit] = useState<string>();
  return (
    <dl>
      {variables
        .toSorted(([a], [b]) => a.localeCompare(b))
        .map(([name, value]) => (
          <div key={name}>
            <dt>{name}</dt>
            <dd>
              {scopeKey && editing === name ? (
                <Editor scopeKey={scopeKey} name={name} value={value} close={() => edit(undefined)} />
              ) : (
                <div class="row spread">
                  <Json value={value} />
                  {scopeKey && (
                    <button class="quiet" aria-label={`Edit ${name}`} onClick={() => edit(name)}>
                      Edit
                    </button>
                  )}
                </div>
              )}
            </dd>
          </div>
        ))}
    </dl>
  );
}

function Editor({ scopeKey, name, value, close }: { scopeKey: Key; name: string; value: unknown; close: () => void }) {
  // The value is read again every few seconds, which must not disturb what the user has typed.
  const [text] = useState(() => JSON.stringify(value, null, 2));
  async function save(entries: Entries, requestId: string) {
    let changed: unknown;
    try {
      changed = parseJSON(entries.text("value") ?? "");
    } catch {
      throw new Error('the value is not JSON: put a text in quotes, as in "Oslo"');
    }
    await write("PUT", `v2/element-instances/${scopeKey}/variables`, { variables: { [name]: changed }, local: true }, requestId);
    close();
  }
  return (
    <Form verb="Save" overwrites submit={save} cancel={close}>
      <textarea
        name="value"
        aria-label={`Value of ${name}`}
        rows={Math.min(12, text.split("\n").length)}
        spellcheck={false}
        defaultValue={text}
      />
    </Form>
  );
}
