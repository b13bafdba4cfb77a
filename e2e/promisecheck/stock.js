// Sends the recorder's calls through @camunda8/sdk, Camunda's client for Node.js, in the manner of stock.py.
// That client sets no headers and no deadlines, so ids travel in the variables, and a call that is given up goes on. It also repeats calls by itself.
const { Camunda8 } = require("@camunda8/sdk");
const readline = require("readline");

const codes = ["OK", "CANCELLED", "UNKNOWN", "INVALID_ARGUMENT", "DEADLINE_EXCEEDED", "NOT_FOUND", "ALREADY_EXISTS", "PERMISSION_DENIED",
  "RESOURCE_EXHAUSTED", "FAILED_PRECONDITION", "ABORTED", "OUT_OF_RANGE", "UNIMPLEMENTED", "INTERNAL", "UNAVAILABLE"];
console.log = console.info = () => {}; // the output is for answers alone

const clients = process.argv.slice(1).map((address) => new Camunda8({
  ZEEBE_GRPC_ADDRESS: `grpc://${address}`, CAMUNDA_AUTH_STRATEGY: "NONE", ZEEBE_CLIENT_LOG_LEVEL: "NONE", CAMUNDA_LOG_LEVEL: "none", ZEEBE_GRPC_CLIENT_RETRY: false,
  GRPC_INITIAL_RECONNECT_BACKOFF_MS: 200, GRPC_MIN_RECONNECT_BACKOFF_MS: 200, GRPC_MAX_RECONNECT_BACKOFF_MS: 500,
}).getZeebeGrpcApiClient());

async function send(client, { kind, id, target, body }) {
  const variables = { ...body.variables, ...(kind === "publish" ? {} : { millraceRequestId: id }) };
  switch (kind) {
    case "start":
      return { key: (await client.createProcessInstance({ bpmnProcessId: body.processDefinitionId, variables })).processInstanceKey };
    case "publish":
      return { key: (await client.publishMessage({ ...body, variables })).key };
    case "signal":
      return { key: (await client.broadcastSignal({ signalName: body.signalName, variables })).key };
    case "job":
      await client.completeJob({ jobKey: target, variables });
      return {};
    case "poll":
      return { jobs: (await client.activateJobs({ ...body, worker: "stock" })).map((job) => ({ jobKey: job.key, processInstanceKey: job.processInstanceKey })) };
  }
  throw new Error(`no call for ${kind}`);
}

function failure(error) {
  if (typeof error.code !== "number") {
    return { code: "CLIENT", detail: String(error) };
  }
  const details = String(error.metadata?.get("grpc-status-details-bin")[0] ?? "");
  return { code: codes[error.code], detail: error.details, fromNode: details.includes("ErrorInfo"), reused: details.includes("REQUEST_ID_REUSED") };
}

readline.createInterface({ input: process.stdin }).on("line", async (line) => {
  const call = JSON.parse(line.replace(/"target":(\d+)/, '"target":"$1"')); // keys do not fit JavaScript's numbers
  const reply = await Promise.race([
    send(clients[call.node], call).then((result) => ({ ...result, code: "OK", fromNode: true }), failure),
    new Promise((resolve) => setTimeout(resolve, call.seconds * 1000, { code: "DEADLINE_EXCEEDED" })),
  ]);
  process.stdout.write(JSON.stringify({ ...reply, serial: call.serial }).replace(/"key":"(\d+)"/, '"key":$1') + "\n");
});
