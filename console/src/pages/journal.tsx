import { useEffect, useRef } from "preact/hooks";
import { clock, count, moment, words } from "../format";
import { nameOf, type Model } from "../model";
import { Json } from "../parts/values";
import { link } from "../place";
import type { JournalEvent } from "../replies";

/** A journal has no greatest length, so only the page around the chosen version is read. */
export const eventsPerPage = 500;

interface Stepping {
  version: number;
  last: number;
  model?: Model;
  step: (version: number) => void;
}

/** titleOf tells a message that a wait has taken from one that has only come. */
const titleOf = ({ type, elementId }: JournalEvent) =>
  type === "MESSAGE_RECEIVED" && !elementId ? "Message kept for a later wait" : words(type);

export function Stepper({ version, last, event, model, step }: Stepping & { event?: JournalEvent }) {
  return (
    <div class={`stepper ${version < last ? "past" : ""}`}>
      <button aria-label="Step back" disabled={version === 1} onClick={() => step(version - 1)}>
        ‹
      </button>
      <button aria-label="Step forward" disabled={version === last} onClick={() => step(version + 1)}>
        ›
      </button>
      <input
        type="range"
        aria-label="Version"
        min={1}
        max={last}
        value={version}
        onInput={(e) => step(e.currentTarget.valueAsNumber)}
      />
      <output>
        <strong>
          Version {count(version)} of {count(last)}
        </strong>
        <small>{event && titleOf(event) + (event.elementId ? `: ${nameOf(model, event.elementId)}` : "")}&nbsp;</small>
      </output>
      <button disabled={version === last} onClick={() => step(last)}>
        Back to now
      </button>
    </div>
  );
}

const alarming = /INCIDENT_RAISED|JOB_FAILED|INPUT_LAPSED|MESSAGE_MAY_HAVE_BEEN_MISSED/;

/** context is the pixels of neighbouring events that stay in sight. */
const context = 80;

export function Events({ events, version, last, model, step }: Stepping & { events: JournalEvent[] }) {
  const list = useRef<HTMLOListElement>(null);
  // scrollIntoView would move the page too, and with it the diagram out of sight.
  useEffect(() => {
    const box = list.current!;
    const row = box.querySelector<HTMLElement>("[aria-current]");
    if (!row) return;
    const [top, bottom] = [row.offsetTop - context, row.offsetTop + row.offsetHeight + context];
    box.scrollTop = Math.max(bottom - box.clientHeight, Math.min(box.scrollTop, top));
  }, [version, events]);
  const [from, until] = [events[0]?.version ?? 1, events.at(-1)?.version ?? last];
  return (
    <>
      <ol class="journal" ref={list}>
        {events.map((event) => (
          <li
            key={event.version}
            class={event.version > version ? "later" : undefined}
            aria-current={event.version === version || undefined}
          >
            {/* The slider takes a keyboard through the versions, so these are not hundreds of stops for Tab. */}
            <button tabindex={-1} onClick={() => step(event.version)}>
              <span class="muted">{event.version}</span>
              <span>
                <strong class={alarming.test(event.type) ? "alarm" : undefined}>{titleOf(event)}</strong>
                {event.elementId && ` · ${nameOf(model, event.elementId)}`}
              </span>
              <time class="muted" datetime={event.time} title={moment(event.time)}>
                {clock(event.time)}
              </time>
            </button>
            <Particulars of={event} />
          </li>
        ))}
      </ol>
      {(from > 1 || until < last) && (
        <footer>
          <button disabled={from === 1} onClick={() => step(from - 1)}>
            Earlier events
          </button>
          <button disabled={until >= last} onClick={() => step(until + 1)}>
            Later events
          </button>
        </footer>
      )}
    </>
  );
}

const sectionOfKey: Record<string, string> = {
  SIGNAL_RECEIVED: "signals",
  MESSAGE_RECEIVED: "messages",
  CHILD_STARTED: "instances",
  CHILD_COMPLETED: "instances",
  CHILD_INCIDENT_RAISED: "instances",
  CHILD_INCIDENT_CLEARED: "instances",
};

/** meanings explains the events whose types do not speak for themselves. */
const meanings: Record<string, string> = {
  INPUT_QUEUED: "recorded by an earlier release, to be taken later",
  ELEMENT_HELD: "it goes on when the instance is resumed",
  INPUT_LAPSED: "never taken, because its wait had ended before its turn",
  MESSAGE_MAY_HAVE_BEEN_MISSED: "a timer or a cancellation went on before the shard of this key had answered",
};

function Particulars({
  of: { type, key, name, correlationKey, dueAt, errorMessage, variables, holdBefore, requestId, actor },
}: {
  of: JournalEvent;
}) {
  const section = key && sectionOfKey[type];
  return (
    <div class="particulars">
      {name && (section ? <a href={link(`${section}/${key}`)}>{name}</a> : <code>{name}</code>)}
      {correlationKey && <span>key {correlationKey}</span>}
      {dueAt && <span>due {moment(dueAt)}</span>}
      {meanings[type] && <span>{meanings[type]}</span>}
      {holdBefore && <span>holds tokens before {holdBefore.join(", ")}</span>}
      {errorMessage && <span>{errorMessage}</span>}
      {variables && Object.keys(variables).length > 0 && <Json value={variables} />}
      {actor && <strong>by {actor}</strong>}
      {requestId && <span>request {requestId}</span>}
    </div>
  );
}
