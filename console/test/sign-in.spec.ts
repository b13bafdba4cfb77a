import { expect, type Page } from "@playwright/test";
import { button, card, cluster, heading, order, shipment, submit, test } from "./cluster";

async function signIn(page: Page, name: string, role: string) {
  await page.getByRole("link", { name: "Sign in" }).click();
  await page.getByLabel("Name").fill(name);
  await page.getByLabel("Role").fill(role);
  await button(page, "Continue").click();
}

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

test("a sign-in at another node ends at the console's own address", async ({ page }) => {
  await page.goto(`${cluster.nodes[1].url}/sign-in?to=${encodeURIComponent("#/tasks")}`);
  await page.getByLabel("Name").fill("ada");
  await page.getByLabel("Role").fill("read");
  await button(page, "Continue").click();
  await expect(page).toHaveURL(`${cluster.nodes[0].url}/#/tasks`);
  await expect(page.getByText("No open tasks")).toBeVisible();
});

test("a person without a role is told so", async ({ page }) => {
  await page.goto("/");
  await signIn(page, "eve", "guest");
  await expect(page.getByText('"eve" has no role here')).toBeVisible();
});

test("a code from somebody else's sign-in is refused", async ({ page, request }) => {
  const login = (await request.get("/sign-in", { maxRedirects: 0 })).headers().location!;
  const callback = (await request.post(login, { form: { name: "eve", role: "admin" }, maxRedirects: 0 })).headers().location!;
  await page.goto("/sign-in");
  await page.goto(callback);
  await expect(page.getByText("was not begun in this browser")).toBeVisible();
});
