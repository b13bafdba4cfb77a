import { useEffect, useRef, useState } from "preact/hooks";
import { ask, get, outcomeUnknown, parseJSON, type Problem, searchUpTo, unlessMissing, write } from "../api";
import { mayWrite, useCaller } from "../caller";
import { uploaderFor } from "../documents";
import { isSame, valueAt } from "../draft";
import type { Answer, Engine } from "../evaluator";
import type { Filling } from "../filling";
import { capital } from "../format";
import { useRead } from "../hooks";
import { Loading, Notice, WriteFailure } from "../parts/states";
import type { Key, UserTask, Variable, Variables } from "../replies";
import type { Unshown } from "../values";
import { changedTo, expecting, orCheckAgain, overwritten, shortened, useWarnings, Warning } from "../warnings";
import { isRepeatedClick, useWriter } from "../writer";
import { Form, VariablesField } from "./form";

const pathOf = (task: UserTask) => `v2/user-tasks/${task.userTaskKey}`;

async function readVariables(task: UserTask, names?: string[]): Promise<Variables> {
  if (names?.length === 0) return {};
  const filter = names && names.length <= 1000 ? { name: { $in: names } } : {};
  const found = await searchUpTo<Variable>(`${pathOf(task)}/effective-variables/search?truncateValues=false`, filter, 1000);
  // A form that lacked a variable would show its field empty, and overwrite it.
  if (task.formId && (found.more || found.missingShards.length > 0))
    throw new Error("not all of the task's variables could be read");
  return Object.fromEntries(found.items.map(({ name, value }) => [name, parseJSON(value)]));
}

/** readSchema returns nothing for a form that has been deleted. */
const readSchema = (task: UserTask) => get<{ schema: string }>(`${pathOf(task)}/form`).then((form) => form.schema, unlessMissing);

const engine: Engine = (expression, variables) =>
  ask<Answer>("v2/expression/evaluation", { expression, variables }).then(
    ({ result }) => ({ expression, result }),
    (error: Problem) => {
      if ([400, 413].includes(error.status)) return { expression, result: null, refusal: error.message };
      throw new Error(`the form's expressions could not be evaluated, because ${error.message}`);
    },
  );

/** Work is what a task gives its user to begin with. */
interface Work {
  variables: Variables;
  schema?: string;
}

export const useWork = (task: UserTask) =>
  useRead<Work>(async () => {
    const [variables, schema] = await Promise.all([readVariables(task), task.formId ? readSchema(task) : undefined]);
    return { variables, schema };
  }, []);

interface Completion {
  check: (result: Variables) => Promise<void>;
  complete: (result: Variables, requestId: string) => Promise<unknown>;
}

interface TaskFormProps extends Work {
  task: UserTask;
  /** me is the name under which the user claims tasks. */
  me?: string;
  /** onAccepted is called when the node has taken the completion, which a listener may still deny. */
  onAccepted: () => void;
  /** onRenewed is called when the form has taken over what another client has changed. */
  onRenewed: (variables: Variables) => void;
}

/** A Desk has what the user has entered for a task. It outlasts the page, so that a look at another one loses nothing. */
interface Desk {
  /** variables are those that the user has been shown. */
  variables: Variables;
  /** text is the result of a task that has no form. */
  text?: string;
  container: HTMLElement;
  buttons: Record<string, () => void>;
  filling?: Promise<Filling>;
  replacesAnother?: boolean;
  /** sent says that a completion is under way, and doubted that one has had no answer. */
  sent?: boolean;
  doubted?: boolean;
}

/** desks has those of the tasks that the user has begun to fill in. */
const desks = new Map<Key, Desk>();

addEventListener("beforeunload", (event) => desks.size > 0 && event.preventDefault());

/** Unstored says what has become of the user's work on a task that has ended without it. denied is for an accepted completion. */
export function Unstored({ task, denied }: { task: UserTask; denied: boolean }) {
  const desk = desks.get(task.userTaskKey);
  useEffect(
    () => () => {
      desks.delete(task.userTaskKey);
      if (desk) clear(desk);
    },
    [],
  );
  if (!denied && (!desk || desk.sent)) return null;
  const isCanceled = task.state === "CANCELED";
  return desk?.doubted && !isCanceled ? (
    <Notice tone="warn">Your completion had no answer, so it is not known whether it was the one that ended this task.</Notice>
  ) : (
    <Notice tone="bad">
      <strong>What you entered was not stored,</strong> because{" "}
      {isCanceled ? "the task was canceled" : "somebody else completed the task"}.
    </Notice>
  );
}

