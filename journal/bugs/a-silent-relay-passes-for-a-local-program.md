# A relay that adds no header passes for a local program

- **Bug:** 13414
- **State:** open
- **Found by:** a model that read the documents
- **Tests:** `TestNoRelayLendsStrangersATestNetworksKey`

**How it shows.** An nginx that adds no header stands before a node of `barge devnet`. The node signs its callers' posts without a token. A test network's proxy does likewise, and `admin.listen` gives such callers its profiles.

**Why it stays.** The node gets the same bytes, from the same address, as from a local `curl`, which must work on a devnet without a key. A token or a secret ends it. A real network signs for no local caller, and its admin port is off by default.
