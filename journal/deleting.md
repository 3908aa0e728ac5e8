# Deleting needs proof

A dozen bugs had one cause. What a process did not know, it took for expired, damaged or foreign. Most began with a restored store that had come without its charters.

## A store suffices

The charters and open proposals are now in `data/store/charters`, and still have their second copy in the state folder. Two smaller fixes came first. Reading a link from the block that announced it fails once that block has expired, and stays for older backups. Adding `data/charters` to the runbook helped nobody who copies a store in another way.

A node does not judge whether it belongs to the network, since the charter that says so may be the one that it lacks.

## What deletes or overwrites

| What | Its proof |
|---|---|
| Expired blobs | The tip names the known charters, which have the retentions |
| A retired key | The same, at a node that has caught up, and a stored hand-over |
| Blobs after the catalog's last entry, and a discarded index | Peers keep all that this node does. Otherwise they go to `unclaimed/` |
| A file of the reserve | Each of its blocks has been judged |
| A fork's evidence | None is needed, for it is renamed once it is settled |
| A contact, by `keygen` | The folder has no key and no settings |
| A store, by the runbook | The folder has no file, or is marked as an unfinished copy |
| `revoked.bin` | The next registry has all its keys. Otherwise it [stays beside that](bugs/a-rollback-undoes-a-revocation.md) |

## The test

The simulator missed all this, since it loads no home and runs no command. `TestNoActionOfAnOperatorLosesABlobOrAKey` shuffles an operator's actions on five real nodes. It looks for blobs in the stopped nodes' files too, because peers hide a loss at a running one. It has no signer, and no change of members.

Both of its default seeds fail on `18e90a58`, where `verify` calls a sound store damaged. Among its first twenty seeds it found [an order that did not spread](bugs/an-order-never-reached-a-validator-whose-key-it-voided.md).

Its first form had one archive, a follower. Once emptied, that [waited four minutes](bugs/an-archive-waits-four-minutes-for-its-twin.md) for blocks that nobody had. Now two validators are archives, so both must always have every blob.
