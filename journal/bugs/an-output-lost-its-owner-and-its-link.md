# An output file lost its owner and its link

- **Bug:** 6604
- **State:** fixed
- **Found by:** a model that tested the fixes of the commands and the API
- **Tests:** `TestAnOutputKeepsItsLinkAndItsOwner`

**How it showed.** Under root, `--output` gave the file to root. It replaced a link whose target did not exist yet.

**Cause.** The fix of bug 3017 writes a new file, and followed only links that led somewhere.

**Fix.** It follows every link, and gives the new file the old one's owner.

**Cost.** A file that is mounted by itself cannot be replaced, so the command fails there. Redirect standard output instead.
