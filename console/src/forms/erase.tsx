import { get, unlessMissing, write } from "../api";
import { plural } from "../format";
import { useRead } from "../hooks";
import { Loaded, Notice } from "../parts/states";
import { go } from "../place";
import type { Instance, Journal, Key, View } from "../replies";
import { Dialog, Form } from "./form";

const atOnce = 20;

/** children reads the instances that one has called from its journal. A search would have to look at every child in the cluster. */
async function children({ processInstanceKey, journalVersion }: View): Promise<Key[]> {
  const keys: Key[] = [];
  for (let seen = 0; seen < journalVersion;) {
    const { events } = await get<Journal>(`api/v1/instances/${processInstanceKey}/journal?from=${seen + 1}`);
    keys.push(...events.flatMap(({ type, key }) => (type === "CHILD_STARTED" && key) || []));
    seen = events.at(-1)?.version ?? journalVersion;
  }
  return keys;
}

/** descendants returns the instances that one has called, directly or not, and that are still kept. The node erases those with it. */
async function descendants(of: View): Promise<View[]> {
  const found: View[] = [];
  for (const keys = await children(of); keys.length > 0;) {
    const views = await Promise.all(
      keys.splice(0, atOnce).map((key) => get<View>(`v2/process-instances/${key}`).catch(unlessMissing)),
    );
    const kept = views.filter((view) => view !== undefined);
    found.push(...kept);
    keys.push(...(await Promise.all(kept.map(children))).flat());
  }
  return found;
}

const erase = (key: Key, requestId: string) =>
  write("POST", `v2/process-instances/${key}/deletion`, {}, requestId).then(() => go("instances"));

/** Erase is what can be done to an instance that has ended. */
export const Erase = ({ of }: { of: Instance }) => (
  <Dialog button="Erase" title={`Erase ${of.businessId ?? of.processInstanceKey}?`}>
    {() => <EraseForm of={of} />}
  </Dialog>
);

function EraseForm({ of }: { of: Instance }) {
  return (
    <div class="form">
      <p tabindex={-1} autofocus>
        Its journal and variables are deleted. The change feed tells its readers and the exports to drop their copies. Backups
        keep theirs. This cannot be undone.
      </p>
      <Loaded reading={useRead(() => descendants(of), [])}>
        {(called) => (
          <Form verb="Erase it" dangerous submit={(_, id) => erase(of.processInstanceKey, id)}>
            {called.length > 0 && (
              <Notice tone="warn">
                This also erases {plural(called.length, "instance")} that it called (
                {[...new Set(called.map((child) => child.processDefinitionId))].join(", ")}), which have copies of its data.
              </Notice>
            )}
          </Form>
        )}
      </Loaded>
    </div>
  );
}
