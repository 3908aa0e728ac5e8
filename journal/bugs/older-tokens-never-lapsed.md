# Older tokens never lapsed, so a flood was never proved

- **Bug:** 195
- **State:** fixed
- **Found by:** a tester who attacked the fix of [bug 175](slow-heights-added-up-to-an-outage.md)
- **Tests:** `TestOlderTokensLapseOnceTheOutagesAreMadeUp`

**How it showed.** After two outages of 190 s, one height in fifty took 4 s. After 20,000 empty blocks a proved flood still kept its ledger.

**Cause.** No proof counts against a namespace with older tokens. Those were cleared only by spare slots from a minute after the last outage, and that minute never came.

**Fix.** They are cleared whenever the sum of the outages has been made up.

**Cost.** None.
