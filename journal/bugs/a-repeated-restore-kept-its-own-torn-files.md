# A repeated restore kept its own torn files

- **Bug:** 4702
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestTheRunbooksRestoreOfAHomeCanBeRepeated`

**How it showed.** A restore ran out of room. The second try exited with 0, and left `config.toml` and `genesis.json` empty.

**Cause.** `tar` wrote each file under its final name, and then skipped those as survivors.

**Fix.** The backup is unpacked into a folder of its own, and synced. Only whole files are then linked into the home, where it lacks them.

**Cost.** Room for one more copy of the home, without its data.
