declare module "bpmn-auto-layout" {
  export function layoutProcess(xml: string): Promise<string>;
}

interface JSON {
  /** Wraps a number's text so that stringify writes it unchanged. Older browsers lack it. */
  rawJSON?(text: string): unknown;
  isRawJSON?(value: unknown): boolean;
}

/** form-js draws with its own version of Preact, to which build.js resolves this name. */
declare module "form-js-preact" {
  export function h(type: unknown, props: object | null, ...children: unknown[]): unknown;
}
