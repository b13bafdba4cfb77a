# console-acts-on-other-tenant

- **Found by** the independent check of the console at a46fcb10.
- **How it showed.** A token gained a tenant while a list of three instances was open, and "cancel all" took six. After the Back button the header named one tenant, and the page acted on another. A copied address led a colleague nowhere, and the Cluster page counted one tenant's incidents without saying so.
- **Cause.** The tenant lived in three places: the address, a variable that was set once and only for callers of several tenants, and the state of a select element, which the back/forward cache keeps.
- **Fix.** The address is the only place. It gets a tenant before anything is read, each request takes it from there, and the select element is put back before the page is left. The caller is read again every 5 s.
- **Test.** console/test/addresses.spec.ts, with the back/forward cache on.
- **Cost and limits.** Addresses of the default tenant are longer. Three kinds of request have no tenant: the caller's own list of them, "Show all tenants" in Batches, and those for one batch operation by its key, whose page and buttons name its tenants.
