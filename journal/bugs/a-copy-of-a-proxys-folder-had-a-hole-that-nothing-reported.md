# A copy of a proxy's folder had a hole that nothing reported

- **Bug:** 10403
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestACopyOfAProxysFolderIsCheckedAgain`

**How it showed.** `tar` copied the service's folder in 25 s while frames were put. The restored proxy said `gaps: []` and `unchecked: 0`, and lacked about 40 confirmed frames.

**Cause.** The bookmark that says which heights have been checked is kept out of the store, so that no backup carries it. But by default both lie in one folder. The copied bookmark fitted the copied stamp, and vouched for packs that were written after `tar` had listed their folders.

**Fix.** A seal beside the bookmark has the inode numbers and change times of the bookmark and, in a folder, of the stamp. No copy keeps those, so a start from a copy of either checks everything. That also covers an archive that was copied in the proxy's last 10 s.

**Cost.** Two small synced writes every 10 s. A `chown -R`, a file system whose inode numbers change at each mount, or a kill just before the seal is written costs one whole check, in the background.
