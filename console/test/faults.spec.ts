import { expect } from "@playwright/test";
import { button, card, cluster, heading, order, rows, shipment, submit, test, tile } from "./cluster";

test.describe.configure({ mode: "serial" });

test("a slow answer shows as loading", async ({ page, programs }) => {
  await programs.deploy(shipment);
  let answer = () => {};
  const held = new Promise<void>((resolve) => (answer = resolve));
  await page.route("**/process-definitions/search?*", (route) => held.then(() => route.continue()));
  await page.goto("/#/processes");
  await expect(page.getByText("Loading…")).toBeVisible();
  answer();
  await expect(page.getByRole("link", { name: "shipment" })).toBeVisible();
});

test("a start whose reply is lost counts once when it is sent again", async ({ page }) => {
  await page.goto("/#/processes");
  await page.getByRole("link", { name: "shipment" }).click();
  await page.route("**/v2/process-instances", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await submit(page, "Start instance", { Variables: JSON.stringify(order) }, "Start");
  await expect(page.getByText("This may have taken effect")).toBeVisible();
  await button(page, "Start").click();
  await expect(heading(page)).toContainText("Active");
  await page.goto("/#/instances");
  await expect(rows(page, "Results")).toHaveCount(1);
});

test("what was last seen stays while the node is out of reach", async ({ page, context }) => {
  await page.goto("/");
  await expect(rows(page, "Nodes")).toHaveCount(3);
  await context.setOffline(true);
  await expect(page.getByRole("alert")).toContainText("does not answer. This is what was last seen.");
  await expect(rows(page, "Nodes")).toHaveCount(3);
  await context.setOffline(false);
  await expect(page.getByRole("link", { name: "Healthy" })).toBeVisible();
  await expect(page.getByRole("alert")).toBeHidden();
});

test("among 400 nodes and 6,400 shards, those in trouble come first", async ({ page, request }) => {
  const real = await (await request.get("/api/v1/cluster")).json();
  const ids = (length: number) => Array.from({ length }, (_, n) => n + 1);
  const nodes = ids(400).map((id) => ({ ...real.nodes[0], id, state: id === 377 ? "UNREACHABLE" : "READY" }));
  const shards = ids(6400).map((id) => ({ ...real.shards[0], id, leader: id === 6021 ? null : Math.ceil(id / 16) }));
  await page.route("**/api/v1/cluster", (route) => route.fulfill({ json: { ...real, nodes, shards } }));
  await page.goto("/");
  await expect(page.getByText("1 of 6,400 shards without a leader")).toBeVisible();
  await expect(rows(page, "Nodes").first()).toContainText(/^377Unreachable/);
  await expect(rows(page, "Shards").first()).toContainText(/^6021No leader/);
  await expect(rows(page, "Shards")).toHaveCount(200);
});

test("one dead node is named, and with two every answer says what it lacks", async ({ page, request }) => {
  await page.goto("/");
  process.kill(cluster.nodes[2].pid, "SIGKILL");
  await expect(rows(page, "Nodes").filter({ hasText: new URL(cluster.nodes[2].url).host })).toContainText("Unreachable");
  await expect(page.getByRole("link", { name: "1 of 3 nodes not ready" })).toBeVisible();

  process.kill(cluster.nodes[1].pid, "SIGKILL");
  await expect(page.getByRole("link", { name: "without a leader" })).toBeVisible();
  await expect(card(page, "Shards")).not.toContainText(/Node \d/);
  await expect(page.getByText("This is incomplete")).toBeVisible();
  await expect(tile(page, "Active instances")).toHaveText("≥ 0");
  const [refusal] = await Promise.all([
    request.post("/v2/process-instances", { data: { processDefinitionId: "shipment" } }),
    expect(tile(page, "Refused")).toHaveText(/[1-9]/),
  ]);
  expect(refusal.status()).toBe(503);

  await page.getByRole("navigation").getByText("Incidents").click();
  await expect(page.getByText("Nothing on the shards that answered")).toBeVisible();
});
