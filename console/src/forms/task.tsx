import { useEffect, useRef, useState } from "preact/hooks";
import { get, parseJSON, searchUpTo, unlessMissing, write } from "../api";
import type { Filling } from "../filling";
import { useRead } from "../hooks";
import { Loading, Notice, WriteFailure } from "../parts/states";
import type { UserTask, Variable, Variables } from "../replies";
import { overwritten, useWarnings } from "../warnings";
import { isRepeatedClick, useWriter } from "../writer";
import { Form, VariablesField } from "./form";

const pathOf = (task: UserTask) => `v2/user-tasks/${task.userTaskKey}`;

async function readVariables(task: UserTask): Promise<Variables> {
  const found = await searchUpTo<Variable>(`${pathOf(task)}/effective-variables/search?truncateValues=false`, {}, 1000);
  // A form that lacked a variable would show its field empty, and overwrite it.
  if (task.formId && (found.more || found.missingShards.length > 0))
    throw new Error("not all of the task's variables could be read");
  return Object.fromEntries(found.items.map(({ name, value }) => [name, parseJSON(value)]));
}

/** readSchema returns nothing for a form that has been deleted. */
const readSchema = (task: UserTask) => get<{ schema: string }>(`${pathOf(task)}/form`).then((form) => form.schema, unlessMissing);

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
}

export function TaskForm({ task, me, schema, variables, onAccepted }: TaskFormProps) {
  const warn = useWarnings();
  const [resets, setResets] = useState(0);
  const [failure, setFailure] = useState<Error>();
  const completion: Completion = {
    async check(result) {
      const [{ assignee }, now] = await Promise.all([get<UserTask>(pathOf(task)), readVariables(task)]);
      const claimed =
        assignee && assignee !== me ? [{ about: assignee, text: `This task has been claimed by ${assignee}.` }] : [];
      warn([...claimed, ...Object.keys(result).flatMap((name) => overwritten(name, variables[name], now[name]))]);
    },
    complete: (result, requestId) =>
      write("POST", `${pathOf(task)}/completion`, { variables: result }, requestId).then(onAccepted),
  };
  if (schema && !failure)
    return (
      <DeployedForm
        key={resets}
        {...{ schema, variables, ...completion }}
        reset={() => setResets(resets + 1)}
        fail={setFailure}
      />
    );
  return (
    <Form
      verb="Complete"
      check={(entries) => completion.check(entries.variables())}
      submit={(entries, id) => completion.complete(entries.variables(), id)}
    >
      <p>{whyNoForm(task, failure)} You can give its result as variables.</p>
      <VariablesField />
    </Form>
  );
}

function whyNoForm({ formId, externalFormReference }: UserTask, failure?: Error) {
  if (failure) return `The task's form cannot be shown: ${failure.message}.`;
  if (formId) return `The task's form, ${formId}, has been deleted.`;
  return externalFormReference ? `Its form is kept elsewhere, as ${externalFormReference}.` : "This task has no form.";
}

interface DeployedFormProps extends Completion, Required<Work> {
  reset: () => void;
  fail: (error: Error) => void;
}

function DeployedForm({ schema, variables, check, complete, reset, fail }: DeployedFormProps) {
  const container = useRef<HTMLDivElement>(null);
  const button = useRef<HTMLButtonElement>(null);
  const [filling, setFilling] = useState<Filling>();
  const [invalid, setInvalid] = useState<Error>();
  const writer = useWriter({ name: "Complete" });
  useEffect(() => {
    const buttons = { submit: () => button.current?.click(), reset };
    const made = import("../filling").then(({ Filling }) => new Filling(container.current!, buttons));
    made.then((filling) => filling.show(schema, variables).then(() => setFilling(filling))).catch(fail);
    return () =>
      void made.then(
        (filling) => filling.destroy(),
        () => {},
      );
  }, []);
  async function send() {
    try {
      const entries = await filling!.entries();
      setInvalid(undefined);
      writer.send(
        JSON.stringify(entries),
        (requestId) => complete(entries, requestId),
        () => check(entries),
      );
    } catch (error) {
      setInvalid(error as Error);
    }
  }
  return (
    <div class="form">
      <link rel="stylesheet" href="console/filling.css" />
      {filling?.asksForFiles && (
        <Notice tone="warn">Millrace stores no files, so none can be picked. Change the form to ask for a link.</Notice>
      )}
      <div class="filling" ref={container} />
      {!filling && <Loading />}
      <WriteFailure of={invalid ? { doubt: writer.failure.doubt, refusal: invalid } : writer.failure} />
      <div class="row">
        <button
          ref={button}
          class="primary"
          disabled={!filling}
          aria-busy={writer.busy}
          onClick={(click) => isRepeatedClick(click) || send()}
        >
          Complete
        </button>
      </div>
    </div>
  );
}
