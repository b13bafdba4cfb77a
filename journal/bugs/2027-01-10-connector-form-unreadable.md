# Servers cannot read the REST connector's forms

**Found by** an independent check.

**How it showed.** Node.js 20 refused the whole body, and PHP and Starlette took a document whose name has an accent for a text field.

**Cause.** Each part's header was written as for mail: sorted, without quotes, and with `filename*`, which RFC 7578 forbids.

**Fix.** The name comes first, and both are in quotes and in UTF-8, with quotes and line ends escaped.

**Cost.** None.

**Test.** `TestAFormNamesItsPartsAsABrowserDoes` in `connect/outbound`.
