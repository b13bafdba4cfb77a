import { useRef, useState } from "preact/hooks";
import { get } from "../api";
import { count, moment } from "../format";
import { often, onRefresh, refresh, useRead } from "../hooks";
import { Card } from "../parts/layout";
import { Loaded, Notice } from "../parts/states";
import { InstanceLink, Pill } from "../parts/values";
import type { Explanation, Instance } from "../replies";

/** withCommands shows as code what an advice has between backticks. */
const withCommands = (advice: string) => advice.split("`").map((part, at) => (at % 2 ? <code>{part}</code> : part));

/** Why reads nothing until it is asked to, because an explanation may search every shard. */
export function Why({ of }: { of: Instance }) {
  const [asked, setAsked] = useState(false);
  return (
    <Card
      title="Why it waits"
      aside={<button onClick={asked ? refresh : () => setAsked(true)}>{asked ? "Explain again" : "Explain"}</button>}
    >
      {asked && <Findings of={of} />}
    </Card>
  );
}

/** mostFollowed bounds the called instances that are read to see whether an explanation still holds. */
const mostFollowed = 5;

function Findings({ of }: { of: Instance }) {
  const latest = useRef(of);
  latest.current = of;
  const reading = useRead(
    async () => ({
      version: latest.current.journalVersion,
      ...(await get<Explanation>(`api/v1/why?id=${of.processInstanceKey}`)),
      time: new Date().toJSON(),
    }),
    [],
    onRefresh,
  );
  const ofChildren = reading.value?.findings.filter(
    (one) => one.journalVersion && one.processInstanceKey !== of.processInstanceKey,
  );
  const explained = [...new Map(ofChildren?.map((one) => [one.processInstanceKey, one.journalVersion!]))].slice(0, mostFollowed);
  const isAhead = async ([key, version]: (typeof explained)[number]) =>
    (await get<Instance>(`api/v1/instances/${key}`)).journalVersion > version;
  const children = useRead(
    async () => ({ since: reading.value, movedOn: (await Promise.all(explained.map(isAhead))).includes(true) }),
    [reading.value],
    often,
  ).value;
  // The explanation may be newer than the page.
  const hasMovedOn = (findings: Explanation["findings"], version: number) =>
    (children?.movedOn && children.since === reading.value) ||
    of.journalVersion > (findings.find((one) => one.processInstanceKey === of.processInstanceKey)?.journalVersion ?? version);
  return (
    <Loaded reading={reading}>
      {({ summary, findings, partial, time, version }) => (
        <>
          {hasMovedOn(findings, version) && <Notice tone="warn">The instance has moved on since, so this is out of date.</Notice>}
          <dl>
            {findings.map((finding) => (
              <div>
                <dt>
                  {finding.trouble ? (
                    <Pill tone="bad">Look</Pill>
                  ) : finding.fine ? (
                    <Pill tone="good">Fine</Pill>
                  ) : (
                    <Pill tone="">Waits</Pill>
                  )}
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
                  {finding.advice && !hasMovedOn(findings, version) && <small>{withCommands(finding.advice)}</small>}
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
