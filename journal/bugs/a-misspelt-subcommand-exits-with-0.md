# A misspelt subcommand exits with 0

- **Bug:** 3018
- **State:** fixed
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestAMisspeltSubcommandFails`

**How it showed.** `barge charter aprove ID` and `barge contract prof 42/0` print the help on standard output, and exit with 0. A script takes that for success.

**Cause.** These two groups lack the guard that `barge token` has.

**Fix.** `newRoot` gives that guard to every group.

**Cost.** None.
