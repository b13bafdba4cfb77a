import { expect } from "@playwright/test";
import { button, heading, test } from "./cluster";
import { complete, completed, computed, openTask } from "./tasks";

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

const id = "1234567890123456789";

test("a value that the user has not touched is stored as it was", async ({ page, programs }) => {
  const untouched = {
    plain: id,
    account: id,
    port: '"Bergen"',
    berth: '"none"',
    price: '"12.50"',
    weight: "0.12345678901234567890",
    sent: '"2026-03-01T12:34:56.789+01:00"',
    day: '"2026-03-01T12:00:00Z"',
    nobody: "null",
    remark: "null",
  };
  const fields = [
    { type: "number", key: "plain", label: "Plain" },
    { type: "textfield", key: "account", label: "Account", readonly: true },
    { type: "select", key: "port", label: "Port", values: [{ label: "Oslo", value: "Oslo" }] },
    { type: "select", key: "berth", label: "Berth", valuesExpression: '=["north", "south"]' },
    { type: "number", key: "price", label: "Price" },
    { type: "number", key: "weight", label: "Weight" },
    {
      type: "datetime",
      subtype: "datetime",
      key: "sent",
      dateLabel: "Sent",
      timeLabel: "At",
      timeSerializingFormat: "utc_normalized",
    },
    { type: "datetime", subtype: "date", key: "day", dateLabel: "Day" },
    { type: "textfield", key: "nobody", label: "Nobody" },
    { type: "textfield", key: "remark.text", label: "Remark" },
    { type: "number", key: "order.id", label: "Order", readonly: true },
    { type: "textfield", key: "order.note", label: "Note" },
    { type: "number", key: "typed", label: "Typed" },
    { type: "checkbox", key: "fresh", label: "Fresh" },
  ];
  const members = Object.entries(untouched).map(([name, value]) => `"${name}": ${value}`);
  const key = await openTask(page, programs, "exact", fields, `{${members}, "order": {"id": ${id}, "note": "old", "total": 12}}`);
  await page.getByLabel("Note").fill("new");
  await page.getByLabel("Typed").pressSequentially(id);
  const shown = await page.getByLabel("Account").inputValue();
  expect(await complete(page, programs, key)).toEqual({
    ...untouched,
    order: `{"id":${id},"note":"new","total":12}`,
    typed: id,
    fresh: "false",
  });
  expect(shown).toBe(id);
});

test("each kind of field stores what the user gives it", async ({ page, programs }) => {
  const values = ["Oslo", "Bergen"].map((value) => ({ label: value, value }));
  const fields = [
    { type: "number", key: "count", label: "Count" },
    { type: "expression", key: "twice", expression: "=2 * count", computeOn: "change" },
    { type: "textarea", key: "note", label: "Note" },
    { type: "select", key: "port", label: "Port", values },
    { type: "radio", key: "size", label: "Size", values: ["Small", "Large"].map((value) => ({ label: value, value })) },
    { type: "datetime", subtype: "date", key: "day", dateLabel: "Day" },
  ];
  const key = await openTask(
    page,
    programs,
    "kinds",
    fields,
    '{"count": 1, "note": "old", "port": "Oslo", "size": "Small", "day": "2026-03-01"}',
  );
  await page.getByLabel("Count").fill("21");
  await page.getByLabel("Note").fill("");
  await page.locator(".fjs-select-display").click();
  await page.locator(".fjs-dropdownlist").getByText("Bergen").click();
  await page.getByLabel("Large").check();
  await expect(page.getByLabel("Day")).toHaveValue("3/1/2026");
  await page.getByLabel("Day").click();
  await page.getByLabel("March 12, 2026").click();
  await expect(page.getByLabel("Day", { exact: true })).toHaveValue(/12/);
  expect(await complete(page, programs, key)).toEqual({
    count: "21",
    twice: "42",
    note: '""',
    port: '"Bergen"',
    size: '"Large"',
    day: '"2026-03-12"',
  });
});

