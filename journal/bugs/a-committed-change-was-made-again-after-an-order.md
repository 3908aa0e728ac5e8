# A change to the registry that was committed before an order was made again

- **Bug:** 327
- **State:** fixed
- **Found by:** a tester who attacked the fixes of bugs 232 and 320
- **Tests:** `TestAChangeThatWasCommittedBeforeItsEraEndedIsMadeOnce`

**How it showed.** An order was given while `barge namespace remove` waited, and its node withheld some certificates. The command removed the name, committed another change, and exited with 3.

**Cause.** The two fixes together. A block without its certificate comes with a later one's, whose era `ChangeRegistry` took for that block's.

**Fix.** Only a block's own certificate shows that an era has ended.

**Cost.** None.
