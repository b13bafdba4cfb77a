// The FEEL library of form-js computes with floats. Here it still runs an expression, but hands each operation on numbers
// back to be done in decimals of 34 digits, as the engine does it.
import * as feelin from "@bpmn-io/feelin";
import Decimal from "decimal.js";
import { forFormJS, mapLeaves } from "./draft";

/** floatDigits is how many digits a float is sure to hold. */
export const floatDigits = 15;
const precision = 34;
const maxExponent = 6176;

/** Wide has room for the steps of an operation, whose result is then rounded once. */
const Wide = Decimal.clone({ precision: 3 * precision, rounding: Decimal.ROUND_HALF_EVEN, modulo: Decimal.ROUND_FLOOR });

const rounding =
  (mode: Decimal.Rounding) =>
  (n: Decimal, scale = new Wide(0)) =>
    n.toNearest(`1e${scale.trunc().neg().toFixed()}`, mode);
const mean = (...all: Decimal[]) => Wide.sum(...all).div(all.length);

/** An Operation returns undefined to leave the work to the library. */
type Operation = (...operands: Decimal[]) => Decimal | boolean | string | undefined;

const operators: Record<string, Operation> = {
  "+": (a, b) => a.plus(b ?? 0),
  "-": (a, b) => (b ? a.minus(b) : a.neg()),
  "*": (a, b) => a.times(b),
  "/": (a, b) => a.div(b),
  "**": (a, b) => a.pow(b),
  "<": (a, b) => a.lt(b),
  "<=": (a, b) => a.lte(b),
  ">": (a, b) => a.gt(b),
  ">=": (a, b) => a.gte(b),
};

/** aggregates also take their operands as one list. */
const aggregates: Record<string, Operation> = {
  sum: (...all) => Wide.sum(...all),
  product: (...all) => all.reduce((a, b) => a.times(b).toSD(precision)),
  mean,
  median: (...all) => mean(all.sort((a, b) => a.cmp(b))[all.length >> 1]!, all[(all.length - 1) >> 1]!),
  stddev(...all) {
    const middle = mean(...all);
    return Wide.sum(...all.map((n) => n.minus(middle).pow(2)))
      .div(all.length - 1)
      .sqrt();
  },
  min: (...all) => Wide.min(...all),
  max: (...all) => Wide.max(...all),
};

const functions: Record<string, Operation> = {
  ...aggregates,
  abs: (n) => n.abs(),
  modulo: (a, b) => a.mod(b),
  sqrt: (n) => n.sqrt(),
  log: (n) => n.ln(),
  exp: (n) => (n.abs().lt(3 * maxExponent) ? n.exp() : undefined),
  odd: (n) => n.mod(2).eq(1),
  even: (n) => n.mod(2).eq(0),
  decimal: rounding(Decimal.ROUND_HALF_EVEN),
  floor: rounding(Decimal.ROUND_FLOOR),
  ceiling: rounding(Decimal.ROUND_CEIL),
  "round up": rounding(Decimal.ROUND_UP),
  "round down": rounding(Decimal.ROUND_DOWN),
  "round half up": rounding(Decimal.ROUND_HALF_UP),
  "round half down": rounding(Decimal.ROUND_HALF_DOWN),
  string: (n) => n.toFixed(),
  number: () => undefined,
  now: () => undefined,
};

/** parameters has the names of those functions' parameters, with each before any that may follow it. */
const parameters = ["list", "n", "number", "from", "dividend", "divisor", "scale"];

export type Library = typeof feelin;

type Syntax = ReturnType<Library["parseExpression"]>["topNode"];

const hook = "millrace_exactly";

/** untyped are the filters that the library takes for an index, although they may be a condition. */
const untyped = ["FunctionInvocation", "VariableName", "PathExpression", "ParenthesizedExpression", "IfExpression"];

