import { expect, type Page } from "@playwright/test";
import { button, card, rows, test } from "./cluster";
import { awaits, calls, job, manyJobs, model, timer, userTask } from "./models";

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

test("an explanation is out of date once a child has moved on", async ({ page, programs }) => {
  await programs.deployText("errand.bpmn", model("errand", [job("fetch"), job("bring")]));
  const explanation = await explain(page, await programs.run("sender", [calls("errand")]));
  await expect(explanation).toContainText('"fetch"');
  await programs.work("fetch", 1, "completion");
  await expect(explanation).toContainText("out of date");
});

test("waits are counted together only if the same is true of them", async ({ page, programs }) => {
  const key = await programs.run("unlike", [manyJobs("pack", 3)]);
  await programs.take("pack");
  const findings = (await explain(page, key)).locator("dl > div");
  await expect(findings.filter({ hasText: "No worker holds it" })).toContainText("There are 2 like it");
  await expect(findings.filter({ hasText: "holds it for another" })).not.toContainText("like it");

  const each = '<zeebe:loopCharacteristics inputCollection="=[&quot;ada&quot;, &quot;bo&quot;]" inputElement="ref"/>';
  const loop = `<multiInstanceLoopCharacteristics><extensionElements>${each}</extensionElements></multiInstanceLoopCharacteristics>`;
  const assigned = '<extensionElements><zeebe:userTask/><zeebe:assignmentDefinition assignee="=ref"/></extensionElements>';
  const several = await programs.run(
    "several",
    [["sign", `<userTask id="sign">${assigned}${loop}</userTask>`]],
    [["paid", `<receiveTask id="paid" messageRef="message-paid">${loop}</receiveTask>`]],
  );
  const explanation = await explain(page, several);
  for (const fact of ["assigned to", "correlation key"])
    for (const name of ["ada", "bo"]) await expect(explanation).toContainText(`${fact} "${name}"`);
});

test("a worker that has died with a job is missed, and a limit that is hardly used is not blamed", async ({ page, programs }) => {
  // The node waits for a minute before it misses a worker.
  test.setTimeout(300_000);
  await expect(await page.request.put("/api/v1/job-limits/orphan", { data: { maxActive: 50 } })).toBeOK();
  await programs.run("orphans", [job("orphan")]);
  await programs.call("/v2/jobs/activation", { type: "orphan", timeout: 3_600_000, maxJobsToActivate: 1 });
  const key = await programs.start("orphans", "second", {});
  await page.goto("/#/queues");
  const queue = rows(page, "Job types").filter({ hasText: "orphan" });
  await expect(queue).toContainText(/None for .* 1 job held/, { timeout: 240_000 });
  const explanation = await explain(page, key);
  await expect(explanation).toContainText(/Look.*Workers hold 1 of this type. No worker has asked for such jobs/);
  await expect(explanation).not.toContainText("job-limits");
});
