# A form was saved with its wrapping

- **Bug:** 590
- **State:** fixed
- **Found by:** a model-written attempt to break the fix of [bug 482](a-gzip-upload-was-saved-compressed.md)
- **Tests:** `TestAFormIsNotSavedAsABlob`

**How it showed.** `curl -F file=@f`, with a file of 6 bytes, got 200 at the routes for blobs, payloads and Alt-DA. What was saved had 199 bytes: the file between a form's boundaries and headers. A reader who knew the file's hash got 404.

**Cause.** Only the route for batches read `Content-Type`.

**Fix.** Every other route refuses `multipart/form-data` with 400, at a node and at a proxy, and says how to send the bytes alone.

**Cost.** A client that meant to save a form must send another type.
