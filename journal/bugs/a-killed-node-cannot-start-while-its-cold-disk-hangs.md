# A node that is killed while its cold disk hangs cannot start

- **Bug:** 10210
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestAKilledNodeFreesItsHomeWhileItsColdDiskHangs`, `TestAThreadApartHasNoOtherFileAndDisturbsNone`

**How it showed.** A drive hung during a move, and the node got SIGKILL. Every start ended with "the home is in use" until the drive answered. After SIGTERM a new node starts.

**Cause.** One thread stays in the kernel, and keeps the process's descriptors, with the home's lock and the ports.

**Fix.** On Linux, calls to cold disks run on threads that have a table of descriptors of their own, with only the log and the runtime's poller. A thread that stays in the kernel then holds neither the lock nor a port.

A descriptor's number means another file on such a thread, so one mistake could write to the wrong file. Each call therefore opens and closes what it uses, and goes to the bare file system. A move opens its copy once for each 8 MiB, which also removed the code that closed it after a hang.

**Rejected.** A child process, which needs a protocol for files.

**Limit.** It needs `close_range` with `CLOSE_RANGE_UNSHARE`, from Linux 5.9 on, and `/proc`. Without them, or for a folder that has left an empty `storage.cold`, calls run as before. The old process's one late call can still land after the next start, as it could after SIGTERM.
