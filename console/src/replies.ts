// The members of the API's replies that the console uses. /openapi.json has them all.

/** Keys have 63 bits, so they are never numbers. */
export type Key = string;
export type Time = string;
export type Variables = Record<string, unknown>;

export interface Cluster {
  id: string;
  self: number;
  nodes: Node[];
  shards: Shard[];
  moves: Move[];
  zoneRisks?: { zone: string; shards: number[]; catalog?: boolean }[];
  queues?: JobQueue[];
}

export interface JobQueue {
  type: string;
  waiting: number;
  counting?: boolean;
  oldestAge: number;
  idle: number;
  unserved: boolean;
  workers: string[];
  held?: number;
}

export interface JobLimit {
  type: string;
  perSecond?: number;
  maxActive?: number;
}

export interface Quota {
  tenantId: string;
  startsPerSecond?: number;
  storedBytes?: number;
  searchMillisPerSecond?: number;
}

export interface Node {
  id: number;
  address: string;
  state: "READY" | "RECOVERING" | "UNREACHABLE";
  detail?: string;
  machine: string;
  zone?: string;
  draining?: boolean;
  gone?: boolean;
  activity?: Activity;
}

export interface Activity {
  uptime: number;
  started: number;
  completed: number;
  jobsCompleted: number;
  timersFired: number;
  refused: number;
  unknown: number;
}

export interface Shard {
  id: number;
  leader: number | null;
  leaderUnknown?: boolean;
  replicas: number[];
  firstKey: Key;
  lastKey: Key;
  timerLateness: number;
}

export interface Move {
  from: Shard;
  to: Shard[];
  catalog?: boolean;
}

/** An answer that was gathered from all shards. */
export interface Gathered {
  missingShards: number[];
  partialInstances?: Key[];
}

export interface Found<Item> extends Gathered {
  items: Item[];
  page: { totalItems: number; hasMoreTotalItems: boolean; hasMore: boolean; startCursor?: string; endCursor?: string };
}

export interface Definition {
  processDefinitionKey: Key;
  processDefinitionId: string;
  name: string;
  version: number;
  resourceName: string;
  state: "ACTIVE" | "SUSPENDED" | "DELETED";
  holdBefore?: string[];
  indexedVariables: string[];
}

export interface OfDefinition {
  processDefinitionKey: Key;
  processDefinitionId: string;
  processDefinitionVersion: number;
}

export interface Counts extends Gathered {
  definitions: DefinitionCounts[];
}

export interface DefinitionCounts extends OfDefinition {
  active: number;
  completed: number;
  terminated: number;
  withIncident: number;
  suspended: number;
  elements: ElementCounts[];
}

export interface ElementCounts {
  elementId: string;
  active: number;
  incidents: number;
}

export interface Timers extends Gathered {
  hours: { hour: Time; timers: number }[];
}

export interface OfInstance extends OfDefinition {
  processInstanceKey: Key;
  businessId?: string;
}

export interface View extends OfInstance {
  state: "ACTIVE" | "SUSPENDED" | "COMPLETED" | "TERMINATED";
  journalVersion: number;
  startDate: Time;
  endDate?: Time;
  hasIncident: boolean;
  parentProcessInstanceKey?: Key;
}

export interface Instance extends View {
  variables: Variables;
  waits: Wait[];
  joins?: Join[];
  holdBefore?: string[];
  elements: ElementCounts[];
}

export interface Join {
  elementId: string;
  tokens: number;
  /** canOpen is left out if the node cannot tell. */
  canOpen?: boolean;
}

export interface Subject {
  key?: Key;
  name?: string;
  correlationKey?: string;
  dueAt?: Time;
  retries?: number;
  errorMessage?: string;
}

export interface Wait extends Subject {
  kind: string;
  elementId: string;
  scopeKeys?: Key[];
  since?: Time;
  worker?: string;
  leasedUntil?: Time;
}

export interface Journal {
  events: JournalEvent[];
}

export interface JournalEvent extends Subject {
  version: number;
  type: string;
  time: Time;
  elementId?: string;
  requestId?: string;
  actor?: string;
  holdBefore?: string[];
  variables?: Variables;
}

