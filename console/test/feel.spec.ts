import { expect, type Page } from "@playwright/test";
import { button, card, test } from "./cluster";
import { complete, completed, computed, openTask } from "./tasks";

const evaluation = "**/v2/expression/evaluation";
const number = (key: string) => ({ type: "number", key, label: key });
const day = (key: string) => ({ type: "datetime", subtype: "date", key, dateLabel: key });
const field = (page: Page, key: string) => page.getByLabel(key, { exact: true });
const nights = "(date(to) - date(from)).days";

test("a form stores what the engine computes", async ({ page, programs }) => {
  const results = {
    [`${nights} * price`]: "3300",
    '(time("17:30:00") - time("09:00:00")).hours': "8",
    "price + (if is defined(tip) and tip != null then tip else 0)": "105",
    "price + get or else(tip, 0)": "105",
    "date(string(today())) = today()": "true",
    'date(to) + duration("P30D")': '"2027-05-03"',
    "string(date(to) - date(from))": '"P33D"',
    '[trim(" a "), is blank(" "), is empty([]), last day of month(date(to))]': '["a",true,true,"2027-04-30"]',
    '[extract("a1b2", "[0-9]"), partition([1, 2, 3], 2), duplicate values([1, 1, 2])]': '[["1","2"],[[1,2],[3]],[1]]',
    '[from json(to json({a: 1})), to base64("a")]': '[{"a":1},"YQ=="]',
  };
  const fields = [
    day("from"),
    day("to"),
    number("price"),
    number("tip"),
    ...Object.keys(results).map((text, n) => computed(`e${n}`, "=" + text)),
  ];
  const key = await openTask(page, programs, "trip", fields, "{}");
  for (const [name, text] of Object.entries({ from: "2027-03-01", to: "2027-04-03", price: "100", tip: "5" }))
    await field(page, name).fill(text);
  expect(await complete(page, programs, key)).toMatchObject(
    Object.fromEntries(Object.values(results).map((result, n) => [`e${n}`, result])),
  );
});

test("a required field appears when the engine's condition says so", async ({ page, programs }) => {
  const reason = {
    type: "textfield",
    key: "reason",
    label: "Reason",
    validate: { required: true },
    conditional: { hide: `=${nights} < 3` },
  };
  await openTask(
    page,
    programs,
    "stay",
    [reason, { type: "text", text: `Nights: {{${nights}}}{{absent}}.` }],
    '{"from": "2027-03-01", "to": "2027-04-03"}',
  );
  await expect(page.getByText("Nights: 33.")).toBeVisible();
  await button(page, "Complete").click();
  await expect(page.getByText("Field is required")).toBeVisible();
});

const vat = [
  number("net"),
  computed("vat", "=decimal(net * rate, 2) + get or else(fee, 0)"),
  { type: "text", text: "VAT {{vat}}" },
];

for (const [name, change, result] of [
  ["a variable that it reads", { rate: 0.1 }, "10"],
  ["a variable that did not exist", { fee: 1 }, "26"],
  ["a field that the user has left alone", { net: 200 }, "50"],
] as const)
  test(`a form is computed again after a change of ${name}`, async ({ page, programs }) => {
    const fields = [...vat, { type: "textfield", key: "note", label: "note" }];
    const key = await openTask(page, programs, `vat${result}`, fields, '{"net": 100, "rate": 0.25, "other": 1}');
    await field(page, "note").fill("kept");
    await expect(page.getByText("VAT 25")).toBeVisible();
    await programs.set(key, { ...change, other: 2 });
    await button(page, "Complete").click();
    await expect(page.getByText(`Since you began, ${Object.keys(change)} has been changed`)).toBeVisible();
    await expect(page.getByText("other has been changed")).toBeHidden();
    await expect(page.getByText(`VAT ${result}`)).toBeVisible();
    await expect(card(page, "Variables")).toContainText(String(Object.values(change)));
    expect(await complete(page, programs, key)).toMatchObject({ vat: result, note: '"kept"' });
  });

test("a change in the moment of the completion is not missed", async ({ page, programs }) => {
  const key = await openTask(page, programs, "moment", vat, '{"net": 100, "rate": 0.25}');
  await page.route("**/completion", (route) => programs.set(key, { fee: 2 }).then(() => route.continue()), { times: 1 });
  await button(page, "Complete").click();
  await expect(page.getByText("VAT 27")).toBeVisible();
  await expect(button(page, "Complete")).toHaveAttribute("aria-busy", "false");
  expect(await complete(page, programs, key)).toMatchObject({ vat: "27" });
});

