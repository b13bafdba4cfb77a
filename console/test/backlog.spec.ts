import { expect } from "@playwright/test";
import { order, rows, shipment, test } from "./cluster";

// The nodes give workers a minute to appear, so this test has a cluster of its own and waits beside the others.
const patience = 60_000;

test("a backlog that nobody polls is not healthy, until a worker comes", async ({ page, programs }) => {
  test.setTimeout(2 * patience);
  await programs.deploy(shipment);
  await Promise.all(Array.from({ length: 20 }, (_, n) => programs.start("shipment", `S-${n}`, order)));
  await page.goto("/");
  const warning = page.getByRole("link", { name: "1 job type without workers" });
  await expect(page.getByText("Healthy", { exact: true })).toBeVisible();

  await warning.click({ timeout: 2 * patience });
  await expect(rows(page, "Job types").locator("td")).toHaveText(["book-carrier", /^None for 1/, "20", /min$/]);

  await programs.work("book-carrier", 1, "completion");
  await expect(rows(page, "Job types").first().locator("td")).toHaveText(["book-carrier", "(no name)", "19", /min$/]);
  await expect(warning).toBeHidden();
});
