// The console shows one tenant at a time, because its pages and its changes go by the ids of processes.
import { limitToTenant } from "./api";
import type { Caller } from "./replies";

/** chosen is the tenant in the page's address, or else the first. It is undefined if there is no choice. */
function chosen({ tenants }: Caller) {
  const asked = new URLSearchParams(location.search).get("tenant");
  return tenants.length > 1 ? (tenants.find((id) => id === asked) ?? tenants[0]) : undefined;
}

export function enterTenant(caller: Caller) {
  limitToTenant(chosen(caller));
  return caller;
}

export function TenantChoice({ caller, section }: { caller?: Caller; section: string }) {
  if (!caller || !chosen(caller)) return null;
  const change = (tenant: string) => location.assign(`?${new URLSearchParams({ tenant })}#/${section}`);
  return (
    <select aria-label="Tenant" value={chosen(caller)} onChange={(event) => change(event.currentTarget.value)}>
      {caller.tenants.map((id) => (
        <option>{id}</option>
      ))}
    </select>
  );
}
