import { expect } from "@playwright/test";
import { button, card, heading, shape, test, type Programs } from "./cluster";
import { awaits, job } from "./models";

const steps = [awaits("paid"), job("pack"), job("ship")];

const pay = (programs: Programs, key: string) => programs.call(`/api/v1/instances/${key}/messages`, { name: "paid" });

test("an instance holds its token before an element, and shows it", async ({ page, programs }) => {
  const key = await programs.run("one", steps);
  await page.goto(`/#/instances/${key}`);
  await button(page, "Hold tokens").click();
  await expect(page.getByRole("dialog").locator("label")).toHaveText(["paid", "pack", "ship"]);
  await page.getByLabel("pack").check();
  await button(page, "Hold them").click();
  await expect(page.getByText("Tokens are held before pack")).toBeVisible();
  await pay(programs, key);
  await expect(card(page, "Waits for")).toContainText(/Held until the instance is resumed.*before pack/);
  await expect(shape(page, "pack")).toHaveClass(/held/);
  await expect(card(page, "Journal")).toContainText(/holds tokens before pack.*Element held/);
  await button(page, "Explain").click();
  await expect(card(page, "Why it waits")).toContainText('is held in front of "pack"');
  await button(page, "Resume").click();
  await expect(card(page, "Waits for")).toContainText("No worker holds it");
  await expect(shape(page, "pack")).not.toHaveClass(/held/);
});

test("an instance that only its suspension keeps from ending says so", async ({ page, programs }) => {
  const key = await programs.run("last", [awaits("paid")]);
  await programs.call(`/v2/process-instances/${key}/suspension`, {});
  await pay(programs, key);
  await page.goto(`/#/instances/${key}`);
  await expect(card(page, "Waits for")).toContainText("at the instance's end");
});

test("a process holds the tokens of its instances", async ({ page, programs }) => {
  const key = await programs.run("all", steps);
  const process = `/#/processes/${(await programs.read(`/api/v1/instances/${key}`)).processDefinitionKey}`;
  await page.goto(process);
  await button(page, "Suspend process").click();
  await page.getByLabel("pack").check();
  await button(page, "Suspend").click();
  await expect(heading(page)).toContainText("Completed");
  expect((await programs.read(`/api/v1/instances/${key}`)).holdBefore).toEqual(["pack"]);
  await page.goto(process);
  await expect(page.getByText("Tokens are held before pack")).toBeVisible();
  await expect(button(page, "Start instance")).toBeHidden();
});

test("a batch operation holds the tokens of its instances", async ({ page, programs }) => {
  const key = await programs.run("some", steps);
  await page.goto("/#/instances?process=some");
  await button(page, "Change all matching").click();
  await page.getByLabel("Operation").selectOption("SUSPEND_PROCESS_INSTANCE");
  await expect(page.getByRole("dialog")).toContainText("1 instance will be suspended");
  await page.getByLabel("Hold tokens before").fill("pack, ship");
  await button(page, "Suspend instances").click();
  await expect(heading(page)).toContainText("Completed");
  await expect(page.getByText("Tokens are held before pack, ship")).toBeVisible();
  expect((await programs.read(`/api/v1/instances/${key}`)).holdBefore).toEqual(["pack", "ship"]);
});
