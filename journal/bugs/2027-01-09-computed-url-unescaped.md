# An id that a function or a dotted input joined was not escaped

**Found by** the independent check of the edges at 41c8fb7b.

**How it showed.** `DELETE /parcels/../accounts/7`, with no variable changed.

**Cause.** Any call or member was one computed part, and one that begins a URL counted as its address.

**Fix.** The outline follows members of earlier inputs, `string join` and `get or else`. After any other function, the job fails if a variable that needs escaping is in the middle of the URL.

**Test.** `TestAnIDStaysTextHoweverTheURLIsComputed`.

**Cost.** Such a job also fails if the function's variables have changed.
