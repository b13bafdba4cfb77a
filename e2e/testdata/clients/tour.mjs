// Gets each kind of reply with Camunda's generated TypeScript client, which checks it against the OpenAPI document.
import assert from "node:assert/strict";
import { readdirSync } from "node:fs";

import { createCamundaClient } from "@camunda8/orchestration-cluster-api";

const client = createCamundaClient({ config: { CAMUNDA_SDK_VALIDATION: "strict" } });
const atOnce = { consistency: { waitUpToMs: 0 } };
const search = async (method, filter) => (await client[method]({ filter }, atOnce)).items;

assert.equal((await client.getTopology()).clusterSize, 1);
const deployed = await client.deployResourcesFromFiles(["tour.bpmn", "review.form", "../../../examples/models/customs-check.dmn"]);
assert.deepEqual([deployed.processes.length, deployed.decisions.length, deployed.forms.length], [2, 2, 1]);
const [{ processDefinitionKey }] = await search("searchProcessDefinitions", { processDefinitionId: "tour" });
assert.equal((await client.getProcessDefinition({ processDefinitionKey }, atOnce)).version, 1);
assert.match(await client.getProcessDefinitionXml({ processDefinitionKey }, atOnce), /tour-child/);
assert.equal((await client.getStartProcessForm({ processDefinitionKey }, atOnce)).formId, "review");
await client.getStatus();

// The client's own check of a request takes no file.
const uploader = createCamundaClient({ config: { CAMUNDA_SDK_VALIDATION: "req:none,res:strict" } });
const { documentId, contentHash } = await uploader.createDocument({ file: new File(["three crates"], "invoice.txt", { type: "text/plain" }) });
assert.equal(await client.getDocument({ documentId, contentHash }), "three crates");

assert.equal((await client.createTenant({ tenantId: "acme", name: "Acme" })).name, "Acme");
for (const [scope, variable] of [["Global", { name: "port" }], ["Tenant", { tenantId: "acme", name: "port" }]]) {
  await client[`create${scope}ClusterVariable`]({ ...variable, value: { city: "Oslo" } });
  await client[`update${scope}ClusterVariable`]({ ...variable, value: { city: "Bergen" } });
  assert.match((await client[`get${scope}ClusterVariable`](variable, atOnce)).value, /Bergen/);
}
assert.equal((await search("searchClusterVariables", { name: "port" })).length, 2);
assert.equal((await client.updateTenant({ tenantId: "acme", name: "Acme Ltd", description: "Anvils" })).description, "Anvils");
assert.equal((await client.getTenant({ tenantId: "acme" }, atOnce)).name, "Acme Ltd");
assert.equal((await search("searchTenants", {})).length, 2);

const [{ decisionDefinitionKey }] = await search("searchDecisionDefinitions", { decisionDefinitionId: "customs-check" });
const [{ decisionRequirementsKey }] = await search("searchDecisionRequirements", {});
assert.equal((await client.getDecisionDefinition({ decisionDefinitionKey }, atOnce)).decisionRequirementsKey, decisionRequirementsKey);
assert.equal((await client.getDecisionRequirements({ decisionRequirementsKey }, atOnce)).resourceName, "customs-check.dmn");
assert.match(await client.getDecisionDefinitionXml({ decisionDefinitionKey }, atOnce), /customs-check/);
assert.match(await client.getDecisionRequirementsXml({ decisionRequirementsKey }, atOnce), /customs-check/);
const inputs = { country: "NL", items: [{ price: 2, quantity: 3 }] };
assert.match((await client.evaluateDecision({ decisionDefinitionId: "customs-check", variables: inputs })).output, /green/);

const started = await client.createProcessInstance({ processDefinitionId: "tour", businessId: "T-1", variables: { port: "Oslo" } });
const { processInstanceKey } = started;
assert.equal(started.businessId, "T-1");
assert.equal((await client.getProcessInstance({ processInstanceKey }, atOnce)).endDate, null);

assert.equal((await search("searchJobs", { processInstanceKey }))[0].type, "weigh");
assert.equal((await search("searchMessageSubscriptions", { processInstanceKey }))[0].correlationKey, "Oslo");
assert.equal((await client.getProcessDefinitionInstanceStatistics({}, atOnce)).items[0].activeInstancesWithoutIncidentCount, 1);
assert.equal((await search("getProcessDefinitionInstanceVersionStatistics", { processDefinitionId: "tour" }))[0].processDefinitionVersion, 1);

