// The FEEL library of form-js computes with floats. Here it still runs an expression, but hands each operation on numbers
// back to be done in decimals of 34 digits, as the engine does it.
import { evaluate, parseExpression } from "@bpmn-io/feelin";
import Big from "big.js";
import { mapLeaves } from "./draft";

/** floatDigits is how many digits a float is sure to hold. */
export const floatDigits = 15;
const precision = 34;
const maxExponent = 6176;

const Decimal = Big();
const [down, halfUp, halfEven, up] = [0, 1, 2, 3];
Decimal.RM = halfEven;

function divide(a: Big, b: Big) {
  Decimal.DP = Math.max(0, 2 * precision - a.e + b.e);
  return b.eq(0) ? null : a.div(b);
}

function power(base: Big, exponent: number): Big | null | undefined {
  if (!Number.isSafeInteger(exponent)) return undefined;
  if (exponent === 0) return Decimal(1);
  const root = power(base, Math.floor(Math.abs(exponent) / 2))!;
  const whole = root
    .times(root)
    .times(exponent % 2 ? base : 1)
    .prec(2 * precision);
  return exponent < 0 ? (Math.abs(whole.e) > maxExponent ? null : divide(Decimal(1), whole)) : whole;
}

const rounding =
  (mode: (n: Big, scale: number) => number) =>
  (n: Big, scale = Decimal(0)) =>
    n.round(scale.toNumber(), mode(n, scale.toNumber()));
const isTie = (n: Big, scale: number) => n.round(scale, down).plus(n.round(scale, up)).eq(n.times(2));
const sum = (...all: Big[]) => all.reduce((a, b) => a.plus(b));

/** An Operation returns undefined to leave the work to the library. */
type Operation = (...operands: Big[]) => Big | boolean | string | null | undefined;

const operators: Record<string, Operation> = {
  "+": sum,
  "-": (a, b) => (b ? a.minus(b) : a.times(-1)),
  "*": (a, b) => a.times(b),
  "/": divide,
  "**": (a, b) => power(a, b.toNumber()),
  "<": (a, b) => a.cmp(b) < 0,
  "<=": (a, b) => a.cmp(b) <= 0,
  ">": (a, b) => a.cmp(b) > 0,
  ">=": (a, b) => a.cmp(b) >= 0,
};

/** aggregates also take their operands as one list. */
const aggregates: Record<string, Operation> = {
  sum,
  product: (...all) => all.reduce((a, b) => a.times(b).prec(precision)),
  mean: (...all) => divide(sum(...all), Decimal(all.length)),
  median: (...all) =>
    all
      .sort((a, b) => a.cmp(b))
      [all.length >> 1]!.plus(all[(all.length - 1) >> 1]!)
      .times(0.5),
  min: (...all) => all.reduce((a, b) => (a.cmp(b) < 0 ? a : b)),
  max: (...all) => all.reduce((a, b) => (a.cmp(b) > 0 ? a : b)),
};

const functions: Record<string, Operation> = {
  ...aggregates,
  abs: (n) => n.abs(),
  modulo: (a, b) => (b.eq(0) ? null : a.mod(b).plus(b).mod(b)),
  decimal: rounding(() => halfEven),
  floor: rounding((n) => (n.s < 0 ? up : down)),
  ceiling: rounding((n) => (n.s < 0 ? down : up)),
  "round up": rounding(() => up),
  "round down": rounding(() => down),
  "round half up": rounding(() => halfUp),
  "round half down": rounding((n, scale) => (isTie(n, scale) ? down : halfUp)),
  string: (n) => n.toFixed(),
  number: () => undefined,
  now: () => undefined,
};

type Syntax = ReturnType<typeof parseExpression>["topNode"];

const hook = "millrace_exactly";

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
  if (node.name === "FunctionInvocation" && Object.hasOwn(functions, textOf(parts[0]!)) && !node.getChild("NamedParameters"))
    return call(textOf(parts[0]!), partsOf(node.getChild("PositionalParameters")));
  const rewritten = parts.map((part, n) => source.slice(parts[n - 1]?.to ?? node.from, part.from) + withHooks(part, source));
  return rewritten.join("") + source.slice(parts.at(-1)?.to ?? node.from, node.to);
}

function partsOf(node: Syntax | null) {
  const parts: Syntax[] = [];
  for (let part = node?.firstChild; part; part = part.nextSibling) if (!/Comment$|^,$/.test(part.name)) parts.push(part);
  return parts;
}

const isShort = (n: Big) => n.c.length <= floatDigits && Math.abs(n.e) < 300;

/** A Calculator evaluates expressions at one moment. In the library, each longer decimal has a float beside it for a stand-in. */
export class Calculator {
  private readonly decimals = new Map<number, Big>();
  private readonly standIns = new Map<string, number>();
  private readonly now = evaluate("now()").value;

  /** evaluate takes and returns values as parseJSON gives them. An expression that fails gives null. */
  evaluate(expression: string, variables: object): unknown {
    const context = {
      ...(mapLeaves(variables, (value) =>
        typeof value === "number" || JSON.isRawJSON?.(value) ? this.floatOf(Decimal(JSON.stringify(value))) : value,
      ) as object),
      [hook]: Object.assign((name: string, operands: unknown[]) => this.operate(name, operands), { $args: ["name", "operands"] }),
    };
    try {
      const { value } = evaluate(withHooks(parseExpression(expression, context, undefined).topNode, expression), context);
      return mapLeaves(JSON.parse(JSON.stringify(value ?? null)), (leaf) => {
        const digits = this.decimals.get(leaf as number)?.toString();
        return (digits && JSON.rawJSON?.(digits)) ?? leaf;
      });
    } catch {
      return null;
    }
  }

  private operate(name: string, operands: unknown[]): unknown {
    const [first] = operands;
    const isSingle = operands.length === 1;
    if (name === "now") return this.now;
    if (name === "number" && isSingle && typeof first === "string" && /^-?\d*\.?\d+(e[-+]?\d+)?$/i.test(first))
      return this.floatOf(Decimal(first));
    const numbers: number[] = name in aggregates && isSingle && Array.isArray(first) ? first : (operands as number[]);
    if (numbers.length > 0 && numbers.every(Number.isFinite)) {
      const result = (operators[name] ?? functions[name]!)(...numbers.map((n) => this.decimals.get(n) ?? Decimal(n)));
      if (result !== undefined) return result && typeof result === "object" ? this.floatOf(result.prec(precision)) : result;
    }
    const names = operands.map((_, n) => `operand${n}`);
    const plain = name in functions ? `${name}(${names})` : isSingle ? name + names[0] : names.join(` ${name} `);
    return evaluate(plain, Object.fromEntries(names.map((one, n) => [one, operands[n]]))).value;
  }

  private floatOf(n: Big): number | null {
    let float = this.standIns.get(n.toString()) ?? n.toNumber();
    if (!Number.isFinite(float) || Math.abs(n.e) > maxExponent) return null;
    if (isShort(n) || this.standIns.has(n.toString())) return float;
    const step = (n.cmp(this.decimals.get(float) ?? float) || 1) * Math.max(Math.abs(float) * Number.EPSILON, Number.MIN_VALUE);
    while (this.decimals.has(float) || isShort(Decimal(float))) float += step;
    this.decimals.set(float, n);
    this.standIns.set(n.toString(), float);
    return float;
  }
}
