import { useEffect, useRef, useState } from "preact/hooks";
import { get, parseJSON, searchUpTo, write } from "../api";
import { useAssignee } from "../assignee";
import type { Filling } from "../filling";
import { moment, words } from "../format";
import { Action, Dialog, Field, Form, VariablesField } from "../forms/form";
import { often, useRead } from "../hooks";
import { Card, Page } from "../parts/layout";
import { Empty, Loaded, Loading, Notice, WriteFailure } from "../parts/states";
import { InstanceLink, Nothing, Pill, ProcessLink } from "../parts/values";
import { go, link } from "../place";
import type { Key, UserTask, Variable, Variables, View } from "../replies";
import { isRepeatedClick, useWriter } from "../writer";
import { candidates, Due } from "./tasks";
import { VariableList } from "./variables";

export function TaskPage({ taskKey }: { taskKey: Key }) {
  const reading = useRead(() => get<UserTask>(`v2/user-tasks/${taskKey}`), [], often);
  const task = reading.value;
  const open = task?.state === "CREATED";
  return (
    <Page
      title={task ? task.name || task.elementId : "Task"}
      beside={task && <Pill tone={open ? "live" : ""}>{open ? "Open" : words(task.state)}</Pill>}
      lead={task && <Origin of={task} />}
      aside={open && <Claim task={task} />}
    >
      <Loaded reading={reading}>
        {(task) =>
          open ? (
            <Work task={task} />
          ) : (
            <div class="card">
              <Empty title="This task has ended">
                Go back to the <a href={link("tasks")}>open tasks</a>.
              </Empty>
            </div>
          )
        }
      </Loaded>
    </Page>
  );
}

function Origin({ of: task }: { of: UserTask }) {
  const instance = useRead(() => get<View>(`v2/process-instances/${task.processInstanceKey}`), []).value;
  return (
    <>
      <ProcessLink to={task} /> · instance <InstanceLink to={instance ?? task} /> · created {moment(task.creationDate)}
    </>
  );
}

function Claim({ task }: { task: UserTask }) {
  const me = useAssignee();
  const path = `v2/user-tasks/${task.userTaskKey}`;
  const claim = (assignee: string, requestId: string) =>
    write("POST", `${path}/assignment`, { assignee, allowOverride: false }, requestId);
  if (task.assignee)
    return <Action label="Unassign" subject={task.assignee} send={(id) => write("DELETE", `${path}/assignee`, {}, id)} />;
  if (!me.choose) return me.name ? <Action label="Claim" primary send={(id) => claim(me.name!, id)} /> : null;
  return (
    <Dialog button="Claim" title="Claim this task" primary>
      {(close) => (
        <Form
          verb="Claim it"
          submit={(entries, id) => {
            const name = entries.text("name") ?? "";
            me.choose?.(name);
            return claim(name, id).then(close);
          }}
        >
          <Field
            label="Your name"
            name="name"
            required
            defaultValue={me.name}
            hint="This cluster has no sign-in, so the browser remembers it."
          />
        </Form>
      )}
    </Dialog>
  );
}

async function readWork({ userTaskKey, formId }: UserTask) {
  const path = `v2/user-tasks/${userTaskKey}`;
  const [found, form] = await Promise.all([
    searchUpTo<Variable>(`${path}/effective-variables/search?truncateValues=false`, {}, 1000),
    formId ? get<{ schema: string }>(`${path}/form`) : undefined,
  ]);
  // A form that lacked a variable would show its field empty, and overwrite it.
  if (form && (found.more || found.missingShards.length > 0)) throw new Error("not all of the task's variables could be read");
  const variables: Variables = Object.fromEntries(found.items.map(({ name, value }) => [name, parseJSON(value)]));
  return { variables, schema: form?.schema };
}

function Work({ task }: { task: UserTask }) {
  const reading = useRead(() => readWork(task), []);
  const complete = (variables: Variables, requestId: string) =>
    write("POST", `v2/user-tasks/${task.userTaskKey}/completion`, { variables }, requestId).then(() => go("tasks"));
  const details = {
    Assignee: task.assignee ?? <Nothing />,
    Candidates: candidates(task),
    Priority: task.priority,
    Due: <Due task={task} />,
  };
  return (
    <div class="columns">
      <Card title="Form">
        <Loaded reading={reading}>
          {({ schema, variables }) =>
            schema ? (
              <DeployedForm schema={schema} variables={variables} complete={complete} />
            ) : (
              <Form verb="Complete" submit={(entries, id) => complete(entries.variables(), id)}>
                <p>
                  {task.externalFormReference
                    ? `Its form is kept elsewhere, as ${task.externalFormReference}.`
                    : "This task has no form."}{" "}
                  You can give its result as variables.
                </p>
                <VariablesField />
              </Form>
            )
          }
        </Loaded>
      </Card>
      <div class="stack">
        <Card title="Details">
          <dl>
            {Object.entries(details).map(([name, value]) => (
              <div>
                <dt>{name}</dt>
                <dd>{value}</dd>
              </div>
            ))}
          </dl>
        </Card>
        <Card title="Variables">
          <VariableList variables={Object.entries(reading.value?.variables ?? {})} />
        </Card>
      </div>
    </div>
  );
}

interface DeployedFormProps {
  schema: string;
  variables: Variables;
  complete: (variables: Variables, requestId: string) => Promise<unknown>;
}

function DeployedForm({ schema, variables, complete }: DeployedFormProps) {
  const container = useRef<HTMLDivElement>(null);
  const [filling, setFilling] = useState<Filling>();
  const [error, setError] = useState<Error>();
  const [invalid, setInvalid] = useState<Error>();
  const writer = useWriter();
  useEffect(() => {
    const made = import("../filling").then(({ Filling }) => new Filling(container.current!));
    made.then((filling) => filling.show(schema, variables).then(() => setFilling(filling))).catch(setError);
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
      writer.send(JSON.stringify(entries), (requestId) => complete(entries, requestId));
    } catch (error) {
      setInvalid(error as Error);
    }
  }
  if (error) return <Notice tone="bad">This form cannot be shown: {error.message}</Notice>;
  return (
    <div class="form">
      <link rel="stylesheet" href="console/filling.css" />
      <div class="filling" ref={container} />
      {!filling && <Loading />}
      <WriteFailure of={invalid ? { doubt: writer.failure.doubt, refusal: invalid } : writer.failure} />
      <div class="row">
        <button class="primary" disabled={!filling} aria-busy={writer.busy} onClick={(click) => isRepeatedClick(click) || send()}>
          Complete
        </button>
      </div>
    </div>
  );
}
