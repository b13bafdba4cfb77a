# The price of a join in FEEL

Date: 2027-01-01
Status: current

## The problem

FEEL's budget of 200,000 steps refused a join of two lists of 150 items. A join of 100 by 100 was charged
144,000 steps and took 1.5 ms, which is 10 ns a step. A step is meant to be 100 ns, and a loop that builds a list
did take 114 ns a step. So the budget was right, and the price of reading was wrong.

## Options

- **A budget ten times as large** was weighed on paper. A loop that builds would then hold a shard for over 200 ms, which is
  beyond the bounds on a log entry.
- **A lower price for what builds nothing** was built. Finding a name, reading an entry and comparing short strings or whole
  numbers now cost a sixteenth of a step. The same join is charged about 13,000 steps, or 100 ns for each.

## What went wrong

The first version let `some i in 1..1e12 satisfies false` run for 145 ms, because the old price of the body had
hidden that of the counter. It also halved the price of `for`, which a test of pauses noticed. Counters, `for` and the items
that a filter keeps now pay for what they allocate. These times are from a busy machine, and are good to a factor of about two.

## What is still refused

`for a in xs, b in ys` builds a value for each pair, and so does arithmetic inside a join's condition. Both run out before 300 by 300.
