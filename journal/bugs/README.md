# Bugs

Each file in this folder is about one bug. It says how the bug showed, what caused it, how it was fixed, which test shows it
and what the fix cost. The bugs that are still open are the [known issues](../../README.md#known-issues).

To add an entry, write a file named `YYYY-MM-DD-NAME.md` whose heading says what went wrong. There is no index to update,
because this command prints one:

    grep -m1 '^# ' journal/bugs/2*.md
