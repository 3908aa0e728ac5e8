# A client posted to its archives, and sent them its token

- **Bug:** 246
- **State:** fixed
- **Found by:** a tester of the clients
- **Tests:** `TestAnArchiveGetsNeitherAPostNorTheToken`, `TestAnArchiveGetsNoChangeOfTheRegistry`, `TestAnArchiveIsNotGivenTheToken`

**How it showed.** A client had one node and two `Archives`. While its node restarted, a post ended at once with the archives' refusal, and both had been sent the token.

**Cause.** The archives were added to the client's nodes like any other.

**Fix.** An archive that is not also among `Nodes` has no token, and takes no part in a post: not as a candidate, a rival or a voice in the verdict. A change of the registry is a post too, which the first fix overlooked.

**Cost.** A caller who wants posts to go to an archive lists it in `Nodes` too.
