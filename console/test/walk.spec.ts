import { expect } from "@playwright/test";
import { badge, button, card, heading, order, rows, shape, shipment, submit, test, tile } from "./cluster";

test.describe.configure({ mode: "serial" });

const sections = ["", "processes", "instances", "incidents", "timers", "send"];

test("a new cluster says what to do first", async ({ page }) => {
  await page.goto("/");
  await expect(page.getByRole("link", { name: "Healthy" })).toBeVisible();
  await expect(rows(page, "Nodes")).toHaveText([/Ready/, /Ready/, /Ready/]);
  await expect(rows(page, "Shards").first()).toContainText(/Node \d.*0 ms/);
  await page.getByRole("link", { name: "Deploy a process" }).click();
  await expect(page.getByText("Nothing is deployed yet")).toBeVisible();
  for (const [section, says] of Object.entries({
    Instances: "No instances yet",
    Incidents: "No open incidents",
    Timers: "No timer is due",
  })) {
    await page.getByRole("navigation").getByText(section).click();
    await expect(page.getByText(says)).toBeVisible();
  }
  await page.goto("/#/instances/12345");
  await expect(page.getByRole("alert")).toContainText("12345");
  await page.goto("/#/nowhere");
  await expect(heading(page)).toContainText("No such page");
});

test("a bad file is refused with its line, and a good one is deployed and drawn", async ({ page }) => {
  await page.goto("/#/processes");
  await button(page, "Deploy").click();
  const dialog = page.getByRole("dialog");
  await dialog.getByLabel("Files").setInputFiles({ name: "bad.bpmn", mimeType: "text/xml", buffer: Buffer.from("<definitions") });
  await dialog.getByRole("button", { name: "Deploy" }).click();
  await expect(dialog.getByRole("alert")).toContainText("bad.bpmn:1");
  await dialog.getByLabel("Files").setInputFiles([shipment, "../examples/models/customs-check.dmn"]);
  await dialog.getByRole("button", { name: "Deploy" }).click();
  await expect(dialog).toContainText("Decision customs-check v1");
  await dialog.getByRole("link", { name: "shipment v1" }).click();
  await expect(shape(page, "await-customs")).toBeVisible();
  // bpmn-js's licence wants its watermark in sight. A trial click fails if anything covers it.
  await page.locator("a.bjs-powered-by").click({ trial: true });
});

test("a shipment is started, rerouted, mended and stepped through", async ({ page, programs }) => {
  await page.goto("/#/processes");
  await page.getByRole("link", { name: "shipment" }).click();
  await submit(page, "Start instance", { "Business id": "S-1", Variables: "{port}" }, "Start");
  await expect(page.getByRole("alert")).toContainText("not JSON");
  await page.keyboard.press("Escape");
  const variables = `{"port": "Oslo", "hold": "48 hours", "returnWindow": "P7D", "serial": 9007199254740993}`;
  await submit(page, "Start instance", { "Business id": "S-1", Variables: variables }, "Start");
  await expect(heading(page)).toContainText("S-1");
  await expect(card(page, "Variables")).toContainText("9007199254740993");
  await expect(badge(page, "book-carrier")).toHaveText("1");
  const instance = page.url();

  await programs.work("book-carrier", 1, "completion", { variables: { customsRef: "C-1" } });
  await expect(card(page, "Waits for")).toContainText(/customs-cleared with the key C-1/);
  await expect(card(page, "Waits for")).toContainText("port-closed-Oslo");
  await page.goto("/#/send");
  await page.getByLabel("Signal name").fill("port-closed-Oslo");
  await button(page, "Broadcast").click();
  await expect(heading(page)).toContainText("Delivered");
  await expect(tile(page, "Instances reached")).toHaveText("1");
  await programs.work("reroute", 1, "completion", { variables: { port: "Bergen" } });

  await page.goto("/#/send");
  await page.getByLabel("Message name").fill("customs-cleared");
  await page.getByLabel("Correlation key").fill("C-1");
  await button(page, "Publish").click();
  await rows(page, "Delivered to").getByRole("link").click();
  await expect(page).toHaveURL(instance);
  await expect(page.getByRole("alert")).toContainText("at 48-hour hold");
  await expect(badge(page, "hold", "incidents")).toBeVisible();
  await submit(page, "Set variables", { Variables: `{"hold": "PT48H"}` }, "Set");
  await expect(card(page, "Variables")).toContainText("PT48H");
  await button(page, "Retry").click();
  await expect(card(page, "Waits for")).toContainText("in 2 d");
  await expect(card(page, "Variables")).toContainText("Bergen");

  await card(page, "Journal").getByRole("button", { name: "Signal received" }).click();
  await button(page, "Step back").click();
  await expect(card(page, "Waits for")).toContainText("port-closed-Oslo");
  await page.reload();
  await expect(card(page, "Variables")).toContainText(/As of version.*48 hours.*Oslo/);
  await expect(card(page, "Waits for")).toContainText("port-closed-Oslo");
  await expect(badge(page, "await-customs")).toBeVisible();
  await expect(badge(page, "hold")).toBeHidden();
  await expect(shape(page, "book-carrier")).toHaveClass(/passed/);
  await expect(shape(page, "reroute")).not.toHaveClass(/passed/);
  await button(page, "Back to now").click();
  await expect(badge(page, "hold")).toBeVisible();
  await expect(shape(page, "reroute")).toHaveClass(/passed/);
});