const activate = async () => (await client.activateJobs({ type: "weigh", timeout: 60_000, maxJobsToActivate: 1 })).jobs[0];
const { jobKey } = await activate();
await client.failJob({ jobKey, retries: 0, errorMessage: "no scales" });
const [incident] = await search("searchIncidents", { processInstanceKey, state: "ACTIVE" });
const [element] = await search("searchElementInstances", { processInstanceKey, state: "ACTIVE" });
assert.deepEqual([incident.jobKey, element.incidentKey], [jobKey, incident.incidentKey]);
const statistics = (await client.getProcessDefinitionStatistics({ processDefinitionKey }, atOnce)).items;
assert.deepEqual(statistics.filter((s) => !s.completed).map((s) => [s.elementId, s.incidents]), [[element.elementId, 1]]);
assert.equal((await client.getIncident({ incidentKey: incident.incidentKey }, atOnce)).errorMessage, "no scales");
assert.ok((await client.getElementInstance({ elementInstanceKey: element.elementInstanceKey }, atOnce)).hasIncident);
assert.equal((await client.searchProcessInstanceIncidents({ processInstanceKey }, atOnce)).items.length, 1);
await client.updateJob({ jobKey, changeset: { retries: 1 } });
await client.resolveIncident({ incidentKey: incident.incidentKey });
await client.completeJob({ jobKey: (await activate()).jobKey, variables: { weight: 3 } });
const [{ variableKey }] = await search("searchVariables", { processInstanceKey, name: "weight" });
assert.equal((await client.getVariable({ variableKey }, atOnce)).value, "3");
assert.equal((await search("searchProcessInstances", { $or: [{ processDefinitionId: "none" }, { processInstanceKey }] })).length, 1);

await client.pinClock({ timestamp: Date.now() + 30_000 }); // This waits until the form is looked up.
const [{ userTaskKey, assignee }] = await search("searchUserTasks", { processInstanceKey, state: "CREATED" });
assert.equal(assignee, null);
await client.assignUserTask({ userTaskKey, assignee: "ada" });
assert.equal((await client.getUserTask({ userTaskKey }, atOnce)).assignee, "ada");
assert.equal((await client.getUserTaskForm({ userTaskKey }, atOnce)).formId, "review");
assert.equal((await client.searchUserTaskVariables({ userTaskKey }, atOnce)).items.length, 2);
assert.equal((await client.searchUserTaskEffectiveVariables({ userTaskKey }, atOnce)).items.length, 2);
await client.completeUserTask({ userTaskKey });

await client.pinClock({ timestamp: Date.now() + 60_000 }); // This waits for the child.
const [child] = await search("searchProcessInstances", { parentProcessInstanceKey: processInstanceKey });
assert.equal(child.state, "COMPLETED");
assert.equal((await client.getProcessInstanceCallHierarchy({ processInstanceKey: child.processInstanceKey }, atOnce)).length, 2);
assert.equal((await client.getProcessInstanceStatistics({ processInstanceKey: child.processInstanceKey }, atOnce)).items[0].completed, 1);
assert.deepEqual(await search("searchProcessInstances", { processDefinitionId: "none" }), []);

assert.equal((await search("searchIncidents", { processInstanceKey }))[0].state, "RESOLVED");
assert.ok((await search("searchUserTasks", { processInstanceKey, state: "COMPLETED" }))[0].completionDate);
assert.ok((await search("searchJobs", { processInstanceKey, state: "COMPLETED" }))[0].endTime);
assert.equal((await search("searchMessageSubscriptions", { processInstanceKey }))[0].messageSubscriptionState, "DELETED");
const sorted = await client.searchElementInstances({ filter: { processInstanceKey }, sort: [{ field: "elementId", order: "DESC" }] }, atOnce);
assert.deepEqual(sorted.items.slice(0, 1).map((item) => [item.elementId, item.state]), [["weigh", "COMPLETED"]]);
assert.equal((await client.getProcessInstanceSequenceFlows({ processInstanceKey }, atOnce)).items.length, 3);
assert.deepEqual((await client.evaluateExpression({ expression: "={sum: 1 + n}", variables: { n: 2 } })).result, { sum: 3 });

