# barge watch exited with 0 and no word after an unsigned order

- **Bug:** 10414
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestWatchFailsIfItsWorkIsAbandonedWithoutASignal`

**How it showed.** After an unsigned order, and without `--settled-through`, it ended after 5 s with exit code 0 and no output.

**Cause.** The check for such an order cancels the work, and `watch` took every cancellation for Ctrl-C.

**Fix.** Only a signal counts as the normal end. It now exits with 5, and names the flag.
