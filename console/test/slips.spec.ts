// An action must change what was on the screen when it was confirmed, and nothing else.
import { expect, type Page } from "@playwright/test";
import { button, card, heading, rows, shape, test, type Programs } from "./cluster";
import { awaits, job, manyJobs, timer } from "./models";

/** incidentsAt returns the elements of a process's open incidents. */
async function incidentsAt(programs: Programs, processDefinitionId: string): Promise<string[]> {
  const { items } = await programs.call("/v2/incidents/search", { filter: { processDefinitionId, state: "ACTIVE" } });
  return items.map((incident: { elementId: string }) => incident.elementId).sort();
}

const fail = (programs: Programs, type: string, count: number, errorMessage = "") =>
  programs.work(type, count, "failure", { retries: 0, errorMessage });

/** writesOf collects the paths of the writes that the page sends. */
function writesOf(page: Page) {
  const writes: string[] = [];
  page.on("request", (request) => request.headers()["idempotency-key"] && writes.push(new URL(request.url()).pathname));
  return writes;
}

for (const [id, query] of [
  ["placed", "element=notify"],
  ["worded", "message=mail"],
] as const) {
  test(`all matching incidents are retried and no others, given ${query}`, async ({ page, programs }) => {
    await programs.run(id, [job("notify", `${id}-notify`)], [job("charge", `${id}-charge`)]);
    await programs.start(id, `${id}-2`, {});
    await fail(programs, `${id}-notify`, 1, "the mail server is down");
    await fail(programs, `${id}-charge`, 2, "do not retry");
    await page.goto(`/#/incidents?process=${id}&${query}`);
    await expect(rows(page, "Results")).toHaveCount(1);
    await button(page, "Retry all matching").click();
    await expect(page.getByRole("dialog")).toContainText("will have");
    const preview = await page.getByRole("dialog").innerText();
    await button(page, "Retry incidents").click();
    await expect(heading(page)).toContainText("Completed");
    expect(await incidentsAt(programs, id)).toEqual(["charge", "charge"]);
    expect(preview).toContain("1 instance will");
  });
}

test("the second click of a double click retries nothing", async ({ page, programs }) => {
  await programs.run("clicked", [job("declined")]);
  for (const n of [2, 3]) await programs.start("clicked", `clicked-${n}`, {});
  await fail(programs, "declined", 3);
  await page.goto("/#/incidents?process=clicked");
  const writes = writesOf(page);
  await button(page, "Retry").first().click();
  await expect(rows(page, "Results")).toHaveCount(2);
  const count = writes.length;
  await button(page, "Retry").first().hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await Promise.all([page.waitForResponse("**/incidents/search?*"), button(page, "Refresh").click()]);
  expect(writes).toHaveLength(count);
  expect(await incidentsAt(programs, "clicked")).toHaveLength(2);
});

test("a key that is held down presses one button once", async ({ page, programs }) => {
  const key = await programs.run("leaned", [awaits("cleared")]);
  await page.goto(`/#/instances/${key}`);
  const writes = writesOf(page);
  async function hold(name: string, next: string) {
    await button(page, name).focus();
    await page.keyboard.down("Enter");
    await expect(button(page, next)).toHaveAttribute("aria-busy", "false");
    await page.keyboard.down("Enter");
    await page.keyboard.up("Enter");
    await page.waitForResponse(`**/instances/${key}`);
  }
  await hold("Suspend", "Resume");
  await hold("Send message", "Send");
  expect(writes).toEqual([`/v2/process-instances/${key}/suspension`]);
});

test("a retry leaves the retries that somebody gives while it is on its way", async ({ page, programs }) => {
  const key = await programs.run("raced", [job("contested")]);
  await fail(programs, "contested", 1);
  const { items } = await programs.call("/v2/incidents/search", { filter: { processInstanceKey: key } });
  await page.goto("/#/incidents?process=raced");
  await page.route(
    "**/resolution",
    async (route) => {
      const response = await route.fetch();
      await expect(await page.request.patch(`/v2/jobs/${items[0].jobKey}`, { data: { changeset: { retries: 10 } } })).toBeOK();
      await route.fulfill({ response });
    },
    { times: 1 },
  );
  await button(page, "Retry").click();
  await expect(page.getByText("No open incident matches")).toBeVisible();
  expect((await programs.read(`/api/v1/instances/${key}`)).waits).toMatchObject([{ retries: 10 }]);
});

test("a retry of several incidents says how many of them were refused", async ({ page, programs }) => {
  await programs.run("partly", [manyJobs("split", 3)]);
  await fail(programs, "split", 3);
  await page.goto("/#/incidents?process=partly");
  const refusal = { status: 409, contentType: "application/problem+json", json: { detail: "not now" } };
  await page.route("**/resolution", (route) => route.fulfill(refusal), { times: 2 });
  await button(page, "Retry these 3").click();
  await expect(page.getByRole("alert")).toHaveText("Refused: 2 of the 3 retries: not now");
});

