import type { ComponentChildren as Children } from "preact";
import { useRef, useState } from "preact/hooks";
import { parseJSON, Problem, searchUpTo, write } from "../api";
import { isSame } from "../draft";
import { Form, type Entries } from "../forms/form";
import { useRead } from "../hooks";
import { nameOf, type Model } from "../model";
import { Card } from "../parts/layout";
import { Empty, Loaded } from "../parts/states";
import { Json, Pill } from "../parts/values";
import type { ElementInstance, Instance, Key, Variable } from "../replies";
import { expecting, orCheckAgain, overwritten, useWarnings } from "../warnings";

/** mostLocal keeps the items of a wide multi-instance from filling the page. */
const mostLocal = 200;
/** mostNamed is the longest list that a search takes. */
const mostNamed = 1000;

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

async function readVariables(filter: object, most: number) {
  const found = await searchUpTo<Variable>("v2/variables/search?truncateValues=false", filter, most);
  if (found.missingShards.length > 0) throw new Problem(503, "the shard that has the variables did not answer");
  return found;
}

/** readLocalVariables begins with the scopes that have incidents, since those are the ones to be mended. */
async function readLocalVariables({ processInstanceKey, waits }: Instance, most: number) {
  const stuck = [...new Set(waits.flatMap((wait) => (wait.kind === "INCIDENT" && wait.scopeKeys) || []))].slice(0, mostLocal);
  const [first, others] = await Promise.all([
    stuck.length > 0 ? readVariables({ processInstanceKey, scopeKey: { $in: stuck } }, most) : { items: [], more: false },
    readVariables({ processInstanceKey, scopeKey: { $notIn: [processInstanceKey, ...stuck] } }, most),
  ]);
  const scopes = Map.groupBy([...first.items, ...others.items], (variable) => variable.scopeKey);
  const keys = [...scopes.keys()].filter((key) => key !== "0").slice(0, mostNamed);
  const filter = { processInstanceKey, elementInstanceKey: { $in: keys }, state: "ACTIVE" };
  const elements =
    keys.length > 0 ? (await searchUpTo<ElementInstance>("v2/element-instances/search", filter, mostNamed)).items : [];
  const elementIds = new Map(elements.map((element) => [element.elementInstanceKey, element.elementId]));
  return { scopes: [...scopes], stuck, elementIds, more: first.more || others.more };
}

/** LocalVariables come first, because they hide the instance's variables of the same names from their element. */
function LocalVariables({ of, model }: { of: Instance; model?: Model }) {
  const [most, setMost] = useState(mostLocal);
  const reading = useRead(() => readLocalVariables(of, most), [of.journalVersion, most]);
  // If a later version cannot be read, the earlier one stays, and with it what has been typed into its editor.
  const seen = useRef(reading.value);
  seen.current = reading.value ?? seen.current;
  if (!seen.current && !reading.error) return null;
  return (
    <Loaded reading={{ ...reading, value: seen.current }}>
      {({ scopes, stuck, elementIds, more }) => (
        <>
          {scopes.map(([scopeKey, variables]) => {
            const hasKey = scopeKey !== "0";
            const elementId = hasKey && elementIds.get(scopeKey);
            return (
              <Card
                key={scopeKey}
                title={elementId ? `Local to ${nameOf(model, elementId)}` : "Local to other elements"}
                aside={
                  <>
                    {stuck.includes(scopeKey) && <Pill tone="bad">Incident</Pill>}
                    <span class="muted">Read here before the instance's own</span>
                  </>
                }
              >
                <VariableList
                  variables={variables.map(({ name, value }) => [name, parseJSON(value)])}
                  scopeKey={hasKey ? scopeKey : undefined}
                />
              </Card>
            );
          })}
          {more && (
            <p class="row spread muted">
              Not all local variables are shown.<button onClick={() => setMost(2 * most)}>Show more</button>
            </p>
          )}
        </>
      )}
    </Loaded>
  );
}

/** A VariableList lets each variable be edited in place, if it is given the key of their scope. */
export function VariableList({ variables, scopeKey }: { variables: [string, unknown][]; scopeKey?: Key }) {
  const [editing, edit] = useState<string[]>([]);
  return (
    <dl>
      {variables
        .toSorted(([a], [b]) => a.localeCompare(b))
        .map(([name, value]) => (
          <div key={name}>
            <dt>{name}</dt>
            <dd>
              {scopeKey && editing.includes(name) ? (
                <Editor
                  scopeKey={scopeKey}
                  name={name}
                  value={value}
                  close={() => edit((names) => names.filter((other) => other !== name))}
                />
              ) : (
                <div class="row spread">
                  <Json value={value} />
                  {scopeKey && (
                    <button class="quiet" aria-label={`Edit ${name}`} onClick={() => edit([...editing, name])}>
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
  const [before] = useState(() => value);
  const text = JSON.stringify(before, null, 2);
  const warn = useWarnings();
  // A value whose reply was lost may have been stored, and is not another client's change.
  const [sent] = useState<unknown[]>([]);
  // A value that is sent again must expect what it did at first.
  const expected = useRef(new Map<string, object | undefined>());
  async function check(entries: Entries) {
    const { items } = await readVariables({ scopeKey, name }, 1);
    const now = items[0] && parseJSON(items[0].value);
    expected.current.set(String(entries), items[0] && expecting([[name, now]]));
    if (!sent.some((own) => isSame(own, now))) warn(overwritten(name, before, now));
  }
  async function save(entries: Entries, requestId: string) {
    let changed: unknown;
    try {
      changed = parseJSON(entries.text("value") ?? "");
    } catch {
      throw new Error('the value is not JSON: put a text in quotes, as in "Oslo"');
    }
    sent.push(changed);
    const body = { variables: { [name]: changed }, local: true, expectedVariables: expected.current.get(String(entries)) };
    await write("PUT", `v2/element-instances/${scopeKey}/variables`, body, requestId).catch(orCheckAgain(() => check(entries)));
    close();
  }
  return (
    <Form verb="Save" overwrites check={check} submit={save} cancel={close}>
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
