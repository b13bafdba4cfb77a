// Where the user is lives in the address's fragment, so that any screen can be linked
// to, and a node needs to serve one page only.
import { useEffect, useState } from "preact/hooks";

export type Query = Record<string, string | undefined>;

export interface Place {
  section: string;
  /** key is that of the one thing shown, or empty for the section's list. */
  key: string;
  query: Query;
}

export function link(path: string, query: Query = {}) {
  const given = new URLSearchParams(Object.entries(query).filter((entry): entry is [string, string] => !!entry[1]));
  return `#/${path}${given.size > 0 ? "?" + given : ""}`;
}

/** addressedTenant is empty only until the caller is known. */
export const addressedTenant = () => new URLSearchParams(location.search).get("tenant") ?? "";

export const go = (path: string, query?: Query) => location.assign(link(path, query));

/** bookmark notes in the address what a page already shows, and leaves no stop for the Back button. */
export function bookmark(path: string, query?: Query) {
  // The page may be about to go, because the user has just left it.
  if (location.hash.split("?")[0] === link(path)) history.replaceState(null, "", link(path, query));
}

export const isKey = (text: string) => /^\d{1,19}$/.test(text) && BigInt(text) < 2n ** 63n;

export function here(): Place {
  const [path = "", query] = location.hash.slice(2).split("?");
  const [section = "", key = ""] = path.split("/");
  return { section, key, query: Object.fromEntries(new URLSearchParams(query)) };
}

export function usePlace() {
  const [place, setPlace] = useState(here);
  useEffect(() => {
    const moved = () => setPlace(here());
    addEventListener("hashchange", moved);
    moved();
    return () => removeEventListener("hashchange", moved);
  }, []);
  return place;
}
