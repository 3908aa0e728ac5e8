# A malformed query was dropped in silence

- **Bug:** 99
- **State:** fixed
- **Found by:** an independent test with rollups' load
- **Tests:** `TestAMalformedQueryIsRefusedAndNotDropped`

**How it showed.** `/v1/events?from=1;x` started at the tip, and a list with `to=%zz` got 200.

**Cause.** The parser leaves out what it cannot read, and its error was ignored.

**Fix.** Every route answers 400 to a query that does not parse.

**Cost.** None.
