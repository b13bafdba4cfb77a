import { useState } from "preact/hooks";
import { get } from "../api";
import { count, moment } from "../format";
import { onRefresh, refresh, useRead } from "../hooks";
import { Card } from "../parts/layout";
import { Loaded } from "../parts/states";
import { InstanceLink, Pill } from "../parts/values";
import type { Explanation, Instance } from "../replies";

/** withCommands shows as code what an advice has between backticks. */
const withCommands = (advice: string) => advice.split("`").map((part, at) => (at % 2 ? <code>{part}</code> : part));

/** Why reads nothing until it is asked to, because an explanation may search every shard. That goes when the instance moves on. */
export function Why({ of }: { of: Instance }) {
  const [askedAt, setAskedAt] = useState<number>();
  const asked = askedAt === of.journalVersion;
  return (
    <Card
      title="Why it waits"
      aside={
        <button onClick={asked ? refresh : () => setAskedAt(of.journalVersion)}>{asked ? "Explain again" : "Explain"}</button>
      }
    >
      {asked && <Findings of={of} />}
    </Card>
  );
}

function Findings({ of }: { of: Instance }) {
  const reading = useRead(
    async () => ({ ...(await get<Explanation>(`api/v1/why?id=${of.processInstanceKey}`)), time: new Date().toJSON() }),
    [],
    onRefresh,
  );
  return (
    <Loaded reading={reading}>
      {({ summary, findings, partial, time }) => (
        <>
          <dl>
            {findings.map((finding) => (
              <div>
                <dt>
                  <Pill tone={finding.trouble ? "bad" : ""}>{finding.trouble ? "Look" : "Fine"}</Pill>
                </dt>
                <dd>
                  {finding.text}
                  {finding.count > 1 && ` There are ${count(finding.count)} like it.`}
                  {finding.processInstanceKey &&
                    finding.processInstanceKey !== of.processInstanceKey && [
                      " This is in the instance ",
                      <InstanceLink to={{ processInstanceKey: finding.processInstanceKey }} />,
                      ".",
                    ]}
                  {finding.advice && <small>{withCommands(finding.advice)}</small>}
                </dd>
              </div>
            ))}
          </dl>
          <footer class="muted">
            {summary}
            {partial && " Some instances or waits were not looked at."}
            {` As of ${moment(time)}.`}
          </footer>
        </>
      )}
    </Loaded>
  );
}
