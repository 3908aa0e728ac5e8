# Frames that were saved in a stall vanish when it ends

- **Bug:** 6634
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAFrameThatWasSavedInAStallIsServedAfterIt`

**How it showed.** A new proxy saved and served 133 frames in a stall. It was down while the chain went on and they expired. All then got 503.

**Cause.** The headers of a stall were read only in a stall. And their heights counted as the chain's history from before the archive, whose headers are not fetched.

**Fix.** A pointer that fits no other stored block is always sought among them. A save in a stall also lowers the archive's first height, so those heights get their headers later and are held.

**Cost.** A pointer whose block the archive lacks costs two more requests to the store.
