// These tests lose the reply to each kind of write that the console can make, and press its button again.
import { expect, type Locator, type Page, type Request, type Route } from "@playwright/test";
import { once } from "node:events";
import { createServer, request as forward } from "node:http";
import type { AddressInfo } from "node:net";
import { button, card, cluster, heading, shape, submit, test, type Programs } from "./cluster";
import { awaits, awaitsSignal, job, manyJobs, model, timer, userTask } from "./models";

const isWrite = (request: Request) => "idempotency-key" in request.headers();

const sent = (request: Request) => [request.method(), request.url(), request.headers()["idempotency-key"], request.postData()];

const doubt = (page: Page) => page.getByText("may have taken effect");

/** A Network is what lies between the page and its node. */
class Network {
  /** writes has those that the page has sent. */
  readonly writes: Request[] = [];
  /** losing says that writes reach the node, and that their replies are lost. */
  losing = false;
  /** deaf makes reads fail, so that the page goes on showing what it last saw. */
  deaf = false;
  deafFromNextWrite = false;

  async carry(route: Route) {
    const writes = isWrite(route.request());
    if (writes) this.writes.push(route.request());
    if (writes && this.deafFromNextWrite) [this.deaf, this.deafFromNextWrite] = [true, false];
    if (writes && !this.losing) return route.continue();
    const response = await route.fetch();
    // A read that was under way when the page went deaf is lost too.
    await (writes || this.deaf ? route.abort("connectionreset") : route.fulfill({ response }));
  }
}

let network: Network;

