# mapping-sibling-unseen

- **Found by** reading the journal.
- **How it showed.** After the input mapping `a.x`, the source `x` of `a.y` does not see that value. Public reports said that it does in Camunda.
- **Cause.** Camunda compiled an element's mappings into one FEEL context, in which the members of one variable see each other by their bare names (camunda/camunda-docs#7511). Its manual says only that a source can read the target of an earlier mapping.
- **Fix.** None: the rule stays, and the manual lists the difference. Camunda has itself gone over to evaluating input mappings one by one, with the earlier targets laid over the variables (camunda/camunda#58801 and #60433), and its own summary has inputs refer to nested targets by their whole paths (#56387). That is Millrace's rule. The same summary has output mappings still use the bare name. Following that would let a member called `name` hide the variable `name`. Only excerpts of these public threads were read, and no Camunda server was run.
- **Test.** The tests of mappings in `internal/process` have the present rule.
- **Cost and limits.** A model that relies on the bare name gets null or the outer variable, and must use the whole path.