/** withHooks returns the text of a part of an expression, in which each operation on numbers is a call of the hook. */
function withHooks(node: Syntax, source: string): string {
  const textOf = ({ from, to }: Syntax) => source.slice(from, to);
  const call = (name: string, operands: Syntax[]) => `${hook}("${name}", [${operands.map((one) => withHooks(one, source))}])`;
  const parts = partsOf(node);
  const operator = parts.find(({ name }) => name === "ArithOp" || name === "CompareOp");
  const symbol = operator && textOf(operator).replace("^", "**");
  if (node.name === "NumericLiteral") return `${hook}("number", ["${textOf(node).replace(/\s/g, "")}"])`;
  if (symbol && Object.hasOwn(operators, symbol)) {
    const operands = parts.filter((part) => part !== operator);
    if (node.name === "ArithmeticExpression") return call(symbol, operands);
    // In a filter, the library would take a bare call for an index.
    if (node.name === "Comparison") return `(${call(symbol, operands)} and true)`;
  }
  if (node.name === "InstanceOfExpression") {
    const type = textOf(parts.at(-1)!).split("<")[0]!.trim().replace(/\s+/g, " ");
    return `(${call("type", [parts[0]!])} ${type === "Any" ? '!= "null"' : `= "${type}"`})`;
  }
  if (node.name === "FilterExpression" && untyped.includes(parts[2]!.name)) {
    const [list, filter] = [parts[0]!, parts[2]!].map((part) => withHooks(part, source));
    return `(if ${hook}("type", [${filter}]) = "number" then ${list}[${filter}] else ${list}[(${filter}) and true])`;
  }
  if (node.name === "FunctionInvocation" && Object.hasOwn(functions, textOf(parts[0]!)) && !isRedefined(parts[0]!, textOf)) {
    const named = partsOf(node.getChild("NamedParameters"));
    const place = (parameter: Syntax) => parameters.indexOf(textOf(parameter.firstChild!));
    const values = named.toSorted((a, b) => place(a) - place(b)).map((parameter) => partsOf(parameter).at(-1)!);
    if (named.every((parameter) => place(parameter) >= 0))
      return call(textOf(parts[0]!), [...values, ...partsOf(node.getChild("PositionalParameters"))]);
  }
  const rewritten = parts.map((part, n) => source.slice(parts[n - 1]?.to ?? node.from, part.from) + withHooks(part, source));
  return rewritten.join("") + source.slice(parts.at(-1)?.to ?? node.from, node.to);
}

