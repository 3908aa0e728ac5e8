# A follower ten hops from a validator is never fed, and takes no post

- **Bug:** 268
- **State:** open
- **Found by:** a tester who attacked the fix of bug 239
- **Tests:** `TestAFollowerAtTheEndOfALongLineTakesPosts`
- **Known issue:** A follower that can reach a validator only through nine other followers in a line gets no upstream. It keeps up by fetching, but can answer every post with 503 on a healthy chain. Give it a contact that is nearer.

**How it showed.** A firewall let each follower of a line reach only its neighbours. With a block every 5 s, the first nine saved posts and the tenth none. It did so before the fix of bug 239 too.

**Cause.** A heartbeat names at most ten nodes through which its sender is fed, so the ninth follower accepts no child. Without an upstream or a validator, the tenth has no source that vouches for a quorum.

**Fix.** None has been tried.

**Cost.** None.
