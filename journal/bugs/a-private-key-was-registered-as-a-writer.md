# A private key was registered as a writer

- **Bug:** 1120
- **State:** fixed
- **Found by:** following the manual as a newcomer
- **Tests:** `TestNoNewKeysFileCanPassForAPublicKey`, `TestCommandLine`

**How it showed.** `barge namespace set acme --writer $(cat acme.key)` succeeded. The rollup could not post, and its private key was on the chain for anybody to read. Registering the right public key afterwards would let anybody post as that rollup.

**Cause.** A key's file and a public key are both 64 hex digits. The public key was printed once and could not be printed again, so whoever had lost it looked in the file. A registry refuses a writer that is no point of the curve, but half of all seeds are one.

**Fix.** New seeds are drawn from the other half, so the client always refuses them before it sends anything. The refusal no longer shows the value. `barge namespace key FILE` prints the public key again.

**Cost.** One bit of a 256-bit seed. Half of the keys that earlier releases made still pass for public ones. `barge ticket revoke` takes any 32 bytes, as before.

**Rejected.** A label in the file, as age has, is plainer. But earlier releases could not read such a file, nor could programs that decode it themselves.
