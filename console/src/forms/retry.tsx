import { outcomeUnknown, Problem, write } from "../api";
import type { Incident } from "../replies";
import { Action } from "./form";

const hasStatus = (error: unknown, status: number) => error instanceof Problem && error.status === status;

/** resolve changes a job only after the engine has said that the incident is still open, and that the job has no retries. */
async function resolve({ incidentKey, jobKey, errorType }: Incident, requestId: string) {
  const path = `v2/incidents/${incidentKey}/resolution`;
  try {
    await write("POST", path, {}, requestId);
  } catch (error) {
    if (errorType !== "JOB_NO_RETRIES" || !hasStatus(error, 409)) throw error;
    await write("PATCH", `v2/jobs/${jobKey}`, { changeset: { retries: 1 } }, `${requestId}-job`);
    await write("POST", path, {}, requestId);
  }
}

async function retry(incidents: Incident[], requestId: string) {
  const outcomes = await Promise.allSettled(incidents.map((incident, n) => resolve(incident, `${requestId}-${n}`)));
  // If one is gone, somebody else has seen to it.
  const errors = outcomes.flatMap((outcome) =>
    outcome.status === "fulfilled" || hasStatus(outcome.reason, 404) ? [] : [outcome.reason],
  );
  if (errors.length > 0) throw errors.find(outcomeUnknown) ?? errors[0];
}

/** Retry resolves incidents. A job that has no retries left is given one. */
export const Retry = ({ label, incidents }: { label: string; incidents: Incident[] }) => (
  <Action label={label} subject={incidents.map((incident) => incident.incidentKey).join()} send={(id) => retry(incidents, id)} />
);
