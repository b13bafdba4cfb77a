# Attributes that change a model's meaning were silently skipped

**How it showed.** `completionQuantity="3"`, `startQuantity="2"` and `ordering="Sequential"` deployed and had no effect, and `cancelActivity="True"` was read as false.

**Cause.** The parser looked only for the attributes that it supports, and took any other spelling of a boolean for false.

**Fix.** One walk over each executable process, and over the messages that it uses, refuses those values, malformed booleans, unknown attributes of `zeebe:` elements and a second condition. Output mappings on an error end event are refused too.

**Test.** The last case of `internal/model/bpmn/testdata/parse` fails without the fix, because its file is accepted. In the original reproduction all five models are refused.

**Cost.** Files that have such attributes no longer deploy.

**Review.** An independent review saw the test fail without the check, and compared its lists with a version of Camunda Modeler's public schema. Of the attributes there, only the obsolete `processIdExpression` is refused. No file was drawn in the Modeler itself.
