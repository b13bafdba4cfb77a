// What a page says is so.
import { expect, type Page } from "@playwright/test";
import { badge, button, card, rows, shape, test } from "./cluster";
import { awaits, calls, job, model, timer } from "./models";

const hour = 3_600_000;

/** alter changes the node's replies at a path. */
const alter = (page: Page, path: string, change: (reply: any) => object) =>
  page.route(path, async (route) => {
    const reply = await (await route.fetch()).json();
    await route.fulfill({ json: { ...reply, ...change(reply) } });
  });

test.afterEach(({ page }) => page.unrouteAll({ behavior: "ignoreErrors" }));

test("a message that waits in a suspended instance is no timer", async ({ page, programs }) => {
  const key = await programs.run("paused", [awaits("cleared"), job("check")]);
  await programs.call(`/v2/process-instances/${key}/suspension`, {});
  await programs.call(`/api/v1/instances/${key}/messages`, { name: "cleared" });
  await page.goto("/#/timers");
  await expect(page.getByText("No timer is due")).toBeVisible();
});

test("the timers reach to the end of the week", async ({ page, programs }) => {
  await programs.run("week", [timer("hold", "P7D")]);
  await page.goto("/#/timers");
  await expect(rows(page, "Busiest hours").filter({ hasText: "in 7 d" })).toHaveCount(1);
});

test("the timers include start events", async ({ page, programs }) => {
  const start = '<startEvent id="start"><timerEventDefinition><timeCycle>R/P3D</timeCycle></timerEventDefinition></startEvent>';
  await programs.deployText("regular.bpmn", model("regular", [job("check")]).replace('<startEvent id="start"/>', start));
  await page.goto("/#/timers");
  await expect(rows(page, "Busiest hours").filter({ hasText: "in 3 d" })).toHaveCount(1);
});

test("the largest storm is named", async ({ page }) => {
  const at = (hours: number) => new Date((Math.floor(Date.now() / hour) + hours) * hour);
  await alter(page, "**/api/v1/timers?*", () => ({ hours: [5000, 90_000].map((timers, n) => ({ hour: at(n + 2), timers })) }));
  await page.goto("/#/timers");
  await expect(page.getByRole("status").filter({ hasText: "storm" })).toContainText("90,000 timers");
});

test("overdue timers are no coming storm", async ({ page }) => {
  const hours = [{ hour: new Date((Math.floor(Date.now() / hour) - 3) * hour), timers: 5000 }];
  await alter(page, "**/api/v1/timers?*", () => ({ hours }));
  await page.goto("/#/timers");
  await expect(page.getByText("No storm in sight")).toBeVisible();
});

test("a search finds what was typed", async ({ page, programs }) => {
  await programs.deployText("sought.bpmn", model("sought", [job("copy")]));
  const key = await programs.start("sought", "A\\1", { num: "12345" });
  await programs.work("copy", 1, "failure", { retries: 0, errorMessage: "cannot read C:\\data" });
  const minute = (await programs.read(`/api/v1/instances/${key}`)).startDate.slice(0, 16);
  for (const [list, label, text] of [
    ["incidents", "Error contains", "C:\\data"],
    ["instances", "Process", "sought "],
    ["instances", "Business id", " A\\* "],
    ["instances", "Variable", "num=12345"],
    ["instances", "Started until", minute],
  ]) {
    await page.goto(`/#/${list}?element=nowhere`);
    await expect(page.getByText(/No .* matches/)).toBeVisible();
    await page.getByLabel("At element").clear();
    await page.getByLabel(label, { exact: true }).fill(text);
    await button(page, "Search").click();
    await expect.soft(rows(page, "Results").filter({ hasText: "sought" }), label).toHaveCount(1);
  }
});

test("a file's second process has its own diagram", async ({ page, programs }) => {
  await programs.deploy("test/samples/two.bpmn");
  await page.goto(`/#/instances/${await programs.start("second", "second", {})}`);
  await expect(shape(page, "t2")).toBeVisible();
  await expect(shape(page, "t1")).toBeHidden();
});

test("a collapsed subprocess shows the incidents inside it", async ({ page, programs }) => {
  await programs.deploy("test/samples/collapsed.bpmn");
  await page.goto(`/#/instances/${await programs.start("collapsed", "hidden", { n: 0 })}`);
  await expect(badge(page, "sub", "incidents")).toHaveText("⚠ 1");
  await page.getByRole("link", { name: "collapsed v1" }).click();
  await expect(card(page, "Elements")).toBeVisible();
  await expect(shape(page, "sub")).toHaveClass(/stuck/);
});

