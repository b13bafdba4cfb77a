// form-js's file picker holds a key of its own in place of its variable. This one holds the list of references itself,
// so stored files are listed, and expressions see what will be stored. A file is uploaded as soon as it is picked.
import { Errors, FilePicker, Label, useExpressionEvaluation, useSingleLineTemplateEvaluation } from "@bpmn-io/form-js-viewer";
import { h } from "form-js-preact";
import type { Uploader } from "./documents";
import { isEmpty, valueAt } from "./draft";

interface PickerProps {
  domId: string;
  field: { label?: string; multiple?: boolean | string; accept?: string; validate?: { required?: boolean } };
  value: unknown;
  errors: string[];
  disabled?: boolean;
  readonly?: boolean;
  onChange(update: { value: unknown }): void;
}

interface Upload {
  file: File;
  done?: Promise<void>;
  failure?: Error;
}

export const filesOf = (value: unknown): unknown[] => (Array.isArray(value) ? value : isEmpty(value) ? [] : [value]);

/** Uploads has the files of one form. Until a file has been stored, a placeholder stands for it in its picker's list. */
export class Uploads {
  private readonly all = new Map<unknown, Upload>();

  /** onEnd is given a function that replaces the placeholder of an upload which has succeeded. */
  constructor(
    private readonly upload: Uploader,
    private readonly onEnd: (replace: (item: unknown) => unknown) => void,
  ) {}

  /** add returns the placeholder. */
  add(file: File) {
    const pendingUpload = this.all.size;
    this.all.set(pendingUpload, { file });
    this.begin(this.all.get(pendingUpload)!);
    return { pendingUpload, metadata: { fileName: file.name, size: file.size, contentType: file.type } };
  }

  of(item: unknown) {
    return this.all.get(valueAt(item, ["pendingUpload"]));
  }

  /** finish waits until some items are references. It tries again for those that have failed, and throws if one fails again. */
  async finish(items: unknown[]) {
    const uploads = items.flatMap((item) => this.of(item) ?? []);
    await Promise.all(uploads.map((upload) => (upload.failure ? this.begin(upload) : upload.done)));
    for (const { failure } of uploads) if (failure) throw failure;
  }

  private begin(upload: Upload) {
    upload.failure = undefined;
    return (upload.done = this.upload(upload.file).then(
      (reference) => this.onEnd((item) => (this.of(item) === upload ? reference : item)),
      (failure) => {
        upload.failure = failure;
        this.onEnd((item) => item);
      },
    ));
  }
}

export function newPicker(uploads: Uploads) {
  function Picker({ domId, field, value, errors, disabled, readonly, onChange }: PickerProps) {
    const multiple = useExpressionEvaluation(field.multiple) === true || field.multiple === true;
    const accept = useSingleLineTemplateEvaluation(field.accept ?? "", { debug: true }) || undefined;
    const isFixed = disabled || readonly;
    const files = filesOf(value);
    const change = (list: unknown[]) => onChange({ value: list.length > 0 ? list : null });
    function pick({ target }: Event) {
      const input = target as HTMLInputElement;
      const picked = [...input.files!].map((file) => uploads.add(file));
      input.value = "";
      if (picked.length > 0) change(multiple ? [...files, ...picked] : picked);
    }
    const button = (text: string, onClick: () => void, name = text) =>
      h("button", { type: "button", class: "fjs-button", disabled: isFixed, "aria-label": name, onClick }, text);
    function row(item: unknown, n: number) {
      const name = String(valueAt(item, ["metadata", "fileName"]) ?? valueAt(item, ["documentId"]) ?? JSON.stringify(item));
      const upload = uploads.of(item);
      const text = upload ? (upload.failure?.message ?? `${name} is being uploaded`) : name;
      const remove = () => change(files.toSpliced(n, 1));
      return h("li", null, h("span", null, text), !isFixed && button("Remove", remove, `Remove ${name}`));
    }
    return h(
      "div",
      { class: `fjs-form-field fjs-form-field-filepicker${errors.length > 0 ? " fjs-has-errors" : ""}` },
      h(Label, { htmlFor: domId, label: field.label, required: field.validate?.required }),
      h("input", { type: "file", class: "fjs-hidden", id: domId, disabled: isFixed, multiple, accept, onChange: pick }),
      h("ul", { class: "picked" }, files.length > 0 ? files.map(row) : h("li", null, "No files selected")),
      h(
        "div",
        null,
        button("Browse", () => document.getElementById(domId)!.click()),
      ),
      h(Errors, { id: `${domId}-error-message`, errors }),
    );
  }
  return Object.assign(Picker, { config: FilePicker.config });
}
