import { expect, type Page } from "@playwright/test";
import { button, heading, ownId, test, tile, type Programs } from "./cluster";
import { job, manyJobs, model } from "./models";

/** begin starts a sample under a process id and job types of its own. upgrade deploys its next version. */
async function begin(programs: Programs, sample: string) {
  const id = ownId(sample);
  const own = (xml: string) =>
    xml.replaceAll(`"${sample}"`, `"${id}"`).replaceAll('Definition type="', `Definition type="${id}-`);
  await programs.deploy(`test/samples/${sample}.bpmn`, own);
  const key = await programs.start(id, id, {});
  return {
    id,
    key,
    complete: (type: string) => programs.work(`${id}-${type}`, 1, "completion"),
    upgrade: (edit = (xml: string) => xml) =>
      programs.deploy(`test/samples/${sample}.bpmn`, (xml) => edit(own(xml)) + "<!-- 2 -->"),
    waits: async () =>
      (await programs.read(`/api/v1/instances/${key}`)).waits.map((wait: { elementId: string }) => wait.elementId),
  };
}

async function open(page: Page, key: string, dialog: string) {
  await page.goto(`/#/instances/${key}`);
  await button(page, dialog).click();
  return page.getByRole("dialog");
}

async function migrate(page: Page) {
  await button(page, "Migrate it").click();
  await expect(heading(page)).toContainText("v2");
}

test("a migration keeps the compensation of what has completed", async ({ page, programs }) => {
  const saga = await begin(programs, "saga");
  await saga.complete("debit");
  await saga.upgrade();
  await open(page, saga.key, "Migrate");
  await migrate(page);
  await saga.complete("review");
  expect(await saga.waits()).toContain("refund");
});

test("so does the migration of all matching instances", async ({ page, programs }) => {
  const saga = await begin(programs, "saga");
  await saga.complete("debit");
  await saga.upgrade();
  await page.goto(`/#/instances?process=${saga.id}&version=1`);
  await button(page, "Change all matching").click();
  await page.getByLabel("Operation").selectOption("MIGRATE_PROCESS_INSTANCE");
  await button(page, "Migrate instances").click();
  await expect(tile(page, "Changed")).toHaveText("1");
  await saga.complete("review");
  expect(await saga.waits()).toContain("refund");
});

test("a compensation that has no obvious target is not dropped unasked", async ({ page, programs }) => {
  const saga = await begin(programs, "saga");
  await saga.complete("debit");
  await saga.upgrade((xml) => xml.replaceAll('"debit"', '"charge"').replaceAll('"cb"', '"uncharge"'));
  const dialog = await open(page, saga.key, "Migrate");
  await button(page, "Migrate it").click();
  await dialog.getByLabel("Compensation of Debit card").selectOption("uncharge");
  await migrate(page);
  await saga.complete("review");
  expect(await saga.waits()).toContain("refund");
});

for (const sample of ["remind", "esp"]) {
  test(`a timer that has fired is not set again by a migration: ${sample}`, async ({ page, programs }) => {
    const { key, upgrade } = await begin(programs, sample);
    await expect.poll(() => programs.events(key, "TIMER_FIRED"), { timeout: 30_000 }).toHaveLength(1);
    await upgrade();
    await open(page, key, "Migrate");
    await migrate(page);
    expect(await programs.events(key, "TIMER_SCHEDULED")).toHaveLength(1);
  });
}

test("the dialog says that a renamed timer would begin again, unless it is mapped", async ({ page, programs }) => {
  const { key, upgrade } = await begin(programs, "remind");
  await upgrade((xml) => xml.replaceAll('"late"', '"overdue"'));
  const dialog = await open(page, key, "Migrate");
  await expect(dialog).toContainText("awaited afresh: Late (overdue)");
  await dialog.getByLabel("Late", { exact: true }).selectOption("overdue");
  await expect(dialog).not.toContainText("awaited afresh");
  await migrate(page);
  expect(await programs.events(key, "TIMER_SCHEDULED")).toHaveLength(1);
});

