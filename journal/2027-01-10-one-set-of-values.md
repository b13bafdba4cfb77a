# A form has one set of values

Three checks in a row found forms that stored wrong values. There were three sets: the state of form-js's inputs, the filtered copy that it
gave expressions, and the draft that was stored. Each fix had brought two of them together for one kind of field.

Now `values.ts` builds what would be stored in each round of evaluation, and gives that very object to every expression, condition and template.
form-js's own context serves only to tell in which item of a list an expression stands. That removed the code that put exact numbers back into its copy.

| question | option | verdict |
|---|---|---|
| What does an expression see of a hidden field without a variable? | Nothing | `not(checkbox)` gives null, so a field behind a hidden checkbox would appear. |
| | Its empty value, which is not stored | That is a second set again. |
| | Its empty value, which is stored if an expression names the field | Chosen. |
| What does it see of a file? | A description, replaced by the reference on completion | A computed field could store the description. |
| | The reference, by uploading at once | Chosen. A removed file stays a document of the instance. |
| What does a condition see of its own field? | The entered value | `hide: =x != null` would hide and show `x` without end. |
| | The task's value | Chosen, as for a computed field that names itself. It is the one exception. |

A value that the user leaves alone is stored as it is, so expressions now see it that way too: the text `"12.50"` in a number field is a text to them, as it is to the model.

`console/test/one-set.spec.ts` fills in seeded random forms. It compares the inputs, a template, a computed field and each condition with what the engine gives on the stored
variables. CI runs 12 seeds, and `RANDOM_FORMS` asks for more. The forms have groups, but neither lists nor dates, which have tests of their own.
