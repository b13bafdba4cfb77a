import { expect } from "@playwright/test";
import type { Cluster } from "../src/replies";
import { cluster, order, rows, shipment, test } from "./cluster";

// The nodes give workers a minute to appear, so this test has a cluster of its own and waits beside the others.
const patience = 60_000;

test("a backlog that nobody polls is still without workers after a change of leaders", async ({ page, programs }) => {
  test.setTimeout(3 * patience);
  await programs.deploy(shipment);
  await Promise.all(Array.from({ length: 20 }, (_, n) => programs.start("shipment", `S-${n}`, order)));
  await page.goto("/#/queues");
  await expect(rows(page, "Job types")).toContainText("None for", { timeout: 2 * patience });
  process.kill(cluster.nodes[2].pid, "SIGKILL");
  const recounted = async () => {
    const { nodes, queues }: Cluster = await programs.read("/api/v1/cluster");
    return nodes.some((node) => node.state === "UNREACHABLE") && queues?.[0]?.waiting;
  };
  await expect.poll(recounted).toBe(20);
  await page.reload();
  await expect(rows(page, "Job types").locator("td")).toHaveText(["book-carrier", /^None for 1/, "20", /min$/]);
});
