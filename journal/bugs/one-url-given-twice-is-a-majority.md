# One URL that is given twice is a majority

- **Bug:** 3217
- **State:** open
- **Found by:** a model that followed up other testers' leads
- **Tests:** `TestANodeThatIsGivenTwiceIsNoMajority`

**How it shows.** With `--node A,B,A`, A answered 404 and B was down. `barge get` exited with 3, "not found", for a saved blob. That answer should need more than half of the nodes.

**Cause.** `client.New` keeps repeated URLs, and each counts as a node of its own.

**Suggested fix, untried.** Drop or refuse a URL that is repeated.
