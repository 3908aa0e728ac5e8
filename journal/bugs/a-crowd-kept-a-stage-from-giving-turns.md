# A crowd kept a stage from giving its turns

- **Bug:** 480
- **State:** fixed
- **Found by:** a search for tests that fail now and then
- **Tests:** `TestATurnThatIsDueWaitsForNoOtherGoroutine`

**How it showed.** With the race detector, on busy cores, `TestNobodyKeepsAMemberOut` with a forged ticket kept a follower out for 30 s in two runs of three, and on quiet ones for up to 20 s.
A probe then found that the acceptor at times checked 1 ticket of 479, although only 3,300 came in a second and a check took 0.2 ms. That is far less than [the chance in proportion](../../internal/net/p2p/doc.go) that is promised.

**Cause.** One goroutine gave the turns, and took the stage's lock for each. Once the stage was full, each connection held that lock for longer, to choose whom to evict, and hundreds queued for it.
So there was one turn for each pass of the whole queue, and the stage stayed full.

**Fix.** Whoever enters a stage gives the turns that are due, and so does the goroutine, all under one hold of the lock. Their rate and order are as they were. In the worst of six runs of the probe, 38% of tickets were checked. A tester who attacked the fix could not show the bug on a real node, which has no race detector.

**Cost.** None was measured. Forgers now get the checks that the limit always allowed them.
