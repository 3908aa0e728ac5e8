# A killed rotation left a network key that passed for the spare

- **Bug:** 7328
- **State:** fixed
- **Found by:** a model that read the signer's set-up
- **Tests:** `TestASignerMakesNoKeyThatItHasNotNamed`

**How it showed.** If `barge charter rotate --network-key` on a signer was killed before it wrote `next-network-key.json`, bug 7066 could recur. If it was killed just after that, a repeat took the key, although nobody had been told to copy it to the node.

**Cause.** The key was stored first.

**Fix.** The command names the key in that file, prints its path, and only then stores it. A repeat replaces a name that has no key.

**Cost.** One more line of output.
