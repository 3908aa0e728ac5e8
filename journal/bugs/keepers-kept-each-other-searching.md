# Three or more keepers kept each other searching for minutes

- **Bug:** 403
- **State:** fixed
- **Found by:** a tester of the core, and the check of the promises
- **Tests:** `TestTwinsEndTheirSearchWithinAMinuteOfTheLastAnswer`

**How it showed.** Three to five keepers that list each other lacked a block that nobody had. With all nodes live they said 503 for it, and not 410, for 55 to 105 s, and once for over 330 s.

**Cause.** [Word of a search](a-keeper-gave-up-before-its-twin.md) goes round a ring for eight hops, one for each sweep, and sweeps were 10 s apart. While a peer's count of hops stayed the same, that rest also doubled, up to an hour.
That would explain the long case, whose logs were not kept.

**Fix.** A peer that says that it is searching is asked again 1 s after its count has changed, and the rest doubles only up to 10 s. What counts as the end of a search is unchanged.
The testers' cases now take 13 to 47 s, in seven runs.

**Cost.** While a contact is down that may have the blocks, keepers that wait for it through each other sweep each other every 10 s, and not once an hour. Each such sweep also begins a tour of a follower's contacts.
A tester measured 9 to 13 MB in 20 s between one such pair with blocks of 4 MiB, since the answers hold blocks that the asker already has.
A liar that keeps changing its count is swept every second, and not every ten. The word still has to go its eight hops, so rings with slow sweeps or lost calls can take longer than was measured.
