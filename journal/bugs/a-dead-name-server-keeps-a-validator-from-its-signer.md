# A dead name server keeps a validator from its signer

- **Bug:** 2905
- **State:** fixed
- **Found by:** a model that tested what the code assumes of its machine
- **Tests:** `TestASlowLookUpKeepsNoValidatorFromItsSigner`, `TestTheLastAddressesServeWhileTheNameServersAreSilent`

**How it showed.** `signer.address` is a host name, and the first of two name servers is silent. Other programs look the name up in 5 s, but the validator never connects, and does not vote. Validators that share the name server halt the chain.

**Cause.** The dial's 2 s include the look-up, and each new one begins with the first server again.

**Fix.** Peers and the signer's link share package `dial`. Its look-up has 30 s of its own, and outlasts the attempt that began it. If it has failed, or takes over 250 ms, the addresses that it last found are used.

**Cost.** After a name has moved, an attempt may go to its old address while the look-up is slow. The commands' HTTP requests do not use this dialer, so `barge status` can still time out.