await client.deployResourcesFromFiles(["tour-history.bpmn"]);
const tagged = await client.createProcessInstance({ processDefinitionId: "tour-history", variables: inputs, tags: ["urgent"] });
const ofTagged = { processInstanceKey: tagged.processInstanceKey };
const [listener] = (await client.activateJobs({ type: "pick-inspector", timeout: 60_000, maxJobsToActivate: 1 })).jobs;
assert.deepEqual([listener.kind, listener.userTask.assignee, [...listener.tags]], ["TASK_LISTENER", null, ["urgent"]]);
await client.completeJob({ jobKey: listener.jobKey, result: { type: "userTask", corrections: { assignee: "ada" } } });
assert.equal((await client.correlateMessage({ name: "release", correlationKey: "NL" })).processInstanceKey, tagged.processInstanceKey);
await assert.rejects(client.correlateMessage({ name: "release", correlationKey: "NL" }), { status: 404 });
assert.deepEqual((await search("searchUserTasks", ofTagged)).map((task) => [task.state, task.assignee]), [["CANCELED", "ada"]]);
const [{ decisionEvaluationInstanceKey, result }] = await search("searchDecisionInstances", ofTagged);
assert.match(result, /green/);
assert.equal((await client.getDecisionInstance({ decisionEvaluationInstanceKey }, atOnce)).matchedRules.length, 1);
assert.equal((await search("searchCorrelatedMessageSubscriptions", ofTagged))[0].elementId, "released");

const alarmed = await client.evaluateConditionals({ variables: { ...inputs, heat: 31 } });
assert.equal(alarmed.processInstances.length, 1);
assert.deepEqual((await client.evaluateConditionals({ variables: { heat: 3 } })).processInstances, []);
await client.cancelProcessInstance({ processInstanceKey: alarmed.processInstances[0].processInstanceKey });

assert.ok((await client.publishMessage({ name: "unheard", correlationKey: "k" })).messageKey);
assert.ok((await client.broadcastSignal({ signalName: "unheard" })).signalKey);
const { batchOperationKey } = await client.resolveProcessInstanceIncidents({ processInstanceKey });
assert.deepEqual((await client.getBatchOperation({ batchOperationKey }, atOnce)).errors, []);
assert.equal((await search("searchBatchOperations", {})).length, 1);
const ofNone = { processDefinitionId: "none" };
const migrationPlan = { targetProcessDefinitionKey: processDefinitionKey, mappingInstructions: [{ sourceElementId: "weigh", targetElementId: "weigh" }] };
for (const [method, more] of Object.entries({
  cancelProcessInstancesBatchOperation: {},
  deleteProcessInstancesBatchOperation: {},
  resolveIncidentsBatchOperation: {},
  migrateProcessInstancesBatchOperation: { migrationPlan },
  modifyProcessInstancesBatchOperation: { moveInstructions: [{ sourceElementId: "weigh", targetElementId: "review" }] },
})) {
  const begun = await client[method]({ filter: ofNone, ...more });
  assert.equal((await client.getBatchOperation({ batchOperationKey: begun.batchOperationKey }, atOnce)).batchOperationType, begun.batchOperationType);
}
assert.equal((await client.deleteResource({ resourceKey: processDefinitionKey })).resourceKey, processDefinitionKey);

// The client has the schema of a refusal too, but neither applies nor exports it.
const dist = new URL(".", import.meta.resolve("@camunda8/orchestration-cluster-api"));
const { zProblemDetail } = await import(new URL(readdirSync(dist).find((name) => /^zod.*\.js$/.test(name)), dist));
for (const [path, body, status] of [
  ["process-instances", { processDefinitionId: "tour-history", tags: ["1st"] }, 400],
  ["process-instances", { processDefinitionId: "none" }, 404],
  [`process-instances/${processInstanceKey}/cancellation`, {}, 404],
]) {
  const refusal = await fetch(`${process.env.CAMUNDA_REST_ADDRESS}/v2/${path}`, {
    method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body),
  });
  assert.equal(zProblemDetail.parse(await refusal.json()).status, status, path);
}
