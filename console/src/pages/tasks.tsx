import { searchUpTo } from "../api";
import { useAssignee } from "../assignee";
import { count, plural } from "../format";
import { Choice, Field } from "../forms/form";
import { onRefresh, refresh, useRead } from "../hooks";
import { Filters, IgnoredFilters, readQuery, sharedFilter } from "../parts/filters";
import { Card, Page, Table, type Column } from "../parts/layout";
import { Empty, isWhole, Loaded, MissingShards, NoneFound, Notice } from "../parts/states";
import { InstanceLink, Nothing, ProcessLink, When } from "../parts/values";
import { link, type Query } from "../place";
import type { UserTask } from "../replies";

/** mostTasks bounds what is read and sorted. The shards give tasks in the order in which their instances started. */
const mostTasks = 1000;

/** A task stays open while its listeners are asked about a change, because they may deny that. */
export const openStates = ["CREATED", "ASSIGNING", "UPDATING", "COMPLETING"];

const dueAt = (task: UserTask) => (task.dueDate ? Date.parse(task.dueDate) : Number.MAX_SAFE_INTEGER);

const byUrgency = (a: UserTask, b: UserTask) => b.priority - a.priority || dueAt(a) - dueAt(b);

export const Due = ({ task }: { task: UserTask }) =>
  task.dueDate ? (
    <span class={openStates.includes(task.state) && dueAt(task) < Date.now() ? "alarm" : undefined}>
      <When time={task.dueDate} />
    </span>
  ) : (
    <Nothing />
  );

export const candidates = (task: UserTask) => [...task.candidateUsers, ...task.candidateGroups].join(", ") || <Nothing />;

const columns: Column<UserTask>[] = [
  { name: "Task", cell: (task) => <a href={link(`tasks/${task.userTaskKey}`)}>{task.name || task.elementId}</a> },
  { name: "Instance", cell: (task) => <InstanceLink to={task} /> },
  { name: "Priority", numeric: true, cell: (task) => task.priority },
  { name: "Due", cell: (task) => <Due task={task} /> },
  { name: "Assignee", cell: (task) => task.assignee ?? <Nothing /> },
  { name: "Candidates", cell: candidates },
  { name: "Process", cell: (task) => <ProcessLink to={task} /> },
  { name: "Created", cell: (task) => <When time={task.creationDate} /> },
];

function assigneeFilter(assigned?: string, me?: string) {
  if (assigned === "nobody") return { $exists: false };
  return assigned === "me" ? (me ?? { $in: [] }) : undefined;
}

export function TasksPage({ query: address }: { query: Query }) {
  const query = readQuery(address, ["assigned", "group", "priority"]);
  const me = useAssignee().name;
  const filter = {
    ...sharedFilter(query),
    state: { $in: openStates },
    assignee: assigneeFilter(query.assigned, me),
    candidateGroup: query.group,
    priority: query.priority && { $gte: Number(query.priority) },
  };
  const reading = useRead(
    () => searchUpTo<UserTask>("v2/user-tasks/search", filter, mostTasks),
    [JSON.stringify(filter)],
    onRefresh,
  );
  const aside = (
    <>
      {reading.value && <span class="muted">{plural(reading.value.items.length, "task")}</span>}
      <button onClick={refresh}>Refresh</button>
    </>
  );
  return (
    <Page title="Tasks" lead="The highest priority comes first, and then the earliest due date.">
      <IgnoredFilters address={address} query={query} />
      <Filters section="tasks" query={query}>
        <Choice
          key={me}
          label="Assigned to"
          name="assigned"
          chosen={query.assigned}
          options={[
            ["", "Anybody or nobody"],
            ["nobody", "Nobody"],
            ...(me || query.assigned === "me" ? [["me", `Me (${me ?? "no name yet"})`]] : []),
          ]}
        />
        <Field label="Candidate group" name="group" defaultValue={query.group} placeholder="Any" />
        <Field
          label="Priority at least"
          name="priority"
          defaultValue={query.priority}
          type="number"
          min={0}
          max={100}
          placeholder="0"
        />
      </Filters>
      <Card title="Open tasks" aside={aside}>
        <Loaded reading={reading}>
          {(found) => (
            <>
              <MissingShards of={found} />
              {found.more && isWhole(found) && (
                <Notice tone="warn">
                  These are only the {count(found.items.length)} tasks of the oldest instances, and others may be more urgent.
                  Narrow the filter, for example by priority.
                </Notice>
              )}
              {found.items.length > 0 ? (
                <Table rows={found.items.toSorted(byUrgency)} id={(task) => task.userTaskKey} columns={columns} />
              ) : (
                <NoneFound of={found}>
                  <Empty title="No open tasks">A task shows up here when an instance reaches a user task.</Empty>
                </NoneFound>
              )}
            </>
          )}
        </Loaded>
      </Card>
    </Page>
  );
}
