# A network on several hosts took anybody's posts by default

- **Bug:** 487
- **State:** fixed
- **Found by:** a model-written review of `b930fe78`
- **Tests:** `TestCommandLine`

**How it showed.** `barge init --hosts` wrote `api.open_posts = true` for nodes on public addresses.

**Cause.** The default suited benchmarks.

**Fix.** It is off unless `--open-posts` is given.

**Cost.** A benchmark on several machines needs that flag.

**Checked.** A model-written second reading found no way to open posts without the flag. The test fails with the old default.
