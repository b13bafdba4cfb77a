// A form has one set of values: what it shows, what its expressions see and what it stores are the same.
import { expect, type Page } from "@playwright/test";
import { button, test, type Programs } from "./cluster";
import { complete, computed, openTask } from "./tasks";

const file = (name: string) => ({ name, mimeType: "text/plain", buffer: Buffer.from(name) });
const field = (page: Page, label: string) => page.getByLabel(label, { exact: true });
const listed = (page: Page) => page.locator(".picked li span");
const namesIn = (references: string) => JSON.parse(references).map((one: Reference) => one.metadata.fileName);
const options = (...names: string[]) => names.map((value) => ({ label: value, value }));
const hiddenIf = (hide: string) => ({ conditional: { hide } });
const picker = { type: "filepicker", key: "receipt", label: "Receipt", multiple: true };

interface Reference {
  metadata: { fileName: string };
}

const store = async (page: Page, ...names: string[]) =>
  Promise.all(names.map(async (name) => (await page.request.post("/v2/documents", { multipart: { file: file(name) } })).json()));

const taskOf = (page: Page) => `/v2/user-tasks/${page.url().split("/").at(-1)}`;

test("stored files are listed, previewed, counted and kept", async ({ page, programs }) => {
  const fields = [
    { ...picker, validate: { required: true } },
    computed("has", "=receipt != null"),
    { type: "documentPreview", dataSource: "=receipt" },
  ];
  const receipt = await store(page, "a.txt", "b.txt");
  const key = await openTask(page, programs, "stored", fields, JSON.stringify({ receipt }));
  await expect(listed(page)).toHaveText(["a.txt", "b.txt"]);
  await expect(page.locator(".fjs-form-field-documentPreview")).toContainText("b.txt");
  const stored = await complete(page, programs, key);
  expect([stored.has, JSON.parse(stored.receipt)]).toEqual(["true", receipt]);
});

test("picked files join the stored ones, outlast being hidden, and are seen by expressions", async ({ page, programs }) => {
  const fields = [
    { type: "checkbox", key: "none", label: "None" },
    { ...picker, ...hiddenIf("=none") },
    computed("names", "=for one in receipt return one.metadata.fileName"),
  ];
  const key = await openTask(page, programs, "picked", fields, JSON.stringify({ receipt: await store(page, "a.txt", "b.txt") }));
  await field(page, "Receipt").setInputFiles([file("c.txt"), file("d.txt")]);
  await field(page, "None").check();
  await expect(listed(page)).toHaveCount(0);
  await field(page, "None").uncheck();
  await button(page, "Remove a.txt").click();
  const stored = await complete(page, programs, key);
  const names = ["b.txt", "c.txt", "d.txt"];
  expect([namesIn(stored.receipt), JSON.parse(stored.names)]).toEqual([names, names]);
});

test("a file that was not uploaded stops the completion, and is tried again", async ({ page, programs }) => {
  const key = await openTask(page, programs, "unsent", [picker], "{}");
  await page.route("**/v2/documents", (route) => route.abort());
  await field(page, "Receipt").setInputFiles(file("a.txt"));
  await button(page, "Complete").click();
  await expect(page.getByText("Refused: a.txt was not uploaded")).toBeVisible();
  await page.unrouteAll();
  expect(namesIn((await complete(page, programs, key)).receipt)).toEqual(["a.txt"]);
});

test("the default of a hidden field does not count", async ({ page, programs }) => {
  const pickup = hiddenIf('=ship = "pickup"');
  const fields = [
    { type: "radio", key: "ship", label: "Ship", values: options("pickup", "post"), defaultValue: "pickup" },
    { type: "number", key: "postage", label: "Postage", defaultValue: 5, ...pickup },
    { type: "select", key: "country", label: "Country", values: options("US"), defaultValue: "US", ...pickup },
    { type: "textfield", key: "state", label: "State", validate: { required: true }, ...hiddenIf('=country != "US"') },
    { type: "number", key: "price", label: "Price" },
    computed("total", "=price + (if postage = null then 0 else postage)"),
  ];
  const key = await openTask(page, programs, "postage", fields, "{}");
  await field(page, "Price").fill("100");
  expect(await complete(page, programs, key)).toEqual({ ship: '"pickup"', price: "100", total: "100" });
});

test("a hidden checkbox is clear, and a field does not hide itself while it is filled in", async ({ page, programs }) => {
  const fields = [
    { type: "checkbox", key: "first", label: "First" },
    { type: "checkbox", key: "second", label: "Second", ...hiddenIf("=not(first)") },
    { type: "textfield", key: "third", label: "Third", ...hiddenIf("=not(second)") },
    { type: "number", key: "once", label: "Once", ...hiddenIf("=once != null") },
  ];
  const key = await openTask(page, programs, "chain", fields, "{}");
  await field(page, "Once").pressSequentially("12");
  expect(await complete(page, programs, key)).toEqual({ first: "false", second: "false", once: "12" });
});

