// This is the one module that knows form-js. It is loaded with the first form.
import { Form } from "@bpmn-io/form-js-viewer";
import type { Variables } from "./replies";

/** A Filling is a deployed form on the screen. */
export class Filling {
  private readonly form: Form;
  /** shown is the JSON of each variable as the form first had it. */
  private shown = new Map<string, string>();
  private given: Variables = {};

  constructor(container: HTMLElement) {
    // With its usual delay, form-js erases what has just been typed whenever it draws the form again. Its types lack the option.
    const options = { container, debounce: false };
    this.form = new Form(options);
  }

  async show(schema: string, variables: Variables) {
    // form-js computes with floats, so it gets plain numbers in place of the exact ones.
    const plain: Variables = JSON.parse(JSON.stringify(variables));
    this.given = variables;
    this.shown = new Map(Object.entries(plain).map(([name, value]) => [name, JSON.stringify(value)]));
    await this.form.importSchema(JSON.parse(schema), plain);
  }

  /** entries marks the fields that are not valid, and throws if there are any. */
  entries(): Variables {
    const { data, errors } = this.form.submit();
    if (Object.keys(errors).length > 0) throw new Error("some fields are missing or not valid: correct those that are marked");
    // A value that the user has not changed keeps the digits that a float would round.
    return Object.fromEntries(
      Object.entries(data).map(([name, value]) => [
        name,
        this.shown.get(name) === JSON.stringify(value) ? this.given[name] : value,
      ]),
    );
  }

  destroy() {
    this.form.destroy();
  }
}
