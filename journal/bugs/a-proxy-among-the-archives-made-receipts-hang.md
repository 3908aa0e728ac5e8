# A proxy among the archives made receipts hang

- **Bug:** 12102
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestAProxyAmongTheArchivesHoldsUpNoReceipt`

**How it showed.** With one node and a proxy as its archive, or with one of three nodes dead, `barge get --receipt` never answered for a blob that was over an hour old.

**Cause.** A proxy has no route for receipts, and says 400. The client still counted it among those of whom over half must agree.

**Fix.** A further archive that calls a request invalid is not counted. A liar can so leave only the majority of `Config.Nodes`, which a client without archives goes by.