test("a null is as empty to expressions as its field shows it", async ({ page, programs }) => {
  const fields = [
    { type: "checkbox", key: "reduced", label: "Reduced" },
    { type: "number", key: "discount", label: "Discount", validate: { required: true }, ...hiddenIf("=not(reduced)") },
    ...["title", "name", "note"].map((key) => ({ type: "textfield", key, label: key })),
    computed("full", "=title + name"),
  ];
  const key = await openTask(page, programs, "nulls", fields, '{"reduced": null, "title": null, "name": "Ada", "note": null}');
  await expect(page.getByLabel("Discount")).toBeHidden();
  const stored = await complete(page, programs, key);
  expect(stored).toEqual({ reduced: "false", title: '""', name: '"Ada"', note: "null", full: '"Ada"' });
});

test("a value of another type is to expressions what its field shows", async ({ page, programs }) => {
  const id = "1234567890123456789";
  const fields = [
    ...["price", "qty", "serial", "blank", "odd", "unnamed"].map((key) => ({ type: "number", key, label: key })),
    ...["zip", "account", "address.street"].map((key) => ({ type: "textfield", key, label: key })),
    { type: "number", key: "fee", label: "fee", ...hiddenIf("=fee < 3") },
    { type: "dynamiclist", path: "lines", isRepeating: true, components: [{ type: "number", key: "kg" }] },
    computed("total", "=price * qty"),
    computed("seen", '=[serial + 1, blank, odd, "ZIP " + string(zip), account, fee, sum(lines.kg), address.street]'),
  ];
  const texts = { price: "5", serial: id, blank: "", odd: "many", unnamed: "7", fee: "2", lines: [{ kg: "1.5" }, { kg: 2 }] };
  const given = JSON.stringify({ ...texts, zip: 12345, address: null }).replace("{", `{"account": ${id},`);
  const key = await openTask(page, programs, "types", fields, given);
  await field(page, "qty").fill("5");
  await expect(field(page, "fee")).toBeHidden();
  expect(await complete(page, programs, key)).toEqual({
    price: "5",
    qty: "5",
    total: "25",
    serial: id,
    blank: "null",
    odd: '"many"',
    unnamed: '"7"',
    zip: "12345",
    account: id,
    address: '{"street":""}',
    fee: "2",
    lines: '[{"kg":1.5},{"kg":2}]',
    seen: `[1234567890123456790,null,"many","ZIP 12345",${id},2,3.5,""]`,
  });
});

for (const hidden of ["Skip", "Skip all"])
  test(`a list in a list keeps its items once "${hidden}" hides it`, async ({ page, programs }) => {
    const list = { type: "dynamiclist", isRepeating: true, allowAddRemove: true };
    const lines = { ...list, path: "lines", components: [{ type: "number", key: "n", label: "N" }], ...hiddenIf("=this.skip") };
    const fields = [
      { type: "checkbox", key: "none", label: "Skip all" },
      { ...list, path: "orders", components: [{ type: "checkbox", key: "skip", label: "Skip" }, lines], ...hiddenIf("=none") },
    ];
    const orders = [[1], [2, 3], [4, 5]].map((all) => ({ skip: false, lines: all.map((n) => ({ n })) }));
    const key = await openTask(page, programs, hidden.replace(" ", "-"), fields, JSON.stringify({ orders }));
    // These are the first order, and then the first line of each other.
    for (const [button, left] of [
      [1, 4],
      [0, 3],
      [2, 2],
    ] as const) {
      await page.locator(".fjs-repeat-row-remove").nth(button).dispatchEvent("click");
      await expect(field(page, "N")).toHaveCount(left);
    }
    await field(page, hidden).first().check();
    const edited = [
      { ...orders[1], skip: true },
      { skip: false, lines: [{ n: 5 }] },
    ];
    expect(JSON.parse((await complete(page, programs, key)).orders)).toEqual(hidden === "Skip" ? edited : orders);
  });

for (const [name, shows] of Object.entries({
  text: { type: "text", text: "Approve payment of {{amount}}" },
  number: { type: "number", key: "amount", label: "Amount", readonly: true },
  label: { type: "checkbox", key: "sure", label: "I have seen {{amount}}" },
}))
  test(`a change of a value that a ${name} shows is told`, async ({ page, programs }) => {
    const key = await openTask(page, programs, name, [shows, { type: "checkbox", key: "ok", label: "OK" }], '{"amount": 100}');
    await field(page, "OK").check();
    await programs.set(key, { amount: 9000 });
    await button(page, "Complete").click();
    await expect(page.getByText("amount has been changed to 9000")).toBeVisible();
    if (name === "number") await expect(field(page, "Amount")).toHaveValue("9000");
    else await expect(page.locator(".filling")).toContainText("9000");
    expect(await complete(page, programs, key)).toMatchObject({ ok: "true", amount: "9000" });
  });