test.beforeEach(({ page }) => {
  network = new Network();
  return page.route(/\/(v2|api)\//, (route) => network.carry(route));
});

test.afterEach(({ page }) => page.unrouteAll({ behavior: "ignoreErrors" }));

const idle = (page: Page) => expect(page.locator('[aria-busy="true"]')).toHaveCount(0);

/** pressTwice presses a button and loses the reply. After meanwhile it presses again, which must send the same request. */
async function pressTwice(page: Page, target: Locator, meanwhile = async () => {}) {
  const before = network.writes.length;
  network.losing = true;
  await target.click();
  await expect(doubt(page)).toBeVisible();
  const first = network.writes.splice(before);
  network.losing = false;
  await meanwhile();
  await expect(page.getByText("Sending it again unchanged is safe")).toBeVisible();
  await target.click();
  await expect(doubt(page)).toBeHidden();
  await idle(page);
  await expect(page.getByText("Refused:")).toBeHidden();
  // The boundary between the files of a deployment is the browser's own choice.
  const comparable = (request: Request) => sent(request).slice(0, request.url().endsWith("/deployments") ? -1 : undefined);
  expect(network.writes.splice(before).map(comparable).sort()).toEqual(first.map(comparable).sort());
}

/** inDialog fills in a dialog and sends it twice. In between, the page behind it has come to show what the first did. */
async function inDialog(
  page: Page,
  opener: string,
  verb: string,
  fields: Record<string, string>,
  moved?: () => Promise<unknown>,
) {
  await button(page, opener).click();
  const dialog = page.getByRole("dialog");
  for (const [label, text] of Object.entries(fields)) {
    const field = dialog.getByLabel(label, { exact: true });
    await ((await field.evaluate((e) => e.tagName)) === "SELECT" ? field.selectOption(text) : field.fill(text));
  }
  await pressTwice(page, dialog.getByRole("button", { name: verb, exact: true }), async () => void (await moved?.()));
  await expect(dialog).toBeHidden();
}

/** onPage sends a write twice from a page that cannot read in between, and so keeps its button. */
async function onPage(page: Page, name: string, meanwhile?: () => Promise<void>) {
  await expect(button(page, name)).toBeEnabled();
  // Some buttons read before they write, so the page goes deaf as the write leaves it.
  network.deafFromNextWrite = true;
  await pressTwice(page, button(page, name), meanwhile);
  network.deaf = false;
}

const busy = (page: Page, id: string) => () => expect(shape(page, id)).toHaveClass(/busy/);
const headed = (page: Page, text: string) => () => expect(heading(page)).toContainText(text);

async function open(page: Page, programs: Programs, ...process: Parameters<Programs["run"]>) {
  const key = await programs.run(...process);
  await page.goto(`/#/instances/${key}`);
  await expect(heading(page)).toContainText("Active");
  return key;
}

async function openTask(page: Page, programs: Programs, id: string, formId?: string) {
  const processInstanceKey = await programs.run(id, [userTask("review", formId), job("pay")]);
  await page.goto(`/#/tasks/${await programs.taskOf(processInstanceKey)}`);
  return processInstanceKey;
}

const operations = async (programs: Programs) => (await programs.call("/v2/batch-operations/search", {})).items.length;

test("a modification", async ({ page, programs }) => {
  const key = await open(page, programs, "modified", [job("check"), job("pay")]);
  await inDialog(page, "Modify", "Modify it", { Activate: "pay" }, busy(page, "pay"));
  expect(await programs.events(key, "INSTANCE_MODIFIED")).toHaveLength(1);
});

test("a message to an instance", async ({ page, programs }) => {
  const key = await open(page, programs, "told", [awaits("cleared"), awaits("paid")]);
  await inDialog(page, "Send message", "Send", {}, busy(page, "paid"));
  expect(await programs.events(key, "MESSAGE_RECEIVED")).toHaveLength(1);
});

test("a migration", async ({ page, programs }) => {
  const key = await open(page, programs, "migrated", [job("check")]);
  await programs.deployText("migrated.bpmn", model("migrated", [job("check"), job("pay")]));
  await inDialog(page, "Migrate", "Migrate it", {}, headed(page, "v2"));
  expect(await programs.events(key, "INSTANCE_MIGRATED")).toHaveLength(1);
});

test("a timer that is fired", async ({ page, programs }) => {
  const key = await open(page, programs, "hurried", [timer("hold", "P30D"), timer("rest", "P30D")]);
  await inDialog(page, "Move timer", "Move", { "Fire it": "Now" }, busy(page, "rest"));
  expect(await programs.events(key, "TIMER_FIRED")).toHaveLength(1);
});

test("variables, from the dialog and from the editor", async ({ page, programs }) => {
  const key = await open(page, programs, "set", [job("check")]);
  await inDialog(page, "Set variables", "Set", { Variables: '{"port": "Oslo"}' });
  await button(page, "Edit port").click();
  await page.getByLabel("Value of port").fill('"Bergen"');
  await onPage(page, "Save");
  expect((await programs.events(key, "VARIABLES_UPDATED")).map((event) => event.variables)).toEqual([
    { port: "Oslo" },
    { port: "Bergen" },
  ]);
});

test("a suspension, a resumption, a cancellation and an erasure", async ({ page, programs }) => {
  const key = await open(page, programs, "ended", [job("check")]);
  await onPage(page, "Suspend");
  await onPage(page, "Resume");
  await inDialog(page, "Cancel instance", "Cancel it", {}, headed(page, "Erase"));
  for (const type of ["SUSPENDED", "RESUMED", "TERMINATED"])
    expect(await programs.events(key, `INSTANCE_${type}`)).toHaveLength(1);
  await inDialog(page, "Erase", "Erase it", {});
  expect(await programs.read(`/api/v1/instances/${key}`)).toMatchObject({ status: 404 });
});

test("a retry", async ({ page, programs }) => {
  const key = await programs.run("retried", [job("flaky")]);
  await programs.work("flaky", 1, "failure", { retries: 0 });
  await page.goto(`/#/instances/${key}`);
  await onPage(page, "Retry", () => programs.work("flaky", 1, "failure", { retries: 0 }));
  expect(await programs.events(key, "JOB_UPDATED")).toHaveLength(1);
  expect(await programs.events(key, "INCIDENT_RESOLVED")).toHaveLength(1);
});

test("a retry of a page of incidents", async ({ page, programs }) => {
  const keys = [await programs.run("paged", [job("shaky")]), await programs.start("paged", "paged-2", {})];
  await programs.work("shaky", 2, "failure", { retries: 0 });
  await page.goto("/#/incidents?process=paged");
  await onPage(page, "Retry these 2", () => programs.work("shaky", 2, "failure", { retries: 0 }));
  for (const key of keys) expect(await programs.events(key, "INCIDENT_RESOLVED")).toHaveLength(1);
});

test("a claim, its release and the completion of a task", async ({ page, programs }) => {
  const key = await openTask(page, programs, "claimed");
  await inDialog(page, "Claim", "Claim it", { "Your name": "ada" }, headed(page, "Unassign"));
  await onPage(page, "Unassign");
  await onPage(page, "Complete");
  expect(await programs.events(key, "USER_TASK_ASSIGNED")).toHaveLength(2);
  expect(await programs.events(key, "USER_TASK_COMPLETED")).toHaveLength(1);
});

test("a task's form", async ({ page, programs }) => {
  await programs.deploy("test/review.form");
  const key = await openTask(page, programs, "filled", "review");
  await page.getByLabel("Reason").fill("It was dropped");
  await onPage(page, "Complete");
  expect(await programs.events(key, "USER_TASK_COMPLETED")).toHaveLength(1);
});

test("a published message and a signal", async ({ page, programs }) => {
  const key = await programs.run("sent", [awaits("arrived"), awaitsSignal("closed"), job("check")]);
  await page.goto("/#/send");
  await page.getByLabel("Message name").fill("arrived");
  await page.getByLabel("Correlation key").fill("sent");
  await onPage(page, "Publish");
  await expect.poll(() => programs.events(key, "SIGNAL_WAIT_OPENED")).toHaveLength(1);
  await page.goto("/#/send");
  await page.getByLabel("Signal name").fill("closed");
  await onPage(page, "Broadcast");
  await expect.poll(() => programs.events(key, "SIGNAL_RECEIVED")).toHaveLength(1);
  expect(await programs.events(key, "MESSAGE_RECEIVED")).toHaveLength(1);
});

test("a deployment, a start, an index, and the suspension and resumption of a process", async ({ page, programs }) => {
  await page.goto("/#/processes");
  await button(page, "Deploy").click();
  const dialog = page.getByRole("dialog");
  await dialog
    .getByLabel("Files")
    .setInputFiles({ name: "whole.bpmn", mimeType: "text/xml", buffer: Buffer.from(model("whole", [job("check")])) });
  await pressTwice(page, dialog.getByRole("button", { name: "Deploy" }));
  await dialog.getByRole("link", { name: "whole" }).click();
  await expect(button(page, "Start instance")).toBeVisible();
  const process = page.url();

  await inDialog(page, "Index a variable", "Apply", { Variable: "port" }, headed(page, "Indexed variables: port"));
  await inDialog(page, "Index a variable", "Apply", { Variable: "port", Change: "drop" });
  await expect(heading(page)).not.toContainText("Indexed variables");
  await inDialog(page, "Start instance", "Start", {});
  const { items } = await programs.call("/v2/process-instances/search", { filter: { processDefinitionId: "whole" } });
  expect(items).toMatchObject([{ processDefinitionVersion: 1 }]);
  for (const [verb, opposite, type] of [
    ["Suspend", "Resume", "INSTANCE_SUSPENDED"],
    ["Resume", "Suspend", "INSTANCE_RESUMED"],
  ] as const) {
    await page.goto(process);
    await inDialog(page, `${verb} process`, verb, {}, headed(page, `${opposite} process`));
    await expect(heading(page)).toContainText("Completed");
    expect(await programs.events(items[0].processInstanceKey, type)).toHaveLength(1);
  }
});

test("batch operations, although their lists have emptied", async ({ page, programs }) => {
  const key = await programs.run("batched", [job("broken")]);
  await programs.work("broken", 1, "failure", { retries: 0 });
  const before = await operations(programs);
  const emptied = (type: string) => async () => {
    await expect.poll(() => programs.events(key, type)).toHaveLength(1);
    await page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
    await expect(page.locator("main tbody tr")).toHaveCount(0);
  };
  await page.goto("/#/incidents?process=batched");
  await inDialog(page, "Retry all matching", "Retry incidents", {}, emptied("INCIDENT_RESOLVED"));
  await page.goto("/#/instances?process=batched&state=ACTIVE");
  await inDialog(
    page,
    "Change all matching",
    "Cancel instances",
    { Operation: "CANCEL_PROCESS_INSTANCE" },
    emptied("INSTANCE_TERMINATED"),
  );
  expect(await operations(programs)).toBe(before + 2);
});

test("each other kind of batch operation", async ({ page, programs }) => {
  const key = await programs.run("changed", [job("check"), job("pay")]);
  const { deployments } = await programs.deployText("changed.bpmn", model("changed", [job("check"), job("pay"), job("ship")]));
  const target = deployments[0].processDefinition.processDefinitionKey;
  async function change(Operation: string, verb: string, fields: Record<string, string> = {}) {
    const before = await operations(programs);
    await page.goto("/#/instances?process=changed");
    await inDialog(page, "Change all matching", verb, { Operation, ...fields });
    await expect(heading(page)).toContainText("Completed");
    expect(await operations(programs)).toBe(before + 1);
  }
  await change("SUSPEND_PROCESS_INSTANCE", "Suspend instances");
  await change("RESUME_PROCESS_INSTANCE", "Resume instances");
  await change("MIGRATE_PROCESS_INSTANCE", "Migrate instances", { Target: target });
  await change("MODIFY_PROCESS_INSTANCE", "Move to another element", { Elements: "check=pay" });
  for (const type of ["SUSPENDED", "RESUMED", "MIGRATED", "MODIFIED"])
    expect(await programs.events(key, `INSTANCE_${type}`)).toHaveLength(1);
  await programs.call(`/v2/process-instances/${key}/cancellation`, {});
  await change("DELETE_PROCESS_INSTANCE", "Erase ended instances");
  expect(await programs.read(`/api/v1/instances/${key}`)).toMatchObject({ status: 404 });
});

/** A Cancellation is a batch operation with the instances that it is to cancel. */
class Cancellation {
  constructor(
    private readonly programs: Programs,
    readonly key: string,
    readonly instances: string[],
  ) {}

  /** suspended begins one and suspends it half way. If it has ended by then, a longer one takes its place. */
  static async suspended(page: Page, programs: Programs, processDefinitionId: string) {
    await programs.deployText(`${processDefinitionId}.bpmn`, model(processDefinitionId, [manyJobs("load", 500)]));
    for (let count = 32; ; count *= 2) {
      const instances: string[] = [];
      while (instances.length < count)
        instances.push(await programs.start(processDefinitionId, `${count}-${instances.length}`, {}));
      const { batchOperationKey } = await programs.call("/v2/process-instances/cancellation", {
        filter: { processDefinitionId },
      });
      await page.request.post(`/v2/batch-operations/${batchOperationKey}/suspension`);
      const cancellation = new Cancellation(programs, batchOperationKey, instances);
      if ((await cancellation.read()).state === "SUSPENDED") return cancellation;
    }
  }

  read = () => this.programs.read(`/v2/batch-operations/${this.key}`);

  reaches = (state: string) => expect.poll(async () => (await this.read()).state).toBe(state);

  /** inJournals counts the instances whose journals end with its cancellation. */
  async inJournals() {
    let count = 0;
    for (const key of this.instances) {
      const { journalVersion } = await this.programs.read(`/v2/process-instances/${key}`);
      const [last] = (await this.programs.read(`/api/v1/instances/${key}/journal?from=${journalVersion}`)).events;
      if (last.type === "INSTANCE_TERMINATED" && last.requestId === `batch-${this.key}`) count++;
    }
    return count;
  }
}

test("the resumption of a batch operation, which has ended in between", async ({ page, programs }) => {
  const batch = await Cancellation.suspended(page, programs, "resumed");
  await page.goto(`/#/batches/${batch.key}`);
  await onPage(page, "Resume", () => batch.reaches("COMPLETED"));
  expect(await batch.inJournals()).toBe(batch.instances.length);
});

test("a batch operation that has not ended stays listed, however many follow it", async ({ page, programs }) => {
  const batch = await Cancellation.suspended(page, programs, "buried");
  for (let n = 0; n < 110; n++) await programs.call("/v2/process-instances/cancellation", { filter: { businessId: "none" } });
  await page.goto("/#/batches");
  await expect(page.getByRole("row").filter({ has: page.locator(`[href$="/${batch.key}"]`) })).toContainText("Suspended");
});

test("the cancellation of a batch operation", async ({ page, programs }) => {
  const batch = await Cancellation.suspended(page, programs, "dropped");
  const { operationsCompletedCount } = await batch.read();
  await page.goto(`/#/batches/${batch.key}`);
  await onPage(page, "Cancel the rest", () => batch.reaches("CANCELED"));
  expect(await batch.inJournals()).toBe(operationsCompletedCount);
});

test("the suspension of a batch operation, which somebody has resumed in between", async ({ page, programs }) => {
  const batch = await Cancellation.suspended(page, programs, "paused");
  // An active operation would end before the page is drawn. So the page reads the state from before the suspension above.
  const earlier = { ...(await batch.read()), state: "ACTIVE" };
  await page.route(`**/v2/batch-operations/${batch.key}`, (route) => route.fulfill({ json: earlier }));
  await page.goto(`/#/batches/${batch.key}`);
  await onPage(page, "Suspend", () => programs.call(`/v2/batch-operations/${batch.key}/resumption`, {}));
  await batch.reaches("COMPLETED");
  expect(await batch.inJournals()).toBe(batch.instances.length);
});

/** openBatch shows a batch operation that never ends, for a series of orders that a real one would not outlast. It stands in for the node. */
async function openBatch(page: Page) {
  const batch = {
    batchOperationType: "CANCEL_PROCESS_INSTANCE",
    state: "ACTIVE",
    startDate: "2026-03-01T12:00:00Z",
    failures: [],
    missingShards: [],
  };
  const counts = { operationsCompletedCount: 0, operationsFailedCount: 0, operationsTotalCount: 9 };
  const orders = { ids: [] as string[], losing: false };
  await page.route("**/v2/batch-operations/7", (route) => route.fulfill({ json: { ...batch, ...counts } }));
  await page.route("**/v2/batch-operations/7/*", (route) => {
    orders.ids.push(route.request().headers()["idempotency-key"]!);
    if (!route.request().url().endsWith("/cancellation")) batch.state = batch.state === "ACTIVE" ? "SUSPENDED" : "ACTIVE";
    return orders.losing ? route.abort("connectionreset") : route.fulfill({ status: 204 });
  });
  await page.goto("/#/batches/7");
  return orders;
}

test("an order to a batch operation keeps its id, and a later one gets another", async ({ page }) => {
  const orders = await openBatch(page);
  for (const [name, losing] of [
    ["Suspend", true],
    ["Resume", false],
    ["Suspend", false],
    ["Cancel the rest", true],
    ["Cancel the rest", false],
  ] as const) {
    orders.losing = losing;
    const count = orders.ids.length;
    await button(page, name).click();
    await expect.poll(() => orders.ids.length).toBe(count + 1);
    await idle(page);
    await expect(doubt(page)).toHaveCount(losing ? 1 : 0);
  }
  expect(orders.ids.map((id) => orders.ids.indexOf(id))).toEqual([0, 1, 2, 3, 3]);
});

test("a suspension after one whose reply was lost takes effect, whoever has resumed in between", async ({ page, programs }) => {
  const key = await open(page, programs, "toggled", [job("check")]);
  for (const resume of [
    () => button(page, "Resume").click(),
    () => programs.call(`/v2/process-instances/${key}/resumption`, {}),
  ]) {
    network.losing = true;
    await button(page, "Suspend").click();
    await expect(doubt(page)).toBeVisible();
    await expect(button(page, "Resume")).toBeVisible();
    network.losing = false;
    await resume();
    await expect(button(page, "Suspend")).toHaveAttribute("aria-busy", "false");
    await button(page, "Suspend").click();
    await expect(heading(page)).toContainText("Suspended");
    await expect(button(page, "Resume")).toHaveAttribute("aria-busy", "false");
    await button(page, "Resume").click();
    await expect(button(page, "Suspend")).toHaveAttribute("aria-busy", "false");
  }
  expect(await programs.events(key, "INSTANCE_SUSPENDED")).toHaveLength(4);
});

test("a release after one whose reply was lost takes effect if somebody else has the task", async ({ page, programs }) => {
  const task = await programs.taskOf(await openTask(page, programs, "released"));
  const assign = (assignee: string) => programs.call(`/v2/user-tasks/${task}/assignment`, { assignee });
  await assign("ada");
  await expect(card(page, "Details")).toContainText("ada");
  network.losing = network.deaf = true;
  await button(page, "Unassign").click();
  await expect(doubt(page)).toBeVisible();
  await assign("grace");
  network.losing = network.deaf = false;
  await expect(card(page, "Details")).toContainText("grace");
  await button(page, "Unassign").click();
  await expect(button(page, "Claim")).toBeVisible();
});

test("a value is stored although it was sent before, if another may have replaced it since", async ({ page, programs }) => {
  const key = await open(page, programs, "wavered", [job("check")]);
  async function waver(field: Locator, verb: string, first: string, second: string) {
    for (const [text, losing] of [
      [first, true],
      [second, true],
      [first, false],
    ] as const) {
      network.losing = losing;
      const count = network.writes.length;
      await field.fill(text);
      await button(page, verb).click();
      await expect.poll(() => network.writes.length).toBe(count + 1);
      await idle(page);
    }
    return programs.read(`/api/v1/instances/${key}`);
  }
  await button(page, "Edit ref").click();
  expect((await waver(page.getByLabel("Value of ref"), "Save", "1", "2")).variables).toEqual({ ref: 1 });
  await button(page, "Set variables").click();
  const variables = page.getByRole("dialog").getByLabel("Variables");
  expect((await waver(variables, "Set", '{"ref": 3}', '{"ref": 4}')).variables).toEqual({ ref: 3 });
});

test("a value is sent again as it was, although another has been refused in between", async ({ page, programs }) => {
  await open(page, programs, "reconsidered", [job("check")]);
  await button(page, "Edit ref").click();
  const field = page.getByLabel("Value of ref");
  const save = button(page, "Save");
  for (const [text, shown] of [
    ["1", doubt(page)],
    ["Oslo", page.getByText("the value is not JSON")],
  ] as const) {
    network.losing = true;
    await field.fill(text);
    await save.click();
    await expect(shown).toBeVisible();
  }
  network.losing = false;
  await field.fill("1");
  await save.click();
  await expect(field).toBeHidden();
  expect(sent(network.writes[1]!)).toEqual(sent(network.writes[0]!));
});

test("a start is not shown as refused when the browser has repeated it by itself", async ({ browser, programs }) => {
  const { deployments } = await programs.deployText("repeated.bpmn", model("repeated", [job("check")]));
  // The proxy passes the first start on and drops its connection. The next meets a node whose shard has no leader.
  let starts = 0;
  const proxy = createServer((request, reply) => {
    const isStart = request.url === "/v2/process-instances";
    if (isStart && ++starts > 1)
      return reply.writeHead(503, { "Content-Type": "application/problem+json" }).end('{"detail": "the shard has no leader"}');
    const passed = forward(cluster.nodes[0].url + request.url, { method: request.method, headers: request.headers }, (answer) =>
      isStart ? request.socket.destroy() : answer.pipe(reply.writeHead(answer.statusCode!, answer.headers)),
    );
    request.pipe(passed.on("error", () => reply.destroy()));
  });
  proxy.keepAliveTimeout = 0;
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const page = await browser.newPage({ baseURL: `http://127.0.0.1:${(proxy.address() as AddressInfo).port}` });
  await page.goto(`/#/processes/${deployments[0].processDefinition.processDefinitionKey}`);
  await submit(page, "Start instance", {}, "Start");
  await expect(page.getByRole("dialog").locator(".notice")).toHaveText([/^This may have taken effect/]);
  const { items } = await programs.call("/v2/process-instances/search", { filter: { processDefinitionId: "repeated" } });
  expect(items).toHaveLength(1);
  await page.close();
  proxy.close();
});

test("an outcome that was once unknown is not shown as refused", async ({ page, programs }) => {
  const { deployments } = await programs.deployText("doubted.bpmn", model("doubted", [job("check")]));
  await page.goto(`/#/processes/${deployments[0].processDefinition.processDefinitionKey}`);
  await button(page, "Start instance").click();
  const answer = (detail: string, contentType: string) =>
    page.route(
      "**/v2/process-instances",
      (route) => route.fulfill({ status: 503, contentType, body: JSON.stringify({ detail }) }),
      { times: 1 },
    );
  const notices = page.getByRole("dialog").locator(".notice");

  await answer("", "text/html");
  await button(page, "Start").click();
  await expect(notices, "a proxy may have passed the request on").toHaveText([/^This may have taken effect: the reply was 503/]);
  await answer("the shard has no leader", "application/problem+json");
  await button(page, "Start").click();
  await expect(notices).toHaveText([/^This may have taken effect: the shard has no leader/]);
  await page.getByRole("dialog").getByLabel("Variables").fill("{");
  await button(page, "Start").click();
  await expect(notices).toHaveText([/^An earlier request may have taken effect/, /^Refused: the variables are not JSON/]);
});
