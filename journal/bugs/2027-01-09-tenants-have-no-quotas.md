# Tenants have no quotas

This is a missing feature, which the manual states, and breaks no promise. The promised shares under overload were tried on a real node of one core, with two tenants
and a script of about 2 ms. The table gives the share of the tenant with one process.

| overload by | the other tenant's processes | share |
|---|---|---|
| starts | 1,000 | 49%, after [many-processes-take-more](2027-01-09-many-processes-take-more.md) was mended |
| results of jobs | 100 | 50% |
| timers that are due at once | 100 | 42% after 3 s, and 48% after 12 s |

Those timers fired late, at 41c8fb7b too, as [unfit-timers-accepted](2027-01-02-unfit-timers-accepted.md) describes.