test("the items of a list keep what the form does not show, also when one is removed", async ({ page, programs }) => {
  const components = [
    { type: "textfield", key: "name", label: "Name" },
    { type: "number", key: "id", label: "Number" },
  ];
  const fields = [{ type: "dynamiclist", path: "parcels", isRepeating: true, allowAddRemove: true, components }];
  const parcels = `[{"name":"a","id":1,"kg":1},{"name":"b","id":${id},"kg":2},{"name":"c","id":"3.0","kg":3}]`;
  const key = await openTask(page, programs, "list", fields, `{"parcels": ${parcels}}`);
  await page.getByLabel("Name").nth(2).fill("C");
  await page.locator(".fjs-repeat-row-remove").first().dispatchEvent("click");
  await expect(page.getByLabel("Name")).toHaveCount(2);
  await page.locator(".fjs-repeat-render-add").click();
  await page.getByLabel("Name").nth(2).fill("d");
  expect(await complete(page, programs, key)).toEqual({
    parcels: `[{"name":"b","id":${id},"kg":2},{"name":"C","id":"3.0","kg":3},{"name":"d","id":null}]`,
  });
});

test("a form does not undo a change that was made while it was open", async ({ page, programs }) => {
  const key = await openTask(
    page,
    programs,
    "meanwhile",
    [{ type: "textfield", key: "port", label: "Port" }],
    '{"port": "Oslo"}',
  );
  await expect(
    await page.request.put(`/v2/element-instances/${key}/variables`, { data: { variables: { port: "Bergen" } } }),
  ).toBeOK();
  await button(page, "Complete").click();
  await expect(page.getByText('port has been changed to "Bergen"')).toBeVisible();
  expect(await complete(page, programs, key)).toEqual({ port: '"Bergen"' });
});

test("a date is stored although the task is completed in the moment that its field is left", async ({ page, programs }) => {
  const fields = [{ type: "datetime", subtype: "date", key: "day", dateLabel: "Day" }];
  const key = await openTask(page, programs, "dated", fields, '{"day": "2026-03-01"}');
  const day = page.getByLabel("Day", { exact: true });
  await expect(day).toHaveValue("3/1/2026");
  await day.fill("4/12/2026");
  await button(page, "Complete").evaluate(async (complete: HTMLElement) => {
    await complete.focus();
    complete.click();
  });
  expect(await completed(page, programs, key)).toEqual({ day: '"2026-04-12"' });
});

test("a value outside a field's options is kept although the user types as soon as the form is ready", async ({
  page,
  programs,
}) => {
  await page.addInitScript(() => {
    const observer = new MutationObserver(() => {
      const note = document.querySelector<HTMLInputElement>(".fjs-form-field-textfield input");
      if (!note || !document.querySelector(".form > .row > .primary:enabled")) return;
      observer.disconnect();
      note.value = "new";
      note.dispatchEvent(new Event("input", { bubbles: true }));
    });
    observer.observe(document, { subtree: true, attributes: true });
  });
  const fields = [
    { type: "select", key: "berth", label: "Berth", valuesExpression: '=["north", "south"]' },
    { type: "textfield", key: "note", label: "Note" },
  ];
  const key = await openTask(page, programs, "hasty", fields, '{"berth": "none"}');
  expect(await complete(page, programs, key)).toEqual({ berth: '"none"', note: '"new"' });
});

test("a field that appears later keeps a value outside its options, and one whose options change does not", async ({
  page,
  programs,
}) => {
  const conditional = { hide: "=not(abroad)" };
  const fields = [
    { type: "checkbox", key: "abroad", label: "Abroad" },
    { type: "select", key: "berth", label: "Berth", valuesExpression: '=["north"]', conditional },
    { type: "taglist", key: "papers", label: "Papers", valuesExpression: '=["visa"]', conditional },
    { type: "select", key: "port", label: "Port", valuesExpression: '=if abroad then ["Kiel"] else ["Oslo"]' },
  ];
  const variables = '{"abroad": false, "berth": "none", "papers": ["visa", "permit"], "port": "Oslo"}';
  const key = await openTask(page, programs, "revealed", fields, variables);
  await page.evaluate(() => new Promise((settled) => requestAnimationFrame(() => setTimeout(settled))));
  await page.getByLabel("Abroad").check();
  await expect(page.getByText("Berth", { exact: true })).toBeVisible();
  expect(await complete(page, programs, key)).toEqual({
    abroad: "true",
    berth: '"none"',
    papers: '["visa","permit"]',
    port: "null",
  });
});