test("an ad-hoc subprocess can be migrated and modified", async ({ page, programs }) => {
  const { key, upgrade } = await begin(programs, "adhoc");
  await upgrade();
  await open(page, key, "Migrate");
  await migrate(page);
  const dialog = await open(page, key, "Modify");
  await dialog.getByLabel("Terminate").selectOption("ah");
  await dialog.getByLabel("Activate").selectOption("e");
  await button(page, "Modify it").click();
  await expect(heading(page)).toContainText("Completed");
});

test("a token at a renamed join is migrated with its renamed flow", async ({ page, programs }) => {
  const par = await begin(programs, "par");
  await par.complete("pa");
  await par.upgrade((xml) => xml.replaceAll('"join"', '"join2"').replace('"fa"', '"fa2"'));
  const dialog = await open(page, par.key, "Migrate");
  await dialog.getByLabel("join", { exact: true }).selectOption("join2");
  await dialog.getByLabel("Flow from A2").selectOption("fa2");
  await migrate(page);
  await par.complete("pb");
  await expect(heading(page)).toContainText("Completed");
});

test("no downgrade is proposed", async ({ page, programs }) => {
  await programs.deployText("latest.bpmn", model("latest", [job("check")]));
  const dialog = await open(page, await programs.run("latest", [job("check"), job("pay")]), "Migrate");
  await expect(dialog.getByLabel("Target")).toHaveValue("");
  await expect(button(page, "Migrate it")).toBeHidden();
  await dialog.getByLabel("Target").selectOption({ label: "latest v1" });
  await expect(dialog).toContainText("an older version");
});

test("a modification needs a target, and says when it ends the instance", async ({ page, programs }) => {
  const key = await programs.run("lone", [manyJobs("stamp", 3)]);
  const dialog = await open(page, key, "Modify");
  await dialog.getByLabel("Variables").fill('{"port": "Oslo"}');
  await button(page, "Modify it").click();
  await expect(dialog.getByLabel("Activate")).toBeFocused();
  await dialog.getByLabel("Activate").selectOption({ label: "Nothing" });
  await expect(dialog).toContainText("the whole instance is terminated");
  await button(page, "Modify it").click();
  await expect(dialog.getByRole("alert")).toContainText("variables are set only with an element");
  expect(await programs.events(key, "INSTANCE_MODIFIED")).toEqual([]);
});

test("a modification asks which of several active scopes is meant", async ({ page, programs }) => {
  await programs.deploy("test/samples/collapsed.bpmn");
  const key = await programs.start("collapsed", "twice", { n: 1 });
  await programs.call(`/v2/process-instances/${key}/modification`, { activateInstructions: [{ elementId: "sub" }] });
  const dialog = await open(page, key, "Modify");
  await dialog.getByLabel("Terminate").selectOption({ label: "Nothing" });
  await dialog.getByLabel("Activate").selectOption("pack");
  await dialog.getByLabel("Inside which Packing").selectOption({ index: 2 });
  await button(page, "Modify it").click();
  await expect.poll(() => programs.events(key, "JOB_CREATED")).toHaveLength(3);
});

test("a model with more elements than a request may map is migrated", async ({ page, programs }) => {
  const saga = await begin(programs, "saga");
  const spare = Array.from(
    { length: 1100 },
    (_, n) => `<task xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" id="spare-${n}"/>`,
  ).join("");
  const enlarged = (version: number) => (xml: string) => xml.replace(/<\/(\w+:)?process>/, `${spare}<!-- ${version} -->$&`);
  await saga.upgrade(enlarged(2));
  const key = await programs.start(saga.id, "large", {});
  await saga.upgrade(enlarged(3));
  await open(page, key, "Migrate");
  await button(page, "Migrate it").click();
  await expect(heading(page)).toContainText("v3");
});
