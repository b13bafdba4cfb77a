declare module "bpmn-auto-layout" {
  export function layoutProcess(xml: string): Promise<string>;
}

declare module "big.js" {
  type Source = Big | number | string;
  interface Big extends Record<"plus" | "minus" | "times" | "div" | "mod", (other: Source) => Big> {
    /** These are the digits, the exponent and the sign. */
    c: number[];
    e: number;
    s: number;
    abs(): Big;
    cmp(other: Source): number;
    eq(other: Source): boolean;
    prec(digits: number): Big;
    round(scale: number, mode: number): Big;
    toFixed(): string;
    toNumber(): number;
  }
  /** Big returns a constructor with settings of its own. */
  function Big(): { (value: Source): Big; DP: number; RM: number };
  export default Big;
}

interface JSON {
  /** Wraps a number's text so that stringify writes it unchanged. Older browsers lack it. */
  rawJSON?(text: string): unknown;
  isRawJSON?(value: unknown): boolean;
}
