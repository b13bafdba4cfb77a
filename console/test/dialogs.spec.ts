// A dialog acts on what it states, and its failures are told truly.
import { expect } from "@playwright/test";
import { readFileSync, writeFileSync } from "node:fs";
import { badge, button, card, heading, rows, submit, test, tile } from "./cluster";
import { awaits, calls, element, job, manyJobs, model, timer, times, userTask } from "./models";

test("a batch operation takes the filter on the screen, and states it", async ({ page, programs }) => {
  await programs.deployText("ports.bpmn", model("ports", [job("check")]));
  for (const [n, port] of ["Oslo", "Oslo", "Kiel"].entries()) await programs.start("ports", `P-${n}`, { port });
  await page.goto("/#/instances?process=ports");
  await expect(rows(page, "Results")).toHaveCount(3);
  await page.getByLabel("Variable").fill("port=Oslo");
  await button(page, "Change all matching").click();
  await page.getByLabel("Operation").selectOption("CANCEL_PROCESS_INSTANCE");
  await expect(page.getByRole("dialog")).toContainText("2 instances will be cancelled");
  await expect(page.getByRole("dialog").getByRole("listitem")).toHaveText(["Process is ports", 'Variable port is "Oslo"']);
  await button(page, "Cancel instances").click();
  await expect(heading(page)).toContainText("Completed");
  await expect(tile(page, "Changed")).toHaveText("2");
});

test("a batch operation's page shows its filter", async ({ page, programs }) => {
  const filter = { processDefinitionId: "nothing", variables: [{ name: "port", value: '"Oslo"' }] };
  await page.goto(`/#/batches/${(await programs.call("/v2/process-instances/cancellation", { filter })).batchOperationKey}`);
  await expect(card(page, "Filter").getByRole("listitem")).toHaveText(["Process is nothing", 'Variable port is "Oslo"']);
});

test("an address without a real filter offers no change of all instances", async ({ page, programs }) => {
  await programs.run("safe", [job("check")]);
  for (const query of ["process=%20", "foo=1"]) {
    await page.goto(`/#/instances?${query}`);
    await expect(rows(page, "Results").first()).toBeVisible();
    await expect(button(page, "Change all matching")).toBeHidden();
  }
  await expect(page.getByText("no filter of this list: foo")).toBeVisible();
});

test("a timer is not fired by the dialog's defaults", async ({ page, programs }) => {
  const key = await programs.run("held", [timer("hold", "P30D"), job("destroy")]);
  await page.goto(`/#/instances/${key}`);
  await submit(page, "Move timer", {}, "Move");
  await expect(page.getByRole("dialog").getByLabel("Due")).toBeFocused();
  expect(await programs.events(key, "TIMER_FIRED")).toEqual([]);
});

test("the editor warns before it overwrites another client's change", async ({ page, programs }) => {
  const key = await programs.run("edited", [job("check")]);
  const order = async () => (await programs.read(`/api/v1/instances/${key}`)).variables.order;
  await programs.set(key, { order: { port: "Oslo", paid: false } });
  await page.goto(`/#/instances/${key}`);
  await button(page, "Edit order").click();
  await page.getByLabel("Value of order").fill('{"port": "Kiel", "paid": false}');
  await programs.set(key, { order: { port: "Oslo", paid: true } });
  await button(page, "Save").click();
  await expect(page.getByText('order has been changed to {"port":"Oslo","paid":true}')).toBeVisible();
  expect(await order()).toEqual({ port: "Oslo", paid: true });
  await page.getByLabel("Value of order").fill('{"port": "Kiel", "paid": true}');
  await button(page, "Save").click();
  await expect.poll(order).toEqual({ port: "Kiel", paid: true });
});

