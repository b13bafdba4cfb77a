import { expect } from "@playwright/test";
import { button, cluster, heading, Programs, rows, signIn, test } from "./cluster";

const both = "write millrace:tenant:acme millrace:tenant:globex";

test.beforeAll(async ({ playwright }) => {
  const programs = new Programs(await playwright.request.newContext({ baseURL: cluster.nodes[0].url }));
  for (const tenantId of ["acme", "globex"]) await programs.call("/v2/tenants", { tenantId });
});

test("a sign-in keeps the tenant", async ({ page, context }) => {
  await page.goto("/?tenant=globex#/instances");
  await signIn(page, "ada", both);
  await expect(page.getByLabel("Tenant")).toHaveValue("globex");
  await context.clearCookies();
  await page.getByRole("link", { name: "Batches" }).click();
  await signIn(page, "ada", both);
  await page.getByRole("link", { name: "Send", exact: true }).click();
  await page.getByLabel("Signal name").pressSequentially("storm");
  const sent = page.waitForRequest("**/signals/broadcast");
  await button(page, "Broadcast").click();
  expect((await sent).headers()["millrace-tenant"]).toBe("globex");
});

test("no other tenant takes the place of an unknown one", async ({ page }) => {
  await page.goto("/");
  await signIn(page, "ada", both);
  await expect(page.getByLabel("Tenant")).toHaveValue("acme");
  await page.goto("/?tenant=globx#/send");
  await expect(page.getByText("You have no tenant globx")).toBeVisible();
  await expect(button(page, "Broadcast")).toBeHidden();
});

test("nothing is read until the tenant is known", async ({ page }) => {
  await page.goto("/");
  await signIn(page, "ada", both);
  await expect(page.getByLabel("Tenant")).toHaveValue("acme");
  await page.route("**/api/v1/caller", (route) => route.abort(), { times: 1 });
  const sent = page.waitForRequest("**/user-tasks/search");
  await page.goto("/?tenant=globex#/tasks");
  expect((await sent).headers()["millrace-tenant"]).toBe("globex");
});

test("what is of other tenants is named as such", async ({ page }) => {
  await page.goto("/#/batches");
  await signIn(page, "root", "admin");
  await page.getByLabel("Tenant").selectOption("acme");
  for (const [tenant, route] of Object.entries({ globex: "cancellation", acme: "suspension" })) {
    const request = { data: { filter: { processDefinitionId: "order" } }, headers: { "Millrace-Tenant": tenant } };
    await expect(await page.request.post(`/v2/process-instances/${route}`, request)).toBeOK();
  }
  await expect(rows(page, "Newest operations")).toHaveText([/Suspend instances.*acme/]);
  await button(page, "Show all tenants").click();
  await rows(page, "Newest operations").filter({ hasText: "globex" }).getByRole("link").click();
  await expect(page.getByText("this operation changes instances of globex")).toBeVisible();
  await page.getByRole("link", { name: "Timers" }).click();
  await expect(heading(page)).toContainText("of all tenants");
});

test("a reader is offered neither Send nor Deploy", async ({ page }) => {
  await page.goto("/#/processes");
  await signIn(page, "ada", "read");
  await expect(heading(page)).toContainText("Processes");
  await expect(button(page, "Deploy")).toBeHidden();
  await expect(page.getByRole("link", { name: "Send", exact: true })).toBeHidden();
});

test("a session that could be renewed after all is not called ended", async ({ page, context }) => {
  await page.goto("/#/batches");
  await signIn(page, "ada", "read");
  await expect(button(page, "Sign out")).toBeVisible();
  await page.route("**/sign-in/renewal", (route) => route.abort());
  await context.clearCookies({ name: "millrace-token" });
  await expect(page.getByText("Your session has ended")).toBeVisible();
  await page.unrouteAll();
  await expect(page.getByText("Your session has ended")).toBeHidden();
});

test("a sign-out that fails says so", async ({ page, context }) => {
  await page.goto("/");
  await signIn(page, "ada", "read");
  await expect(button(page, "Sign out")).toBeVisible();
  await context.setOffline(true);
  await button(page, "Sign out").click();
  await expect(page.getByText("you are still signed in")).toBeVisible();
});
