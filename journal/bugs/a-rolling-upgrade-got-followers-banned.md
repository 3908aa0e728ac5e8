# A rolling upgrade got followers banned

- **Bug:** 10303
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAPeerOfAnEarlierReleaseIsRefusedWithTheReleaseToInstall`, `TestANodeThatIsRefusedForItsProtocolNamesItsRelease`, `TestTheMessagesArePinnedToTheirProtocol`

**How it showed.** On a chain of `5fd37a32` the followers were upgraded first, as the runbook said. The validators banned them for frames of an unknown kind. They stayed `syncing` and refused posts, and nothing named a release.

**Cause.** Both releases said `/barge/10`, since that name followed from the chain's version. The newer had nine more kinds of message.

**Fix.** The wire has a number of its own, 12, and the two refuse each other at the knock. The new node names its release, whichever has dialed. A test pins the messages to the number. Raising it by one would not have helped, since `5fd37a32` accepts 11. [version-4.md](../version-4.md) has the options.

**Cost.** The upgrade stops all nodes once more.
