# What a rollup's pointer means

2027-01-05

## The problem

A pointer holds a height and a hash. The node waited for the height and then looked for the hash anywhere, so that bytes which had been posted again were found.
An independent review made up a pointer, got 404 through Optimism's client, posted the bytes at another height in another namespace, and got them.
A rollup node that asked before and one that asked after would derive different chains. Our tests asked only about bytes that were never posted, and never asked twice.

## The options

Only the last was built.

| A pointer means | What is wrong with it |
|---|---|
| any copy at or below its height | It is stable, but a stranger's post in another namespace can give it a meaning, and finding the copy is a search |
| the blob at its height, served from a later copy once it has expired | The bytes never differ, but a later post turns a refusal into bytes, and a reader cannot tell that from the fault above |
| the blob in the block at its height, in the namespace that is asked | Chosen. The price: posting again does not revive an expired pointer, and a URL with the wrong namespace gets 404 |

Headers are kept for good, so a pointer to nothing stays 404 after the window and does not become 410. That 404 also needs no clock and no wait, unlike [one by hash](reads.md).

## Siblings

Nitro's three methods that read follow pointers through the same function, and had the same fault. Keccak commitments name no height and so could never have one meaning; they were
already refused. A height still to come is 503 until its block decides it, and height 0 is nothing. `GET /v1/blobs/{commitment}` is a search, whose 404 can turn into bytes;
[rollups.md](../docs/rollups.md#what-a-pointer-means) says not to derive a chain from it.
