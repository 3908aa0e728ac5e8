# One URL that is given twice is a majority

- **Bug:** 3217
- **State:** fixed
- **Found by:** a model that followed up other testers' leads
- **Tests:** `TestANodeThatIsGivenTwiceIsNoMajority`

**How it showed.** With `--node A,B,A`, A answered 404 and B was down. `barge get` exited with 3, "not found", for a saved blob. That answer should need more than half of the nodes.

**Cause.** `client.New` keeps repeated URLs, and each counts as a node of its own.

**Fix.** The client compares URLs in one form, without credentials, case, a default port or a last slash, and keeps the first of each.

**Cost.** None. Two names of one machine still count twice, since a node does not prove who it is.
