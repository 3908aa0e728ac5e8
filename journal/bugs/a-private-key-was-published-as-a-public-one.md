# A private key was published as a public one

- **Bug:** 8001
- **State:** fixed
- **Found by:** a model that reviewed the known issues
- **Tests:** `TestCommandLine/bare_keys`, `TestAPrintedKeyReadsBackAndNoMistypedOneDoes`

**How it showed.** One in 16 private keys from before 1.0.0 is also a valid public key. Given as `--writer`, to `barge ticket revoke` or in a registry's file, it went on the chain for good.

**Cause.** Both kinds of key were 64 hex digits, and the checks could only guess from the value.

**Fix.** Commands print a public key as `bargepub_`, its hex and a checksum of four bytes. A command that publishes keys takes bare hex only if it is public already: a charter or the registry names it, a ticket beside the genesis has it, or a node lists it as its own or a follower's. The command fetches those lists, and never sends the value. A listing that still matches its hash is taken whole, since a chain has published it. A contact is refused if its key is no true public key, or is the private key of its `bls_key`.

| Option | Verdict |
|---|---|
| A prefix on private keys | The files that exist lack it, and they are the ones at risk |
| A prefix with no checksum | Whoever reads the error types the prefix before the private key |
| The new form in JSON and in `PublicKey.String` | It breaks old clients, signed headers and the names of key files |
| A command that converts hex | It would convert a private key too. `barge namespace key` starts from the private key |
| Bare hex on test networks | A rehearsal would pass where the real run fails, and people rehearse with real keys |
| The new form in contacts without a `bls_key` | It would refuse the true files of `6dca25a`, to guard only those that were written by hand |

**Cost.** A script that passes a new key in hex must change, as must one that takes the output of `barge namespace keygen` for hex. A bare key that neither the chain nor a ticket names waits up to 5 s for a silent node.

**What remains.** A contact that was written by hand without its own `bls_key`, and Go programs, which pass typed keys, still rely on the value's checks.
