import type { ComponentChildren as Children } from "preact";
import { useState } from "preact/hooks";
import { search } from "../api";
import { count, moment } from "../format";
import { onRefresh, refresh, useRead } from "../hooks";
import type { Found } from "../replies";
import { Card } from "./layout";
import { Empty, Loaded, MissingShards, NoneFound } from "./states";

const pageSize = 25;

interface Props<Item> {
  /** what is searched, as in the API's paths. */
  what: string;
  filter: object;
  /** newestBy is the one field by which that search sorts. */
  newestBy: string;
  none: Children;
  /** actions are for all the items of a page. */
  actions?: (items: Item[]) => Children;
  children: (items: Item[]) => Children;
}

/**
 * Results shows a search page by page, and a new filter begins at the first. It is not
 * live: rows must not move under the pointer, and a search can cost every shard a scan.
 */
export const Results = <Item,>(props: Props<Item>) => <Pages key={JSON.stringify(props.filter)} {...props} />;

function Pages<Item>({ what, filter, newestBy, none, actions, children }: Props<Item>) {
  // Cursors only lead onwards, so the way back is kept. It is in the browser's history too, for the Back button.
  const list = JSON.stringify(filter);
  const [cursors, turnTo] = useState<string[]>(history.state?.list === list ? history.state.cursors : []);
  function setCursors(cursors: string[]) {
    history.replaceState({ list, cursors }, "");
    turnTo(cursors);
  }
  const query = { filter, sort: [{ field: newestBy, order: "DESC" }], page: { limit: pageSize, after: cursors.at(-1) } };
  const reading = useRead(
    async () => ({ found: await search<Item>(what, query), before: cursors, at: Date.now() }),
    [cursors],
    onRefresh,
  );

  function empty({ page }: Found<Item>, before: string[]) {
    if (page.hasMore)
      return (
        <Empty title="Nothing so far">
          The shards have not looked at all instances yet. The search continues on the next page.
        </Empty>
      );
    return before.length > 0 ? <Empty title="Nothing more" /> : none;
  }

  const shown = reading.value;
  const aside = shown && (
    <>
      <span class="muted">As of {moment(shown.at)}</span>
      <button onClick={refresh}>Refresh</button>
      {actions?.(shown.found.items)}
    </>
  );
  return (
    <Card title="Results" aside={aside}>
      <Loaded reading={reading}>
        {({ found, before }) => (
          <>
            <MissingShards of={found} />
            {found.items.length > 0 ? children(found.items) : <NoneFound of={found}>{empty(found, before)}</NoneFound>}
            {(before.length > 0 || found.page.hasMore) && (
              <footer>
                <span class="muted">
                  Page {before.length + 1}
                  {!found.page.hasMoreTotalItems && ` · ${count(found.page.totalItems)} in all`}
                </span>
                <div class="row">
                  <button disabled={before.length === 0} onClick={() => setCursors(before.slice(0, -1))}>
                    Previous
                  </button>
                  <button disabled={!found.page.hasMore} onClick={() => setCursors([...before, found.page.endCursor!])}>
                    Next
                  </button>
                </div>
              </footer>
            )}
          </>
        )}
      </Loaded>
    </Card>
  );
}
