# A node forgot the files of its earlier state folder

- **Bug:** 6253
- **State:** fixed
- **Found by:** a model that read all that deletes or overwrites a file
- **Tests:** `TestForwardsOutlastAChangeOfTheStateFolder`

**How it showed.** A read-only home keeps its state in `data/`. Once it was made writable, or given a `storage.state_dir`, it no longer read its forwards, its revocations or an order from a peer. Erased keys cannot sign forwards again.

**Cause.** Those files were looked for only in the present state folder, and two of them in the home.

**Fix.** All three are looked for in the state folder, the home and `data/`.

**Cost.** An operator who changes one `storage.state_dir` for another must still move its files.
