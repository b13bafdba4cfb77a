import { expect } from "@playwright/test";
import { button, card, cluster, heading, order, rows, shipment, signIn, submit, test } from "./cluster";
import { model, userTask } from "./models";

test("a person signs in, comes back to the same screen, and is named in the journal", async ({ page, programs, context }) => {
  await programs.deploy(shipment);
  await page.goto(`/#/instances/${await programs.start("shipment", "S-1", order)}`);
  await signIn(page, "ada", "write");
  await expect(heading(page)).toContainText("S-1");
  expect(await page.evaluate(() => document.cookie), "a script can read the token").toBe("");

  // The token is gone, as if it had expired, and the console renews it unseen.
  await context.clearCookies({ name: "millrace-token" });
  await submit(page, "Cancel instance", {}, "Cancel it");
  await expect(card(page, "Journal")).toContainText("by ada");

  const forged = await page.request.post("/v2/signals/broadcast", {
    data: { signalName: "x" },
    headers: { "Sec-Fetch-Site": "cross-site" },
  });
  expect(forged.status(), "another site can use the cookie").toBe(403);

  await context.clearCookies();
  await expect(page.getByText("Your session has ended")).toBeVisible();
  await signIn(page, "ada", "write");
  await button(page, "Sign out").click();
  await expect(page.getByText("You are not signed in")).toBeVisible();
  const refused = await page.request.get("/api/v1/cluster");
  expect([refused.status(), refused.headers()["www-authenticate"]]).toEqual([401, 'Bearer realm="millrace"']);
});

test("a second window does not undo a sign-out whose answer is slow", async ({ page, context }) => {
  await page.goto("/#/tasks");
  await signIn(page, "ada", "write");
  await expect(button(page, "Sign out")).toBeVisible();
  const second = await context.newPage();
  await second.goto("/#/queues");
  await expect(button(second, "Sign out")).toBeVisible();
  // The node hears of the sign-out only once the second window has found its token gone, and has tried to renew it.
  const isSigningOut = page.waitForRequest("**/sign-in");
  let resolve!: () => void;
  const hasTried = new Promise<void>((tried) => (resolve = tried));
  await page.route("**/sign-in", (route) => hasTried.then(() => route.continue()));
  let renewals = 0;
  second.on("response", (reply) => reply.url().endsWith("/renewal") && reply.ok() && renewals++);
  await button(page, "Sign out").click();
  await isSigningOut;
  await context.clearCookies({ name: "millrace-token" });
  await expect
    .poll(async () => renewals + (await second.evaluate(async () => (await navigator.locks.query()).pending!.length)))
    .toBeGreaterThan(0);
  resolve();
  await expect(page.getByText("You are not signed in")).toBeVisible();
  await expect(second.getByText("Your session has ended")).toBeVisible();
  expect(renewals).toBe(0);
});

test("a sign-in at another node ends at the console's own address", async ({ page }) => {
  await page.goto(`${cluster.nodes[1].url}/sign-in?to=${encodeURIComponent("#/tasks")}`);
  await page.getByLabel("Name").fill("ada");
  await page.getByLabel("Role").fill("read");
  await button(page, "Continue").click();
  await expect(page).toHaveURL(`${cluster.nodes[0].url}/?tenant=%3Cdefault%3E#/tasks`);
  await expect(page.getByText("No open tasks")).toBeVisible();
});

test("a person without a role is told so", async ({ page }) => {
  await page.goto("/");
  await signIn(page, "eve", "guest");
  await expect(page.getByText('"eve" has no role here')).toBeVisible();
  await page.getByRole("link", { name: "Go back to the console" }).click();
  await expect(page.getByRole("link", { name: "Sign in" })).toBeVisible();
});

test("a code from somebody else's sign-in is refused", async ({ page, request }) => {
  const login = (await request.get("/sign-in", { maxRedirects: 0 })).headers().location!;
  const callback = (await request.post(login, { form: { name: "eve", role: "admin" }, maxRedirects: 0 })).headers().location!;
  await page.goto("/sign-in");
  await page.goto(callback);
  await expect(page.getByText("was not begun in this browser")).toBeVisible();
});

