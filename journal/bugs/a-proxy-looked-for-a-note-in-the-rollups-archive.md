# A proxy looked for a note in the rollup's archive

- **Bug:** 7030
- **State:** fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestAProxyWithASlowStoreRefutesACertificateByANoteInAnotherNamespace`

**How it showed.** With `notes=` naming another namespace, and a bucket that takes 0.3 s a request, a proxy almost never gave the proof that refutes a Nitro certificate.

**Cause.** It waited until the rollup's archive had the post. If that took over a second, it looked for the note in the rollup's part of the block, and took its absence for an order.

**Fix.** A post to another namespace does not wait for that archive. A refusal also names the namespace that was posted to.

**Cost.** None. The answer holds the note's proof, and a new note can be posted at any time.
