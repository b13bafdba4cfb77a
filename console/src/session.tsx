import { useEffect, useState } from "preact/hooks";
import { session } from "./api";
import { Empty, Notice } from "./parts/states";
import type { Caller } from "./replies";

export function useSessionEnded() {
  const [ended, setEnded] = useState(false);
  useEffect(() => {
    const end = () => setEnded(true);
    session.addEventListener("ended", end);
    return () => session.removeEventListener("ended", end);
  }, []);
  return ended;
}

/** The node brings the user back to the same screen afterwards. */
const SignInLink = () => <a href={`sign-in?${new URLSearchParams({ to: location.hash })}`}>Sign in</a>;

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
  if (!caller?.name) return null;
  const signOut = () => fetch("sign-in", { method: "DELETE" }).then(() => location.reload());
  return (
    <span class="account">
      {caller.name}
      {session.offered && <button onClick={signOut}>Sign out</button>}
    </span>
  );
}
