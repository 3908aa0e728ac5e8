# After an order a signer uses a retired key

- **Bug:** 2107
- **State:** fixed
- **Found by:** a model that tested signing
- **Tests:** `TestAnOrderBringsNoRetiredKeyBackIntoUse`, `TestASignersHomeKeepsTheOrderThatItsNodeHasPassedOn`, `TestNoRequestsBreakASignersPromises`

**How it showed.** A validator rotates its voting key, and an order later keeps blocks well beyond that. A node that was taken over shows the order, and opens the record under the first charter. It gets a head and a precommit by the retired key.

**Cause.** The only guard is the charter in the record, which `Signer.Enter` clears. The server opens any charter that it knows.

**Fix.** The signer refuses a charter once a commit, a link or the order's height shows that a later one has begun. It checks that at every request, and stores each charter and order before it answers.

**Cost.** A validator that is catching up under an older charter gives its peers no answers until it has reached the one in force.
