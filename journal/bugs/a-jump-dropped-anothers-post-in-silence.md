# A node that jumped dropped another's post in silence

- **Bug:** 231
- **State:** fixed
- **Found by:** a search for other instances of [bug 176](a-follower-dropped-anothers-post-in-silence.md)
- **Tests:** `TestANodeThatJumpsRefusesThePostsThatItHadTakenOn`

**How it showed.** In a test only. The follower that had handed the post over was not told, and went on relying on that node. It takes a window so short that a session outlasts it.

**Cause.** A jump empties the pool, and told only the node's own clients.

**Fix.** It refuses each post to those that handed it over.

**Cost.** None.