test("a file that was corrected on disk is not taken for a node's silence", async ({ page }, info) => {
  const file = info.outputPath("fixed.bpmn");
  writeFileSync(file, "<definitions");
  await page.goto("/#/processes");
  await button(page, "Deploy").click();
  const dialog = page.getByRole("dialog");
  const deploy = () => dialog.getByRole("button", { name: "Deploy" }).click();
  await dialog.getByLabel("Files").setInputFiles(file);
  await deploy();
  await expect(dialog).toContainText("Refused");
  writeFileSync(file, model("fixed", [job("check")]));
  await deploy();
  await expect(dialog).toContainText("fixed.bpmn has changed or moved since it was chosen");
  await dialog.getByLabel("Files").setInputFiles(file);
  await deploy();
  await expect(dialog).toContainText("Deployed.");
});

test("a write that fails after its dialog was closed says so", async ({ page, programs }) => {
  const key = await programs.run("closed", [job("check")]);
  let release = () => {};
  const held = new Promise<void>((resolve) => (release = resolve));
  await page.route("**/messages", (route) => held.then(() => route.continue()));
  await page.goto(`/#/instances/${key}`);
  await submit(page, "Send message", { "Message name": "late" }, "Send");
  await button(page, "Close").click();
  await programs.call(`/v2/process-instances/${key}/cancellation`, {});
  release();
  await expect(page.getByRole("alert")).toContainText("Refused");
  await button(page, "Dismiss").click();
  await expect(page.getByRole("alert")).toBeHidden();
});

test("erasing an instance erases those that it called, and says so first", async ({ page, programs }) => {
  await programs.deployText("leaf.bpmn", model("leaf", [job("weigh", "leaf")]));
  await programs.deployText("middle.bpmn", model("middle", [calls("leaf")]));
  const key = await programs.run("top", [calls("middle")]);
  await programs.work("leaf", 1, "completion");
  await page.goto(`/#/instances/${key}`);
  await button(page, "Erase").click();
  await expect(page.getByRole("dialog")).toContainText("2 instances that it called (middle, leaf)");
  const erased: string[] = [];
  page.on("request", (request) => erased.push(...(request.url().match(/\d+(?=\/deletion)/) ?? [])));
  await button(page, "Erase it").click();
  const filter = { processDefinitionId: { $in: ["top", "middle", "leaf"] } };
  await expect.poll(async () => (await programs.call("/v2/process-instances/search", { filter })).items).toEqual([]);
  expect(erased).toEqual([key]);
});

test("a cancellation skips the listeners only if that is chosen", async ({ page, programs }) => {
  const key = await programs.run("told", [userTask("check", undefined, ["canceling"])]);
  await page.goto(`/#/instances/${key}`);
  await submit(page, "Cancel instance", {}, "Cancel it");
  await expect(card(page, "Waits for")).toContainText("canceling");
  await submit(page, "Cancel instance", {}, "Cancel it");
  await expect(page.getByRole("alert")).toContainText("only waits for canceling listeners");
  await page.getByLabel("Canceling listeners").selectOption("skip");
  await button(page, "Cancel it").click();
  await expect(heading(page)).toContainText(/Terminated|Cancel+ed/);
});

test("a multi-instance's badge counts its items", async ({ page, programs }) => {
  await page.goto(`/#/instances/${await programs.run("boxes", [manyJobs("box", 70)])}`);
  await expect(badge(page, "box")).toHaveText("70");
});

test("the journal tells a message that was taken from one that was kept", async ({ page, programs }) => {
  const key = await programs.run("posted", [awaits("paid"), job("load")]);
  for (const name of ["Paid", "paid"]) await programs.call(`/api/v1/instances/${key}/messages`, { name });
  await page.goto(`/#/instances/${key}`);
  const events = card(page, "Journal").getByRole("listitem");
  await expect(events.filter({ hasText: "Message kept" })).toContainText(/Paid/);
  await expect(events.filter({ hasText: "Message received" })).toContainText(/paid/);
});

