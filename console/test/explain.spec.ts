import { expect, type Page } from "@playwright/test";
import { button, card, test } from "./cluster";
import { awaits, calls, job, model, timer, userTask } from "./models";

async function explain(page: Page, key: string) {
  await page.goto(`/#/instances/${key}`);
  await button(page, "Explain").click();
  return card(page, "Why it waits");
}

test("a misspelt message is not called fine", async ({ page, programs }) => {
  const key = await programs.run("misspelt", [awaits("paid")]);
  await programs.call(`/api/v1/instances/${key}/messages`, { name: "Paid" });
  await expect(await explain(page, key)).toContainText(/Look.*"Paid" was sent to the instance/);
});

test("a message that was sent to the caller is not called fine", async ({ page, programs }) => {
  await programs.deployText("payment.bpmn", model("payment", [awaits("paid")]));
  const key = await programs.run("purchase", [calls("payment")]);
  await programs.call(`/api/v1/instances/${key}/messages`, { name: "paid" });
  await expect(await explain(page, key)).toContainText(new RegExp(`Look.*"paid" was sent to the instance ${key}`));
});

test("a job whose leases keep running out is not called fine", async ({ page, programs }) => {
  const key = await programs.run("slow", [job("crawl")]);
  for (let n = 0; n < 3;)
    n += (await programs.call("/v2/jobs/activation", { type: "crawl", timeout: 100, maxJobsToActivate: 1 })).jobs.length;
  await programs.take("crawl");
  await expect(await explain(page, key)).toContainText(/Look.* leases on it have run out/);
});

test("a job in back-off is explained by its error", async ({ page, programs }) => {
  const key = await programs.run("backing", [job("flaky")]);
  await programs.work("flaky", 1, "failure", { retries: 2, retryBackOff: 3_600_000, errorMessage: "no route" });
  await expect(await explain(page, key)).toContainText(/Look.*Its error was "no route"/);
});

test("nobody is advised to complete a task that is being cancelled", async ({ page, programs }) => {
  const key = await programs.run("leaving", [userTask("sign", undefined, ["canceling"])]);
  await programs.call(`/v2/process-instances/${key}/cancellation`, {});
  const explanation = await explain(page, key);
  await expect(explanation).toContainText("which is canceling");
  await expect(explanation).not.toContainText("tasks complete");
});

test("only a wait with evidence is called fine", async ({ page, programs }) => {
  const key = await programs.run("evidence", [timer("nap", "P1D")], [awaits("unsent")]);
  const findings = (await explain(page, key)).locator("dl > div");
  await expect(findings.filter({ hasText: '"nap"' }).locator("dt")).toHaveText("Fine");
  await expect(findings.filter({ hasText: '"unsent"' }).locator("dt")).toHaveText("Waits");
});
