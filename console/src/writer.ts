// Every write of the console goes through a Writer, which keeps these rules.
//
// - An intention is what the user has confirmed: one content, for one purpose. It has one request id.
// - To send it again is to run the write that was first confirmed, whatever the page has read since.
// - An intention ends when a write is acknowledged, or when its button comes to mean something else. The next press gets a new id.
// - Where each write overwrites the last, an intention also ends once a later one may have taken effect.
// - A refusal speaks for one attempt. An outcome that was once unknown stays so until a write is acknowledged.
// - A failure is shown even if its form has gone by then.
import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { newRequestId, outcomeUnknown } from "./api";
import { refresh } from "./hooks";

type Write = (requestId: string) => Promise<unknown>;

interface Intention {
  requestId: string;
  write: Write;
  /** doubt is the latest failure, if the outcome of any attempt was unknown. */
  doubt?: Error;
}

export interface Failure {
  /** doubt says that a write may have taken effect. resendable says that the button would send that write again. */
  doubt?: Error;
  resendable?: boolean;
  /** refusal is that of the latest write, none of whose attempts has taken effect. */
  refusal?: Error;
}

export interface LateFailure extends Failure {
  /** what names the button and its page. */
  what: string;
}

export const lateFailures = { report(_: LateFailure) {} };

export interface Writer {
  busy: boolean;
  failure: Failure;
  /**
   * send does nothing while a write is under way. content is what the user has filled in. check can stop the write by
   * throwing. It is left out once the write may have taken effect, because it would then see the write's own effects.
   */
  send(content: string, write: Write, check?: () => Promise<void>): Promise<void>;
}

interface Options {
  /** name is that of the button. */
  name: string;
  /** purpose is for a button whose meaning follows what the page reads, such as Suspend and Resume. */
  purpose?: string;
  overwrites?: boolean;
}

/** unsent keeps a failed read from being taken for a write whose outcome is unknown. */
const unsent = (error: Error) =>
  Promise.reject(outcomeUnknown(error) ? new Error(`nothing was sent, because ${error.message}`) : error);

export function useWriter({ name, purpose, overwrites }: Options): Writer {
  const gone = useRef(false);
  useLayoutEffect(() => () => void (gone.current = true), []);
  const intentions = useMemo(() => new Map<string, Intention>(), [purpose]);
  const sending = useRef(false);
  const [shown, show] = useState<{ busy?: boolean; doubted?: Intention; refusal?: Error }>({});
  async function send(content: string, write: Write, check?: () => Promise<void>) {
    if (sending.current) return;
    sending.current = true;
    const intention = intentions.get(content) ?? { requestId: newRequestId(), write };
    intentions.set(content, intention);
    show({ busy: true });
    const what = `"${name}" on the page ${document.querySelector("h1")?.textContent}`;
    try {
      if (!intention.doubt) {
        intention.write = write;
        await check?.().catch(unsent);
      }
      await intention.write(intention.requestId);
      intentions.clear();
      show({});
    } catch (error) {
      if (intention.doubt || outcomeUnknown(error)) {
        intention.doubt = error as Error;
        if (overwrites) intentions.clear();
        intentions.set(content, intention);
        show({ doubted: intention });
      } else {
        show({ doubted: [...intentions.values()].find((other) => other.doubt), refusal: error as Error });
      }
      if (gone.current) lateFailures.report({ what, [intention.doubt ? "doubt" : "refusal"]: error });
    }
    sending.current = false;
    refresh();
  }
  const { busy = false, doubted, refusal } = shown;
  const resendable = doubted && !refusal && [...intentions.values()].includes(doubted);
  return { busy, failure: { doubt: doubted?.doubt, resendable, refusal }, send };
}

/** isRepeatedClick is true of the second click of a double click, by which time something else may be under the pointer. */
export const isRepeatedClick = (click: MouseEvent) => click.detail > 1;

// A key that is held down would go on to press whatever has the focus next, such as Resume after Suspend.
addEventListener("keydown", (event) => {
  if (event.key === "Enter" && event.repeat && !(event.target instanceof HTMLTextAreaElement)) event.preventDefault();
});
