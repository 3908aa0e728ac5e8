# A dead name server keeps a validator from its signer

- **Bug:** 2905
- **State:** open
- **Found by:** a model that tested what the code assumes of its machine
- **Tests:** `TestASlowLookUpKeepsNoValidatorFromItsSigner`

**How it shows.** `signer.address` is a host name, and the first of two name servers is silent. Other programs look the name up in 5 s, but the validator never connects, and does not vote. Validators that share the name server halt the chain.

**Cause.** The dial's 2 s include the look-up, and each new one begins with the first server again.

**Suggested fix, untried.** Give the look-up time of its own, and remember the last address that worked.
