import { day } from "../format";

interface Bar {
  begins: number;
  height: number;
  title: string;
  storm?: boolean;
}

/** HourChart has a bar for each of some hours in a row. scale puts the greatest height into words. */
export function HourChart({ bars, scale, label }: { bars: Bar[]; scale: (most: number) => string; label: string }) {
  const most = Math.max(...bars.map((bar) => bar.height));
  // The last day gets no label if too little of it is left to hold one.
  const labelled = (bar: Bar, i: number) => new Date(bar.begins).getHours() === 0 && i < 0.925 * bars.length;
  return (
    <div class="scroll">
      <div class="chart" role="img" aria-label={label}>
        <span class="most">{scale(most)}</span>
        {bars.map((bar, i) => (
          <div title={bar.title} data-day={labelled(bar, i) ? day(bar.begins) : undefined}>
            {bar.height > 0 && (
              <span class={bar.storm ? "storm" : undefined} style={{ height: `${(100 * bar.height) / most}%` }} />
            )}
          </div>
        ))}
      </div>
    </div>
  );
}
