import { render, type ComponentChildren as Children, type JSX } from "preact";
import { useState } from "preact/hooks";
import { parseJSON } from "../api";
import { WriteFailure } from "../parts/states";
import type { Variables } from "../replies";
import { Warning } from "../warnings";
import { isRepeatedClick, useWriter } from "../writer";

let fields = 0;

/** useFieldId counts by itself, because Preact's useId would begin again in each dialog. */
const useFieldId = () => useState(() => `field-${++fields}`)[0];

export function Field({ label, hint, ...input }: { label: string; hint?: string } & JSX.IntrinsicElements["input"]) {
  const id = useFieldId();
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <input id={id} aria-describedby={hint && `${id}-hint`} autocomplete="off" spellcheck={false} {...input} />
      {hint && <small id={`${id}-hint`}>{hint}</small>}
    </div>
  );
}

/** nothing is the value of an option by which the user chooses no element. No id has a space. */
export const nothing = "no element";

interface ChoiceProps {
  label: string;
  name: string;
  options: string[][];
  chosen?: string;
  /** required refuses a first option whose value is empty. */
  required?: boolean;
  onChoose?: (value: string) => void;
}

export function Choice({ label, name, options, chosen, required, onChoose }: ChoiceProps) {
  const id = useFieldId();
  // Preact would put a chosen value back at each render, undoing the user's choice.
  const [value, setValue] = useState(chosen ?? options[0]?.[0]);
  function choose(value: string) {
    setValue(value);
    onChoose?.(value);
  }
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <select id={id} name={name} value={value} required={required} onChange={(event) => choose(event.currentTarget.value)}>
        {options.map(([value, text]) => (
          <option value={value}>{text}</option>
        ))}
      </select>
    </div>
  );
}

export function VariablesField(more: JSX.IntrinsicElements["textarea"]) {
  const id = useFieldId();
  return (
    <div class="field">
      <label for={id}>Variables</label>
      <textarea id={id} name="variables" rows={4} spellcheck={false} placeholder={'{"name": "value"}'} {...more} />
    </div>
  );
}

/** Pending keeps its form from being sent while that does not yet show what it would do. */
export const Pending = () => <input type="hidden" class="pending" />;

/** Entries are what a user filled in. */
export class Entries {
  constructor(readonly data: FormData) {}

  /** text is undefined for an empty field, which leaves it out of a request. */
  text(name: string) {
    return (this.data.get(name) as string | null)?.trim() || undefined;
  }

  variables(): Variables {
    let variables;
    try {
      variables = parseJSON(this.text("variables") ?? "{}");
    } catch (error) {
      throw new Error(`the variables are not JSON: ${(error as Error).message}`);
    }
    if (!JSON.stringify(variables).startsWith("{"))
      throw new Error('the variables must be a JSON object, as in {"name": "value"}');
    return variables;
  }

  toString() {
    return JSON.stringify([...this.data.values()].map((v) => (v instanceof File ? [v.name, v.size, v.lastModified] : v)));
  }
}

interface FormProps {
  verb: string;
  dangerous?: boolean;
  /** overwrites says that each of its writes can undo an earlier one, as when a variable is set. */
  overwrites?: boolean;
  /** cancel gives a form that is not in a dialog a way out. */
  cancel?: () => void;
  /** check runs before anything is sent, and stops the write by throwing. */
  check?: (entries: Entries) => Promise<void>;
  submit: (entries: Entries, requestId: string) => Promise<unknown>;
  children: Children;
}

/** A Form sends one write, and shows how that failed. */
export function Form({ verb, dangerous, overwrites, cancel, check, submit, children }: FormProps) {
  const writer = useWriter({ name: verb, overwrites });
  const send = (event: Event) => {
    event.preventDefault();
    const form = event.currentTarget as HTMLFormElement;
    const entries = new Entries(new FormData(form));
    const pending = form.querySelector(".pending");
    writer.send(
      String(entries),
      (requestId) => submit(entries, requestId),
      async () => {
        if (pending) throw new Warning("The dialog had not yet shown what this would do.");
        await check?.(entries);
      },
    );
  };
  return (
    <form class="form" onSubmit={send}>
      {children}
      <WriteFailure of={writer.failure} />
      <div class="row">
        {cancel && (
          <button type="button" onClick={cancel}>
            Cancel
          </button>
        )}
        <button
          class={dangerous ? "danger" : "primary"}
          aria-busy={writer.busy}
          onClick={(click) => isRepeatedClick(click) && click.preventDefault()}
        >
          {verb}
        </button>
      </div>
    </form>
  );
}

type DialogContent = (close: () => void) => Children;

/**
 * openDialog draws a dialog apart from the page, which goes on reading. So the dialog keeps what was on the screen when
 * it was opened, and stays even if its button goes. It closes when the user leaves the page.
 */
export function openDialog(title: string, content: DialogContent) {
  const dialog = document.body.appendChild(document.createElement("dialog"));
  const close = () => dialog.close();
  dialog.setAttribute("aria-label", title);
  addEventListener("hashchange", close);
  dialog.addEventListener("close", () => {
    removeEventListener("hashchange", close);
    render(null, dialog);
    dialog.remove();
  });
  render(
    <>
      <h2>{title}</h2>
      {content(close)}
      <button class="close" aria-label="Close" onClick={close}>
        ×
      </button>
    </>,
    dialog,
  );
  dialog.showModal();
}

/** A Dialog is a button, and what opens over the page when it is pressed. */
export const Dialog = (props: { button: string; title: string; primary?: boolean; children: DialogContent }) => (
  <button class={props.primary ? "primary" : undefined} onClick={() => openDialog(props.title, props.children)}>
    {props.button}
  </button>
);

interface ActionProps {
  label: string;
  /** subject names what the button acts on, if that can change while its label does not. */
  subject?: string;
  primary?: boolean;
  send: (requestId: string) => Promise<unknown>;
}

/** An Action is a button that sends one write at once. */
export function Action({ label, subject = "", primary, send }: ActionProps) {
  const writer = useWriter({ name: label, purpose: `${label} ${subject}` });
  return (
    <div class="retry">
      <button
        class={primary ? "primary" : undefined}
        onClick={(click) => isRepeatedClick(click) || writer.send("", send)}
        aria-busy={writer.busy}
      >
        {label}
      </button>
      <WriteFailure of={writer.failure} />
    </div>
  );
}
