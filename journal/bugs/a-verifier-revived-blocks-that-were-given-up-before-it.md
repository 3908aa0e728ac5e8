# A verifier revived blocks that were given up before it

- **Bug:** 6661
- **State:** fixed
- **Found by:** a model that tested the changes to orders
- **Tests:** `TestAVerifierWaitsForTheOrderThatEndedAnEraBeforeItsFirst`, `TestEveryLoaderAndTheContractAgreeWithTheTreeOfBlocks`

**How it showed.** An order returned to an era before a verifier's deployment. The contract then accepted a batch which that era's own order had given up, and which nodes called invalid.

**Cause.** Since the fix of bug 2711, an earlier order that the verifier lacked was taken to keep everything.

**Fix.** A block from before the first era needs every order that leads back to it. Until then the verdict is `LacksOrder`, and `validateCertificate` reverts with `Undecided`.
`Invalid` would bring bug 2711 back. So would `Unknown`, which a dating turns into false.

**Cost.** After such a return, somebody must give the verifier the earlier orders too.
