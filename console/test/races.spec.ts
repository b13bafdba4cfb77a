import { expect, type Page } from "@playwright/test";
import { button, heading, test } from "./cluster";
import { job, userTask } from "./models";

/** justBefore lets another client act after the console has checked, and before its next write arrives. */
const justBefore = (page: Page, url: string, act: () => Promise<unknown>) =>
  page.route(url, (route) => act().then(() => route.continue()), { times: 1 });

test("a change that comes just before a save is not overwritten unseen", async ({ page, programs }) => {
  const key = await programs.run("racing", [job("check")]);
  const order = async () => (await programs.read(`/api/v1/instances/${key}`)).variables.order;
  await programs.set(key, { order: 1 });
  await page.goto(`/#/instances/${key}`);
  await button(page, "Edit order").click();
  await page.getByLabel("Value of order").fill("2");
  // A browser spells this value in another way, and must still be able to expect it.
  const data = Buffer.from('{"variables": {"order": {"b": "\\u00e9\\/", "2": 1.50, "1": 1234567890123456789}}}');
  await justBefore(page, "**/element-instances/*/variables", () =>
    page.request.put(`/v2/element-instances/${key}/variables`, { data }),
  );
  await button(page, "Save").click();
  await expect(page.getByText("order has been changed to")).toBeVisible();
  expect(await order()).toMatchObject({ b: "é/" });
  await button(page, "Save").click();
  await expect.poll(order).toBe(2);
});

test("a claim or a change that comes just before a completion stops it", async ({ page, programs }) => {
  const key = await programs.run("contested", [userTask("sign")]);
  const task = await programs.taskOf(key);
  await page.goto(`/#/tasks/${task}`);
  await page.getByRole("textbox", { name: "Variables" }).pressSequentially('{"signed": true}');
  for (const [warning, act] of Object.entries({
    "claimed by bo": () => programs.call(`/v2/user-tasks/${task}/assignment`, { assignee: "bo" }),
    "signed has been changed to false": () => programs.set(key, { signed: false }),
  })) {
    await justBefore(page, "**/completion", act);
    await button(page, "Complete").click();
    await expect(page.getByText(warning)).toBeVisible();
    expect(await programs.events(key, "USER_TASK_COMPLETED")).toEqual([]);
  }
  await button(page, "Complete").click();
  await expect(heading(page)).toContainText("Tasks");
});
