# A void change of the operator's key ended a proxy that started before its nodes

- **Bug:** 4403
- **State:** fixed
- **Found by:** a model that tested the fixes of orders
- **Tests:** `TestAVoidOperatorDoesNotJudgeTheStoredOrder`

**How it showed.** An unsigned order undid a change of the operator's key, and a signed order followed. A proxy started with no checkpoint while its nodes were down. After their return, puts got 504 and archived frames 503.

**Cause.** Since [2612](a-void-charter-in-the-archive-hid-later-frames.md) the archive has the signed order, but its links were learned first. So the void link's operator judged that order, and the nodes' copy too.

**Fix.** The stored order is obeyed before any earlier link that would replace its signer. That link is then only remembered.

**Rejected.** Checking the order by the branch of its own kept header. A replaced key could then give orders to a proxy whose checkpoint knows better.

**Limit.** A proxy that has not stored the signed order still needs `--settled-through`. To it, that order looks like one by a stolen old key.
