# The 400 machines again

Date: 2027-01-10

## The questions

These were written before the machines were started. [The last run on 400](2027-01-10-where-the-time-goes-on-400.md) collapsed under overload. The same build [did not collapse on 96](../2027-01-10-the-mesh-under-overload.md#on-96-machines), so no smaller cluster can show that the changes since then have helped.

1. Does overload end? That means no timer over 5 s late, normal service within 10 s, and a goodput above 80% of the capacity.
2. What is the capacity, and what share is that of twelve machines' capacity for each core?
3. What is in the way now?