test("counts are live, and lead to the instances that they count", async ({ page, programs }) => {
  await page.goto("/#/processes");
  await page.getByRole("link", { name: "shipment" }).click();
  await expect(tile(page, "Active")).toHaveText("1");
  for (let n = 100; n < 130; n++) await programs.start("shipment", `S-${n}`, { ...order, customsRef: `C-${n}`, n });
  await expect(badge(page, "book-carrier")).toHaveText("30");
  await expect(rows(page, "Elements").filter({ hasText: "Book carrier" })).toContainText("30");

  await shape(page, "book-carrier").click();
  await expect(rows(page, "Results")).toHaveCount(25);
  await expect(rows(page, "Results").first()).toContainText("S-129");
  await button(page, "Next").click();
  await expect(rows(page, "Results")).toHaveCount(5);
  await expect(button(page, "Next")).toBeDisabled();
  await button(page, "Previous").click();
  await expect(rows(page, "Results")).toHaveCount(25);
});

test("each filter narrows a search", async ({ page }) => {
  const cases: [Record<string, string>, number][] = [
    [{ "Business id": "S-11*" }, 10],
    [{ Variable: "port=Bergen" }, 1],
    [{ Variable: "n = 105", Process: "shipment", Version: "1" }, 1],
    [{ Process: "shipment", Version: "2" }, 0],
    [{ "Started until": "2001-01-01T00:00" }, 0],
    [{ "Started from": "2001-01-01T00:00", "At element": "hold" }, 1],
  ];
  await page.goto("/#/instances");
  for (const [fields, found] of cases) {
    await expect(rows(page, "Results")).toHaveCount(25);
    for (const [label, text] of Object.entries(fields)) await page.getByLabel(label, { exact: true }).fill(text);
    await button(page, "Search").click();
    if (found === 0) await expect(page.getByText("No instance matches")).toBeVisible();
    await expect(rows(page, "Results")).toHaveCount(found);
    await page.getByRole("link", { name: "Clear" }).click();
  }
});

