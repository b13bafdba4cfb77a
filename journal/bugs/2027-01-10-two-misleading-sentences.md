# Two sentences promised what the product never did

Independent checks found both. In each the behaviour is the intended one, so we corrected the text.

- **watch-by-business-id-only-streams.** The changelog of `7db3989f` offered four ways to watch a journal by business id. Only server-sent events do that, as the manual says.
- **secret-in-query-is-escaped.** The manual said that secrets are replaced, and not that one in a query is escaped. A key with `&` or `+` needs that. A secret that is a whole query needs `skipEncoding`.
