// These tests need a cluster, which e2e/console_test.go starts: run `make test-console`.
import { defineConfig } from "@playwright/test";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

const candidates = (process.env.PATH ?? "").split(delimiter).map((dir) => join(dir, "chromium"));
const executablePath = process.env.CHROMIUM ?? candidates.find(existsSync);
if (!executablePath) throw new Error("The console's tests need Chromium: install it, or name its program in CHROMIUM.");

export default defineConfig({
  testDir: "test",
  // The tests of a file share its cluster, and tell one story in order.
  workers: 1,
  maxFailures: 1,
  reporter: "list",
  // These only turn a hang into a message.
  timeout: 90_000,
  expect: { timeout: 30_000 },
  use: {
    launchOptions: { executablePath },
    viewport: { width: 1280, height: 900 },
    actionTimeout: 30_000,
    ignoreHTTPSErrors: true,
    screenshot: "only-on-failure",
    timezoneId: "UTC",
  },
});
