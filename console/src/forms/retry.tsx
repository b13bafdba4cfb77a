import { Problem, write } from "../api";
import { useWriter } from "../hooks";
import { WriteFailure } from "../parts/states";
import type { Incident } from "../replies";

async function retry({ incidentKey, jobKey, errorType }: Incident, requestId: string) {
  try {
    if (errorType === "JOB_NO_RETRIES")
      await write("PATCH", `v2/jobs/${jobKey}`, { changeset: { retries: 1 } }, `${requestId}-job`);
    await write("POST", `v2/incidents/${incidentKey}/resolution`, {}, requestId);
  } catch (error) {
    // If it is gone, somebody else has seen to it.
    if (!(error instanceof Problem && error.status === 404)) throw error;
  }
}

/** Retry resolves incidents. A job that has no retries left is given one first. */
export function Retry({ label, incidents }: { label: string; incidents: Incident[] }) {
  const writer = useWriter();
  const send = () =>
    writer.send(incidents.map((i) => i.incidentKey).join(), (id) => Promise.all(incidents.map((i) => retry(i, id))));
  return (
    <div class="retry">
      <button onClick={() => writer.busy || send()} aria-busy={writer.busy}>
        {label}
      </button>
      <WriteFailure error={writer.error} />
    </div>
  );
}
