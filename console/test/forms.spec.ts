import { expect, type Page } from "@playwright/test";
import { button, heading, test, type Programs } from "./cluster";
import { job, model, userTask } from "./models";

/** openTask starts a process whose task has a form of some fields, and opens that. The variables are JSON text, which keeps all digits. */
async function openTask(page: Page, programs: Programs, id: string, fields: object[], variables: string) {
  await programs.deployText(`${id}.form`, JSON.stringify({ id, type: "default", schemaVersion: 16, components: fields }));
  await programs.deployText(`${id}.bpmn`, model(id, [userTask("review", id), job("pay")]));
  const start = `{"processDefinitionId": "${id}", "variables": ${variables}}`;
  const { processInstanceKey } = await programs.call("/v2/process-instances", Buffer.from(start));
  const { items } = await programs.call("/v2/user-tasks/search", { filter: { processInstanceKey } });
  await page.goto(`/#/tasks/${items[0].userTaskKey}`);
  await expect(button(page, "Complete")).toBeEnabled();
  return processInstanceKey as string;
}

/** complete returns the instance's variables as JSON text, by their names. */
async function complete(page: Page, programs: Programs, processInstanceKey: string) {
  await button(page, "Complete").click();
  await expect(heading(page)).toContainText("Tasks");
  const { items } = await programs.call("/v2/variables/search", { filter: { processInstanceKey, scopeKey: processInstanceKey } });
  return Object.fromEntries(items.map(({ name, value }: Record<string, string>) => [name, value]));
}

test("what is typed stays when another field changes at that moment", async ({ page, programs }) => {
  const fields = [
    { type: "textfield", key: "reason", label: "Reason" },
    { type: "checkbox", key: "approved", label: "Approved" },
  ];
  const key = await openTask(page, programs, "typing", fields, "{}");
  await page.getByLabel("Reason").evaluate((reason: HTMLInputElement) => {
    reason.value = "It was dropped";
    reason.dispatchEvent(new Event("input", { bubbles: true }));
    document.querySelector<HTMLInputElement>(".filling input[type=checkbox]")!.click();
  });
  expect(await complete(page, programs, key)).toEqual({ reason: '"It was dropped"', approved: "true" });
});
