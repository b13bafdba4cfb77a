import type { ComponentChildren as Children } from "preact";
import { useEffect, useState } from "preact/hooks";
import { search } from "../api";
import { count, moment } from "../format";
import { onRefresh, refresh, useRead } from "../hooks";
import type { Found } from "../replies";
import { Card } from "./layout";
import { Empty, Loaded, MissingShards, NoneFound } from "./states";

const pageSize = 25;

/** A Place is a page of a list. from is the one before it, for an empty page, which has no cursor to go back by. */
interface Place {
  number: number;
  cursor?: { after?: string; before?: string };
  from?: Place;
}

const firstPage: Place = { number: 1 };

/** searches announces "search" when the user asks for a list anew, even with the same filter. */
export const searches = new EventTarget();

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
  // The place is in the browser's history too, for the Back button.
  const list = JSON.stringify(filter);
  const [place, setPlace] = useState<Place>((history.state?.list === list && history.state.place) || firstPage);
  function turnTo(place: Place) {
    history.replaceState({ list, place }, "");
    setPlace(place);
  }
  useEffect(() => {
    const listening = new AbortController();
    searches.addEventListener("search", () => turnTo(firstPage), listening);
    return () => listening.abort();
  }, []);
  const read = (page: object) => search<Item>(what, { filter, sort: [{ field: newestBy, order: "DESC" }], page });
  async function readPage(place: Place): Promise<{ found: Found<Item>; here: Place; at: number }> {
    const found = await read({ limit: pageSize, ...place.cursor });
    if (!place.cursor?.before) return { found, here: place, at: Date.now() };
    if (found.items.length === 0) return readPage(firstPage);
    // Rows have come and gone since the way forward, so only a search can tell whether this is the first page.
    const isFirst = (await read({ limit: 1, before: found.page.startCursor })).items.length === 0;
    return { found, here: { ...place, number: isFirst ? 1 : Math.max(2, place.number) }, at: Date.now() };
  }
  const reading = useRead(() => readPage(place), [place], onRefresh);
  const previous = ({ items, page }: Found<Item>, { number, from }: Place) =>
    turnTo(items.length > 0 ? { number: number - 1, cursor: { before: page.startCursor } } : (from ?? firstPage));
  const next = ({ page }: Found<Item>, here: Place) =>
    turnTo({ number: here.number + 1, cursor: { after: page.endCursor }, from: here });

  function empty({ page }: Found<Item>, here: Place) {
    if (page.hasMore)
      return (
        <Empty title="Nothing so far">
          The shards have not looked at all instances yet. The search continues on the next page.
        </Empty>
      );
    return here.number > 1 ? <Empty title="Nothing more" /> : none;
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
        {({ found, here }) => (
          <>
            <MissingShards of={found} />
            {found.items.length > 0 ? children(found.items) : <NoneFound of={found}>{empty(found, here)}</NoneFound>}
            {(here.number > 1 || found.page.hasMore) && (
              <footer>
                <span class="muted">
                  Page {here.number}
                  {!found.page.hasMoreTotalItems && ` · ${count(found.page.totalItems)} in all`}
                </span>
                <div class="row">
                  <button disabled={here.number === 1} onClick={() => previous(found, here)}>
                    Previous
                  </button>
                  <button disabled={!found.page.hasMore} onClick={() => next(found, here)}>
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
