# A task's form could erase what had just been typed, which failed a browser test now and then

**How it showed.** In about one run of eight, `console/test/mend.spec.ts` filled in the required field "Reason", and "Field is required" stayed.

**Cause.** The test was right. form-js takes over a text 300 ms after the last key, and reads it from the input only then. If it draws the form again before that, it
puts the old value back into the input. A number field makes it do so 300 ms after the form appears, which is about when the test typed. A text that was typed 100 ms after
the form appeared was always lost, and never in a form without a number field.

**Fix.** The form takes over each key at once (`debounce: false`).

**Test.** "what is typed stays when another field changes at that moment" in `console/test/forms.spec.ts`. Without the fix it stores an empty text in every run. `mend.spec.ts` then passed 50 times in a row, unchanged.
It now also waits for its tasks before it opens their list, which is read only once: a task with a form is created a few milliseconds after the job before it is acknowledged.

**Cost.** A form's expressions are evaluated after each key.

**Review.** An independent review ran all the browser tests seven times on three cores of a busy machine, mostly three files at a time, and for a while beside six busy loops. None failed. But a whole file was killed after two minutes, although some took over 70 s, so now only each test has a limit.
That left the test of a backlog with three minutes, and it now has two again. All others keep their 90 s.
Another independent review ran `mend.spec.ts` 50 times in a row on two cores, with all later mends, and it passed each time.
