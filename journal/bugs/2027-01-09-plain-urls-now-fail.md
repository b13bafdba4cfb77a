# Harmless inputs of the REST connector got an incident

**Found by** the independent check of the connectors at 5e338119.

**How it showed.** A null in `string join`, `items[1].href`, and an input that reads a variable of its own name all failed. 41c8fb7b sent them.

**Cause.** The outline had a delimiter for every item. Another string of `items` was found in the URL, and taken to have been joined into it. And a job does not have the variable that its input hides.

**Fix.** Each item that may be null is a choice. A text that equals one whole string was selected, not joined. `connect` reads a hidden variable from the instance, as the scope around the element has it, once it needs one.

**Test.** `TestNullItemsSelectionsAndHiddenVariablesMakeAURL`.

**Cost.** One read for each hidden variable that is needed.

**input-hides-item.** An input that has the name of its own multi-instance's item replaces that variable, so `url` = `trim(url) + id` still failed. The item is now read from the input collection as that is now, like any other variable. `TestAnInputMayHaveTheNameOfItsItem` shows it. The read costs one evaluation of the collection.
