import { expect } from "@playwright/test";
import { cluster, heading, order, shape, shipment, submit, test } from "./cluster";

const asking = (password: string) => ({ httpCredentials: { username: "", password } });

test("without a token a browser is asked for one", async ({ request }) => {
  for (const path of ["/", "/console/app.js"]) {
    const reply = await request.get(path);
    expect(reply.status()).toBe(401);
    expect(reply.headers()["www-authenticate"]).toContain("Basic");
  }
});

test.describe("an admin", () => {
  test.use(asking(cluster.adminToken));
  test("cancels an instance", async ({ page, programs }) => {
    await programs.deploy(shipment);
    await page.goto(`/#/instances/${await programs.start("shipment", "S-1", order)}`);
    await submit(page, "Cancel instance", {}, "Cancel it");
    await expect(heading(page)).toContainText("Terminated");
  });
});

test.describe("a reader", () => {
  test.use(asking(cluster.readToken));
  test("sees an instance, and is told which role a change needs", async ({ page, programs }) => {
    await programs.deploy(shipment);
    const headers = { Authorization: `Bearer ${cluster.readToken}` };
    await expect
      .poll(async () => (await page.request.get("/", { headers })).status(), "the node has read the new token")
      .toBe(200);
    await page.goto(`/#/instances/${await programs.start("shipment", "S-2", order)}`);
    await expect(shape(page, "book-carrier")).toHaveClass(/busy/);
    await submit(page, "Cancel instance", {}, "Cancel it");
    await expect(page.getByRole("alert")).toContainText(/Refused.*write/);
  });
});