test("a clerk sees only their own tasks, and completes one", async ({ page, programs }) => {
  const form = {
    id: "desk",
    type: "default",
    schemaVersion: 16,
    components: [{ type: "textfield", key: "note", label: "Note" }],
  };
  await programs.deployText("desk.form", JSON.stringify(form));
  const assigned = '<zeebe:userTask/><zeebe:assignmentDefinition assignee="=who" candidateGroups="=teams"/>';
  const text = model("desk", [userTask("review", "desk", ["completing"])]).replace("<zeebe:userTask/>", assigned);
  await programs.deployText("desk.bpmn", text);
  await programs.start("desk", "hers", { who: "ada", teams: [] });
  await programs.start("desk", "her-teams", { who: "", teams: ["returns"], note: "Dented" });
  await programs.start("desk", "a-colleagues", { who: "bob", teams: ["returns"] });
  const foreign = await programs.start("desk", "another-teams", { who: "", teams: ["freight"] });
  const all = async () => (await programs.call("/v2/user-tasks/search", { filter: { processDefinitionId: "desk" } })).items;
  await expect.poll(all).toHaveLength(4);
  const refused: string[] = [];
  page.on("response", (reply) => reply.status() === 403 && refused.push(reply.url()));

  await page.goto("/");
  await signIn(page, "ada", "clerk", "returns");
  await expect(page.getByRole("navigation", { name: "Sections" }).getByRole("link")).toHaveText(["Tasks"]);
  await expect(rows(page, "Open tasks")).toHaveCount(2);
  await expect(rows(page, "Open tasks").filter({ hasText: "hers" })).toHaveCount(1);
  await rows(page, "Open tasks").filter({ hasText: "her-teams" }).getByRole("link").click();
  await button(page, "Claim").click();
  await expect(button(page, "Unassign")).toBeVisible();
  await expect(page.getByLabel("Note")).toHaveValue("Dented");
  await button(page, "Complete").click();
  await programs.work("completing", 1, "completion", { result: { type: "userTask", denied: true } });
  await expect(page.getByText("A listener denied the completion")).toBeVisible();
  await button(page, "Complete").click();
  await programs.work("completing", 1, "completion");
  await expect(rows(page, "Open tasks")).toHaveCount(1);

  const { userTaskKey } = (await all()).find((task: { processInstanceKey: string }) => task.processInstanceKey === foreign);
  await page.goto(`/#/tasks/${userTaskKey}`);
  await expect(page.getByText("somebody else may have claimed it")).toBeVisible();
  await page.goto(`/#/instances/${foreign}`);
  await expect(page.getByText("Your roles do not allow this page")).toBeVisible();
  expect(refused, "the console asks for what a clerk may not have").toEqual([]);
});

test("a tenant's people see only that tenant, and an administrator chooses one", async ({ page, programs }) => {
  await programs.call("/v2/tenants", { tenantId: "acme" });
  await programs.deployText("gate.bpmn", model("gate", [userTask("review")]));
  const foreign = await programs.start("gate", "of-the-default", {});
  await page.goto("/#/instances");
  await signIn(page, "root", "admin");
  await expect(page.getByText("of-the-default")).toBeVisible();
  const resources = { name: "gate.bpmn", mimeType: "text/xml", buffer: Buffer.from(model("gate", [userTask("review")])) };
  expect((await page.request.post("/v2/deployments", { multipart: { resources, tenantId: "acme" } })).ok()).toBe(true);
  await programs.call("/v2/process-instances", { processDefinitionId: "gate", businessId: "of-acme", tenantId: "acme" });
  await page.getByLabel("Tenant").selectOption("acme");
  await expect(page.getByText("of-acme")).toBeVisible();
  await expect(page.getByText("of-the-default")).toBeHidden();

  await button(page, "Sign out").click();
  const refused: string[] = [];
  page.on("response", (reply) => reply.status() === 403 && refused.push(reply.url()));
  await signIn(page, "ada", "write millrace:tenant:acme");
  await expect(page.getByText("of-acme")).toBeVisible();
  await expect(page.getByLabel("Tenant").locator("option")).toHaveText(["acme"]);
  const sections = page.getByRole("navigation", { name: "Sections" }).getByRole("link");
  await expect(sections.first()).toHaveText("Processes");
  for (const section of await sections.all()) {
    await section.click();
    await expect(section).toHaveAttribute("aria-current", "page");
    await expect(page.getByText("of-the-default")).toBeHidden();
  }
  await page.goto(`/#/instances/${foreign}`);
  await expect(page.getByText("there is no process instance with key").first()).toBeVisible();
  expect(refused, "the console asks for what a tenant may not have").toEqual([]);
});
