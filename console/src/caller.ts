// The console leaves out what the caller's roles do not allow. That is a courtesy, and the node does the refusing.

import { createContext } from "preact";
import { useContext } from "preact/hooks";
import type { Caller } from "./replies";

export const CallerContext = createContext<Caller | undefined>(undefined);

export const useCaller = () => useContext(CallerContext);

/** holds reports whether a caller may read everything, or has a grant of one of some actions. One that is not known may. */
export const holds = (caller: Caller | undefined, ...actions: string[]) =>
  mayWrite(caller, ...actions) || caller!.roles.includes("read");

/** mayWrite reports whether a caller may change every instance, or has a grant of one of some actions. */
export const mayWrite = (caller: Caller | undefined, ...actions: string[]) =>
  !caller || caller.roles.some((role) => ["write", "admin"].includes(role) || actions.includes(role.split(":")[0]!));

export const useIsAdmin = () => !!useCaller()?.roles.includes("admin");

export const useSeesInstances = () => holds(useCaller(), "read", "write");

/** hasTenants reports whether a caller's roles are limited to some tenants. */
export const hasTenants = (caller?: Caller) =>
  !!caller && caller.roles.some((role) => role.startsWith("tenant:")) && !caller.roles.includes("tenant:*");
