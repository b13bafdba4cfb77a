import type { ComponentChildren as Children } from "preact";
import { useEffect, useRef } from "preact/hooks";

interface Framed {
  title: string;
  /** aside goes at the other end of the title's line. */
  aside?: Children;
  children: Children;
}

export function Page({ title, beside, lead, aside, children }: Framed & { beside?: Children; lead?: Children }) {
  const main = useRef<HTMLElement>(null);
  useEffect(() => void (document.title = `${title} · Millrace`), [title]);
  // Following a link within one document would otherwise leave the keyboard and the scroll bar behind.
  useEffect(() => {
    main.current?.focus({ preventScroll: true });
    scrollTo(0, 0);
  }, []);
  return (
    <main ref={main} tabindex={-1}>
      <header>
        <div>
          <div class="row">
            <h1>{title}</h1>
            {beside}
          </div>
          {lead && <p class="muted">{lead}</p>}
        </div>
        <div class="row">{aside}</div>
      </header>
      {children}
    </main>
  );
}

export function Card({ title, aside, children }: Framed) {
  return (
    <section class="card" aria-label={title}>
      <header>
        <h2>{title}</h2>
        <div class="row">{aside}</div>
      </header>
      {children}
    </section>
  );
}

export type Tone = "good" | "warn" | "bad" | "live" | "";

export function Tile(props: { label: string; value: string; unit?: string; tone?: Tone; href?: string; children?: Children }) {
  return (
    <div class={`tile ${props.tone ?? ""}`} role="group" aria-label={props.label}>
      {props.href ? <a href={props.href}>{props.label}</a> : <span>{props.label}</span>}
      <p>
        <strong>{props.value}</strong> {props.unit}
      </p>
      {props.children}
    </div>
  );
}

export interface Column<Row> {
  name: string;
  cell: (row: Row) => Children;
  numeric?: boolean;
}

/** A Table scrolls sideways by itself in a narrow window. id keeps a row's state with it when rows come and go. */
export function Table<Row>({ rows, id, columns }: { rows: Row[]; id: (row: Row) => string | number; columns: Column<Row>[] }) {
  const style = (column: Column<Row>) => (column.numeric ? "number" : undefined);
  return (
    <div class="scroll">
      <table>
        <thead>
          <tr>
            {columns.map((column) => (
              <th class={style(column)}>{column.name}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((row) => (
            <tr key={id(row)}>
              {columns.map((column) => (
                <td class={style(column)}>{column.cell(row)}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}
