import type { ComponentChildren as Children } from "preact";
import { latestDefinitions } from "../api";
import { Field } from "../forms/form";
import { refresh, useRead } from "../hooks";
import { go, link, type Query } from "../place";

/** Filters keeps a list's filters in the address. Its children are fields named as in the query. */
export function Filters({ section, query, children }: { section: string; query: Query; children: Children }) {
  const submit = (event: Event) => {
    event.preventDefault();
    go(section, Object.fromEntries(new FormData(event.currentTarget as HTMLFormElement)) as Query);
    refresh();
  };
  const known = useRead(latestDefinitions, []).value ?? [];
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

/** sharedFilter is what the fields that every list has ask of a search. */
export const sharedFilter = (query: Query) => ({
  processDefinitionId: query.process,
  processDefinitionVersion: query.version && Number(query.version),
  elementId: query.element,
});
