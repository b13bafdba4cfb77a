// The console shows one tenant at a time, because its pages and its changes go by the ids of processes. The address is the
// only place that says which: the header shows it, and each request takes it from there. To change it loads another page.
import { useCaller } from "./caller";
import { Empty } from "./parts/states";
import { addressedTenant } from "./place";
import type { Caller } from "./replies";
import { Account } from "./session";

export const defaultTenant = "<default>";

const addressOf = (tenant: string, fragment = "") => `?${new URLSearchParams({ tenant })}${fragment}`;

/** enterTenant writes the caller's first tenant into an address that has none. */
export function enterTenant(caller: Caller) {
  const [first] = caller.tenants;
  if (!addressedTenant() && first) history.replaceState(history.state, "", addressOf(first, location.hash));
  return caller;
}

/** useShownTenant returns the tenant for a page to name. That is none if the caller knows of nothing but the default one. */
export const useShownTenant = () => (useCaller()?.tenants.some((id) => id !== defaultTenant) ? addressedTenant() : undefined);

export const NoSuchTenant = ({ caller }: { caller: Caller }) => (
  <main>
    <div class="card">
      <Empty title={`You have no tenant ${addressedTenant()}`}>
        {caller.tenants.length > 0 && (
          <p>Go to one of yours: {caller.tenants.map((tenant) => [" ", <a href={addressOf(tenant)}>{tenant}</a>])}</p>
        )}
        <Account caller={caller} />
      </Empty>
    </div>
  </main>
);

export function TenantChoice({ caller, section }: { caller: Caller; section: string }) {
  const shown = useShownTenant();
  if (!shown) return null;
  function change({ currentTarget: choice }: { currentTarget: HTMLSelectElement }) {
    const address = addressOf(choice.value, `#/${section}`);
    // This page stays in its own tenant, and the Back button may bring it back just as it was left.
    choice.value = addressedTenant();
    location.assign(address);
  }
  return (
    <select aria-label="Tenant" autocomplete="off" value={shown} onChange={change}>
      {caller.tenants.map((id) => (
        <option key={id}>{id}</option>
      ))}
    </select>
  );
}