test("a list of options that the user changes keeps the items that it does not offer", async ({ page, programs }) => {
  const options = (...names: string[]) => names.map((value) => ({ label: value, value }));
  const fields = [
    { type: "checklist", key: "papers", label: "Papers", values: options("visa", "invoice", "licence") },
    { type: "checklist", key: "seals", label: "Seals", valuesExpression: `=["wax", "lead", "${id}"]` },
    { type: "taglist", key: "ports", label: "Ports", values: options("Oslo", "Kiel") },
    { type: "checklist", key: "fresh", label: "Fresh", values: options("ice") },
  ];
  const variables = `{"papers": ["visa", "permit", ${id}, "licence"], "seals": [${id}, "tape", "wax"], "ports": ["Hull", "Oslo"]}`;
  const key = await openTask(page, programs, "chosen", fields, variables);
  for (const option of ["visa", "wax"]) await page.getByLabel(option, { exact: true }).uncheck();
  for (const option of ["invoice", "lead", "ice"]) await page.getByLabel(option, { exact: true }).check();
  await page.locator(".fjs-taglist-tag-remove").click();
  expect(await complete(page, programs, key)).toEqual({
    papers: `["permit",${id},"licence","invoice"]`,
    seals: `[${id},"tape","lead"]`,
    ports: '["Hull"]',
    fresh: '["ice"]',
  });
});

test("a stored item that a list of options offers only later can be removed", async ({ page, programs }) => {
  const fields = [
    { type: "checkbox", key: "abroad", label: "Abroad" },
    { type: "checklist", key: "papers", label: "Papers", valuesExpression: '=if abroad then ["note", "visa"] else ["note"]' },
  ];
  const key = await openTask(page, programs, "offered", fields, '{"papers": ["note", "visa", "permit"]}');
  for (const label of ["Abroad", "visa"]) await page.getByLabel(label, { exact: true }).check();
  await page.getByLabel("visa", { exact: true }).uncheck();
  expect(await complete(page, programs, key)).toEqual({ abroad: "true", papers: '["note","permit"]' });
});

test("a list with computed options can be filled in although its variable is no list", async ({ page, programs }) => {
  const fields = [
    { type: "checklist", key: "papers", label: "Papers", valuesExpression: '=["visa"]' },
    { type: "checklist", key: "seals", label: "Seals", valuesExpression: '=["wax"]' },
    { type: "taglist", key: "ports", label: "Ports", valuesExpression: '=["Oslo"]' },
    { type: "taglist", key: "berths", label: "Berths", valuesExpression: '=["north"]' },
  ];
  const key = await openTask(page, programs, "nolist", fields, '{"papers": null, "seals": "tape", "ports": null, "berths": 7}');
  await page.getByLabel("visa", { exact: true }).check();
  expect(await complete(page, programs, key)).toEqual({ papers: '["visa"]', seals: '"tape"', ports: "null", berths: "7" });
});

for (const delay of [0, 10, 80])
  test(`expressions that use each other follow keys that come ${delay} ms apart`, async ({ page, programs }) => {
    const fields = [
      { type: "number", key: "net", label: "Net" },
      computed("due", "=last + 1", "presubmit"),
      computed("last", "=gross", "presubmit"),
      computed("gross", "=net+tax"),
      computed("tax", "=net*0.25"),
      { type: "text", text: "Gross {{gross}}" },
    ];
    const key = await openTask(page, programs, `invoice${delay}`, fields, "{}");
    await page.getByLabel("Net").pressSequentially("1000", { delay });
    if (delay > 10) await expect(page.getByText("Gross 1250")).toBeVisible();
    expect(await complete(page, programs, key)).toEqual({ net: "1000", tax: "250", gross: "1250", last: "1250", due: "1251" });
  });

