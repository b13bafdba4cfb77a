# mapping-sibling-unseen

- **Found by** reading the journal.
- **How it showed.** After the mapping for `a.x`, the source `x` of `a.y` was null. Public reports say that it is that member in Camunda.
- **Cause.** Camunda compiles an element's mappings into one FEEL context, in which the members of one variable see each other by their bare names (camunda/camunda-docs#7511). Millrace laid earlier targets over the variables only by their whole paths.
- **Fix.** A name that is no variable stands for an earlier target beside the present one, from the innermost context outwards. That holds for inputs and outputs.
- **If there is a variable of that name too,** it wins, as at 41c8fb7b. No rule could agree with Camunda there, because it has both: in one context the member wins, and one by one the variable does (camunda/camunda#58801 and #59087). A setting chooses between them, and for outputs the one context is the default (#61598). Preferring the member would also change the results of models that run on 41c8fb7b, whose manual says that a source sees the variables. Only excerpts of those public threads were read, and no Camunda server was run.
- **Test.** `TestMappingsOfOneElementSeeOnlyEachOthersTargets` in `internal/process`.
- **Cost.** A source that reads a missing name no longer gets null if an earlier target beside or around its own has that name. The independent check of this fix showed three such models: an optional `id` for `o.customer.id` after `o.id`, a filter on an optional member, and two optional variables that swap names. One FEEL context has the same rule, so the fix stays, and the changelog has the steps, which `TestMappingsOfOneElementSeeOnlyEachOthersTargets` tries.
