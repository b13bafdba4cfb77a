import { expect } from "@playwright/test";
import { button, cluster, heading, Programs, rows, signIn, test } from "./cluster";
import { model, userTask } from "./models";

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
  const sent = page.waitForRequest("**/user-tasks/search?*");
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

test("a link to a tenant's task outlasts the sign-in", async ({ page, request }) => {
  const headers = { Authorization: `Bearer ${cluster.adminToken}`, "Millrace-Tenant": "globex" };
  const post = async (path: string, options: object) => (await request.post(`/v2/${path}`, { headers, ...options })).json();
  const resources = { name: "desk.bpmn", mimeType: "text/xml", buffer: Buffer.from(model("desk", [userTask("stamp")])) };
  await post("deployments", { multipart: { resources } });
  await post("process-instances", { data: { processDefinitionId: "desk" } });
  const { items } = await post("user-tasks/search", { data: {} });
  await page.goto(`/?tenant=globex#/tasks/${items[0].userTaskKey}`);
  await signIn(page, "ada", both);
  await expect(heading(page)).toContainText("stamp");
});

test("the parts of the header do not overlap", async ({ page }) => {
  await page.goto("/");
  await signIn(page, "ada.lovelace@kestrel.example", "admin");
  await expect(page.getByLabel("Tenant")).toBeVisible();
  for (let width = 1100; width <= 1500; width += 20) {
    await page.setViewportSize({ width, height: 900 });
    const overlaps = await page.locator(".top :is(a, input, select, .account)").evaluateAll((parts) =>
      parts.flatMap((one, n) =>
        parts.slice(0, n).flatMap((other) => {
          const [a, b] = [one.getBoundingClientRect(), other.getBoundingClientRect()];
          return a.left + 1 < b.right && b.left + 1 < a.right && a.top + 1 < b.bottom && b.top + 1 < a.bottom
            ? one.outerHTML
            : [];
        }),
      ),
    );
    expect(overlaps, `at ${width} px`).toEqual([]);
  }
  const textEnd = await page
    .getByLabel("Find an instance")
    .evaluate((input) => input.getBoundingClientRect().right - parseFloat(getComputedStyle(input).paddingRight));
  expect(textEnd).toBeLessThanOrEqual((await page.locator(".top kbd").boundingBox())!.x);
});
