# Two like changes to the registry both succeeded, and one was lost

- **Bug:** 247
- **State:** fixed
- **Found by:** a tester of the clients
- **Tests:** `TestTwoChangesThatAreAlikeAreBothMade`, `TestNoTwoChangesAreSentAsTheSameBytes`

**How it showed.** Two programs each added 0.1 to a share at once, with `ChangeRegistry`. Both were told that it was in force, and the share had risen by 0.1.

**Cause.** Both made the same registry, and a signature was a function of its content. So each took the one in force for its own.

**Fix.** `ChangeRegistry` signs with added randomness, so no two calls send the same bytes. `TestAChangeThatIsOvertakenIsMadeAgain` used to compare the signature's bytes, and now verifies it.
`barge chaos` used to work out each change's bytes for its record, and now records those that are sent.

**Cost.** Two like commands that run at once take two sequence numbers, as they do one after the other.
