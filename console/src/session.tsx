import { useEffect, useState } from "preact/hooks";
import { changeSession, session } from "./api";
import { Empty, Notice } from "./parts/states";
import { addressedTenant } from "./place";
import type { Caller } from "./replies";

export function useSessionEnded() {
  const [ended, setEnded] = useState(false);
  useEffect(() => {
    const listening = new AbortController();
    for (const type of ["ended", "renewed"]) session.addEventListener(type, () => setEnded(type === "ended"), listening);
    return () => listening.abort();
  }, []);
  return ended;
}

/** The node brings the user back to the same tenant and screen afterwards. */
const SignInLink = () => <a href={`sign-in?${new URLSearchParams({ to: location.hash, tenant: addressedTenant() })}`}>Sign in</a>;

export const SignedOut = () => (
  <main>
    <div class="card">
      <Empty title="You are not signed in">
        <SignInLink /> with your organization's account.
      </Empty>
    </div>
  </main>
);

/** SessionEnded leaves the page as it is, so that nothing that the user has typed is lost unseen. */
export const SessionEnded = () => (
  <div class="banner">
    <Notice tone="warn">
      Your session has ended. <SignInLink />
    </Notice>
  </div>
);

export function Account({ caller }: { caller?: Caller }) {
  const [failed, setFailed] = useState(false);
  if (!caller?.name) return null;
  const signOut = () =>
    changeSession("DELETE", "sign-in").then(
      (reply) => (reply.ok ? location.reload() : setFailed(true)),
      () => setFailed(true),
    );
  return (
    <span class="account">
      {caller.name}
      {session.offered && <button onClick={signOut}>Sign out</button>}
      {failed && <span role="alert">That failed, so you are still signed in.</span>}
    </span>
  );
}