test("a retry of an incident that has been resolved leaves the job as it is", async ({ page, programs }) => {
  const key = await programs.run("stale", [job("mended")]);
  await fail(programs, "mended", 1);
  await page.goto("/#/incidents?process=stale");
  await expect(rows(page, "Results")).toHaveCount(1);
  const { items } = await programs.call("/v2/incidents/search", { filter: { processInstanceKey: key } });
  await expect(await page.request.patch(`/v2/jobs/${items[0].jobKey}`, { data: { changeset: { retries: 10 } } })).toBeOK();
  await programs.call(`/v2/incidents/${items[0].incidentKey}/resolution`, {});
  await button(page, "Retry").click();
  await expect(page.getByText("No open incident matches")).toBeVisible();
  expect((await programs.read(`/api/v1/instances/${key}`)).waits).toMatchObject([{ retries: 10 }]);
});

test("a slip in the year does not fire a timer", async ({ page, programs }) => {
  const key = await programs.run("held", [timer("hold", "P30D"), job("destroy")]);
  await page.goto(`/#/instances/${key}`);
  const writes = writesOf(page);
  await button(page, "Move timer").click();
  const due = page.getByRole("dialog").getByLabel("Due");
  for (const slip of ["29991-03-01T10:30", "0299-03-01T10:30", "2019-03-01T10:30"]) {
    await due.evaluate((input: HTMLInputElement, value) => (input.value = value), slip);
    expect(await due.evaluate((input: HTMLInputElement) => input.validity.valid), slip).toBe(false);
    await button(page, "Move").click();
  }
  await due.fill("2999-03-01T10:30");
  await button(page, "Move").click();
  await expect(page.getByRole("dialog")).toBeHidden();
  expect(writes).toHaveLength(1);
  expect((await programs.read(`/api/v1/instances/${key}`)).waits).toMatchObject([{ dueAt: "2999-03-01T10:30:00.000Z" }]);
});

test("an instance that has moved on behind the dialog is not modified", async ({ page, programs }) => {
  const key = await programs.run("moving", [job("weigh"), job("ship")]);
  await page.goto(`/#/instances/${key}`);
  await button(page, "Modify").click();
  await page.getByLabel("Activate").selectOption("ship");
  await programs.work("weigh", 1, "completion");
  await expect(shape(page, "ship")).toHaveClass(/busy/);
  await button(page, "Modify it").click();
  await expect(page.getByRole("alert")).toContainText("has left weigh");
  expect(await programs.events(key, "INSTANCE_MODIFIED")).toEqual([]);
});

test("nor is one that moves on while the modification is on its way", async ({ page, programs }) => {
  const key = await programs.run("overtaken", [job("pack"), job("send")]);
  await page.goto(`/#/instances/${key}`);
  await page.route("**/modification", (route) => programs.work("pack", 1, "completion").then(() => route.continue()));
  await button(page, "Modify").click();
  await page.getByLabel("Activate").selectOption("send");
  await button(page, "Modify it").click();
  await expect(page.getByRole("alert")).toContainText("has left pack");
  expect((await programs.read(`/api/v1/instances/${key}`)).waits).toMatchObject([{ elementId: "send" }]);
});

test("the editor keeps what was typed when the instance gets another variable", async ({ page, programs }) => {
  const key = await programs.run("edited", [job("check")]);
  await page.goto(`/#/instances/${key}`);
  await button(page, "Edit ref").click();
  await page.getByLabel("Value of ref").fill('"typed"');
  await expect(
    await page.request.put(`/v2/element-instances/${key}/variables`, { data: { variables: { earlier: 1 } } }),
  ).toBeOK();
  await expect(card(page, "Variables")).toContainText("earlier");
  expect(await page.getByLabel("Value of ref").inputValue()).toBe('"typed"');
});

test("the editor of a local variable keeps what was typed while its shard does not answer", async ({ page, programs }) => {
  const key = await programs.run("local", [job("check")]);
  const set = async (scopeKey: string, data: object) =>
    expect(await page.request.put(`/v2/element-instances/${scopeKey}/variables`, { data })).toBeOK();
  await set((await programs.read(`/api/v1/instances/${key}`)).waits[0].elementInstanceKey, {
    variables: { weight: 1 },
    local: true,
  });
  await page.goto(`/#/instances/${key}`);
  await button(page, "Edit weight").click();
  await page.getByLabel("Value of weight").fill("2");
  await page.route("**/variables/search?*", (route) => route.fulfill({ json: { items: [], page: {}, missingShards: [1] } }));
  await set(key, { variables: { later: 1 } });
  await expect(page.getByRole("alert")).toContainText("This is what was last seen");
  expect(await page.getByLabel("Value of weight").inputValue()).toBe("2");
});
