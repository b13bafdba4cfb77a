# A point is found by a search, and not by listing all

2027-01-10. Status: stands.

## The problem

A point every 3 s for a week makes 201,600 names, which S3 lists 1,000 at a time and only forwards. A restore, a new standby, a new
leader of the catalog and every pruning listed them all, [under one timeout](bugs/2027-01-10-restore-fails-on-many-points.md).

## Options

| option | result |
|---|---|
| Only give each page its own timeout | Kept for `backup list`. Alone it leaves 202 pages before each restore, which is a minute at 300 ms a page. |
| A file that names the newest point, or names that count down | Rejected by argument. No file is ever replaced, as Object Lock demands, and the backups of earlier releases have neither. |
| Search by halves, since a point's number is its time | Chosen. Of that week it lists 18 pages for the newest point, 27 for one in the middle, and 19 for a pruning. The format is unchanged. |

The choice needs each cluster's oldest point and its last before the time, because those show whether two clusters ran side by side.
A folder is listed in one call, as before.

## A clock that was set back

Numbers never go back, so they then run ahead of the points' times. A search that meets such a point lists all. One for a time
with milliseconds that names no point lists all later ones, since it may be the `TIME` of a point that the search has missed.

If the clock has passed a whole second twice, more than 1,000 points apart, that second may choose a point of the first pass. It then
has no write from after that time by either reading of the clock.
