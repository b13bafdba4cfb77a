import { test as base, expect, type APIRequestContext, type Page } from "@playwright/test";
import { readFileSync } from "node:fs";
import { basename } from "node:path";
import { model, type Element } from "./models";

interface Node {
  url: string;
  pid: number;
}

export const cluster: { nodes: [Node, Node, Node, ...Node[]]; adminToken: string; readToken: string } = JSON.parse(
  process.env.CLUSTER!,
);

export const shipment = "../examples/models/shipment.bpmn";

export const order = { port: "Oslo", hold: "PT48H", returnWindow: "P7D" };

/** Programs do what a company's own would, beside the person at the console. */
export class Programs {
  constructor(
    private readonly request: APIRequestContext,
    private readonly tenant = "",
  ) {}

  private async post(path: string, options: object) {
    const reply = await this.request.post(path, {
      ...options,
      headers: { Authorization: `Bearer ${cluster.adminToken}`, "Millrace-Tenant": this.tenant },
    });
    expect(reply.ok(), await reply.text()).toBe(true);
    return reply.status() === 204 ? undefined : reply.json();
  }

  call = (path: string, data: object) => this.post(path, { data });

  deploy = (file: string, edit = (text: string) => text) => this.deployText(basename(file), edit(readFileSync(file, "utf8")));

  deployText = (name: string, text: string) =>
    this.post("/v2/deployments", { multipart: { resources: { name, mimeType: "text/xml", buffer: Buffer.from(text) } } });

  async start(processDefinitionId: string, businessId: string, variables: object): Promise<string> {
    return (await this.call("/v2/process-instances", { processDefinitionId, businessId, variables })).processInstanceKey;
  }

  /** run deploys a process and starts an instance of it. */
  async run(id: string, ...branches: Element[][]) {
    await this.deployText(`${id}.bpmn`, model(id, ...branches));
    return this.start(id, `${id}-1`, { ref: id });
  }

  read = async (path: string) => (await this.request.get(path)).json();

  /** events returns those of a type in an instance's journal. */
  async events(instanceKey: string, type: string): Promise<Record<string, unknown>[]> {
    return (await this.read(`/api/v1/instances/${instanceKey}/journal`)).events.filter(
      (event: { type: string }) => event.type === type,
    );
  }

  /** taskOf waits for an instance's user task. One that has a form is created in a step of its own, once the form has been found. */
  async taskOf(instanceKey: string) {
    await expect.poll(() => this.events(instanceKey, "USER_TASK_CREATED")).toHaveLength(1);
    return (await this.events(instanceKey, "USER_TASK_CREATED"))[0]!.key;
  }

  /** take leases the next job of a type. */
  async take(type: string): Promise<{ jobKey: string; variables: Record<string, number> }> {
    return (await this.call("/v2/jobs/activation", { type, timeout: 60_000, maxJobsToActivate: 1 })).jobs[0];
  }

  /** takeAll leases so many jobs of a type. */
  async takeAll(type: string, count: number) {
    const jobs = [];
    while (jobs.length < count) jobs.push(await this.take(type));
    return jobs;
  }

  set = async (scopeKey: string, variables: object) =>
    expect(await this.request.put(`/v2/element-instances/${scopeKey}/variables`, { data: { variables } })).toBeOK();

  /** work gives so many jobs of a type the same outcome. */
  async work(type: string, count: number, outcome: "completion" | "failure", body: object = {}) {
    while (count > 0) {
      const { jobs } = await this.call("/v2/jobs/activation", { type, timeout: 60_000, maxJobsToActivate: count });
      await Promise.all(jobs.map((job: { jobKey: string }) => this.call(`/v2/jobs/${job.jobKey}/${outcome}`, body)));
      count -= jobs.length;
    }
  }
}

/** Every test also fails if the page throws, breaks its content policy, or calls anywhere but its node. */
export const test = base.extend<{ programs: Programs }>({
  baseURL: cluster.nodes[0].url,
  programs: ({ request }, use) => use(new Programs(request)),
  page: async ({ page, baseURL }, use) => {
    const faults: string[] = [];
    page.on("pageerror", (error) => faults.push(String(error.stack)));
    page.on("console", (line) => /Content Security Policy/.test(line.text()) && faults.push(line.text()));
    // A sign-in takes the whole page to the provider, which is not a call.
    // A preview is a blob: address of the page's own origin.
    const isOwn = (url: string) => url.replace(/^blob:/, "").startsWith(baseURL!);
    page.on(
      "request",
      (request) => isOwn(request.url()) || request.isNavigationRequest() || faults.push(`called ${request.url()}`),
    );
    await use(page);
    expect(faults).toEqual([]);
  },
});

/** ownId returns an id that no other test has. */
export const ownId = (prefix: string) => `${prefix}-${test.info().testId.slice(-8)}`;

export const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });
export const card = (page: Page, name: string) => page.getByRole("region", { name });
export const rows = (page: Page, name: string) => card(page, name).locator("tbody tr");
export const tile = (page: Page, name: string) => page.getByRole("group", { name, exact: true }).locator("strong");
export const shape = (page: Page, id: string) => page.locator(`.djs-shape[data-element-id="${id}"]`);
export const badge = (page: Page, id: string, kind = "active") => page.locator(`[data-container-id="${id}"] .badge.${kind}`);
export const heading = (page: Page) => page.locator("main > header");

/** submit fills in the dialog that a button opens, and sends it. */
export async function submit(page: Page, opener: string, fields: Record<string, string>, verb: string) {
  await button(page, opener).click();
  const dialog = page.getByRole("dialog");
  for (const [label, text] of Object.entries(fields)) await dialog.getByLabel(label, { exact: true }).fill(text);
  await dialog.getByRole("button", { name: verb, exact: true }).click();
}

export async function signIn(page: Page, name: string, role: string, group = "") {
  await page.getByRole("link", { name: "Sign in" }).click();
  await page.getByLabel("Name").fill(name);
  await page.getByLabel("Role").fill(role);
  await page.getByLabel("Group").fill(group);
  await button(page, "Continue").click();
}
