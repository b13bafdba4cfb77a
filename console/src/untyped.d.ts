declare module "bpmn-auto-layout" {
  export function layoutProcess(xml: string): Promise<string>;
}

interface JSON {
  /** Wraps a number's text so that stringify writes it unchanged. Older browsers lack it. */
  rawJSON?(text: string): unknown;
  isRawJSON?(value: unknown): boolean;
}
