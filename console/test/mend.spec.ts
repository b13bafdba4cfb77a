import { expect } from "@playwright/test";
import { button, card, heading, rows, shape, submit, test, tile, type Programs } from "./cluster";
import { calls, job, model } from "./models";

const claim = (weight: unknown, priority = 50, due = "2999-01-01T00:00:00Z") => ({ parcel: { weight }, priority, due });

/** estimate works on the next claim as its worker would. */
async function estimate(programs: Programs) {
  const { jobKey, variables } = await programs.take("estimate");
  const weight = variables.weight!;
  if (weight > 0) await programs.call(`/v2/jobs/${jobKey}/completion`, { variables: { amount: 10 * weight } });
  else await programs.call(`/v2/jobs/${jobKey}/failure`, { retries: 0, errorMessage: `the weight is ${weight}` });
}

test("an incident that an input mapping feeds is mended in the element's own scope", async ({ page, programs }) => {
  await programs.deploy("test/review.form");
  await programs.deploy("test/claim.bpmn");
  await programs.start("claim", "C-1", claim(-3));
  await estimate(programs);
  await page.goto("/#/incidents");
  await expect(rows(page, "Where they are")).toContainText(/1\s*claim v1\s*estimate.*weight is -3/);
  await rows(page, "Results").getByRole("link", { name: "C-1" }).click();

  const local = card(page, "Local to Estimate the damage");
  await expect(local).toContainText("weight-3");
  await local.getByRole("button", { name: "Edit weight" }).click();
  await page.getByLabel("Value of weight").fill("three");
  await button(page, "Save").click();
  await expect(local).toContainText("not JSON");
  await page.getByLabel("Value of weight").fill("3");
  await button(page, "Save").click();
  await expect(local).toContainText("weight3");
  await button(page, "Retry").click();
  await estimate(programs);
  await expect(shape(page, "review")).toHaveClass(/busy/);
  await expect(card(page, "Variables")).toContainText("amount30");
  const flow = (id: string) => page.locator(`.djs-connection[data-element-id="${id}"]`);
  await expect(flow("large")).toHaveClass(/taken/);
  await expect(flow("small")).not.toHaveClass(/taken/);
});

test("the most urgent task is claimed, filled in and completed", async ({ page, programs }) => {
  const later = await programs.start("claim", "C-2", claim(5, 80, "2998-01-01T00:00:00Z"));
  const urgent = await programs.start("claim", "C-3", claim(7, 80, "2020-01-01T00:00:00Z"));
  await estimate(programs);
  await estimate(programs);
  await Promise.all([later, urgent].map((key) => programs.taskOf(key)));
  await page.goto("/#/tasks");
  await expect(rows(page, "Open tasks")).toHaveText([/C-3\s*80.*ago/, /C-2\s*80.*in /, /C-1\s*50/]);
  await rows(page, "Open tasks").first().getByRole("link", { name: "Review the claim" }).click();
  await expect(heading(page)).toContainText("C-3");
  await submit(page, "Claim", { "Your name": "ada" }, "Claim it");
  await expect(card(page, "Details")).toContainText("ada");

  await expect(card(page, "Form")).toContainText("A parcel of 7 kg");
  await expect(page.getByLabel("Amount")).toHaveValue("70");
  await page.getByLabel("Approved").check();
  await button(page, "Complete").click();
  await expect(card(page, "Form")).toContainText("Field is required");
  await page.getByLabel("Reason").fill("It was dropped");
  await page.getByLabel("Reason").blur();
  await expect(card(page, "Form")).not.toContainText("Field is required");
  await button(page, "Complete").click();
  await expect(rows(page, "Open tasks")).toHaveCount(2);
  const { variables } = await (await page.request.get(`/api/v1/instances/${urgent}`)).json();
  expect(variables).toMatchObject({ amount: 70, reason: "It was dropped", approved: true });
});

test("an instance is suspended, migrated, moved on and resumed", async ({ page, programs }) => {
  await programs.deploy("test/claim.bpmn", (xml) =>
    xml.replace(/(id|Ref)="review"(?= name| targetRef| \/>\n +<seq)/g, '$1="assess"'),
  );
  await page.goto("/#/instances?businessId=C-2");
  await rows(page, "Results").getByRole("link", { name: "C-2" }).click();
  await button(page, "Suspend").click();
  await expect(heading(page)).toContainText("Suspended");

  await button(page, "Migrate").click();
  await page.getByRole("dialog").getByLabel("Review the claim").selectOption("assess");
  await button(page, "Migrate it").click();
  await expect(shape(page, "assess")).toHaveClass(/busy/);

  await button(page, "Modify").click();
  await page.getByLabel("Activate").selectOption("pay");
  await button(page, "Modify it").click();
  await expect(shape(page, "pay")).toHaveClass(/busy/);
  await button(page, "Resume").click();
  await programs.work("pay", 2, "completion");
  await expect(heading(page)).toContainText("Completed");
});

test("a process is suspended with its instances, and gets an index", async ({ page }) => {
  await page.goto("/#/processes/1");
  await submit(page, "Index a variable", { Variable: "priority" }, "Apply");
  await expect(heading(page)).toContainText("Indexed variables: priority");
  await submit(page, "Suspend process", {}, "Suspend");
  await expect(tile(page, "Changed")).toHaveText("1");
  await page.goto("/#/processes/1");
  await expect(tile(page, "Suspended")).toHaveText("1");
  await expect(page.getByText("is suspended, so it cannot be started")).toBeVisible();
  await expect(button(page, "Start instance")).toBeHidden();
  await page.goto("/#/processes");
  await expect(rows(page, "Recent changes").first()).toContainText(/Suspend\s*process claim version 1/);
});

test("an instance's page explains an incident in the instance that it has called", async ({ page, programs }) => {
  await programs.deployText("why-child.bpmn", model("why-child", [job("why-weigh")]));
  const key = await programs.run("why-parent", [calls("why-child")]);
  await programs.work("why-weigh", 1, "failure", { retries: 0, errorMessage: "the <b>scale</b> is broken" });
  await page.goto(`/#/instances/${key}`);
  await button(page, "Explain").click();
  const { summary, findings } = await programs.read(`/api/v1/why?id=${key}`);
  await expect(card(page, "Why it waits")).toContainText(summary);
  await expect(card(page, "Why it waits")).toContainText('JOB_NO_RETRIES: "the <b>scale</b> is broken"');
  await card(page, "Why it waits").getByRole("link", { name: findings[0].processInstanceKey }).click();
  await expect(heading(page)).toContainText("why-child");
});
