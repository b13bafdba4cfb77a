import { expect } from "@playwright/test";
import type { Cluster } from "../src/replies";
import { card, rows, test } from "./cluster";

test("a drain shows its moves, and then a node that holds nothing", async ({ page, request, programs }) => {
  await programs.call("/api/v1/nodes/4/drain", {});
  // An empty shard can move between two of the console's looks. So a survey that caught one is shown to it again.
  let caught: Cluster;
  do caught = await (await request.get("/api/v1/cluster")).json();
  while (caught.moves.length === 0);
  await page.route("**/api/v1/cluster", (route) => route.fulfill({ json: caught }));
  await page.goto("/");
  await expect(rows(page, "Moves in progress")).toHaveText(caught.moves.map(() => /Moving|Splitting/));

  await page.unrouteAll();
  await expect(rows(page, "Nodes").filter({ hasText: "Draining" })).toContainText("0 of 0", { timeout: 80_000 });
  await expect(card(page, "Moves in progress")).toBeHidden();
});
