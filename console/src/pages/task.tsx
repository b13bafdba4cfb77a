import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { get, isMissing, Problem, unlessMissing, write } from "../api";
import { useAssignee } from "../assignee";
import { mayWrite, useCaller, useSeesInstances } from "../caller";
import { moment, words } from "../format";
import { Action, Dialog, Field, Form } from "../forms/form";
import { TaskForm, Unstored, useWork } from "../forms/task";
import { often, useRead } from "../hooks";
import { Card, Page } from "../parts/layout";
import { Empty, Loaded, Notice } from "../parts/states";
import { InstanceLink, Nothing, Pill, ProcessLink } from "../parts/values";
import { go, link } from "../place";
import type { Journal, Key, UserTask, Variables } from "../replies";
import { eventsPerPage } from "./journal";
import { candidates, Due, openStates } from "./tasks";
import { VariableList } from "./variables";

/** changes names what each of these events proposes to a task's listeners. */
const changes: Record<string, string> = {
  USER_TASK_ASSIGNING: "assignment",
  USER_TASK_UPDATING: "update",
  USER_TASK_COMPLETING: "completion",
};

const notYours = "this task is not among yours: somebody else may have claimed it, or it is no longer kept";
const notInTenant = "no task that you may see in this tenant has this key, or it is no longer kept";

/** A Followed is a task, with the latest change that was proposed since its page was opened, and why that was denied if it was. */
interface Followed {
  task: UserTask;
  change?: string;
  denial?: string;
}

/**
 * follow reads a task, and what its journal has gained since an earlier reading. Only the journal has a denial.
 * A clerk cannot read that, and only finds that the task is open although its completion was accepted.
 */
async function follow(taskKey: Key, earlier: Followed | undefined, seesInstances: boolean, accepted: boolean): Promise<Followed> {
  // The node gives one answer for a task that does not exist and for one that the caller may not see.
  const orOutOfReach = (error: unknown) =>
    Promise.reject(isMissing(error) ? new Problem(404, seesInstances ? notInTenant : notYours) : error);
  const now = { ...earlier, task: await get<UserTask>(`v2/user-tasks/${taskKey}`).catch(orOutOfReach) };
  const { processInstanceKey, journalVersion, state } = now.task;
  const withoutJournal = {
    task: now.task,
    change: "completion",
    denial: accepted && state === "CREATED" ? "an operator can see its reason" : undefined,
  };
  if (!seesInstances) return withoutJournal;
  for (let seen = earlier?.task.journalVersion ?? journalVersion; seen < journalVersion && openStates.includes(state);) {
    const limit = Math.min(journalVersion - seen, eventsPerPage);
    const path = `api/v1/instances/${processInstanceKey}/journal?from=${seen + 1}&limit=${limit}`;
    const events = (await get<Journal>(path).catch(unlessMissing))?.events;
    if (!events) return withoutJournal;
    for (const { type, errorMessage } of events.filter((event) => event.key === taskKey)) {
      now.change = changes[type] ?? now.change;
      now.denial = type === "USER_TASK_CHANGE_DENIED" ? (errorMessage ?? "it gave no reason") : undefined;
    }
    seen = events.at(-1)?.version ?? journalVersion;
  }
  return now;
}

export function TaskPage({ taskKey }: { taskKey: Key }) {
  const me = useAssignee();
  const last = useRef<Followed | undefined>(undefined);
  const seesInstances = useSeesInstances();
  const [accepted, setAccepted] = useState(false);
  const reading = useRead(
    async () => (last.current = await follow(taskKey, last.current, seesInstances, accepted)),
    [accepted],
    often,
  );
  const task = reading.value?.task;
  // After a denial, a task that is completed has been completed by somebody else.
  const denied = useRef(false);
  useLayoutEffect(
    () => void (denied.current ||= accepted && task?.state === "CREATED" && !!reading.value?.denial),
    [reading.value],
  );
  useEffect(() => void (accepted && !denied.current && task?.state === "COMPLETED" && go("tasks")), [accepted, task?.state]);
  function accept() {
    denied.current = false;
    setAccepted(true);
  }
  const mayWork = mayWrite(useCaller(), "write", "clerk");
  const settled = task?.state === "CREATED";
  return (
    <Page
      title={task ? task.name || task.elementId : "Task"}
      beside={task && <Pill tone={settled ? "live" : ""}>{settled ? "Open" : words(task.state)}</Pill>}
      lead={task && <Origin of={task} />}
      aside={settled && mayWork && <Claim task={task} me={me} />}
    >
      <Loaded reading={reading}>
        {({ task, change = "change", denial }) =>
          task.state === "COMPLETED" || task.state === "CANCELED" ? (
            <div class="card">
              <Unstored task={task} denied={accepted && (denied.current || task.state === "CANCELED")} />
              <Empty title="This task has ended">
                Go back to the <a href={link("tasks")}>open tasks</a>.
              </Empty>
            </div>
          ) : (
            <>
              {denial && (
                <Notice tone="bad">
                  A listener denied the {change}: {denial}
                </Notice>
              )}
              {!settled && (
                <Notice tone="warn">
                  This task is {words(task.state).toLowerCase()}, and waits for its listeners to answer.
                </Notice>
              )}
              {openStates.includes(task.state) && <Work task={task} me={me.name} onAccepted={accept} />}
            </>
          )
        }
      </Loaded>
    </Page>
  );
}

function Origin({ of: task }: { of: UserTask }) {
  return (
    <>
      <ProcessLink to={task} /> · instance <InstanceLink to={task} /> · created {moment(task.creationDate)}
    </>
  );
}

function Claim({ task, me }: { task: UserTask; me: ReturnType<typeof useAssignee> }) {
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

function Work({ task, me, onAccepted }: { task: UserTask; me?: string; onAccepted: () => void }) {
  const reading = useWork(task);
  const [renewed, setRenewed] = useState<Variables>();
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
          {(work) => <TaskForm {...work} task={task} me={me} onAccepted={onAccepted} onRenewed={setRenewed} />}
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
          <VariableList variables={Object.entries(renewed ?? reading.value?.variables ?? {})} />
        </Card>
      </div>
    </div>
  );
}
