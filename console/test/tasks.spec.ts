import { expect, type Page } from "@playwright/test";
import { button, heading, ownId, rows, submit, test, type Programs } from "./cluster";
import { job, model, userTask } from "./models";

const note = { type: "textfield", key: "note", label: "Note" };

const formOf = (id: string, components: object[]) => JSON.stringify({ id, type: "default", schemaVersion: 16, components });

/** begin starts a process whose task has a form, and a listener for each of some events. */
async function begin(programs: Programs, fields: object[], listeners: string[] = [], variables = {}, id = ownId("form")) {
  const { deployments } = await programs.deployText(`${id}.form`, formOf(id, fields));
  await programs.deployText(`${id}.bpmn`, model(id, [userTask("review", id, listeners), job("pay")]));
  const key = await programs.start(id, id, variables);
  const task = await programs.taskOf(key);
  const stored = async () => (await programs.read(`/api/v1/instances/${key}`)).variables;
  return { id, key, task, formKey: deployments[0].form.formKey, stored, url: `/#/tasks/${task}` };
}

async function complete(page: Page, name = "Complete") {
  await button(page, name).click();
  await expect(heading(page)).toContainText("Tasks");
}

async function type(page: Page, label: string, text: string) {
  await page.getByLabel(label, { exact: true }).clear();
  await page.getByLabel(label, { exact: true }).pressSequentially(text);
  await page.locator("h1").click();
}

const number = { type: "number", label: "Value" };
const date = { type: "datetime", subtype: "date", dateLabel: "Value" };
const time = { type: "datetime", subtype: "time", timeLabel: "Value", timeSerializingFormat: "no_timezone", timeInterval: 15 };

for (const [field, typed, value] of [
  [number, "1,250.50", 1250.5],
  [number, "1.250,50", 1250.5],
  [number, "-1 250 000", -1250000],
  [number, "12,5", 12.5],
  [{ ...number, serializeToString: true }, "1,250.50", "1250.50"],
  [date, "2027-03-04", "2027-03-04"],
  [time, "3:30 p.m.", "15:30"],
] as const) {
  test(`${typed} is stored as ${JSON.stringify(value)}`, async ({ page, programs }) => {
    const { url, stored } = await begin(programs, [{ ...field, key: "value" }]);
    await page.goto(url);
    await type(page, "Value", typed);
    await complete(page);
    expect(await stored()).toEqual({ value });
  });
}

for (const [field, typed, corrected, value] of [
  [number, "1,250", "1250", 1250],
  [number, "12 kg 500", "12.5", 12.5],
  [{ ...number, decimalDigits: 0 }, "12.50", "12", 12],
  [date, "25/03/2027", "3/25/2027", "2027-03-25"],
  [date, "2/30/2027", "2/28/2027", "2027-02-28"],
  [date, "3/4/27", "03/04/2027", "2027-03-04"],
  [{ ...date, disallowPassedDates: true }, "3/4/2001", "3/4/2999", "2999-03-04"],
  [time, "10:20", "10:30", "10:30"],
  [time, "25:00", "23:00", "23:00"],
  [{ ...time, ...date, subtype: "datetime", timeLabel: "At" }, "3/4/2027", "", null],
] as const) {
  test(`${typed} gets an error at its field, and can be corrected`, async ({ page, programs }) => {
    const { url, stored } = await begin(programs, [{ ...field, key: "value" }]);
    await page.goto(url);
    await type(page, "Value", typed);
    await button(page, "Complete").click();
    await expect(page.getByText("correct those that are marked")).toBeVisible();
    await expect(page.locator(".fjs-form-field-error")).toBeVisible();
    await expect(page.getByLabel("Value", { exact: true })).toHaveValue(typed);
    await type(page, "Value", corrected);
    await complete(page);
    expect(await stored()).toEqual({ value });
  });
}

const picker = { type: "filepicker", key: "photo", label: "Photo" };

test("a deployment names what a form cannot do", async ({ page }) => {
  await page.goto("/#/processes");
  await button(page, "Deploy").click();
  const dialog = page.getByRole("dialog");
  for (const [field, text] of [
    [{ type: "group", components: {} }, 'Refused: f.form:1: "components" must be a list of objects'],
    [{ type: "iframe", url: "https://example.com" }, "the console shows no frames"],
  ] as const) {
    await dialog
      .getByLabel("Files")
      .setInputFiles({ name: "f.form", mimeType: "text/plain", buffer: Buffer.from(formOf("f", [field])) });
    await dialog.getByRole("button", { name: "Deploy" }).click();
    await expect(dialog).toContainText(text);
  }
});

