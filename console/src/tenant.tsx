// The console shows one tenant at a time, because its pages and its changes go by the ids of processes.
import { limitToTenant } from "./api";
import { Empty } from "./parts/states";
import type { Caller } from "./replies";

/** askedTenant is the one in the page's address, or empty. */
export const askedTenant = () => new URLSearchParams(location.search).get("tenant") ?? "";

/** chosen is the tenant in the page's address, or else the first. It is undefined if there is no choice. */
const chosen = ({ tenants }: Caller) => (tenants.length > 1 ? askedTenant() || tenants[0] : undefined);

export const lacksTenant = ({ tenants }: Caller) => askedTenant() !== "" && !tenants.includes(askedTenant());

export const NoSuchTenant = ({ caller }: { caller: Caller }) => (
  <main>
    <div class="card">
      <Empty title={`You have no tenant ${askedTenant()}`}>
        Go to one of yours: {caller.tenants.map((tenant) => [" ", <a href={`?${new URLSearchParams({ tenant })}`}>{tenant}</a>])}
      </Empty>
    </div>
  </main>
);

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
