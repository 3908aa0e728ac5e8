# `barge post` exited with 1 after it had committed, and was deaf while it read

- **Bug:** 94
- **State:** fixed
- **Found by:** a tester of the clients and connectors
- **Tests:** `TestCommandLine`, `TestASignalEndsAPostThatWaitsForItsInput`

**How it showed.** With its output on a full disk it exited with 1, which says that no node has the post. While it waited for standard input it ignored SIGTERM.

**Cause.** The error from printing had no exit code, and the input was read before anything watched for signals.

**Fix.** A post or a change whose result cannot be printed exits with 5, and says that it is committed. A tester who attacked that fix found that a closed pipe ended the process first, so SIGPIPE is now ignored there. `test/testdata/client.txt` has the case. A signal ends the wait for input.

**Cost.** None. `--timeout` still begins when the input has been read.
