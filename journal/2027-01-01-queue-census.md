# Counting the jobs that wait

Date: 2027-01-01
Status: current

A million jobs without a worker showed as "Healthy", because nothing counted them. We weighed three ways to count, on paper, and built the last.

| Option | Why not |
|---|---|
| A stored counter for each job type | Every commit with jobs would write more rows, and after a split neither successor would know its share. |
| The view's counts of active elements | A job's type can be an expression, and the view knows nothing of leases. |
| **The leader counts the queue's rows in the background** | Chosen. It stores nothing, and reads only the queues that have jobs without a lease, which are short while workers keep up. |

The price is that a long queue's count lags. A turn reads 4,096 rows and comes once a second, so a million jobs on one shard take four minutes. The first pass is marked as a lower bound.

Whether a queue has lost its workers is not decided from the list of workers. That list is bounded, and is spread over other nodes than the jobs. Instead each leader notes when a worker last asked it for the type.
One gauge then suffices for the alert, and its minimum over the nodes ignores workers that are merely slow. A new leader begins at zero, so an election delays the alert by up to two minutes.
