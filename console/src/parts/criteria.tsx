import { moment, words } from "../format";

const fieldNames: Record<string, string> = {
  processDefinitionId: "Process",
  processDefinitionVersion: "Version",
  processInstanceKey: "Instance key",
  elementId: "Active element",
};

const operators: Record<string, string> = {
  $eq: "is",
  $in: "is",
  $neq: "is not",
  $notIn: "is not",
  $like: "matches",
  $gt: ">",
  $gte: "≥",
  $lt: "<",
  $lte: "≤",
};

const given = (members: object) => Object.entries(members).filter(([, value]) => value !== undefined);

function comparisons(subject: string, member: unknown, show: (value: string) => string = String): string[] {
  return given(typeof member === "object" && member !== null ? member : { $eq: member }).map(([operator, values]) =>
    operator === "$exists"
      ? `${subject} is ${values ? "set" : "not set"}`
      : `${subject} ${operators[operator]} ${[values].flat().map(show).join(" or ")}`,
  );
}

function criteria(filter: object): string[] {
  return given(filter).flatMap(([field, member]) => {
    if (field === "$or") return member.map((alternative: object) => `(${criteria(alternative).join(", and ")})`).join(" or ");
    if (field === "variables")
      return member.flatMap(({ name, value }: { name: string; value: unknown }) => comparisons(`Variable ${name}`, value));
    if (field === "tags") return `Tags include ${member.join(" and ")}`;
    return comparisons(fieldNames[field] ?? words(field), member, field.endsWith("Date") ? moment : String);
  });
}

/** Criteria states a filter of instances. It takes the very object that is sent, so it cannot say anything else. */
export const Criteria = ({ filter }: { filter: object }) => (
  <ul class="criteria">
    {criteria(filter).map((criterion) => (
      <li>{criterion}</li>
    ))}
  </ul>
);
