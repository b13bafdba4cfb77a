import { expect } from "@playwright/test";
import { badge, button, card, order, rows, shape, shipment, test } from "./cluster";
import { job } from "./models";

const brief = { ...order, hold: "PT0S", returnWindow: "PT0S" };

test("the diagram shows counts and durations, also over time and for one port", async ({ page, programs }) => {
  const index = `<bpmn:extensionElements><zeebe:properties><zeebe:property name="millrace:index" value="port"/></zeebe:properties></bpmn:extensionElements>`;
  await programs.deploy(shipment, (xml) => xml.replace("<bpmn:startEvent", index + "$&"));
  for (const [n, port] of ["Oslo", "Oslo", "<b>Riga</b>"].entries())
    await programs.start("shipment", `KP-${n}`, { ...brief, port, customsRef: `C-${n}` });
  await programs.work("book-carrier", 3, "completion");
  await programs.start("shipment", "KP-failed", { ...brief, port: "Riga" });
  await programs.work("book-carrier", 1, "failure", { retries: 0, errorMessage: "no carrier" });

  await page.goto("/#/processes");
  await page
    .getByRole("link", { name: /shipment/i })
    .first()
    .click();
  await page.getByRole("link", { name: "Durations" }).click();
  await expect(shape(page, "book-carrier")).toHaveClass(/heat-5/);
  await expect(badge(page, "book-carrier")).toHaveText(/^[\d.]+ (ms|s|min)$/);
  await expect(shape(page, "await-customs")).not.toHaveClass(/hot/);
  await expect(card(page, "Over time")).toContainText("Whole instances");

  await page.getByLabel("Show").selectOption("Completed");
  await expect(badge(page, "created")).toHaveText("4");
  await expect(badge(page, "book-carrier")).toHaveText("3");
  await expect(rows(page, "By element").first().locator("td")).toContainText(["Book carrier", "3", "0", "1"]);
  await shape(page, "book-carrier").click();
  await expect(
    page.getByRole("img", { name: "Completed of Book carrier in each hour" }).locator("div span").first(),
  ).toBeVisible();

  await page.getByLabel("Indexed variable").selectOption("port");
  await expect(rows(page, "By port")).toHaveCount(3);
  await expect(card(page, "By port")).toContainText("<b>Riga</b>");
  await page.getByRole("link", { name: '"Oslo"' }).click();
  await expect(badge(page, "book-carrier")).toHaveText("2");
  await page.reload();
  await expect(badge(page, "book-carrier")).toHaveText("2");
  await page.getByRole("link", { name: "Show all values" }).click();
  await expect(badge(page, "book-carrier")).toHaveText("3");
});

test("a signal's page leads to the instances that it reached", async ({ page, programs }) => {
  const { signalKey } = await programs.call("/v2/signals/broadcast", { signalName: "port-closed-Oslo" });
  await page.goto(`/#/signals/${signalKey}`);
  await page.getByRole("link", { name: "Instances reached" }).click();
  await expect(rows(page, "Results")).toHaveText([/KP-[01]/, /KP-[01]/]);
  await expect(page.getByLabel("Reached by signal")).toHaveValue(signalKey);
});

test("instances are listed by their ends, and by their past incidents", async ({ page, programs }) => {
  for (const businessId of ["KP-failed", "KP-2", "KP-0"]) {
    const { items } = await programs.call("/v2/process-instances/search", { filter: { businessId } });
    await programs.call(`/v2/process-instances/${items[0].processInstanceKey}/cancellation`, {});
    const { endDate } = await programs.read(`/api/v1/instances/${items[0].processInstanceKey}`);
    await expect.poll(() => Date.now()).toBeGreaterThan(Date.parse(endDate));
  }
  await page.goto("/#/instances");
  await page.getByLabel("State").selectOption("Ended");
  await button(page, "Search").click();
  await expect(rows(page, "Results")).toHaveText([/KP-0/, /KP-2/, /KP-failed/]);
  await page.getByLabel("Ever had an incident").selectOption("Yes");
  await button(page, "Search").click();
  await expect(rows(page, "Results")).toHaveText([/KP-failed/]);
  await page.getByLabel("Ended until").fill("2020-01-01T00:00");
  await button(page, "Search").click();
  await expect(card(page, "Results")).toContainText("No instance matches");
});

test("runs that were cut short are named beside the times that leave them out", async ({ page, programs }) => {
  const key = await programs.run("cut", [job("review")]);
  await programs.call(`/v2/process-instances/${key}/cancellation`, {});
  await page.goto(`/#/durations/${(await programs.read(`/api/v1/instances/${key}`)).processDefinitionKey}`);
  await expect(page.getByText("The times are those of completed runs")).toContainText("review (1 of 1)");
});