for (const presses of [true, false])
  test(`a completion by somebody else is told ${presses ? "after" : "without"} a press`, async ({ page, programs }) => {
    await openTask(page, programs, `beaten-${presses}`, [{ type: "number", key: "a", label: "A" }], "{}");
    const beat = () => programs.call(`${taskOf(page)}/completion`, { variables: { a: 99 } });
    await field(page, "A").fill("1");
    await page.route("**/completion", (route) => beat().then(() => route.continue()));
    await (presses ? button(page, "Complete").click() : beat());
    await expect(page.getByText("This task has ended")).toBeVisible();
    await expect(page.getByText("What you entered was not stored")).toBeVisible();
  });

for (const [n, [before, time, after]] of [
  ["2027-03-01T12:07Z", "12:07", "2027-03-09T12:07Z"],
  ["2027-03-01T12:07:30.5Z", "12:07", "2027-03-09T12:07:30.5Z"],
  ["2027-03-01T10:00:00+01:00[Europe/Berlin]", "09:00", "2027-03-09T09:00:00Z"],
].entries())
  test(`${before} is shown, and keeps its time when its date is changed`, async ({ page, programs }) => {
    const moment = { type: "datetime", subtype: "datetime", key: "at", dateLabel: "Day", timeLabel: "Time", use24h: true };
    const fields = [{ ...moment, timeInterval: 15, timeSerializingFormat: "utc_normalized" }];
    const key = await openTask(page, programs, `moment${n}`, fields, JSON.stringify({ at: before }));
    await expect(field(page, "Time")).toHaveValue(time!);
    await field(page, "Day").fill("2027-03-09");
    expect(await complete(page, programs, key)).toEqual({ at: `"${after}"` });
  });

test("a list of options can be hidden while it has the focus", async ({ page, programs }) => {
  const radio = { type: "radio", key: "why", label: "Why", values: options("lost"), ...hiddenIf("=receipt != null") };
  await openTask(page, programs, "focused", [picker, radio], "{}");
  await field(page, "lost").check();
  await field(page, "Receipt").setInputFiles(file("a.txt"));
  await expect(field(page, "lost")).toBeHidden();
});

test("a value that its field cannot show is named", async ({ page, programs }) => {
  await openTask(page, programs, "unshown", [{ type: "select", key: "port", values: options("Oslo") }], '{"port": "Kiel"}');
  await expect(page.getByText('The value of port is "Kiel"')).toBeVisible();
});

test("a template keeps an equals sign between two inserts", async ({ page, programs }) => {
  await openTask(page, programs, "equals", [{ type: "text", text: "{{a}}={{b}}" }], '{"a": 1, "b": 2}');
  await expect(page.getByText("1=2")).toBeVisible();
});

test("an error goes once its cause has, and a reload asks before it loses what was typed", async ({ page, programs }) => {
  const fields = ["least", "n"].map((key) => ({ type: "number", key, label: key, validate: { min: "=least" } }));
  await openTask(page, programs, "corrected", fields, '{"least": 5, "n": 3}');
  await button(page, "Complete").click();
  await expect(page.getByText("correct those that are marked")).toBeVisible();
  await field(page, "least").fill("1");
  await expect(page.getByText(/correct those that are marked|minimum value/)).toHaveCount(0);
  expect(await page.evaluate(() => dispatchEvent(new Event("beforeunload", { cancelable: true })))).toBe(false);
});

/** A Kind has a field, its empty value, some others, and the means to enter one and to read what is on the screen. */
interface Kind {
  field: object;
  empty: unknown;
  samples: unknown[];
  enter(page: Page, key: string, value: never): Promise<unknown>;
  read(page: Page, key: string): Promise<unknown>;
}

const group = (page: Page, key: string) =>
  page.locator(".fjs-form-field:not(:has(.fjs-form-field))").filter({ has: page.getByText(key, { exact: true }) });
const ticked = (page: Page, key: string) =>
  group(page, key)
    .locator("input:checked")
    .evaluateAll((inputs: HTMLInputElement[]) => inputs.map((input) => input.labels![0]!.textContent));

