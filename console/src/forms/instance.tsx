import { useState } from "preact/hooks";
import { write } from "../api";
import { moment, plural } from "../format";
import { labelOf, useModel } from "../model";
import type { Instance, Wait } from "../replies";
import { Action, Choice, Dialog, Field, Form, VariablesField, type Entries } from "./form";
import { Hold } from "./hold";
import { MigrateForm } from "./migrate";
import { ModifyForm } from "./modify";

/** thisMinute is the earliest time that a timer can be moved to. One in the past would fire it, and is likely a slip. */
function thisMinute() {
  const now = new Date();
  return new Date(now.getTime() - now.getTimezoneOffset() * 60_000).toISOString().slice(0, "2026-03-01T12:00".length);
}

/** isMovable is false for the back-off of a job, which is a timer with the job's key. */
const isMovable = (wait: Wait) => wait.kind === "TIMER" && !!wait.elementId && !wait.key;

/** InstanceActions are what can be done to an instance that has not ended. */
export function InstanceActions({ of }: { of: Instance }) {
  const { processInstanceKey: key, businessId, waits } = of;
  const [verb, route] = of.state === "SUSPENDED" ? ["Resume", "resumption"] : ["Suspend", "suspension"];
  const timers = [...new Set(waits.filter(isMovable).map((wait) => wait.elementId))];
  const called = waits.filter((wait) => wait.kind === "CHILD").length;
  function moveTimer(entries: Entries, requestId: string) {
    const due = entries.text("due");
    return write(
      "POST",
      `api/v1/instances/${key}/timers`,
      { elementId: entries.text("element"), dueAt: due && new Date(due).toISOString() },
      requestId,
    );
  }
  return (
    <>
      <Action
        label={verb}
        primary={of.state === "SUSPENDED"}
        send={(id) => write("POST", `v2/process-instances/${key}/${route}`, {}, id)}
      />
      <Hold of={of} />
      {timers.length > 0 && (
        <Dialog button="Move timer" title="Move a timer, or fire it now">
          {(close) => (
            <Form verb="Move" overwrites submit={(e, id) => moveTimer(e, id).then(close)}>
              <TimerFields of={of} timers={timers} />
            </Form>
          )}
        </Dialog>
      )}
      <Dialog button="Send message" title="Send a message to this instance">
        {(close) => (
          <Form
            verb="Send"
            submit={(e, id) =>
              write("POST", `api/v1/instances/${key}/messages`, { name: e.text("name"), variables: e.variables() }, id).then(
                close,
              )
            }
          >
            <MessageField of={of} />
            <VariablesField />
          </Form>
        )}
      </Dialog>
      <Dialog button="Set variables" title="Set variables">
        {(close) => (
          <Form
            verb="Set"
            overwrites
            submit={(e, id) =>
              write("PUT", `v2/element-instances/${key}/variables`, { variables: e.variables() }, id).then(close)
            }
          >
            <p>The variables that you name are added or replaced. The others are unchanged.</p>
            <VariablesField required />
          </Form>
        )}
      </Dialog>
      <Dialog button="Modify" title="Move this instance to another element">
        {(close) => <ModifyForm of={of} close={close} />}
      </Dialog>
      <Dialog button="Migrate" title="Migrate this instance to another version">
        {(close) => <MigrateForm of={of} close={close} />}
      </Dialog>
      {!of.parentProcessInstanceKey && (
        <Dialog button="Cancel instance" title={`Cancel ${businessId ?? key}?`}>
          {(close) => (
            <Form
              verb="Cancel it"
              dangerous
              submit={(e, id) =>
                write(
                  "POST",
                  `v2/process-instances/${key}/cancellation`,
                  { skipListeners: e.text("listeners") === "skip" },
                  id,
                ).then(close)
              }
            >
              <p tabindex={-1} autofocus>
                It ends at once, with its jobs, timers and waits
                {called > 0 && `, and so ${called === 1 ? "does" : "do"} the ${plural(called, "instance")} that it has called`}.
                Its journal is kept. This cannot be undone.
              </p>
              <ListenersField of={of} />
            </Form>
          )}
        </Dialog>
      )}
    </>
  );
}

/** MessageField proposes only the one message at which the instance stands, because any other may interrupt it. */
function MessageField({ of: { waits, elements } }: { of: Instance }) {
  const messages = waits.filter((wait) => wait.kind === "MESSAGE");
  const namesOf = (some: Wait[]) => [...new Set(some.map((wait) => wait.name))];
  const awaited = namesOf(messages.filter((wait) => elements.some(({ elementId }) => elementId === wait.elementId)));
  const others = namesOf(messages).filter((name) => !awaited.includes(name));
  const hint = [
    awaited.length > 0 && `It waits for ${awaited.join(", ")}.`,
    others.length > 0 && `It would react to ${others.join(", ")}, which may interrupt it.`,
    "If nothing waits for a message yet, it is kept until something does.",
  ];
  return (
    <Field
      label="Message name"
      name="name"
      defaultValue={awaited.length === 1 ? awaited[0] : ""}
      required
      hint={hint.filter(Boolean).join(" ")}
    />
  );
}

function TimerFields({ of, timers }: { of: Instance; timers: string[] }) {
  const [now, setNow] = useState(false);
  const model = useModel(of).value;
  function describe(id: string) {
    const [first, ...others] = of.waits.filter((wait) => isMovable(wait) && wait.elementId === id);
    return [
      id,
      `${labelOf(model, id)}: ${others.length > 0 ? `all ${plural(others.length + 1, "timer")}` : `due ${moment(first!.dueAt!)}`}`,
    ];
  }
  const times = [
    ["later", "At a time"],
    ["now", "Now"],
  ];
  return (
    <>
      <Choice label="Timer" name="element" options={timers.map(describe)} />
      <Choice label="Fire it" name="when" options={times} onChoose={(when) => setNow(when === "now")} />
      {!now && <Field label="Due" name="due" type="datetime-local" required min={thisMinute()} max="9999-12-31T23:59" />}
    </>
  );
}

function ListenersField({ of }: { of: Instance }) {
  if (!useModel(of).value?.hasCancelingListeners) return null;
  const options = [
    ["run", "Run them: it ends once they have answered"],
    ["skip", "Skip them, even if they are running"],
  ];
  return <Choice label="Canceling listeners" name="listeners" options={options} />;
}
