# A new follower missed a replaced operator's revocation

- **Bug:** 7646
- **State:** fixed
- **Found by:** a model that tested charters and keys
- **Tests:** `TestAReplacedOperatorsRevocationReachesFollowersThatMeetFewValidators`, `TestTooFewVouchersRevokeNobody`

**How it showed.** An order gave up a revocation, and the operator's key was then replaced. A new follower with three of ten validators as contacts never learned of it, and fed the revoked follower new blobs.

**Cause.** [A replaced operator's signature](a-rollback-undoes-a-revocation.md) needs the word of a third of the validators' power. That word counted only from their own sessions, and a follower has few.

**Fix.** Validators also sign that word, and any node passes the signatures on once they have a third. A validator signs for a peer's registry too if it knows all of its keys to be revoked, since each may have kept another.

**Rejected on paper.** With the word of one upstream, one liar and the old key could revoke anybody for good.

**Cost.** The message has a new field. Until the operator repeats the revocation, each session begins with about 100 bytes more for each signer. The signatures are not stored, so after a restart a node needs them from a peer before it can convince a new follower.