const kinds: Kind[] = [
  {
    field: { type: "textfield" },
    empty: "",
    samples: ["x", "y"],
    enter: (page, key, text) => field(page, key).fill(text),
    read: (page, key) => field(page, key).inputValue(),
  },
  {
    field: { type: "number" },
    empty: null,
    samples: [0, 7.5],
    enter: (page, key, n) => field(page, key).fill(String(n)),
    read: async (page, key) => JSON.parse((await field(page, key).inputValue()) || "null"),
  },
  {
    field: { type: "checkbox" },
    empty: false,
    samples: [true, false],
    enter: (page, key, checked) => field(page, key).setChecked(checked),
    read: (page, key) => field(page, key).isChecked(),
  },
  {
    field: { type: "radio", values: options("p", "q") },
    empty: null,
    samples: ["p", "q"],
    enter: (page, key, option) => group(page, key).getByLabel(option, { exact: true }).check(),
    read: async (page, key) => (await ticked(page, key))[0] ?? null,
  },
  {
    field: { type: "filepicker" },
    empty: null,
    samples: ["m.txt", "n.txt"],
    enter: (page, key, name) => field(page, key).setInputFiles(file(name)),
    read: async (page, key) => (await group(page, key).locator("li span").allTextContents())[0] ?? null,
  },
];

/** playRandomForm fills in a form whose fields have random kinds, defaults, stored values and conditions on earlier ones. */
async function playRandomForm(page: Page, programs: Programs, seed: number) {
  let state = seed * 7919;
  const below = (n: number) => (state = (state * 48271) % 2147483647) % n;
  const oneOf = <T>(all: T[]) => all[below(all.length)]!;
  const variables: Record<string, unknown> = {};
  const plan: { key: string; kind: Kind; term: string; test: string; hide?: string }[] = [];
  const fields: object[] = [];
  for (let n = 0; n < 6; n++) {
    const [key, kind] = [`f${n}`, oneOf(kinds)];
    const isPicker = kind === kinds.at(-1);
    const term = isPicker ? `${key}[1].metadata.fileName` : key;
    const hide = n > 0 && below(3) > 0 ? oneOf(plan).test : undefined;
    const sample = oneOf(kind.samples);
    if (below(3) === 0) variables[key] = isPicker ? await store(page, String(sample)) : sample;
    const own = { ...kind.field, key, label: key, ...(!isPicker && below(2) === 0 && { defaultValue: oneOf(kind.samples) }) };
    const conditional = hide && hiddenIf(`=${hide}`);
    fields.push(below(3) === 0 ? { type: "group", components: [own], ...conditional } : { ...own, ...conditional });
    plan.push({ key, kind, term, hide, test: `${term} ${oneOf(["=", "!="])} ${JSON.stringify(oneOf([kind.empty, sample]))}` });
  }
  const terms = `[${plan.map(({ term }) => term).join(", ")}]`;
  fields.push(computed("seen", `=${terms}`), { type: "text", text: `Seen {{to base64(to json(${terms}))}}` });
  const instance = await openTask(page, programs, `random${seed}`, fields, JSON.stringify(variables));
  const settled = () => expect(page.locator('.filling [aria-busy], .picked li:has-text("being uploaded")')).toHaveCount(0);
  const entered = new Map<string, unknown>();
  for (let step = 0; step < 6; step++) {
    const { key, kind } = oneOf(plan);
    const value = oneOf(kind.samples);
    await settled();
    if ((await group(page, key).count()) === 0) continue;
    await kind.enter(page, key, value as never);
    entered.set(key, value);
  }
  await settled();
  const shown = new Map<string, unknown>();
  for (const { key, kind } of plan) if (await group(page, key).count()) shown.set(key, await kind.read(page, key));
  const text = atob((await page.getByText(/^Seen /).innerText()).slice(5));
  const texts = Object.entries(await complete(page, programs, instance));
  const stored = Object.fromEntries(texts.map(([name, value]) => [name, JSON.parse(value as string)]));
  const evaluate = async (expression: string) =>
    (await programs.call("/v2/expression/evaluation", { expression: `=${expression}`, variables: stored })).result;
  const values = await evaluate(terms);
  expect([stored.seen, JSON.parse(text)], "what a computed field and a template saw").toEqual([values, values]);
  const hidden = await evaluate(`[${plan.map(({ hide }) => hide ?? "false").join(", ")}]`);
  for (const [n, { key, kind }] of plan.entries()) {
    expect(shown.has(key), `${key} is shown`).toBe(hidden[n] !== true);
    if (!shown.has(key)) expect(stored[key] ?? null, `the hidden ${key}`).toEqual(variables[key] ?? kind.empty);
    else expect([shown.get(key), entered.get(key) ?? values[n]], key).toEqual([values[n], values[n]]);
  }
}

for (let seed = 1; seed <= Number(process.env.RANDOM_FORMS ?? 12); seed++)
  test(`random form ${seed} shows, computes with and stores the same values`, ({ page, programs }) =>
    playRandomForm(page, programs, seed));
