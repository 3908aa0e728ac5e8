# A post that failed over lost its age

- **Bug:** 51
- **State:** fixed
- **Found by:** an independent review of the API, and a check of the promises
- **Tests:** `TestAPostThatHasWaitedAtAnotherNodeKeepsItsAge`, `TestAPostThatIsMadeAgainSaysHowLongItHasWaited`

**How it showed.** When blocks were full, a failed node cost a post up to 9 s, where 3 are promised.

**Cause.** A post's age lived only in its entry node, so at the next one it began at the back of the queue.

**Fix.** The client sends the time since the first try in the header `Barge-Waited`, and the node dates the post back by that, up to 4 s. It was 30 s at first, which [starved other clients](false-age-starved-plain-clients.md).

**Cost.** A client can claim a false age. That puts its post before those of the last 4 s.
