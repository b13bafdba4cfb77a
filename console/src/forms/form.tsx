import type { ComponentChildren as Children, JSX } from "preact";
import { useEffect, useId, useRef, useState } from "preact/hooks";
import { parseJSON } from "../api";
import { useWriter } from "../hooks";
import { WriteFailure } from "../parts/states";
import type { Variables } from "../replies";

export function Field({ label, hint, ...input }: { label: string; hint?: string } & JSX.IntrinsicElements["input"]) {
  const id = useId();
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <input id={id} aria-describedby={hint && `${id}-hint`} autocomplete="off" spellcheck={false} {...input} />
      {hint && <small id={`${id}-hint`}>{hint}</small>}
    </div>
  );
}

export function Choice({ label, name, options, chosen }: { label: string; name: string; options: string[][]; chosen?: string }) {
  const id = useId();
  // Preact would put a chosen value back at each render, undoing the user's choice.
  const [value, setValue] = useState(chosen ?? options[0]?.[0]);
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <select id={id} name={name} value={value} onChange={(event) => setValue(event.currentTarget.value)}>
        {options.map(([value, text]) => (
          <option value={value}>{text}</option>
        ))}
      </select>
    </div>
  );
}

export function VariablesField({ required }: { required?: boolean }) {
  const id = useId();
  return (
    <div class="field">
      <label for={id}>Variables</label>
      <textarea id={id} name="variables" rows={4} spellcheck={false} required={required} placeholder={'{"name": "value"}'} />
    </div>
  );
}

/** Entries are what a user filled in. */
export class Entries {
  constructor(readonly data: FormData) {}

  /** text is undefined for an empty field, which leaves it out of a request. */
  text(name: string) {
    return (this.data.get(name) as string | null)?.trim() || undefined;
  }

  variables(): Variables {
    try {
      return parseJSON(this.text("variables") ?? "{}");
    } catch (error) {
      throw new Error(`the variables are not JSON: ${(error as Error).message}`);
    }
  }

  toString() {
    return JSON.stringify([...this.data.values()].map((v) => (v instanceof File ? [v.name, v.size, v.lastModified] : v)));
  }
}

interface FormProps {
  verb: string;
  dangerous?: boolean;
  /** cancel gives a form that is not in a dialog a way out. */
  cancel?: () => void;
  submit: (entries: Entries, requestId: string) => Promise<unknown>;
  children: Children;
}

/** A Form sends one write, and shows how that failed. */
export function Form({ verb, dangerous, cancel, submit, children }: FormProps) {
  const writer = useWriter();
  const send = (event: Event) => {
    event.preventDefault();
    const entries = new Entries(new FormData(event.currentTarget as HTMLFormElement));
    if (!writer.busy) writer.send(String(entries), (requestId) => submit(entries, requestId));
  };
  return (
    <form class="form" onSubmit={send}>
      {children}
      <WriteFailure error={writer.error} />
      <div class="row">
        {cancel && (
          <button type="button" onClick={cancel}>
            Cancel
          </button>
        )}
        <button class={dangerous ? "danger" : "primary"} aria-busy={writer.busy}>
          {verb}
        </button>
      </div>
    </form>
  );
}

/** A Dialog is a button, and what opens over the page when it is pressed. */
export function Dialog(props: { button: string; title: string; primary?: boolean; children: (close: () => void) => Children }) {
  const [open, setOpen] = useState(false);
  const dialog = useRef<HTMLDialogElement>(null);
  const close = () => dialog.current?.close();
  useEffect(() => dialog.current?.showModal(), [open]);
  return (
    <>
      <button class={props.primary ? "primary" : undefined} onClick={() => setOpen(true)}>
        {props.button}
      </button>
      {open && (
        <dialog ref={dialog} aria-label={props.title} onClose={() => setOpen(false)}>
          <h2>{props.title}</h2>
          {props.children(close)}
          <button class="close" aria-label="Close" onClick={close}>
            ×
          </button>
        </dialog>
      )}
    </>
  );
}

/** An Action is a button that sends one write at once. */
export function Action({
  label,
  primary,
  send,
}: {
  label: string;
  primary?: boolean;
  send: (requestId: string) => Promise<unknown>;
}) {
  const writer = useWriter();
  return (
    <div class="retry">
      <button
        class={primary ? "primary" : undefined}
        onClick={() => writer.busy || writer.send(label, send)}
        aria-busy={writer.busy}
      >
        {label}
      </button>
      <WriteFailure error={writer.error} />
    </div>
  );
}