test("a parent shows the incident of its child, and can retry it", async ({ page, programs }) => {
  await programs.deployText("child.bpmn", model("child", [job("fragile")]));
  const key = await programs.run("parent", [calls("child")]);
  await programs.work("fragile", 1, "failure", { retries: 0, errorMessage: "it broke" });
  await page.goto(`/#/instances/${key}`);
  await expect(page.getByRole("alert")).toContainText("it broke (in the called instance");
  await button(page, "Retry").click();
  await expect(page.getByRole("alert")).toBeHidden();
});

test("a list that lacks shards does not claim to be empty", async ({ page }) => {
  await alter(page, "**/api/v1/cluster", ({ shards }) => ({
    queues: undefined,
    shards: shards.map((s: object) => ({ ...s, leader: null })),
  }));
  for (const what of ["batch-operations", "user-tasks"])
    await alter(page, `**/${what}/search?*`, () => ({ items: [], missingShards: [1] }));
  for (const list of ["queues", "batches", "tasks"]) {
    await page.goto(`/#/${list}`);
    await expect(page.locator("h1")).toContainText(list.slice(0, 4), { ignoreCase: true });
    await expect.soft(page.locator("main .empty"), list).toHaveText("Nothing on the shards that answered");
  }
});

test("a batch operation does not show a lower bound as its total", async ({ page, programs }) => {
  const { batchOperationKey } = await programs.call("/v2/process-instances/cancellation", { filter: { businessId: "none" } });
  await alter(page, `**/batch-operations/${batchOperationKey}`, () => ({
    state: "ACTIVE",
    endDate: null,
    operationsCompletedCount: 7500,
    operationsTotalCount: 7500,
  }));
  await page.goto(`/#/batches/${batchOperationKey}`);
  await expect(page.getByRole("group", { name: "Changed" })).toContainText("7,500 of a total that is not known");
  await expect(page.getByRole("progressbar")).not.toHaveAttribute("value");
});

test("a worker that holds one long job is called neither busy nor missing", async ({ page, programs }) => {
  await programs.run("slow", [job("long")], [job("other", "long")]);
  await programs.take("long");
  // The node forgets a poll after 70 seconds.
  await alter(page, "**/api/v1/cluster", ({ queues }) => ({ queues: queues.map((q: object) => ({ ...q, workers: [] })) }));
  await page.goto("/#/queues");
  await expect(rows(page, "Job types").filter({ hasText: "long" })).toContainText("No recent poll 1 job held");
});

test("Back returns to the page of results that was left", async ({ page, programs }) => {
  await programs.deployText("paged.bpmn", model("paged", [job("check")]));
  await Promise.all(Array.from({ length: 30 }, (_, n) => programs.start("paged", `N-${n}`, {})));
  await page.goto("/#/instances?process=paged");
  await button(page, "Next").click();
  await expect(rows(page, "Results")).toHaveCount(5);
  await rows(page, "Results").getByRole("link").first().click();
  await expect(card(page, "Journal")).toBeVisible();
  await page.goBack();
  await expect(rows(page, "Results")).toHaveCount(5);
});

test("a shard whose node is slow to report is not called leaderless", async ({ page }) => {
  await alter(page, "**/api/v1/cluster", ({ shards }) => ({
    shards: shards.map((s: object) => ({ ...s, leader: null, leaderUnknown: true })),
  }));
  await page.goto("/");
  await expect(page.locator(".health")).toContainText("No report on");
  await expect(page.getByText("No leader")).toBeHidden();
});

test("a list that leaves out a part of a long journal says so", async ({ page }) => {
  await alter(page, "**/incidents/search?*", () => ({ partialInstances: ["7"] }));
  await page.goto("/#/incidents");
  await expect(page.getByText("very long journals, such as 7")).toBeVisible();
});

test("a count that stopped early is not taken for nearly all", async ({ page, programs }) => {
  await programs.run("countless", [job("check")]);
  await alter(page, "**/batch-operations/preview", () => ({ totalItems: 2046, hasMoreTotalItems: true }));
  await page.goto("/#/instances?process=countless");
  await button(page, "Change all matching").click();
  await expect(page.getByRole("dialog")).toContainText(/At least 2,046 instances.*many times as many/);
});

test("the reasons against a migration are shown with its proposal", async ({ page, programs }) => {
  const key = await programs.run("rerouted", [job("check")]);
  await programs.deployText("rerouted.bpmn", model("rerouted", [job("check"), job("more")]));
  await alter(page, "**/migrations/proposal", () => ({ refusals: ["this would change a route"] }));
  await page.goto(`/#/instances/${key}`);
  await button(page, "Migrate").click();
  await expect(page.getByRole("dialog").getByRole("alert")).toHaveText("This would change a route");
});
