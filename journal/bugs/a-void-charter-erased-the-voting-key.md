# Under a void charter, the only voting key was erased

- **Bug:** 4000
- **State:** fixed
- **Found by:** a model that traced the common causes of other bugs
- **Tests:** `TestAVoidCharterRetiresNoKey`

**How it showed.** In a unit test only. A home knew a rotation that an order had undone. A window later it erased the key with which it still voted. On real nodes the crash of [bug 2504](an-order-cost-the-holder-of-its-blocks-its-index.md) came first, so this had to be fixed before that.

**Cause.** The erasure took a height and an uptime, and applied them to whichever charters the home knew.

**Fix.** It takes a header, and erases nothing unless that names those charters. A node also waits until it has caught up, and knows that no order has given its tip up.

**Cost.** A node that is behind keeps a retired key until it has caught up.
