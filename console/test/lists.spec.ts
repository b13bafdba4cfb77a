import { expect } from "@playwright/test";
import { button, card, rows, submit, test } from "./cluster";
import { job, model } from "./models";

test("the way back through a list has each row once, although rows have come and gone", async ({ page, programs }) => {
  await programs.deployText("bulk.bpmn", model("bulk", [job("lift")]));
  const start = (prefix: string, length: number) =>
    Promise.all(Array.from({ length }, (_, n) => programs.start("bulk", `${prefix}-${n}`, {})));
  const isListed = (total: number) =>
    expect
      .poll(
        async () =>
          (await programs.call("/v2/process-instances/search", { filter: { processDefinitionId: "bulk" } })).page.totalItems,
      )
      .toBe(total);
  await start("old", 60);
  await isListed(60);
  await page.goto("/#/instances?process=bulk");
  const turn = async (name: string, count: number) => {
    const first = await rows(page, "Results").first().getByRole("link").first().getAttribute("href");
    await button(page, name).click();
    await expect(rows(page, "Results").first().getByRole("link").first()).not.toHaveAttribute("href", first!);
    await expect(rows(page, "Results")).toHaveCount(count);
    return (await rows(page, "Results").allInnerTexts()).map((text) => /(old|new)-\d+/.exec(text)![0]);
  };
  await turn("Next", 25);
  const seen = await turn("Next", 10);
  await start("new", 10);
  await isListed(70);
  for (const count of [25, 25, 10]) seen.push(...(await turn("Previous", count)));
  expect(new Set(seen).size).toBe(70);
  await expect(button(page, "Previous")).toBeDisabled();

  await turn("Next", 25);
  await turn("Search", 25);
  await expect(card(page, "Results")).toContainText("Page 1");
});

test("a new limit does not replace another unseen", async ({ page }) => {
  await expect(await page.request.put("/api/v1/job-limits/lift", { data: { perSecond: 20 } })).toBeOK();
  await page.goto("/#/queues");
  await submit(page, "Set a limit", { "Job type": "lift", "Held at once": "5" }, "Save the limit");
  await expect(page.getByRole("dialog")).toContainText(/Nothing was sent.*lift is limited to 20 a second/);
});

test("a modification of nothing is refused", async ({ page, programs }) => {
  await page.goto(`/#/instances/${await programs.run("still", [job("rest")])}`);
  await button(page, "Modify").click();
  for (const label of ["Terminate", "Activate"]) await page.getByLabel(label, { exact: true }).selectOption("Nothing");
  await button(page, "Modify it").click();
  await expect(page.getByRole("dialog")).toContainText(/Refused.*must activate or terminate/);
});
