// What a form's file pickers and document previews need of the node.
import { newRequestId, urlOf, write } from "./api";
import { addressedTenant } from "./place";
import type { UserTask } from "./replies";

interface Reference {
  documentId: string;
  contentHash?: string;
}

/** endpoints is form-js's documentEndpointBuilder. It ignores any address in a variable, so that none is called with the user's credentials. */
export const endpoints = {
  buildUrl: ({ documentId, contentHash = "" }: Reference) =>
    urlOf(`v2/documents/${encodeURIComponent(documentId)}?${new URLSearchParams({ contentHash })}`).href,
  buildRequestInit: () => ({ headers: { "Millrace-Tenant": addressedTenant() } }),
};

export type Uploader = (file: File) => Promise<Reference>;

/** uploaderFor stores each file once, however often the user tries to complete the task. */
export function uploaderFor({ processInstanceKey, processDefinitionId }: UserTask): Uploader {
  const uploads = new WeakMap<File, { requestId: string; reference?: Reference }>();
  return async (file) => {
    const upload = uploads.get(file) ?? { requestId: newRequestId() };
    uploads.set(file, upload);
    const body = new FormData();
    body.set("file", file);
    body.set("metadata", JSON.stringify({ fileName: file.name, processInstanceKey, processDefinitionId }));
    try {
      return (upload.reference ??= await write<Reference>("POST", "v2/documents", body, upload.requestId));
    } catch (error) {
      throw new Error(`${file.name} was not uploaded, because ${(error as Error).message}`);
    }
  };
}
