# What a mapping's source sees, and how DMN's types are checked

## Mappings (several-mappings)

**Problem.** Each mapping's result was merged into its whole variable and turned into JSON, and later sources looked there first.
So after `claim.state`, the source `claim.amount` read the instance's old 900 and not the job's 250. A second input member was null, and a duration had become text.

**Options.** Camunda's documents say that mappings run in order, that a source can read an earlier target, and that a nested output changes only its last member.
Its public bug reports describe the mappings as one FEEL context.

1. *Compile them into one context.* That was not built, because it contradicts the documents in three ways. Members of one variable would be gathered out of their order.
   `a.y = a.x + 1` would not see `a.x`. A member called `name` would hide the variable `name` from its neighbours.
2. *Keep what is read apart from what is written.* Sources see the element's variables with only the earlier targets laid over them, as FEEL values (`feel.Assignments`).
   What is written is merged as JSON, as before, so a large variable is decoded only if a source reads it. This was chosen.

The overlay alone would leak: after `buyer.city` and `buyer.zip`, the input `sent = buyer` would have the outer buyer's other members. So a local variable hides the outer one once its last member is mapped.

**Check.** `make test-mappings` generates 3,000 sets of inputs and 3,000 of outputs, outside those three cases, and asks Camunda's FEEL library for the one context. All agree.
The test writes that context itself, and no Camunda server was run.

## DMN types (dmn-types-unchecked)

**Problem.** `typeRef` was ignored. `"50000"` missed `> 1000`, and the catch-all rule won.

**Options.** Failing on every mismatch would make date columns useless, because a variable can hold a date only as text. Converting everything would be wrong in silence:
a number that is turned into text misses `> 1000` in a column that was left at the modeler's default type, string. So only text is converted, and anything else fails.

Converting text can go wrong too. FEEL's `number(x)` is null for a number, and the cell `"7"` does not match 7. So a column with such a cell gets a warning and converts nothing, which makes text fail.
Input data and parameters that the expression converts itself are left alone. That is found by a pattern on the source, and not from the syntax tree.

After the conversion, a local time in a column of times with zones still took the catch-all rule, because FEEL compares those as null. That now fails too.

Stored files must still parse, so all of this only adds warnings at deployment. A decision instance is explained by evaluating it again, and an old one may now give another result. It is then shown without inputs and rules.