test("a clerk attaches a file, and another task shows it", async ({ page, programs }) => {
  const dot = "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg==";
  const { key, url, stored } = await begin(programs, [picker]);
  await page.goto(url);
  await page.getByLabel("Photo").setInputFiles({ name: "dent.png", mimeType: "image/png", buffer: Buffer.from(dot, "base64") });
  await complete(page);
  const { photo } = await stored();
  expect(photo).toMatchObject([{ metadata: { fileName: "dent.png", processInstanceKey: key } }]);

  const variables = { photo, earlier: photo };
  const next = await begin(
    programs,
    [{ type: "documentPreview", dataSource: "=earlier" }, picker],
    [],
    variables,
    ownId("preview"),
  );
  await page.goto(next.url);
  await expect(page.getByAltText("dent.png")).toHaveJSProperty("naturalWidth", 1);
  await complete(page);
  expect(await next.stored()).toEqual(variables);
});

test("a form stays while a listener is asked about a claim", async ({ page, programs }) => {
  const { id, url } = await begin(programs, [note], ["assigning"]);
  await page.goto(url);
  await page.getByLabel("Note").fill("typed");
  await submit(page, "Claim", { "Your name": "ann" }, "Claim it");
  await expect(heading(page)).toContainText("Assigning");
  await expect(page.getByLabel("Note")).toHaveValue("typed");
  await page.goto(`/#/tasks?process=${id}`);
  await rows(page, "Open tasks").getByRole("link", { name: "review" }).click();
  await expect(page.getByLabel("Note")).toBeVisible();
});

test("a completion that a listener denies shows the reason, and keeps what was typed", async ({ page, programs }) => {
  const { url, stored } = await begin(programs, [note], ["completing"]);
  await page.goto(url);
  await page.getByLabel("Note").fill("typed");
  await button(page, "Complete").click();
  await programs.work("completing", 1, "completion", { result: { type: "userTask", denied: true, deniedReason: "Too vague" } });
  await expect(page.getByRole("alert")).toContainText("denied the completion: Too vague");
  await expect(page.getByLabel("Note")).toHaveValue("typed");
  await Promise.all([complete(page), programs.work("completing", 1, "completion")]);
  expect(await stored()).toEqual({ note: "typed" });
});

test("a form's own buttons reset and submit it, and Enter in a field does not", async ({ page, programs }) => {
  const buttons = ["submit", "reset"].map((action) => ({ type: "button", action, label: action }));
  const { url, stored } = await begin(programs, [note, ...buttons], [], { note: "old" });
  await page.goto(url);
  await page.getByLabel("Note").fill("slip");
  await page.getByLabel("Note").press("Enter");
  await button(page, "reset").click();
  await expect(page.getByLabel("Note")).toHaveValue("old");
  await page.getByLabel("Note").fill("new");
  await complete(page, "submit");
  expect(await stored()).toEqual({ note: "new" });
});

test("a task whose form was deleted can be completed", async ({ page, programs }) => {
  const { url, formKey, stored } = await begin(programs, [note]);
  await programs.call(`/v2/resources/${formKey}/deletion`, {});
  await page.goto(url);
  await page.getByRole("textbox", { name: "Variables" }).fill('{"note": "by hand"}');
  await complete(page);
  expect(await stored()).toEqual({ note: "by hand" });
});

test("so can one whose form cannot be shown", async ({ page, programs }) => {
  await page.goto((await begin(programs, [{ type: "signature", key: "signed" }])).url);
  await expect(page.getByText("cannot be shown")).toBeVisible();
  await complete(page);
});

test("somebody else's task is completed only after a warning", async ({ page, programs }) => {
  const { url, task, key } = await begin(programs, [note]);
  await page.goto(url);
  await page.getByLabel("Note").fill("mine");
  await programs.call(`/v2/user-tasks/${task}/assignment`, { assignee: "bo" });
  await button(page, "Complete").click();
  await expect(page.getByText("claimed by bo")).toBeVisible();
  expect(await programs.events(key, "USER_TASK_COMPLETED")).toEqual([]);
  await complete(page);
});

test("a form warns before it overwrites an object that has changed meanwhile", async ({ page, programs }) => {
  const { url, key, stored } = await begin(programs, [{ ...note, key: "order.note" }], [], { order: { note: "", total: 1 } });
  await page.goto(url);
  await page.getByLabel("Note").fill("mine");
  await programs.set(key, { order: { note: "", total: 2 } });
  await button(page, "Complete").click();
  await expect(page.getByText("order has been changed")).toBeVisible();
  expect(await stored()).toEqual({ order: { note: "", total: 2 } });
});
