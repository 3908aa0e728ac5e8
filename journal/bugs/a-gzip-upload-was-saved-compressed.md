# A gzip upload was saved still compressed

- **Bug:** 482
- **State:** fixed
- **Found by:** a model-written review of `b930fe78`
- **Tests:** `TestAnEncodedBodyIsRefused`

**How it showed.** A frame of 17,000 bytes was put with `Content-Encoding: gzip`. It got 200, and came back as 95 bytes of gzip with nothing to say so.

**Cause.** No route read that header, nor `Content-Transfer-Encoding` in a part of a batch.

**Fix.** Every route that takes a post refuses an encoded body or part with 400, and says `Accept-Encoding: identity`. [inputs.md](../inputs.md) says why it does not decode.

**Cost.** A client that meant to save the encoded bytes must drop the header.

**Checked.** A model-written second reading sent other spellings, transfer encodings and encoded parts to a real node, and all were refused. A form was not, which is [bug 590](a-form-was-saved-with-its-wrapping.md). The test fails without the fix.