test("failed jobs are listed and retried, one or a page at a time", async ({ page, programs }) => {
  await programs.work("book-carrier", 3, "failure", { retries: 0, errorMessage: "the carrier's API is down" });
  await page.goto("/#/incidents?message=carrier");
  await expect(rows(page, "Results")).toHaveText(Array(3).fill(/the carrier's API is down/));
  await button(page, "Retry").first().click();
  await button(page, "Retry these 2").click();
  await expect(page.getByText("No open incident matches")).toBeVisible();
  await programs.work("book-carrier", 30, "completion");
});

test("a keyboard alone finds an instance, steps back, sends it a message and cancels it", async ({ page }) => {
  const press = async (name: string) => {
    const focused = () => button(page, name).evaluate((button) => button === document.activeElement);
    for (let tabs = 0; !(await focused()); tabs++, await page.keyboard.press("Tab")) expect(tabs).toBeLessThan(60);
    await page.keyboard.press("Enter");
  };
  await page.goto("/");
  await expect(rows(page, "Nodes")).toHaveCount(3);
  await page.keyboard.type("/S-107\n");
  await expect(rows(page, "Results")).toHaveCount(1);
  await page.keyboard.type(`/${await rows(page, "Results").locator("code").innerText()}\n`);
  await expect(heading(page)).toContainText("S-107");
  await press("Step back");
  await expect(card(page, "Variables")).toContainText("As of version");
  await press("Back to now");
  await press("Send message");
  await expect(page.getByLabel("Message name")).toBeFocused();
  await press("Send");
  await expect(badge(page, "hold")).toBeVisible();
  await press("Cancel instance");
  await press("Cancel it");
  await expect(heading(page)).toContainText("Terminated");
  await page.goto("/#/instances");
  await page.getByLabel("State").selectOption("Terminated");
  await button(page, "Search").click();
  await expect(rows(page, "Results")).toHaveText([/S-107/]);
});

test("a model without a diagram is laid out, and a call leads to its child and back", async ({ page, programs }) => {
  await programs.deploy("test/undrawn.bpmn");
  const key = await programs.start("return", "R-1", {});
  await page.goto(`/#/instances/${key}`);
  await expect(page.getByText("Laid out here")).toBeVisible();
  await expect(page.locator(".djs-connection")).toHaveCount(4);
  await expect(badge(page, "inspection")).toHaveText("1");
  await page.getByTitle("Open Inspection").click();
  await expect(badge(page, "inspect")).toBeVisible();
  await card(page, "Waits for").getByRole("link").click();
  await expect(badge(page, "approve")).toBeVisible();
  await heading(page).getByRole("link", { name: key }).click();
  await heading(page).getByRole("link", { name: "return v1" }).click();
  await expect(heading(page)).toContainText("Return <img src=x onerror=alert(1)>");
});

test("a long journal is stepped through a page at a time", async ({ page, programs }) => {
  const key = await programs.start("shipment", "S-long", order);
  for (let n = 1; n <= 520; n++) await programs.call(`/api/v1/instances/${key}/messages`, { name: "remark" });
  await page.goto(`/#/instances/${key}`);
  await expect(card(page, "Journal").getByRole("listitem").first()).toContainText("501");
  await button(page, "Earlier events").click();
  await expect(card(page, "Journal").getByRole("listitem")).toHaveCount(500);
  await expect(card(page, "Variables")).toContainText("As of version 500");
});

test("a storm is seen coming, and its starts show as a rate", async ({ page, programs }) => {
  await programs.deploy("../examples/models/midnight-release.bpmn");
  await page.goto("/#/timers");
  await expect(page.getByText("No storm in sight")).toBeVisible();
  await page.getByRole("navigation").getByText("Cluster").click();
  await expect(tile(page, "Started")).toHaveText("0");
  const releaseAt = new Date(Date.now() + 4 * 86_400_000).toJSON();
  const starting = Array.from({ length: 20 }, async (_, lane) => {
    for (let n = 0; n < 50; n++) await programs.start("midnight-release", `M-${lane}-${n}`, { releaseAt });
  });
  await Promise.all([...starting, expect(tile(page, "Started")).toHaveText(/[1-9]/)]);
  await page.getByRole("navigation").getByText("Timers").click();
  await expect(page.getByText("1,000 timers fall due")).toBeVisible();
  await expect(rows(page, "Busiest hours").first()).toContainText(`${releaseAt.slice(11, 13)}:00 Storm`);
});

test("no page is wider than a phone", async ({ page, programs }) => {
  const key = await programs.start("shipment", "S-with-a-name-that-is-much-longer-than-a-phone-is-wide", {
    ...order,
    note: "x".repeat(200),
  });
  await page.setViewportSize({ width: 360, height: 700 });
  for (const path of [...sections, "processes/1", `instances/${key}`]) {
    await page.goto(`/#/${path}`);
    await page.reload();
    await expect(page.locator("main :is(.card, .tile)").first()).toBeVisible();
    await expect(page.getByText("Loading…")).toHaveCount(0);
    expect(await page.evaluate(() => document.documentElement.scrollWidth), path).toBe(360);
  }
});