/** isRedefined tells whether a built-in function is hidden. As in the engine, only a function that a context defines hides one. */
function isRedefined(callee: Syntax, textOf: (node: Syntax) => string) {
  const isNamesake = (entry: Syntax) =>
    entry.from < callee.from && textOf(entry.firstChild!).replace(/["`]/g, "") === textOf(callee);
  for (let around = callee.parent; around; around = around.parent) {
    const entry = around.getChildren("ContextEntry").findLast(isNamesake);
    if (entry) return entry.getChild("FunctionDefinition") !== null;
  }
  return false;
}

function partsOf(node: Syntax | null) {
  const parts: Syntax[] = [];
  for (let part = node?.firstChild; part; part = part.nextSibling) if (!/Comment$|^,$/.test(part.name)) parts.push(part);
  return parts;
}

/** temporalTypes tells by their texts the types that share a class in the library. The first match counts. */
const temporalTypes = [
  [/^-?P[^DT]*$/, "years and months duration"],
  [/^-?P/, "days and time duration"],
  [/\dT/, "date and time"],
  [/:/, "time"],
  [/-/, "date"],
] as const;

const isShort = (n: Decimal) => n.sd() <= floatDigits && Math.abs(n.e) < 300;

/** A Calculator evaluates expressions at one moment. In the library, each longer decimal has a float beside it for a stand-in. */
export class Calculator {
  private readonly decimals = new Map<number, Decimal>();
  private readonly standIns = new Map<string, number>();
  private now: unknown;

  constructor(private readonly library = feelin) {}

  /** evaluate takes and returns values as parseJSON gives them. An expression that fails gives null. */
  evaluate(expression: string, variables: object): unknown {
    try {
      return mapLeaves(JSON.parse(JSON.stringify(this.withStandIns(expression, variables, false) ?? null)), (leaf) =>
        this.exactOf(leaf),
      );
    } catch {
      return null;
    }
  }

  /** run is like evaluate, but fails as the library does, and returns values as form-js has them. isTest is for unary tests. */
  run(expression: string, variables: object, isTest: boolean) {
    return mapLeaves(this.withStandIns(expression, variables, isTest), (leaf) =>
      this.decimals.has(leaf as number) ? forFormJS(this.exactOf(leaf)) : leaf,
    );
  }

  private withStandIns(expression: string, variables: object, isTest: boolean): unknown {
    const context = {
      ...(mapLeaves(variables, (value) =>
        Number.isFinite(value) || JSON.isRawJSON?.(value) ? this.floatOf(new Wide(JSON.stringify(value))) : value,
      ) as object),
      [hook]: Object.assign((name: string, operands: unknown[]) => this.operate(name, operands), { $args: ["name", "operands"] }),
    };
    const { topNode } = this.library[isTest ? "parseUnaryTests" : "parseExpression"](expression, context, undefined);
    return this.library[isTest ? "unaryTest" : "evaluate"](withHooks(topNode, expression), context).value;
  }

  private exactOf(leaf: unknown) {
    const digits = this.decimals.get(leaf as number)?.toString();
    return (digits && JSON.rawJSON?.(digits)) ?? leaf;
  }

  private operate(name: string, operands: unknown[]): unknown {
    const [first] = operands;
    const isSingle = operands.length === 1;
    if (name === "type") return this.typeOf(first);
    if (name === "now") return (this.now ??= this.library.evaluate("now()").value);
    if (name === "number" && isSingle && typeof first === "string" && /^-?\d*\.?\d+(e[-+]?\d+)?$/i.test(first))
      return this.floatOf(new Wide(first));
    const numbers: number[] = name in aggregates && isSingle && Array.isArray(first) ? first : (operands as number[]);
    if (numbers.length > 0 && numbers.every(Number.isFinite)) {
      const result = (operators[name] ?? functions[name]!)(...numbers.map((n) => this.decimals.get(n) ?? new Wide(n)));
      if (result !== undefined) return result && typeof result === "object" ? this.floatOf(result.toSD(precision)) : result;
    }
    const names = operands.map((_, n) => `operand${n}`);
    const plain = name in functions ? `${name}(${names})` : isSingle ? name + names[0] : names.join(` ${name} `);
    return this.library.evaluate(plain, Object.fromEntries(names.map((one, n) => [one, operands[n]]))).value;
  }

  private typeOf(value: unknown) {
    if (value === null || value === undefined) return "null";
    if (typeof value !== "object") return typeof value;
    if (Array.isArray(value)) return "list";
    if ("isLuxonDateTime" in value || "isLuxonDuration" in value) {
      const text = String(this.library.evaluate("string(value)", { value }).value);
      return temporalTypes.find(([form]) => form.test(text))?.[1];
    }
    const { invoke, includes } = value as Record<string, unknown>;
    return typeof invoke === "function" ? "function" : typeof includes === "function" ? "range" : "context";
  }

  private floatOf(n: Decimal): number | null {
    let float = this.standIns.get(n.toString()) ?? n.toNumber() + 0; // There is no negative zero.
    if (!Number.isFinite(float) || Math.abs(n.e) > maxExponent) return null;
    if (isShort(n) || this.standIns.has(n.toString())) return float;
    const step = (n.cmp(this.decimals.get(float) ?? float) || 1) * Math.max(Math.abs(float) * Number.EPSILON, Number.MIN_VALUE);
    while (this.decimals.has(float) || isShort(new Wide(float))) float += step;
    this.decimals.set(float, n);
    this.standIns.set(n.toString(), float);
    return float;
  }
}
