# A retired contact made a keeper's search last

- **Bug:** 13262
- **State:** fixed
- **Found by:** the black box, on seed 9103
- **Tests:** `TestAKeeperStaysWithAValidatorForAsLongAsThatIsSearching`

**How it showed.** After all nodes had restarted, five keepers took 61 to 66 s to answer 410 for blocks that none of them had, and the sixth 96 s.

**Cause.** A follower visits the validators on tours. A contact that never answers, such as a retired validator, makes those ever rarer: they begin after 0, 10, 25, 50 and 95 s. A validator that keeps blobs said that it was still searching, and was asked again only on the next tour.
The test shows that. The run itself was not repeated, but its times fit, and it came after changes of the charter.

**Fix.** A contact that says so stays connected until its search has ended.

**Wrong guess.** Word of a search goes round a ring of keepers for eight hops. With three or six keepers that took 10 to 18 s, and 13 to 30 s in the simulator after a restart of all.