const newDesk = (variables: Variables): Desk => ({ variables, container: document.createElement("div"), buttons: {} });

const clear = (desk: Desk) =>
  void desk.filling?.then(
    (filling) => filling.destroy(),
    () => {},
  );

/** deskFor gives up a form whose variables have changed, because it would show the old ones and compute with them. */
function deskFor(taskKey: Key, variables: Variables): Desk {
  const kept = desks.get(taskKey);
  if (!kept?.filling || isSame(kept.variables, variables)) return kept ?? newDesk(variables);
  desks.delete(taskKey);
  clear(kept);
  return { ...newDesk(variables), replacesAnother: true };
}

export function TaskForm({ task, me, schema, variables, onAccepted, onRenewed }: TaskFormProps) {
  const warn = useWarnings();
  const mayWork = mayWrite(useCaller(), "write", "clerk");
  const [desk, setDesk] = useState(() => deskFor(task.userTaskKey, variables));
  const keep = () => void desks.set(task.userTaskKey, desk);
  useEffect(
    () => () => {
      if (desks.get(task.userTaskKey) !== desk) clear(desk);
    },
    [desk],
  );
  const [failure, setFailure] = useState<Error>();
  const expected = useRef(new Map<string, object>());
  /** renew always stops the write, because that was computed from the old values. */
  async function renew(filling: Filling, changed: [string, unknown][]): Promise<never> {
    const values = Object.fromEntries(changed.map(([name, value]) => [name, value ?? null]));
    desk.variables = { ...desk.variables, ...values };
    onRenewed(desk.variables);
    await filling.renew(values);
    const changes = Object.entries(values).map(([name, value]) => `${changedTo(name, value)}.`);
    throw new Warning(`${changes.join(" ")} The form has been computed again, so check it.`);
  }
  const completion: Completion = {
    async check(result) {
      keep();
      const filling = failure ? undefined : await desk.filling;
      const written = Object.keys(result);
      const read = filling ? filling.namesRead() : [];
      const [{ assignee }, now] = await Promise.all([
        get<UserTask>(pathOf(task)),
        readVariables(task, read && [...new Set([...written, ...read])]),
      ]);
      const inputs = [...new Set(read ?? Object.keys(now))].filter((name) => !written.includes(name));
      const valuesOf = (names: string[]) => names.map((name): [string, unknown] => [name, valueAt(now, [name])]);
      const changed = valuesOf(inputs).filter(([name, value]) => !isSame(value ?? null, valueAt(desk.variables, [name]) ?? null));
      if (changed.length > 0) await renew(filling!, changed);
      const values = valuesOf(written);
      const expectedVariables = expecting([...values, ...valuesOf(inputs)]);
      expected.current.set(JSON.stringify(result), { expectedAssignee: assignee ?? "", expectedVariables });
      const claimed =
        assignee && assignee !== me ? [{ about: assignee, text: `This task has been claimed by ${assignee}.` }] : [];
      warn([...claimed, ...values.flatMap(([name, value]) => overwritten(name, desk.variables[name], value))]);
    },
    async complete(result, requestId) {
      const body = { variables: result, ...expected.current.get(JSON.stringify(result)) };
      desk.sent = true;
      await write("POST", `${pathOf(task)}/completion`, body, requestId)
        .catch((error) => {
          desk.doubted ||= outcomeUnknown(error);
          desk.sent = false;
          throw error;
        })
        .catch(orCheckAgain(() => completion.check(result)));
      desk.sent = desk.doubted = false;
      desks.delete(task.userTaskKey);
      onAccepted();
    },
  };
  function reset() {
    desks.delete(task.userTaskKey);
    setDesk(newDesk(desk.variables));
  }
  if (schema && !failure)
    return <DeployedForm key={desk} {...{ task, schema, desk, keep, reset, mayWork, ...completion }} fail={setFailure} />;
  if (!mayWork) return onlyReads;
  return (
    <Form
      verb="Complete"
      check={(entries) => completion.check(entries.variables())}
      submit={(entries, id) => completion.complete(entries.variables(), id)}
    >
      <p>{whyNoForm(task, failure)} You can give its result as variables.</p>
      <VariablesField
        defaultValue={desk.text}
        onInput={(event) => {
          desk.text = event.currentTarget.value;
          keep();
        }}
      />
    </Form>
  );
}

