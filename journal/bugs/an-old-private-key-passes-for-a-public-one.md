# An old private key passes for a public one

- **Bug:** 13405
- **State:** partly fixed
- **Found by:** a model that read the documents
- **Tests:** `bare_keys.txt` of `TestCommandLine`, `TestAProgramCannotRegisterAnOldPrivateKeyAsAWriter`

**How it showed.** One in 16 private keys from before 1.0.0 [is also a valid public key](an-older-private-key-was-published.md). Pasted into a `contact.json` without a `bls_key`, it was published by `barge genesis`, `ticket` and `charter propose`.

**Cause.** Only the BLS key, which is derived from the private key, gave the mistake away.

**Fix.** A contact without one must give its key as `bargepub_…`, unless the chain or a ticket names that key already. A removed validator's `follower-contact.json` is exempt: the first version refused that of a node with a signer, which has no BLS key.

**What is left.** A Go program that converts such a key's bytes to a `chain.PublicKey` passes the same 32 bytes as for an honest new writer. It can tell the forms apart with `chain.ParsePublicKey`. The same holds for a contact that has such a key beside another node's `bls_key`.

**Cost.** A `contact.json` from before 1.0.0, whose node has no ticket, needs that one edit.
