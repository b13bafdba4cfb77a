# Smaller faults of the console

An independent check of `7db3989f` met these in a browser. They are open, and have no tests.

- An explanation does not point out a message whose key differs from a wait's only in case.
- The incidents of many children all name the parent's title, and only 50 of them can be retried at once.
- A call activity is not marked when its child has an incident.
- "Error contains" misses the cause that is shown in bold.
