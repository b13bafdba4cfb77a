# A redirect turned a write into a read

**Found by** the independent check of leads at 41c8fb7b.

**How it showed.** A 301 or 302 turns a REST connector's POST, PUT, PATCH or DELETE into a GET without a body, and the job completes as if the write had been made.

**Cause.** Go's client changes the method after a 301 or a 302.

**Fix.** Such a redirect fails the job. A 303 is still followed, since it says that the request was carried out. Another host no longer gets the model's `Accept`.

**Test.** `TestARedirectDoesNotTurnAWriteIntoARead`.

**Cost.** A service that confirms a POST with a 302 needs `followRedirects` turned off.
