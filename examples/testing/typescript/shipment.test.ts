// Tests the shipment process against `millrace dev`, with Camunda's TypeScript client.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { createCamundaClient, ProcessDefinitionId } from "@camunda8/orchestration-cluster-api";

const address = process.env.CAMUNDA_REST_ADDRESS ?? "http://127.0.0.1:8080";
const client = createCamundaClient({ config: { CAMUNDA_REST_ADDRESS: address, CAMUNDA_SDK_VALIDATION: "strict" } });
const hour = 3_600_000;
// A read from Millrace reflects every write before it, so the client need not poll.
const atOnce = { consistency: { waitUpToMs: 0 } };

test("a shipment closes after its hold and its return window", { timeout: 60_000 }, async (t) => {
  assert.ok((await fetch(`${address}/api/v1/purge`, { method: "POST" })).ok);
  let now = Date.now();
  const advance = (milliseconds: number) => client.pinClock({ timestamp: (now += milliseconds) });
  await advance(0);

  await client.deployResourcesFromFiles(["../../models/shipment.bpmn"]);
  const worker = client.createJobWorker({
    jobType: "book-carrier",
    jobTimeoutMs: 10_000,
    maxParallelJobs: 10,
    jobHandler: (job) => job.complete({ customsRef: `CUSTOMS-${job.variables.trackingNumber}` }),
  });
  t.after(() => worker.stop());

  const { processInstanceKey } = await client.createProcessInstance({
    processDefinitionId: ProcessDefinitionId.assumeExists("shipment"),
    variables: { trackingNumber: "KP-1", port: "Oslo", hold: "PT48H", returnWindow: "P7D" },
  });
  await client.publishMessage({ name: "customs-cleared", correlationKey: "CUSTOMS-KP-1", timeToLive: hour });
  const activeElements = async () => {
    const found = await client.searchElementInstances({ filter: { processInstanceKey, state: "ACTIVE" } }, atOnce);
    return found.items.map((element) => element.elementId).join();
  };

  // The worker runs beside the test, so this is the one thing to wait for.
  while ((await activeElements()) !== "hold") await setTimeout(20, null, { signal: t.signal });

  await advance(47 * hour);
  assert.equal(await activeElements(), "hold");
  await advance(hour);
  assert.equal(await activeElements(), "return-window");
  await advance(7 * 24 * hour);
  assert.equal((await client.getProcessInstance({ processInstanceKey }, atOnce)).state, "COMPLETED");
});
