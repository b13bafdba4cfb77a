import { expect } from "@playwright/test";
import { button, card, shape, submit, test } from "./cluster";
import { awaits, calls, element, job, model, userTask } from "./models";

test("a token that is stuck at a join is shown, explained and let through", async ({ page, programs }) => {
  await programs.deploy("test/samples/par.bpmn");
  const key = await programs.start("par", "stuck", {});
  await programs.work("pa", 1, "completion");
  await page.goto(`/#/instances/${key}`);
  await expect(card(page, "Waits for")).toContainText("at join, which holds 1 token");
  await expect(shape(page, "join")).toHaveClass(/busy/);
  await button(page, "Modify").click();
  await page.getByLabel("Terminate").selectOption("pb");
  await page.getByLabel("Activate").selectOption("Nothing");
  await expect(page.getByRole("dialog")).toContainText("pb is terminated");
  await expect(page.getByRole("dialog")).not.toContainText("whole instance");
  await button(page, "Modify it").click();
  await expect(card(page, "Waits for")).toContainText("can no longer come");
  await button(page, "Explain").click();
  await expect(card(page, "Why it waits")).toContainText("needs attention");
  await button(page, "Modify").click();
  await expect(page.getByLabel("Terminate")).toHaveValue("join");
  await page.getByLabel("Activate").selectOption("e");
  await button(page, "Modify it").click();
  await expect(page.locator("main > header")).toContainText("Completed");
});

test("Send message proposes the awaited message, and names the one that interrupts", async ({ page, programs }) => {
  await programs.deploy("test/samples/order.bpmn");
  await page.goto(`/#/instances/${await programs.start("order", "o1", { ref: "o1" })}`);
  await button(page, "Send message").click();
  await expect(page.getByLabel("Message name")).toHaveValue("payment-received");
  await expect(page.getByRole("dialog")).toContainText("cancel-order, which may interrupt it");
});

test("an open dialog does not undo a later migration", async ({ page, programs }) => {
  const key = await programs.run("moving", [job("first")]);
  const deploy = (next: string) => programs.deployText("moving.bpmn", model("moving", [job("first"), job(next)]));
  await deploy("second");
  await page.goto(`/#/instances/${key}`);
  await button(page, "Migrate").click();
  await expect(button(page, "Migrate it")).toBeVisible();
  await programs.call(`/v2/process-instances/${key}/migration`, {
    targetProcessDefinitionKey: (await deploy("third")).deployments[0].processDefinition.processDefinitionKey,
    mappingInstructions: [{ sourceElementId: "first", targetElementId: "first" }],
  });
  await button(page, "Migrate it").click();
  await expect(page.getByRole("alert")).toContainText("migrated to moving v3 meanwhile");
  expect((await programs.read(`/api/v1/instances/${key}`)).processDefinitionVersion).toBe(3);
});

test("an explanation has a time, and says when the instance has moved on", async ({ page, programs }) => {
  await page.goto(`/#/instances/${await programs.run("explained", [job("weigh"), job("stamp")])}`);
  await button(page, "Explain").click();
  await expect(card(page, "Why it waits")).toContainText(/weigh.*As of/);
  await programs.work("weigh", 1, "completion");
  await expect(card(page, "Why it waits")).toContainText(/out of date.*weigh/);
  await expect(card(page, "Why it waits").locator("small")).toHaveCount(0);
  await button(page, "Explain again").click();
  await expect(card(page, "Why it waits")).not.toContainText(/weigh|out of date/);
});

test("a child's incident does not get the name of its caller's element", async ({ page, programs }) => {
  await programs.deployText("inner.bpmn", model("inner", [job("check", "inner-check")]));
  await programs.deployText(
    "outer.bpmn",
    model("outer", [calls("inner"), job("check")]).replace('id="check"', '$& name="Audit"'),
  );
  const key = await programs.start("outer", "outer-1", {});
  await programs.work("inner-check", 1, "failure", { retries: 0 });
  await page.goto(`/#/instances/${key}`);
  await expect(page.locator(".notice.bad")).toContainText("at check:");
});

test("a called instance is not offered for cancellation", async ({ page, programs }) => {
  await programs.deployText("callee.bpmn", model("callee", [job("serve")]));
  await page.goto(`/#/instances/${await programs.run("caller", [calls("callee")])}`);
  await card(page, "Waits for").getByRole("link").click();
  await expect(page.getByText("called by")).toBeVisible();
  await expect(button(page, "Cancel instance")).toBeHidden();
});

