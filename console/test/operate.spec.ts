import { expect } from "@playwright/test";
import { button, heading, order, rows, shipment, submit, test, tile } from "./cluster";

const shipments = 60;

test("the queues show a backlog, and then its worker", async ({ page, programs }) => {
  await programs.deploy(shipment);
  await Promise.all(Array.from({ length: shipments }, (_, n) => programs.start("shipment", `S-${n}`, order)));
  await page.goto("/#/queues");
  await expect(rows(page, "Job types").locator("td")).toHaveText(["book-carrier", "None", `${shipments}`, /s$/]);
  await programs.work("book-carrier", shipments, "failure", { retries: 0, errorMessage: "the carrier is down" });
  await expect(rows(page, "Job types").locator("td")).toHaveText(["book-carrier", "(no name)", "0", "–"]);
});

test("more incidents than a page holds are retried at once", async ({ page }) => {
  await page.goto("/#/incidents?message=carrier");
  await button(page, "Retry all matching").click();
  await expect(page.getByRole("dialog")).toContainText(`${shipments} instances will have`);
  await button(page, "Retry incidents").click();
  await expect(heading(page)).toContainText("Completed");
  await expect(tile(page, "Changed")).toHaveText(`${shipments}`);
  await page.goto("/#/incidents");
  await expect(page.getByText("No open incidents")).toBeVisible();
});

test("a move that cannot be made says why, and the instances are then cancelled and erased", async ({ page }) => {
  async function choose(operation: string) {
    await page.goto("/#/instances?businessId=S-1*");
    await button(page, "Change all matching").click();
    await page.getByLabel("Operation").selectOption({ label: operation });
  }
  async function begin(operation: string, instances: number) {
    await expect(page.getByRole("dialog")).toContainText(`${instances} instances will`);
    await button(page, operation).click();
    await expect(heading(page)).toContainText("Completed");
  }
  await choose("Move to another element");
  await page.getByLabel("Elements").fill("book-carrier=nowhere");
  await begin("Move to another element", 11);
  await expect(rows(page, "First failures").first()).toContainText("nowhere");

  await choose("Cancel instances");
  await begin("Cancel instances", 11);
  await page.goto("/#/instances?businessId=S-1");
  await rows(page, "Results").getByRole("link", { name: "S-1" }).click();
  await submit(page, "Erase", {}, "Erase it");
  await expect(heading(page)).toContainText("Instances");

  await choose("Erase ended instances");
  await begin("Erase ended instances", 10);
  await page.getByRole("link", { name: "Batches" }).click();
  await expect(rows(page, "Newest operations")).toHaveCount(4);
});

test("a timer is put off, and then fired now", async ({ page, programs }) => {
  const key = await programs.start("shipment", "T-1", order);
  await programs.call(`/v2/process-instances/${key}/modification`, {
    terminateInstructions: [{ elementId: "book-carrier" }],
    activateInstructions: [{ elementId: "hold" }],
  });
  const journal = async () => (await page.request.get(`/api/v1/instances/${key}/journal`)).text();
  await page.goto(`/#/instances/${key}`);
  await submit(page, "Move timer", { Due: "2999-01-01T00:00" }, "Move");
  await expect.poll(journal).toContain("2999-01-01T00:00:00.000Z");
  await expect(page.getByRole("dialog")).toBeHidden();
  expect(await journal()).not.toContain("TIMER_FIRED");
  await button(page, "Move timer").click();
  await page.getByLabel("Fire it", { exact: true }).selectOption("Now");
  await button(page, "Move").click();
  await expect.poll(journal).toContain("TIMER_FIRED");
});

test("five thousand incidents are seen as one cause, and retried with two clicks", async ({ page, programs }) => {
  await programs.deploy("test/convoy.bpmn");
  const convoy = await programs.start("convoy", "V-1", {});
  await page.goto("/#/incidents");
  await expect(rows(page, "Where they are")).toHaveText([/5,000\s*crate v1\s*stamp-it/]);
  await programs.deploy("test/convoy.bpmn", (xml) => xml.replace('id="misnamed"', 'id="stamp"'));
  await button(page, "Retry all matching").click();
  await button(page, "Retry incidents").click();
  await expect(heading(page)).toContainText("Completed");
  await expect(tile(page, "Changed")).toHaveText("5,000");
  await page.goto(`/#/instances/${convoy}`);
  await expect(heading(page)).toContainText("Completed");
});

test("the queues page sets a limit, changes priorities and shows the quota", async ({ page, programs, request }) => {
  await Promise.all(Array.from({ length: 3 }, (_, n) => programs.start("shipment", `limited-${n}`, order)));
  await page.goto("/#/queues");
  await submit(page, "Set a limit", { "Job type": "carrier/book", "Per second": "50" }, "Save the limit");
  await expect(rows(page, "Limits").locator("td")).toHaveText(["carrier/book", "50", "–", /Change/]);
  await submit(page, "Change", { "Held at once": "8" }, "Save the limit");
  await expect(rows(page, "Limits").locator("td")).toHaveText(["carrier/book", "50", "8", /Change/]);
  await submit(page, "Remove", {}, "Remove the limit");
  await expect(page.getByText("No type has a limit")).toBeVisible();

  const quota = "/api/v1/quotas/%3Cdefault%3E";
  await request.put(quota, { data: { startsPerSecond: 5000 } });
  await expect(tile(page, "Starts a second")).toHaveText("5,000");
  await request.delete(quota);

  await submit(page, "Change priority", { "Job type": "book-carrier", Priority: "7" }, "Change them all");
  await expect(heading(page)).toContainText("Update jobs");
  await expect(heading(page)).toContainText("Completed");
  await expect(tile(page, "Changed")).not.toHaveText("0");
  await expect(tile(page, "Failed")).toHaveText("0");
});
