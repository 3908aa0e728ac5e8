# A restarted proxy was refused by its predecessor

- **Bug:** 13421
- **State:** fixed
- **Found by:** a model that tested the changed defaults
- **Tests:** `TestAProxyWaitsForOneThatIsStopping`

**How it showed.** `kill $pid; barge proxy … &` left no proxy if a put was waiting: the new one exited with 2. No release had the bug.

**Cause.** It waited 2 s for [the claim](two-proxies-shared-the-default-archive.md), and the old one keeps that while its requests finish, for up to 3 s.

**Fix.** A claim has two locks. A proxy gives the first up once it is told to stop, and the second when it has stopped writing. A new one is refused only by the first. It waits for the second without a limit, and logs that after 2 s.

**Rejected.** A longer wait would be a guess at the old proxy's last write to a bucket. An earlier release of the one lock would let both write.

**Cost.** The new proxy listens only once the old one has exited. A second empty file for each namespace.
