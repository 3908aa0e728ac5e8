# A follower with another network's genesis waited for ever

- **Bug:** 6901
- **State:** fixed
- **Found by:** a test of the command line
- **Tests:** `TestCommandLine`

**How it showed.** The node ran on, where it used to exit and name the genesis.

**Cause.** Since the fix of bug 2512, a ticket that the known charters do not bear out is left for the peers to judge.

**Fix.** That holds only if a known charter has one of the node's contacts, or the home has a validator's keys.

**Cost.** A follower of a later operator exits if it has lost its charters, and no first validator is among its contacts. It needs a copy of `charters/`.
