# `barge keygen` overwrote a rotated home's contact

- **Bug:** 6251
- **State:** fixed
- **Found by:** a model that read all that deletes or overwrites a file
- **Tests:** `TestEnrollingLeavesARotatedHomeAlone`

**How it showed.** In a home that had rotated and had no `node.key`, `barge keygen` wrote an unknown key there, and replaced `contact.json`.

**Cause.** It took a folder without `node.key` for one without a key.

**Fix.** It refuses a folder that has `keys/` or `config.toml`.

**Cost.** A follower that has lost its key needs a new folder, as it already did for `barge join`.
