# Every call was refused once 33 versions had different messages

**Found by** the independent check of the connectors at dad47dd9. Publishing under other versions' names had caused it.

**How it showed.** 422, because a receiver had 65 alternatives. 954f2048 had taken twice as many versions. One call also cost half a second with 100 versions.

**Cause.** Each name gave two marks, and the alternatives were worked out anew for each write and each receiver.

**Fix.** The marks of aliases are left out where they do not fit. An element's siblings and alternatives are worked out once for an input.

**Test.** `TestSixtyVersionsMayEachHaveAnotherMessage`.

**Cost.** None. Over 64 versions whose messages all differ are still refused, with the advice to delete some.
