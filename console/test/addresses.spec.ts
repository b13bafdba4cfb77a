import { expect, type APIRequestContext, type Page } from "@playwright/test";
import config from "../playwright.config";
import { button, cluster, heading, ownId, Programs, rows, signIn, test } from "./cluster";
import { job, model, userTask, type Element } from "./models";

// Playwright turns the back/forward cache off, which every user's browser has on.
test.use({ launchOptions: { ...config.use!.launchOptions, ignoreDefaultArgs: ["--disable-back-forward-cache"] } });

const both = "write millrace:tenant:acme millrace:tenant:globex";

test.beforeAll(async ({ playwright }) => {
  const programs = new Programs(await playwright.request.newContext({ baseURL: cluster.nodes[0].url }));
  for (const tenantId of ["acme", "globex"]) await programs.call("/v2/tenants", { tenantId });
});

/** begin starts three instances of a process in a tenant. */
async function begin(request: APIRequestContext, tenant: string, processDefinitionId: string, step: Element = job("pack")) {
  const programs = new Programs(request, tenant);
  await programs.deployText("own.bpmn", model(processDefinitionId, [step]));
  for (const n of [1, 2, 3]) await programs.start(processDefinitionId, `${tenant}-${n}`, {});
  const active = async () =>
    (await programs.call("/v2/process-instances/search", { filter: { processDefinitionId, state: "ACTIVE" } })).items.length;
  await expect.poll(active).toBe(3);
  return { programs, active };
}

/** signInAgain gives all tabs of a browser other credentials. */
async function signInAgain(page: Page, roles: string) {
  const other = await page.context().newPage();
  await other.goto("/sign-in");
  await other.getByLabel("Name").fill("bob");
  await other.getByLabel("Role").fill(roles);
  await button(other, "Continue").click();
  await expect(button(other, "Sign out")).toBeVisible();
  await other.close();
}

test("credentials that gain a tenant do not widen what a page acts on", async ({ page, request }) => {
  const id = ownId("order");
  const [acme, globex] = [await begin(request, "acme", id), await begin(request, "globex", id)];
  await page.goto(`/#/instances?process=${id}`);
  await signIn(page, "ada", "write millrace:tenant:acme");
  await expect(rows(page, "Results")).toHaveCount(3);
  await signInAgain(page, both);
  await button(page, "Change all matching").click();
  await page.getByLabel("Operation").selectOption("CANCEL_PROCESS_INSTANCE");
  await button(page, "Cancel instances").click();
  await expect(heading(page)).toContainText("Completed");
  await expect.poll(acme.active).toBe(0);
  expect(await globex.active()).toBe(3);
  await expect(page.getByLabel("Tenant")).toHaveValue("acme");
});

test("credentials that lose the page's tenant do not move it to another", async ({ page }) => {
  await page.goto("/#/instances");
  await signIn(page, "ada", "write millrace:tenant:acme");
  await expect(heading(page)).toContainText("Instances");
  await signInAgain(page, "write millrace:tenant:globex");
  await expect(page.getByText("You have no tenant acme")).toBeVisible();
  await expect(button(page, "Sign out")).toBeVisible();
});

test("the header follows the Back button", async ({ page }) => {
  // These roles have no page that polls, so nothing draws the header again by chance.
  await page.goto("/?tenant=acme#/instances");
  await signIn(page, "ada", "write:* millrace:broadcast:* millrace:tenant:acme millrace:tenant:globex");
  await expect(page.getByText("As of")).toBeVisible();
  await page.evaluate(() =>
    addEventListener("pageshow", ({ persisted }) => {
      document.title = `${persisted} ${document.querySelector<HTMLSelectElement>("[aria-label=Tenant]")!.value}`;
    }),
  );
  await page.getByLabel("Tenant").selectOption("globex");
  await expect(page).toHaveURL(/tenant=globex/);
  await expect(page.getByText("As of")).toBeVisible();
  await page.evaluate(() => history.back());
  await expect.poll(() => page.evaluate(() => document.title).catch(String)).toBe("true acme");
});

test("a copied address leads a colleague to the same task", async ({ page, request }) => {
  await begin(request, "globex", ownId("desk"), userTask("stamp"));
  await page.goto("/#/tasks");
  await signIn(page, "ada", "write millrace:tenant:globex");
  await page.getByRole("link", { name: "stamp" }).first().click();
  await expect(heading(page)).toContainText("stamp");
  const copied = page.url();
  await signInAgain(page, both);
  await page.goto("about:blank");
  await page.goto(copied);
  await expect(heading(page)).toContainText("stamp");
});

test("the Cluster page says whose incidents it counts", async ({ page, request }) => {
  const { programs } = await begin(request, "globex", ownId("failing"), job("fail"));
  await programs.call(`/v2/jobs/${(await programs.take("fail")).jobKey}/failure`, { retries: 0 });
  await page.goto("/?tenant=acme");
  await signIn(page, "root", "admin");
  await expect(page.getByText("None with an incident in acme")).toBeVisible();
  await page.getByLabel("Tenant").selectOption("globex");
  await expect(page.getByText("1 with an incident in globex")).toBeVisible();
});

test("every page names the default tenant too", async ({ page }) => {
  const named = new Set<string | undefined>();
  page.on(
    "request",
    (request) => /\/(v2|api)\/(?!v1\/caller)/.test(request.url()) && named.add(request.headers()["millrace-tenant"]),
  );
  await page.goto("/");
  await signIn(page, "root", "admin");
  await expect(heading(page)).toContainText("Cluster");
  for (const section of await page.getByRole("navigation").getByRole("link").all()) {
    await section.click();
    await expect(section).toHaveAttribute("aria-current", "page");
    await expect(page.getByText("Loading…")).toHaveCount(0);
    await expect(page.getByRole("alert")).toHaveCount(0);
    await expect(page).toHaveURL(/\?tenant=%3Cdefault%3E#/);
  }
  expect([...named]).toEqual(["<default>"]);
});

test("a clerk's form is evaluated", async ({ page, request }) => {
  const programs = new Programs(request, "acme");
  const components = [{ type: "text", text: "Pay {{6 * 7}}" }];
  await programs.deployText("sum.form", JSON.stringify({ id: "sum", type: "default", schemaVersion: 16, components }));
  const [id, xml] = userTask("add", "sum");
  await programs.run("sum", [[id, xml.replace("<zeebe:userTask/>", '$&<zeebe:assignmentDefinition assignee="ada"/>')]]);
  await expect
    .poll(async () => (await programs.call("/v2/user-tasks/search", { filter: { assignee: "ada" } })).items)
    .toHaveLength(1);
  await page.goto("/#/tasks");
  await signIn(page, "ada", "clerk millrace:tenant:acme");
  await page.getByRole("link", { name: "add" }).click();
  await expect(page.getByText("Pay 42")).toBeVisible();
});
