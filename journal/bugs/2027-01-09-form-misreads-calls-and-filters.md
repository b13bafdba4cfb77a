# A form called the wrong function, and emptied filtered lists

**Found by** reading the console's calculator. The test for that then found the other two.

**How it showed.** A form stored 2 for `{sum: function(x) x + 1, r: sum(2)}.r`, where the engine gives 3. It stored an empty list for `[1, 2, 3][odd(item)]`, and `1 instance of number` was false.

**Cause.** The calculator took a call for a built-in function by its name alone. And form-js's FEEL library takes a filter for an index unless its syntax shows that it is a condition. Its `instance of` is never true.

**Fix.** As in the engine, a function that a surrounding context defines hides a built-in one, and such a filter is an index only if its value is a number. The calculator tells types itself.

**Test.** "a form computes the numbers that the engine does" in `console/test/forms.spec.ts` compares each with the engine's answer.

**Cost.** Such a filter is evaluated once more. The library is still a second implementation of FEEL, and only the test's expressions have been compared.
