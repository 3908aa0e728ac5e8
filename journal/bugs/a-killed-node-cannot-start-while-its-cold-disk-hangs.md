# A node that is killed while its cold disk hangs cannot start

- **Bug:** 10210
- **State:** open
- **Found by:** a model that tested the disks
- **Tests:** `TestAKilledNodeFreesItsHomeWhileItsColdDiskHangs`

**How it showed.** A drive hung during a move, and the node got SIGKILL. Every start ended with "the home is in use" until the drive answered. After SIGTERM a new node starts.

**Cause.** One thread stays in the kernel, and keeps the process's descriptors, with the home's lock and the ports.

**What a fix needs.** Cold calls must be made where those descriptors are not. Neither way was built. A child process needs a protocol for files, and its late write could land after the next start. A thread with a table of its own shares the runtime's descriptors and finalizers, so one mistake could write to another file.
