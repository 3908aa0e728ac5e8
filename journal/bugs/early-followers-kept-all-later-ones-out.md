# With few validators, the early followers kept all later ones out

- **Bug:** 218
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestNoFollowerKeepsItsPlaceAgainstAllLaterOnes`

**How it showed.** With four validators and 170 followers, 40 stayed at height 0 with no peer. A follower that was stopped for 5 s found its places taken, and stayed out too.

**Cause.** Each follower keeps three standbys, and a node admits 96 followers, so 128 took every place for good. A follower learns of the trees, which had room, only through such a session.

**Fix.** While a node is full, one follower each half second gives its place to a caller: of those that have had theirs for 30 s, the one that has been sent the least. A follower without a standby posts and inquires through its upstream.
In one run of the case, on an overloaded machine, all 170 were live after 214 s, and the one that was restarted within a minute. With one place a second, 12 were still out after 124 s.

**Cost.** Beyond 32 followers for each validator, some standbys keep changing, and a new follower competes with all that lack one, so it can take minutes to get in. A follower among its contacts spares it that. Smaller networks are as before.
