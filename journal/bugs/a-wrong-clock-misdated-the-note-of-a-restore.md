# A wrong clock misdated the note of a restore

- **Bug:** 13352
- **State:** partly fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestOnlyAnOrderFromAfterTheRestoreEndsItsNote`, `TestAnOrderEndsTheNoteOfAClockThatWasAhead`, `TestAnOrderFromTheFutureEndsNoNoteButTheNextDoes`, `TestAnEarlierOrderEndsNoNoteOfASlowClockAfterAReboot`

**How it showed.** All validators were restored while their clocks were ten minutes slow, and were given an order from a few minutes before. They voted with no command, and replaced a block that had a receipt. So they did if that order's draft was dated ahead. With clocks a day ahead, no order let them go on.

**Cause.** An order ends a note if its date is later, and the two dates come from two machines' clocks.

**Fix.** Each start corrects the note for what it can see.

| It sees | It does |
|---|---|
| The clock has been set ahead since the restore, by the time since the boot | It moves the note's date as far |
| The note is dated in the future | It dates it now, and after the order that it has |
| The order is dated over a minute in the future | It keeps the note until the next order |

**Cost.** In the last two cases the chain can need a second order.

**What is left.** A slow clock does not show if the machine is rebooted before the node's first start, or if the clock stays slow by more than the order's age. Nor does a draft that was dated ahead, once its date has come. And a first start on a slow clock, without the last order, lowers a note that was right, which only a start in the same boot undoes.

**Weighed, and not built.** Each note could have a random number, which an order must name to end it. That needs no clock. But every restored validator and signer would have to write a draft, and an order from a follower's blocks alone would no longer start the chain. It is the fix that is left to try.
