# Each call began at a frozen node

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** While the first node in --address is frozen, every page of an export takes 15 s, so it falls ever further behind and logs nothing.

**Cause.** Each call began at the first address.

**Fix.** It begins where the last one was answered, or after the address that was silent.

**Test.** `TestPostgresRidesOutATokenServiceAndASilentNode`.

**Cost.** None.
