# The migration destroyed an index that was a volume of its own

- **Bug:** 4301
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAnIndexOnItsOwnVolumeIsMigrated`

**How it showed.** The upgrade from format 4 emptied the index, and failed with "device or resource busy". Neither release started again.

**Cause.** The swap removed the folder, which a mount point does not allow.

**Fix.** It first tries to rename the folder, which harms nothing. If that is busy, it replaces the files inside, and keeps the copy until they are durable. A store that 1.0.0 has left so goes on in the same way.

**Cost.** Such an index is written twice.