test("a change to the item of a list is not missed", async ({ page, programs }) => {
  const list = { type: "dynamiclist", path: "lines", isRepeating: true, components: [computed("total", "=this.each * 3")] };
  const key = await openTask(page, programs, "items", [list], '{"lines": [{"each": 1, "total": 3}]}');
  await programs.set(key, { lines: [{ each: 2, total: 3 }] });
  await button(page, "Complete").click();
  await expect(page.getByText("computed again")).toBeVisible();
  expect(await complete(page, programs, key)).toEqual({ lines: '[{"each":2,"total":6}]' });
});

test("a completion waits for the evaluations that are under way", async ({ page, programs }) => {
  const limited = { ...number("limited"), validate: { min: "=net" } };
  const key = await openTask(page, programs, "late", [...vat, limited], '{"net": 100, "rate": 0.25, "limited": 100}');
  await page.route(evaluation, (route) => void setTimeout(() => route.continue(), 300));
  await field(page, "net").fill("200");
  await button(page, "Complete").click();
  await expect(page.getByText("minimum value of 200")).toBeVisible();
  await field(page, "net").fill("8");
  expect(await complete(page, programs, key)).toMatchObject({ net: "8", vat: "2" });
});

test("a form whose node does not answer stores nothing, and catches up", async ({ page, programs }) => {
  const port = { type: "select", key: "port", label: "port", valuesExpression: '=if net > 0 then ["Oslo"] else []' };
  const key = await openTask(page, programs, "offline", [...vat, port], '{"net": 100, "rate": 0.25, "port": "Oslo"}');
  await page.route(evaluation, (route) => route.abort());
  await field(page, "net").fill("8");
  await button(page, "Complete").click();
  await expect(page.getByText("could not be evaluated")).toBeVisible();
  await expect(button(page, "Complete")).toHaveAttribute("aria-busy", "false");
  await page.unrouteAll();
  await expect(page.getByText("VAT 2", { exact: true })).toBeVisible();
  await expect(page.getByText("could not be evaluated")).toBeHidden();
  expect(await complete(page, programs, key)).toMatchObject({ vat: "2", port: '"Oslo"' });
});

test("a choice outlasts options that are computed from half-finished results", async ({ page, programs }) => {
  const fields = [
    number("n"),
    computed("a", "=n + 1"),
    computed("b", "=a + 1"),
    { type: "radio", key: "port", label: "port", valuesExpression: '=if b = n + 2 then ["Oslo", "Kiel"] else []' },
  ];
  const key = await openTask(page, programs, "glitch", fields, '{"n": 1}');
  await field(page, "Kiel").check();
  await field(page, "n").fill("5");
  expect(await complete(page, programs, key)).toEqual({ n: "5", a: "6", b: "7", port: '"Kiel"' });
});

test("a field that names itself counts once", async ({ page, programs }) => {
  const key = await openTask(page, programs, "counter", [number("n"), computed("tries", "=tries + 1")], '{"tries": 1}');
  await field(page, "n").pressSequentially("123");
  expect(await complete(page, programs, key)).toMatchObject({ tries: "2" });
});

for (const [name, fields, reason] of [
  ["invalid", [computed("a", "=1 +")], "=1 + has no result"],
  ["circular", [computed("a", "=b + 1"), computed("b", "=a + 1")], "never come to a result"],
] as const)
  test(`an expression that is ${name} stops the form, and not the task`, async ({ page, programs }) => {
    const key = await openTask(page, programs, name, [...fields], '{"a": 1, "b": 1}');
    await button(page, "Complete").click();
    await expect(page.getByText(reason)).toBeVisible();
    await expect(button(page, "Complete")).toHaveAttribute("aria-busy", "false");
    await button(page, "Give the result as variables").click();
    await page.getByLabel("Variables", { exact: true }).and(page.locator("textarea")).fill('{"a": 7}');
    await button(page, "Complete").click();
    expect(await completed(page, programs, key)).toEqual({ a: "7", b: "1" });
  });

test("the items of a list do not share a random value", async ({ page, programs }) => {
  const list = { type: "dynamiclist", path: "lines", isRepeating: true, components: [computed("id", "=uuid()")] };
  const key = await openTask(page, programs, "random", [list], '{"lines": [{}, {}]}');
  const [first, second] = JSON.parse((await complete(page, programs, key)).lines);
  expect(first.id).not.toBe(second.id);
});
