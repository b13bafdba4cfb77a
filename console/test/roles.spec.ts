import { expect } from "@playwright/test";
import { button, cluster, heading, order, shape, shipment, submit, test } from "./cluster";
import { userTask } from "./models";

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

  test("is not offered to claim or complete a task", async ({ page, programs }) => {
    await programs.deployText("look.form", JSON.stringify({ id: "look", type: "default", schemaVersion: 16, components: [] }));
    await programs.run("look", [userTask("review", "look")]);
    const tasks = async () => (await programs.call("/v2/user-tasks/search", { filter: { state: "CREATED" } })).items;
    await expect.poll(tasks).toHaveLength(1);
    await page.goto(`/#/tasks/${(await tasks())[0].userTaskKey}`);
    await expect(page.getByText("do not allow you to work on tasks")).toBeVisible();
    for (const name of ["Claim", "Complete"]) await expect(button(page, name)).toBeHidden();
  });
});