test("a caller shows that its child has run for too long", async ({ page, programs }) => {
  const loop = '<sequenceFlow id="again" sourceRef="turn" targetRef="spin"/></process>';
  await programs.deployText(
    "spinner.bpmn",
    model("spinner", [element("task", "spin"), element("task", "turn")]).replace("</process>", loop),
  );
  await programs.deployText("waiter.bpmn", model("waiter", [timer("soon", "PT0S"), calls("spinner")]));
  await page.goto(`/#/instances/${await programs.start("waiter", "waiter-1", {})}`);
  await expect(heading(page)).toContainText("Incident", { timeout: 60_000 });
  await expect(page.getByRole("main")).toContainText("Run too long at");
  await card(page, "Journal").getByRole("listitem").filter({ hasText: "Child incident raised" }).getByRole("link").click();
  await expect(heading(page)).toContainText("called by");
  await expect(card(page, "Journal")).toContainText("RUN_TOO_LONG");
});

test("the variables of any item with an incident can be edited", async ({ page, programs }) => {
  const key = await programs.run("wide", [manyJobs("item", 300)]);
  const jobs = await programs.takeAll("item", 300);
  await programs.call(`/v2/jobs/${jobs.find((job) => job.variables.loopCounter === 280)!.jobKey}/failure`, { retries: 0 });
  await page.goto(`/#/instances/${key}`);
  await expect(card(page, "Local to item").first()).toContainText(/Incident.*280.*Edit/);
  await button(page, "Show more").click();
  await expect(card(page, "Local to item")).toHaveCount(300);
});

test("so can those of the item around an element with an incident", async ({ page, programs }) => {
  const inside = `<startEvent id="in"/>${job("inner")[1]}<sequenceFlow id="on" sourceRef="in" targetRef="inner"/>`;
  const key = await programs.run("nested", [element("subProcess", "each", times(300) + inside)]);
  const jobs = await programs.takeAll("inner", 300);
  await programs.call(`/v2/jobs/${jobs.find((job) => job.variables.loopCounter === 280)!.jobKey}/failure`, { retries: 0 });
  await page.goto(`/#/instances/${key}`);
  await expect(card(page, "Local to each").first()).toContainText(/Incident.*280.*Edit/);
});

test("all of an instance's incidents are counted and retried", async ({ page, programs }) => {
  const key = await programs.run("many", [manyJobs("part", 70)]);
  await programs.work("part", 70, "failure", { retries: 0 });
  await page.goto(`/#/instances/${key}`);
  await submit(page, "Retry 70 incidents", {}, "Retry incidents");
  await expect.poll(async () => (await programs.read(`/api/v1/instances/${key}`)).hasIncident).toBe(false);
});

test("a deleted definition cannot be started", async ({ page, programs }) => {
  const { deployments } = await programs.deployText("gone.bpmn", model("gone", [job("check")]));
  const key = deployments[0].processDefinition.processDefinitionKey;
  await programs.call(`/v2/resources/${key}/deletion`, {});
  await page.goto(`/#/processes/${key}`);
  await expect(page.getByText("This version has been deleted")).toBeVisible();
  await expect(button(page, "Start instance")).toBeHidden();
});

test("repeats can be accepted once a deployment has been refused for them", async ({ page, programs }) => {
  const file = "../examples/connectors/shipping.bpmn";
  await programs.deploy(file);
  const changed = readFileSync(file, "utf8").replace(/(messageIdExpression" value="=request.body.)booking/, "$1event");
  await page.goto("/#/processes");
  await button(page, "Deploy").click();
  const dialog = page.getByRole("dialog");
  await dialog.getByLabel("Files").setInputFiles({ name: "shipping.bpmn", mimeType: "text/xml", buffer: Buffer.from(changed) });
  await expect(dialog.getByLabel("Accept repeats")).toBeHidden();
  await dialog.getByRole("button", { name: "Deploy" }).click();
  await expect(dialog.getByRole("alert")).toContainText("would act again");
  await dialog.getByLabel("Accept repeats").check();
  await dialog.getByRole("button", { name: "Deploy" }).click();
  await expect(dialog).toContainText(/Deployed.*v2/);
});