const onlyReads = <p>Your roles do not allow you to work on tasks.</p>;

function whyNoForm({ formId, externalFormReference }: UserTask, failure?: Error) {
  if (failure) return `The task's form cannot be shown: ${failure.message}.`;
  if (formId) return `The task's form, ${formId}, has been deleted.`;
  return externalFormReference ? `Its form is kept elsewhere, as ${externalFormReference}.` : "This task has no form.";
}

interface DeployedFormProps extends Completion {
  task: UserTask;
  schema: string;
  desk: Desk;
  mayWork: boolean;
  keep: () => void;
  reset: () => void;
  fail: (error: Error) => void;
}

function DeployedForm({ task, schema, desk, mayWork, check, complete, keep, reset, fail }: DeployedFormProps) {
  const container = useRef<HTMLDivElement>(null);
  const button = useRef<HTMLButtonElement>(null);
  const [filling, setFilling] = useState<Filling>();
  const [invalid, setInvalid] = useState<Error>();
  const [problem, setProblem] = useState<Error>();
  const [unshown, setUnshown] = useState<Unshown[]>([]);
  const [evaluating, setEvaluating] = useState(false);
  const writer = useWriter({ name: "Complete" });
  useEffect(() => {
    Object.assign(desk.buttons, { submit: () => button.current?.click(), reset });
    container.current!.append(desk.container);
    desk.filling ??= import("../filling").then(async ({ Filling }) => {
      const made = new Filling(desk.container, desk.buttons, engine, uploaderFor(task));
      await made.show(schema, desk.variables);
      return made;
    });
    desk.filling.then((made) => {
      made.onSettled = () => {
        setProblem(made.problem);
        setUnshown(made.unshown());
        if (!made.hasErrors()) setInvalid((error) => (error && "isOfFields" in error ? undefined : error));
      };
      made.onSettled();
      setFilling(made);
    }, fail);
  }, []);
  async function send() {
    setEvaluating(true);
    try {
      const entries = await filling!.entries();
      setInvalid(undefined);
      writer.send(
        JSON.stringify(entries),
        (requestId) => complete(entries, requestId),
        () => check(entries),
      );
    } catch (error) {
      setInvalid(error === filling!.problem ? undefined : (error as Error));
    }
    setEvaluating(false);
  }
  return (
    <div class="form">
      <link rel="stylesheet" href="console/filling.css" />
      {desk.replacesAnother && (
        <Notice tone="warn">The variables have changed since your last visit, so the form has begun anew.</Notice>
      )}
      <div
        class="filling"
        hidden={!filling}
        ref={container}
        onInputCapture={keep}
        onClickCapture={keep}
        onKeyDownCapture={keep}
      />
      {!filling && <Loading />}
      {unshown.map(({ name, value }) => (
        <Notice tone="warn">
          The value of {name} is {shortened(value)}. Its field cannot show all of that, but it is kept.
        </Notice>
      ))}
      {problem && (
        <Notice tone="bad">
          {capital(problem.message)}. The form cannot be completed like this.{" "}
          {"isOfForm" in problem && <button onClick={() => fail(problem)}>Give the result as variables</button>}
        </Notice>
      )}
      <WriteFailure of={invalid ? { doubt: writer.failure.doubt, refusal: invalid } : writer.failure} />
      <div class="row">
        {!mayWork ? (
          onlyReads
        ) : (
          <button
            ref={button}
            class="primary"
            disabled={!filling}
            aria-busy={writer.busy || evaluating}
            onClick={(click) => isRepeatedClick(click) || evaluating || writer.busy || send()}
          >
            Complete
          </button>
        )}
      </div>
    </div>
  );
}