test("a form computes the numbers that the engine does", async ({ page, programs }) => {
  const expressions = [
    "price * 3",
    "n",
    "n + 2",
    "-n",
    "stored - 1",
    "n > 9007199254740992",
    "n = 9007199254740992",
    "string(n)",
    "0.1 + 0.2 = 0.3",
    "price / 7",
    "1 / 0",
    "(price + 0.1) * /* twice */ -2",
    "1.1 ** 2",
    "sum([0.1, 0.2])",
    "mean(0.1, 0.2)",
    "decimal(price / 7, 2)",
    "round half up(1.005, 2)",
    "floor(-price)",
    "modulo(price, 0.1)",
    "for x in 1..3 return x * 0.1",
    "{a: n, b: a + 1}",
    'if price in (> 3) then "a" + "b" else null',
    "[0.1, 0.7][item * 3 > 0.3]",
    "[1, 2][-1]",
    "absent + 1",
    "`unit price` * 3",
    'string(date("2027-01-31") + duration("P1D"))',
    "sum(lines.total)",
    "sqrt(price)",
    "log(price)",
    "exp(1)",
    "price ** 0.5",
    "stddev(0.1, 0.2, 0.3)",
    "odd(n)",
    "round half up(scale: 2, n: 1.005)",
    "modulo(dividend: -price, divisor: 0.1)",
    "round half down(1250, -2)",
    "sqrt(-1)",
    "{sum: function(x) x + 1, r: sum(2)}.r",
    "{abs: function(n) n * 3, r: abs(n: 0.1)}.r",
    "{apply: function(max) max(0.1), r: apply(function(x) x * 3)}.r",
    "for floor in [function(x) x * 3] return floor(0.1)",
    "{sum: sum([0.1, 0.2])}",
    "{max: max(0.1, 0.2), r: max(max, 0.3) * 3}.r",
    "{string: string(n)}",
    "{odd: [1, 2, 3][odd(item)]}",
    '["ab", "c"][contains(item, "a")]',
    "sum([{paid: true, due: 0.1}, {paid: false, due: 0.2}][paid].due)",
    "[{paid: true, due: 0.1}, {paid: false, due: 0.2}][not(item.paid)][1].due",
    "[{paid: true}, {paid: null}][item.paid]",
    "[1, 2, 3][(item > 1)]",
    "[1, 2, 3][if item > 1 then true else false]",
    "for i in [2, -1, 9] return [4, 5, 6][i]",
    "[4, 5, 6][count([1, 2])]",
    ...[
      "number",
      "string",
      "boolean",
      "list",
      "context",
      "Any",
      "date",
      "time",
      "date and time",
      "days and time duration",
      "years and months duration",
    ].map(
      (type) =>
        `for x in [n, "a", true, [1], {a: 1}, null, @"2027-01-31", @"10:00:00", @"2027-01-31T10:00:00Z", @"PT1H", @"P1Y"] return x instance of ${type}`,
    ),
    "[{sum: function(x) x + 1, r: sum(2)}.r, sum(0.1, 0.2)]",
  ].map((text) => "=" + text);
  const fields = [
    { type: "number", key: "price", label: "Price" },
    { type: "number", key: "n", label: "Long" },
    { type: "dynamiclist", path: "lines", isRepeating: true, components: [computed("total", "=this.each * 3")] },
    ...expressions.map((text, n) => computed(`e${n}`, text)),
  ];
  const key = await openTask(
    page,
    programs,
    "decimals",
    fields,
    `{"stored": ${id}, "unit price": 1.1, "lines": [{"each": 0.1}, {"each": 0.7}]}`,
  );
  await page.getByLabel("Price").pressSequentially("19.95");
  await page.getByLabel("Long").pressSequentially("9007199254740993");
  const stored = await complete(page, programs, key);
  expect(stored.lines).toBe('[{"each":0.1,"total":0.3},{"each":0.7,"total":2.1}]');
  const variables = Object.entries(stored).map(([name, value]) => `"${name}": ${value}`);
  for (const [n, text] of expressions.entries()) {
    const data = Buffer.from(`{"expression": ${JSON.stringify(text)}, "variables": {${variables}}}`);
    const reply = await page.request.post("/v2/expression/evaluation", { data });
    expect.soft(await reply.text()).toContain(`"result":${stored[`e${n}`]},`);
  }
});

test("long numbers are shown, changed and chosen with all their digits", async ({ page, programs }) => {
  const fields = [
    { type: "number", key: "account", label: "Account" },
    { type: "number", key: "tiny", label: "Tiny" },
    { type: "radio", key: "chosen", label: "Chosen", valuesKey: "offered" },
  ];
  const key = await openTask(
    page,
    programs,
    "long",
    fields,
    `{"account": ${id}, "offered": [{"label": "First", "value": ${id}}]}`,
  );
  await expect(page.getByLabel("Account")).toHaveValue(id);
  for (const press of ["Home", "Delete", "2"]) await page.getByLabel("Account").press(press);
  await page.getByLabel("Tiny").pressSequentially("1e-400");
  await page.getByLabel("First").check();
  expect(await complete(page, programs, key)).toMatchObject({ account: "2" + id.slice(1), tiny: "1e-400", chosen: id });
});

