# A flood's first seconds can throttle an honest follower

- **Bug:** 13211
- **State:** open
- **Found by:** a model that ran [the sweep](../sweep.md)
- **Tests:** `TestAFloodThatBeginsAtFortyFollowersThrottlesNone`

**How it shows.** It is what the fix of [13200](a-flood-at-many-followers-throttles-them.md) has left. With default blocks, three live validators and 40 followers, one follower throttled another about 10 s into a flood of ten times the capacity. So did one among 120 validators and 400 followers. In both, the gateway was one of the first followers, which the simulator gives many others as a contact. In other runs of the small corner honest peers waited 0 and 18 times, where they had waited 12,604 times before.

**Cause,** by reading. Some posts leave without credit: a follower's first two full blobs at each gateway, and those that a share's bucket pays for. A registered flooder's bucket looks unused at every follower until blocks have charged it. The surplus pays for the first posts of 32 followers, and a quarter of it is kept for the others.

**Why it stays.** To send nothing without credit would cost every first post a round trip, and make a rollup's post wait for the surplus behind a flood. An overdraft that is never throttled would be the liars' too.
