# "No contact has them" could be an hour old

- **Bug:** 8454
- **State:** fixed
- **Found by:** a model that reviewed the open bugs
- **Tests:** `TestAnOldSearchIsStaleUntilEveryContactHasAnsweredAgain`, `TestOnlyTheOwnerRenewsASearch`

**How it could show.** The runbook lets an operator erase a twin's disk on those words. The twin may have come by the blocks since it was last asked.

**Cause.** A search that finds nothing is repeated ever more rarely, down to once an hour.

**Fix.** The status says whether the result is stale, and `barge status` then withholds those words. The owner's request has every contact asked again, and the result lasts a minute from the last answer.

**Weighed.** Reopening the search itself would have turned readers' 410 into 503 at each `barge status`. A limit on each answer's age could never be met among 120 contacts, since they are visited a few at a time.

**Cost.** The operator repeats the command, for seconds with one twin, and for one tour at a follower that lists many validators.
