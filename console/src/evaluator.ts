// There is one FEEL, the engine's, so a form's expressions are sent to the node. form-js wants a result at once. It gets the
// one that has come for the same expression and the same values, and filling.ts draws the form again when more have come.

import type { Path } from "./draft";

export type Context = Record<string, unknown>;

/** An Answer has the result of an expression, or else the engine's reason for giving none. */
export interface Answer {
  expression: string;
  result: unknown;
  refusal?: string;
}

/** An Engine throws if the node does not answer. It comes from the page, with which it shares the user's session. */
export type Engine = (expression: string, variables: Context) => Promise<Answer>;

interface Question {
  expression: string;
  variables: Context;
  answer?: Answer;
}

const longestName = 256;

/** concurrency keeps a long list in a form from flooding the node, or using up the browser's connections. */
const concurrency = 4;

/** mentionedNames returns every name that an expression can read, among other words. */
export function mentionedNames(expression: string): Set<string> {
  const words = expression.match(/[\p{L}_$?][\p{L}\p{M}\p{Nd}_$?]*/gu) ?? [];
  return new Set([...words, ...expression.split("`").slice(1, -1)].filter((name) => name && name.length <= longestName));
}

export class Evaluator {
  /** questions has those of the present round, and earlier those of the round before. The rest are forgotten. */
  private questions = new Map<string, Question>();
  private earlier = new Map<string, Question>();

  constructor(private readonly engine: Engine) {}

  /** answerTo returns nothing if the node has yet to be asked. Two owners never share an answer, which may be random. */
  answerTo(expression: string, context: Context, owner?: Path): Answer | undefined {
    const names = [...mentionedNames(expression)].filter((name) => Object.hasOwn(context, name));
    const variables = Object.fromEntries(names.map((name) => [name, context[name]]));
    const key = JSON.stringify([expression, variables, owner]);
    const question = this.questions.get(key) ?? this.earlier.get(key) ?? { expression, variables };
    this.questions.set(key, question);
    return question.answer;
  }

  beginRound() {
    this.earlier = this.questions;
    this.questions = new Map();
  }

  /** forgetTime discards the answers that may depend on the clock. */
  forgetTime() {
    for (const question of [...this.questions.values(), ...this.earlier.values()]) {
      const names = mentionedNames(question.expression);
      if (names.has("now") || names.has("today")) question.answer = undefined;
    }
  }

  /** askNode gets the answers that this round lacks, and reports whether it lacked any. */
  async askNode(): Promise<boolean> {
    const open = [...this.questions.values()].filter(({ answer }) => !answer);
    const queue = open.values();
    await Promise.all(
      Array.from({ length: concurrency }, async () => {
        for (const question of queue) question.answer = await this.engine(question.expression, question.variables);
      }),
    );
    return open.length > 0;
  }
}
