# Without a genesis, a node could choose the chain at every command

- **Bug:** 13400
- **State:** fixed
- **Found by:** a model that read the documents
- **Tests:** `TestWithoutAGenesisANodeMustKeepToItsChain`

**How it showed.** `barge get 1/0 --node URL` printed the chain's blob. The node was then replaced by one with a genesis of its own, and the same command printed a forged blob, with exit code 0.

**Cause.** Without `--genesis`, each run took the genesis from its nodes, and remembered nothing.

**Fix.** The commands note each remote node's chain in the user's cache folder, as `ssh` notes a host's key. If the nodes later give another, the command exits with 2 and names the note. They also keep the [default checkpoint](a-client-without-a-checkpoint-forgot-its-charters.md).
Nothing is noted of a test network or of a node on this machine, since those are launched anew at one address all the time.

**Rejected.** To require `--genesis` for a remote node would stop every script that omits it. To use a remembered genesis without asking would let a liar that was once used alone outvote two honest nodes later.

**Limit.** At its first use, a lone node still names the chain. The user has then named no other.

**Cost.** After a real chain is launched anew at the same address, give `--genesis` or delete the note.
