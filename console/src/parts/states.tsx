import type { ComponentChildren as Children } from "preact";
import { Problem } from "../api";
import { capital, count, plural } from "../format";
import type { Reading } from "../hooks";
import type { Gathered } from "../replies";
import { Warning } from "../warnings";
import type { Failure } from "../writer";
import type { Tone } from "./layout";

export function Empty({ title, children }: { title: string; children?: Children }) {
  return (
    <div class="empty">
      <strong>{title}</strong>
      {children && <div>{children}</div>}
    </div>
  );
}

export function Notice({ tone, children }: { tone: Tone; children: Children }) {
  return (
    <div class={`notice ${tone}`} role={tone === "bad" ? "alert" : "status"}>
      {children}
    </div>
  );
}

export const Loading = () => (
  <div class="empty loading" role="status">
    Loading…
  </div>
);

/** Loaded shows a reading, or why it cannot. What could not be renewed stays, and says so. */
export function Loaded<T>({ reading: { value, error }, children }: { reading: Reading<T>; children: (value: T) => Children }) {
  if (value === undefined && !error) return <Loading />;
  const passing = error instanceof Problem && (error.status === 0 || error.status >= 500);
  return (
    <>
      {error && (
        <Notice tone="bad">
          {capital(error.message)}. {value !== undefined && "This is what was last seen. "}
          {passing && "The console keeps trying."}
        </Notice>
      )}
      {value !== undefined && children(value)}
    </>
  );
}

export const isWhole = (answer?: Gathered) => answer?.missingShards.length === 0;

/** NoneFound shows its children, which say that a list is empty, only if all shards have said so. */
export const NoneFound = ({ of, children }: { of: Gathered; children: Children }) =>
  isWhole(of) ? children : <Empty title="Nothing on the shards that answered" />;

/** atLeast shows a count that may lack some shards. */
export const atLeast = (n: number, of?: Gathered) => (isWhole(of) ? "" : "≥ ") + count(n);

const mostNamed = 4;

export function MissingShards({ of }: { of?: Gathered }) {
  const shards = of?.missingShards ?? [];
  const partial = of?.partialInstances?.join(", ");
  if (shards.length === 0 && partial)
    return (
      <Notice tone="warn">
        This is incomplete: what has ended is left out for instances with very long journals, such as {partial}.
      </Notice>
    );
  if (shards.length === 0) return null;
  const which = shards.length > mostNamed ? plural(shards.length, "shard") : shards.map((id) => `shard ${id}`).join(", ");
  return <Notice tone="warn">This is incomplete: {which} did not answer. The instances there are left out.</Notice>;
}

export function WriteFailure({ of: { doubt, resendable, refusal } }: { of: Failure }) {
  return (
    <>
      {doubt && (
        <Notice tone="warn">
          <strong>{resendable ? "This" : "An earlier request"} may have taken effect:</strong> {doubt.message}.
          {resendable && " Sending it again unchanged is safe: it counts once."}
        </Notice>
      )}
      {refusal instanceof Warning && (
        <Notice tone="warn">
          <strong>Nothing was sent.</strong> {refusal.message} Press the button again to go ahead.
        </Notice>
      )}
      {refusal && !(refusal instanceof Warning) && (
        <Notice tone="bad">
          <strong>Refused:</strong> {refusal.message}
        </Notice>
      )}
    </>
  );
}
