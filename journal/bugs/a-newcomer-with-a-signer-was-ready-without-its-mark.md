# A newcomer with a signer was ready without its mark

- **Bug:** 12205
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestASignerEnrolsANewcomerAtItsHead`, `TestARefusalIsNoEnrolment`, `TestANodeCannotHaveASittingValidatorEnrolled`

**How it showed.** Under load, 11 of 20 signers refused to enrol their newcomers, and the charter was announced all the same. A restart of those nodes around its first height then counted as a reboot, and the chain waited for `barge resume`.

**Cause.** The node enrolled at its certified head, but showed the signer the tip of its store. Those differ while blobs are on their way or a block is being written. It then took the refusal for success.

**Fix.** `Vault.Enrol` takes the head's commit, so the height and its proof cannot differ. A refusal is an error: the newcomer says so in its status, tries again at the next block, and signals no readiness until then.

**Cost.** A newcomer whose signer keeps refusing holds up its charter.

**Wrong guesses.** Trying again would not have been enough. A newcomer may take a sitting validator's name with other keys, and its signer refused that for good, because it went by the name. It now goes by whether it has that validator's voting key.
