# Sending a form again after a lost reply sent something else

**How it showed.** The console advised sending the form again unchanged. That doubled a token, sent the next awaited message, or migrated the instance back.

**Cause.** A dialog was drawn from the live instance, which the first attempt had changed. Its fields changed with it, and other content got another request id.

**Fix.** A dialog is drawn once, apart from the page, and stays even if its button goes. `console/src/writer.ts` keeps the write that was first confirmed, and runs that again under its id.
The engine [refuses a modification](2027-01-02-late-modification-doubles.md) of an instance that has left the element to terminate.

**Test.** `console/test/resend.spec.ts` loses the reply to each kind of write, presses the button again, and compares the two requests and the journal. The cases of the three reproductions fail without the fix, and the reproductions now hold.

**Cost.** None.

**Review.** An independent review found that the console's check before a modification left a gap, and moved it into the engine. The orders to a batch operation had been tested only against a stand-in, and now also lose their replies against a real node, with a check of the journals. Those tests fail if a repeat gets a new id, and the three reproductions still hold.
