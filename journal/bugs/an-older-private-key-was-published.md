# A private key of an earlier release was published as a writer

- **Bug:** 3113
- **State:** fixed
- **Found by:** a model that followed the manual as a user
- **Tests:** `TestNoChangeOfTheRegistryPublishesAPrivateKey`

**How it showed.** `--writer` was given the contents of a key's file from `b930fe78`. A stranger read it in `/v1/namespaces`, and posted with it.

**Cause.** New seeds are never points of the curve, but half of the older ones are, and that was the only check.

**Fix.** Three checks, on every key that a change adds:

1. A true public key lies in the group of prime order. Only one random value in 16 does.
2. The value, taken for a seed, must not give a key that is in use: a writer, a revoked key, an operator or a validator of any charter, or a follower that one of the client's nodes lists.
3. No new writer may have a private key that the registry shows. So a seed that has slipped through cannot come into use while it is listed.

**What leaves no trace.** One in 16 of the older seeds is itself a true public key. If its own public key is not in use either, the command gets the same 32 bytes as from an honest new writer.

**Rejected.** A prefix in new key files would not help with old ones, which are the ones at risk.

**Cost.** That of [bug 3010](revoking-published-a-private-key.md).