test("a long number in a field that has been hidden again is not stored", async ({ page, programs }) => {
  const fields = [
    { type: "checkbox", key: "pays", label: "Pays" },
    { type: "number", key: "card", label: "Card", conditional: { hide: "=not(pays)" } },
  ];
  const key = await openTask(page, programs, "hidden", fields, "{}");
  await page.getByLabel("Pays").check();
  await page.getByLabel("Card").pressSequentially("4000123412341234");
  await page.getByLabel("Pays").uncheck();
  expect(await complete(page, programs, key)).toEqual({ pays: "false" });
});

test("conditions and templates compute in decimals", async ({ page, programs }) => {
  const shownIf = (text: string, condition: string) => ({ type: "text", text, conditional: { hide: `=not(${condition})` } });
  const fields = [
    { type: "number", key: "price", label: "Price" },
    { type: "text", text: "Total {{price * 3}} for {{stored + 1}}{{#if price * 3 = 59.85}}, exactly{{/if}}" },
    { type: "text", text: '{{#loop lines}}<{{each * 3}}>{{/loop}} {{#loop [date("2027-01-31")]}}{{date(_this_).year}}{{/loop}}' },
    { type: "textfield", key: "reason", label: "Reason", conditional: { hide: "=price * 3 < 59.85" } },
    shownIf("Next", `stored + 1 > ${id}`),
    {
      type: "dynamiclist",
      path: "lines",
      isRepeating: true,
      components: [{ type: "number", key: "id" }, shownIf("Odd", "odd(this.id)")],
    },
  ];
  const key = await openTask(page, programs, "conditions", fields.toSpliced(2, 1), `{"stored": ${id}, "lines": [{"id": ${id}}]}`);
  await page.getByLabel("Price").pressSequentially("19.95");
  for (const text of ["Total 59.85 for 1234567890123456790, exactly", "Next", "Odd"])
    await expect(page.getByText(text, { exact: true })).toBeVisible();
  await page.getByLabel("Reason").pressSequentially("limit");
  expect(await complete(page, programs, key)).toMatchObject({ reason: '"limit"' });
  await openTask(page, programs, "loops", [fields[2]!], '{"lines": [{"each": 0.1}, {"each": 0.7}]}');
  await expect(page.locator(".filling")).toContainText("<0.3><2.1> 2027");
});

test("what was typed is still there after a look at the instance", async ({ page, programs }) => {
  const fields = [
    { type: "textfield", key: "reason", label: "Reason" },
    { type: "button", label: "Send", action: "submit" },
  ];
  const key = await openTask(page, programs, "away", fields, '{"reason": ""}');
  await page.getByLabel("Reason").pressSequentially("It was");
  await heading(page).getByRole("link", { name: key }).click();
  await expect(button(page, "Explain")).toBeVisible();
  await page.goBack();
  await expect(page.getByLabel("Reason", { exact: true })).toHaveValue("It was");
  await page.getByLabel("Reason").press("End");
  await page.getByLabel("Reason").pressSequentially(" wet");
  await page.locator(".filling").getByRole("button", { name: "Send" }).click();
  expect(await completed(page, programs, key)).toEqual({ reason: '"It was wet"' });
});

test("a form that is opened again has the present variables", async ({ page, programs }) => {
  const fields = [{ type: "text", text: "Pay {{amount}}" }, computed("total", "=amount * 2")];
  const key = await openTask(page, programs, "again", fields, '{"amount": 1}');
  await page.getByText("Pay 1").click();
  await heading(page).getByRole("link", { name: key }).click();
  await expect(button(page, "Explain")).toBeVisible();
  await programs.set(key, { amount: 9 });
  await page.goBack();
  await expect(page.getByText("the form has begun anew")).toBeVisible();
  await expect(page.getByText("Pay 9")).toBeVisible();
  expect(await complete(page, programs, key)).toEqual({ amount: "9", total: "18" });
});

test("a form is dark in dark mode", async ({ page, programs }) => {
  await page.emulateMedia({ colorScheme: "dark" });
  await openTask(page, programs, "dark", [{ type: "textfield", key: "reason", label: "Reason" }], "{}");
  await expect(page.locator(".filling")).not.toHaveCSS("background-color", "rgb(255, 255, 255)");
  await expect(page.getByLabel("Reason")).toHaveCSS("color", "rgb(226, 232, 238)");
});