test("the back-off of a job is not offered as a timer to move", async ({ page, programs }) => {
  const key = await programs.run("backing", [job("flaky")]);
  await programs.work("flaky", 1, "failure", { retries: 2, retryBackOff: 3_600_000 });
  await page.goto(`/#/instances/${key}`);
  await expect(card(page, "Waits for")).toContainText("Timer");
  await expect(button(page, "Move timer")).toBeHidden();
});

test("a browser without a name has no tasks of its own", async ({ page, programs }) => {
  await programs.run("chores", [userTask("sweep")]);
  await page.goto("/#/tasks?assigned=me");
  await expect(page.getByText("No open tasks")).toBeVisible();
});

test("a result that is no object gets a plain error", async ({ page, programs }) => {
  await page.goto(`/#/tasks/${await programs.taskOf(await programs.run("plain", [userTask("sign")]))}`);
  await page.getByRole("textbox", { name: "Variables" }).pressSequentially("null");
  await button(page, "Complete").click();
  await expect(page.getByRole("alert")).toContainText("must be a JSON object");
});

test("editing a second variable keeps what was typed in the first", async ({ page, programs }) => {
  await page.goto(`/#/instances/${await programs.run("edited", [awaits("go")])}`);
  await submit(page, "Set variables", { Variables: '{"n": 1}' }, "Set");
  await button(page, "Edit n").click();
  await page.getByLabel("Value of n").pressSequentially("23");
  await button(page, "Edit ref").click();
  await expect(page.getByLabel("Value of n")).toHaveValue(/23/);
});

test("a very long business id leaves the other columns in view", async ({ page, programs }) => {
  await programs.deployText("long.bpmn", model("long", [job("wait")]));
  await programs.start("long", "W".repeat(250), {});
  await page.goto("/#/instances?process=long");
  await expect(page.locator("tbody td").last()).toBeInViewport();
});

test("Modify says that a subprocess hides a variable that it gives", async ({ page, programs }) => {
  const mapping =
    '<extensionElements><zeebe:ioMapping><zeebe:input source="=1" target="kg"/></zeebe:ioMapping></extensionElements>';
  const inside = `<startEvent id="in"/>${job("lift")[1]}<sequenceFlow id="to-lift" sourceRef="in" targetRef="lift"/>`;
  await page.goto(`/#/instances/${await programs.run("hiding", [element("subProcess", "load", mapping + inside)])}`);
  await button(page, "Modify").click();
  await page.getByLabel("Activate").selectOption("lift");
  await page.getByRole("textbox", { name: "Variables" }).pressSequentially('{"kg": 2}');
  await button(page, "Modify it").click();
  await expect(page.getByRole("dialog")).toContainText("A subprocess has its own kg");
});

test("a very long process id or job type leaves the other columns in view", async ({ page, programs }) => {
  await programs.deployText("wide.bpmn", model("P".repeat(200), [job("wait", "J".repeat(200))]));
  await page.setViewportSize({ width: 1280, height: 3000 });
  await programs.start("P".repeat(200), "wide", {});
  for (const [list, text] of Object.entries({ processes: "PPPP", queues: "JJJJ" })) {
    await page.goto(`/#/${list}`);
    await expect(page.locator("tbody tr", { hasText: text }).first().locator("td").last()).toBeInViewport();
  }
});

test("a batch cancellation says that it takes no called instance", async ({ page, programs }) => {
  await programs.deployText("part.bpmn", model("part", [job("serve")]));
  await programs.run("whole", [calls("part")]);
  await page.goto("/#/instances?process=part");
  await button(page, "Change all matching").click();
  await page.getByLabel("Operation").selectOption({ label: "Cancel instances" });
  await expect(page.getByRole("dialog")).toContainText("A called instance is not among them");
});

test("a list of batch operations that is cut says so", async ({ page, programs }) => {
  for (let n = 0; n < 55; n++) await programs.call("/v2/process-instances/cancellation", { filter: { businessId: "none" } });
  await page.goto("/#/batches");
  await expect(page.getByText("operations are listed, and there may be others")).toBeVisible();
});