export interface Incident extends OfInstance {
  incidentKey: Key;
  errorType: string;
  errorMessage: string;
  creationTime: Time;
  elementId: string;
  jobKey?: Key;
}

export interface Signal {
  signalName: string;
  broadcastAt: Time;
  complete: boolean;
  delivered: number;
  shards: number;
  shardsDone: number;
}

export interface Message {
  name: string;
  correlationKey: string;
  state: "BUFFERED" | "DELIVERED" | "EXPIRED";
  publishedAt: Time;
  expiresAt: Time;
  deliveries: { processDefinitionId: string; processInstanceKey: Key }[];
}

export interface Deployment {
  deployments: {
    processDefinition?: OfDefinition;
    decisionDefinition?: { decisionDefinitionId: string; version: number };
    form?: { formId: string; version: number };
  }[];
  unreachedNodes: number[];
  warnings?: string[];
}

export interface MigrationProposal {
  migrationPlan: { targetProcessDefinitionKey: Key };
  elements: ProposedMapping[];
  newEventIds: string[];
  refusals?: string[];
}

export interface ProposedMapping {
  sourceElementId: string;
  targetElementId: string | null;
  ifUnmapped: "REFUSED" | "WAIT_CLOSED" | "NOT_COMPENSATED";
  candidates: string[];
}

export type BatchType =
  | "RESOLVE_INCIDENT"
  | "CANCEL_PROCESS_INSTANCE"
  | "MIGRATE_PROCESS_INSTANCE"
  | "MODIFY_PROCESS_INSTANCE"
  | "SUSPEND_PROCESS_INSTANCE"
  | "RESUME_PROCESS_INSTANCE"
  | "DELETE_PROCESS_INSTANCE";

export interface BatchPreview extends Gathered {
  totalItems: number;
  hasMoreTotalItems: boolean;
}

export interface BatchOperation extends Gathered {
  batchOperationKey: Key;
  batchOperationType: BatchType | "UPDATE_JOB";
  state: "CREATED" | "ACTIVE" | "SUSPENDED" | "CANCELED" | "COMPLETED" | "FAILED";
  startDate: Time;
  endDate?: Time;
  operationsTotalCount: number;
  operationsCompletedCount: number;
  operationsFailedCount: number;
  tenantIds?: string[];
  actorId?: string;
  filter?: object;
  holdBefore?: string[];
  failures: { processInstanceKey?: Key; errorMessage: string }[];
}

export interface Variable {
  name: string;
  /** value is JSON text. */
  value: string;
  /** scopeKey is "0" for an element that has no key. */
  scopeKey: Key;
}

export interface ElementInstance {
  elementInstanceKey: Key;
  elementId: string;
  type: string;
  startDate: Time;
}

export interface UserTask extends OfInstance {
  userTaskKey: Key;
  state: "CREATING" | "CREATED" | "ASSIGNING" | "UPDATING" | "COMPLETING" | "COMPLETED" | "CANCELING" | "CANCELED";
  journalVersion: number;
  name: string;
  elementId: string;
  assignee?: string;
  candidateUsers: string[];
  candidateGroups: string[];
  dueDate?: Time;
  priority: number;
  formId?: string;
  externalFormReference?: string;
  creationDate: Time;
}

export interface AuditEntry {
  version: number;
  time: Time;
  actor?: string;
  action: string;
  subjects: string[];
}

export interface Caller {
  /** name is null on a node that asks for no credentials. */
  name?: string;
  roles: string[];
  tenants: string[];
}

export interface SequenceFlow {
  elementId: string;
}

export interface Explanation {
  summary: string;
  partial: boolean;
  findings: {
    trouble: boolean;
    fine: boolean;
    text: string;
    advice?: string;
    count: number;
    processInstanceKey?: Key;
    journalVersion?: number;
  }[];
}

export interface Runs {
  completed: number;
  terminated: number;
  incidents: number;
  totalMs: number;
  p50Ms: number;
  p95Ms: number;
}

export interface RunGroup extends Runs {
  elementId?: string;
  hour?: string;
  value?: string;
}

export interface Statistics extends Gathered {
  groups: RunGroup[];
  others: Runs;
  partial: boolean;
}
