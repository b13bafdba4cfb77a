# Every call was refused once 33 versions had different messages

**Found by** the independent check of the connectors at dad47dd9. Publishing under other versions' names had caused it.

**How it showed.** 422, because a receiver had 65 alternatives. 954f2048 had taken twice as many versions. One call also cost half a second with 100 versions.

**Cause.** Each name gave two marks, and the alternatives were worked out anew for each write and each receiver.

**Fix.** Marks that do not fit are left out, first those of aliases and then those of the oldest versions, so no input is refused for them. An element's siblings and alternatives are worked out once for an input.

**Test.** `TestSeventyVersionsMayEachHaveAnotherMessage`.

**Cost.** With over 62 versions whose messages all differ, an instance that is migrated from one of the oldest to another can take an input twice.
