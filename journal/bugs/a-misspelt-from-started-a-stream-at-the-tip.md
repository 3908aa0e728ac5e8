# A misspelt from started a stream at the tip

- **Bug:** 10706
- **State:** fixed
- **Found by:** a model that used Barge as a newcomer would
- **Tests:** `TestAMisspeltStartIsRefused`

**How it showed.** `?from-height=1`, `?fromHeight=1` and `?From=1` got 200 and only future records, at a node and at a proxy. So did `/v1/events?From=1`.

**Cause.** A URL with neither proper name means the next block.

**Fix.** Both streams refuse with 400 a parameter that looks like a start, if they would otherwise begin at the next block. Other unknown parameters still pass, since a provider may want its key in the query.
