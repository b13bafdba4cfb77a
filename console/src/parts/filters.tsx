import type { ComponentChildren as Children } from "preact";
import { latestDefinitions } from "../api";
import { useSeesInstances } from "../caller";
import { Field } from "../forms/form";
import { refresh, useRead } from "../hooks";
import { go, link, type Query } from "../place";
import { searches } from "./results";
import { Notice } from "./states";

/** readQuery keeps the filters that a list has, given those that are its own, and drops the spaces around their values. */
export function readQuery(query: Query, own: string[]): Query {
  const given = ["process", "version", "element", ...own].map((name) => [name, query[name]?.trim()]);
  return Object.fromEntries(given.filter(([, value]) => value));
}

/** apply makes a list show what its fields say, and returns that once the address has changed. */
async function apply(section: string, form: HTMLFormElement) {
  const typed = Object.fromEntries(new FormData(form)) as Query;
  const query = readQuery(typed, Object.keys(typed));
  if (location.hash !== link(section, query)) {
    go(section, query);
    await new Promise((moved) => addEventListener("hashchange", moved, { once: true }));
  }
  return query;
}

/** AllMatching is a button that acts on the filter which is on the screen, even if that has not been searched for yet. */
export function AllMatching({ section, label, open }: { section: string; label: string; open: (query: Query) => void }) {
  async function press() {
    const form = document.querySelector<HTMLFormElement>("form.filters")!;
    if (form.reportValidity()) open(await apply(section, form));
  }
  return <button onClick={press}>{label}</button>;
}

/** IgnoredFilters names what an address has beyond the query that a list has read from it. */
export function IgnoredFilters({ address, query }: { address: Query; query: Query }) {
  const ignored = Object.keys(address).filter((name) => address[name]?.trim() && !Object.hasOwn(query, name));
  return ignored.length > 0 && <Notice tone="warn">The address has what is no filter of this list: {ignored.join(", ")}.</Notice>;
}

/** Filters keeps a list's filters in the address. Its children are fields named as in the query. */
export function Filters({ section, query, children }: { section: string; query: Query; children: Children }) {
  const submit = (event: Event) => {
    event.preventDefault();
    apply(section, event.currentTarget as HTMLFormElement);
    searches.dispatchEvent(new Event("search"));
    refresh();
  };
  const known = useRead(useSeesInstances() ? latestDefinitions : async () => [], []).value ?? [];
  return (
    <form class="filters" key={JSON.stringify(query)} onSubmit={submit} aria-label="Filters">
      <Field label="Process" name="process" defaultValue={query.process} list="processes" placeholder="Any" />
      <datalist id="processes">
        {known.map((definition) => (
          <option value={definition.processDefinitionId} />
        ))}
      </datalist>
      <Field label="Version" name="version" defaultValue={query.version} inputmode="numeric" pattern="\d*" placeholder="Any" />
      <Field label="At element" name="element" defaultValue={query.element} placeholder="Its id" />
      {children}
      <div class="row">
        <button class="primary">Search</button>
        {Object.keys(query).length > 0 && <a href={link(section)}>Clear</a>}
      </div>
    </form>
  );
}

/** like returns a comparison in which only * has a special meaning. */
export const like = (pattern: string) => ({ $like: pattern.replace(/[\\?]/g, "\\$&") });

/** sharedFilter is what the fields that every list has ask of a search. */
export const sharedFilter = (query: Query) => ({
  processDefinitionId: query.process,
  // The node refuses what is no number. As NaN it would be sent as null, which selects all versions.
  processDefinitionVersion: Number.isSafeInteger(Number(query.version)) ? Number(query.version) : query.version,
  elementId: query.element,
});
