# The benchmark's router took a thread for each dial

- **Bug:** 12900
- **State:** fixed
- **Found by:** a model that ran the suite's `backlog`
- **Tests:** `TestDialsThatWaitHoldNoThreads`

**How it showed.** `barge bench --tcp` crashed in `wan.onOwnThread`, at Go's limit of threads.

**Cause.** A socket belongs to the network namespace of the thread that makes it, so each dial ran on a thread of its own until it had connected. Under a backlog thousands of dials wait at once.

**Fix.** Only the socket is made on such a thread, one at a time for each namespace. It then takes the place of the one that Go has made, and connects like any other.

**Cost.** Two more system calls for each dial.
