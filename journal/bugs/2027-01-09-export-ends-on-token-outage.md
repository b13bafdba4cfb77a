# An outage of the token service ended the export

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** An exporter exits when its OAuth token endpoint answers 503.

**Cause.** Every refusal of the token endpoint was final.

**Fix.** A status of 408, 429, or 500 and more is tried again.

**Test.** `TestPostgresRidesOutATokenServiceAndASilentNode`.

**Cost.** None.
