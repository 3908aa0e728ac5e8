# A backlog that grew between outages was marked as a flood

- **Bug:** 238
- **State:** fixed
- **Found by:** a tester who attacked the fix of [bug 235](no-flood-was-proved-after-outages-in-a-row.md)
- **Tests:** `TestABacklogThatAlsoGrewBetweenOutagesIsNoFlood`, `TestTheTimeAfterEachOutageCountsAlikeAfterARestart`

**How it showed.** A rollup kept to its share through five outages of 100 s, with 23 blocks between them that saved none of its posts. Its 592 blobs proved a flood, and it then had only its bucket.

**Cause.** A proof had to be larger than the sum of the outages and one minute. But a backlog also grows after each outage, until its client returns and through liars' blocks.
Below five minutes the same had always been so: four outages of 70 s with 23 blocks between, or one of 290 s and a client that returned after 50.

**Fix.** The time after each outage counts too, up to a minute and 60 intervals, and in all up to the sum of the outages. Without that last limit a few slow heights amid full blocks would void every proof.

**Cost.** After outages a flood must be up to twice as large to be proved. The limit of [bug 237](no-flood-is-proved-after-very-long-outages.md) can be reached by outages of half as long in all, if they are many and short.
