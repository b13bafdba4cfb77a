import { isMissing, outcomeUnknown, write } from "../api";
import type { Incident } from "../replies";
import { Action } from "./form";

async function retry(incidents: Incident[], requestId: string) {
  const outcomes = await Promise.allSettled(
    incidents.map(({ incidentKey }, n) =>
      write("POST", `v2/incidents/${incidentKey}/resolution`, { giveRetry: true }, `${requestId}-${n}`),
    ),
  );
  // An incident that is gone has been seen to by somebody else.
  const errors = outcomes.flatMap((outcome) =>
    outcome.status === "fulfilled" || isMissing(outcome.reason) ? [] : [outcome.reason],
  );
  if (errors.length === 0) return;
  const partly = new Error(`${errors.length} of the ${incidents.length} retries: ${errors[0].message}`);
  throw errors.find(outcomeUnknown) ?? (errors.length < incidents.length ? partly : errors[0]);
}

/** Retry resolves incidents. A job that has no retries left is given one. */
export const Retry = ({ label, incidents }: { label: string; incidents: Incident[] }) => (
  <Action label={label} subject={incidents.map((incident) => incident.incidentKey).join()} send={(id) => retry(incidents, id)} />
);
