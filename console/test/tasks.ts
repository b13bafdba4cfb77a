import { expect, type Page } from "@playwright/test";
import { button, heading, type Programs } from "./cluster";
import { job, model, userTask } from "./models";

/** openTask starts a process whose task has a form of some fields, and opens that. The variables are JSON text, which keeps all digits. */
export async function openTask(page: Page, programs: Programs, id: string, fields: object[], variables: string) {
  await programs.deployText(`${id}.form`, JSON.stringify({ id, type: "default", schemaVersion: 16, components: fields }));
  await programs.deployText(`${id}.bpmn`, model(id, [userTask("review", id), job("pay")]));
  const start = `{"processDefinitionId": "${id}", "variables": ${variables}}`;
  const { processInstanceKey } = await programs.call("/v2/process-instances", Buffer.from(start));
  await page.goto(`/#/tasks/${await programs.taskOf(processInstanceKey)}`);
  await expect(button(page, "Complete")).toBeEnabled();
  return processInstanceKey as string;
}

export async function complete(page: Page, programs: Programs, processInstanceKey: string) {
  await button(page, "Complete").click();
  return completed(page, programs, processInstanceKey);
}

/** completed returns the instance's variables as JSON text, by their names. */
export async function completed(page: Page, programs: Programs, processInstanceKey: string) {
  await expect(heading(page)).toContainText("Tasks");
  const { items } = await programs.call("/v2/variables/search", { filter: { processInstanceKey, scopeKey: processInstanceKey } });
  return Object.fromEntries(items.map(({ name, value }: Record<string, string>) => [name, value]));
}

export const computed = (key: string, expression: string, computeOn = "change") => ({
  type: "expression",
  key,
  expression,
  computeOn,
});
