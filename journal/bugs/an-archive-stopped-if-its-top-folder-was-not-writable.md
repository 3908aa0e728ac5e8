# An archive stopped if its top folder was not writable

- **Bug:** 4602
- **State:** fixed
- **Found by:** a model that tested the proxy, before the change was released
- **Tests:** `TestAFolderWhoseTopCannotBeWrittenTakesPutsAndIsKnownAgain`

**How it showed.** A proxy could write its chain's folder but not the one above, as with a mount point that root owns. After an upgrade from `18e90a58` it archived nothing, and confirmed frames expired.

**Cause.** The fix of [bug 2901](an-unmounted-disk-left-a-hidden-hole-in-the-archive.md) had to list the top folder, and create its mark there, before any put.

**Fix.** The mark goes into the highest folder that allows it, on the way to the first object that is put. Doing without a mark was rejected, since a mount point is where it is needed.

**Cost.** After a restart, a mark below the top folder guards only from the first put on. The proxy makes that as it starts.
