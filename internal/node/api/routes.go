package api

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
)

// route is a handler and its description.
type route struct {
	pattern        string  // as for http.ServeMux
	serve          handler // nil for a route that a connector serves
	id, summary    string
	query          []string
	signable       bool
	takes, returns content
	refusals       []client.Code
}

// content is a media type and, if that is JSON or events, a value of the Go type inside.
type content struct {
	mediaType string
	value     any
}

func (s *server) routes() []route {
	var (
		blob  = content{mediaType: typeBytes}
		text  = content{mediaType: typeText}
		posts = []client.Code{
			client.ErrInvalid, client.ErrUnauthorized, client.ErrForbidden, client.ErrTooLarge,
			client.ErrUnavailable, client.ErrPending,
		}
		heights = []client.Code{client.ErrInvalid, client.ErrExpired, client.ErrUnavailable}
		blobs   = append([]client.Code{client.ErrNotFound}, heights...)
		current = []client.Code{client.ErrUnavailable}
		appends = append(slices.Clip(posts), client.ErrFenced, client.ErrConflict, client.ErrExpired)
	)
	return []route{{
		pattern: "POST /v1/namespaces/{namespace}/blobs", serve: s.postBlob, signable: true,
		id: "postBlob", summary: "Post a blob and wait until it is committed",
		takes: blob, returns: content{typeJSON, client.Proven{}}, refusals: posts,
	}, {
		pattern: "POST /v1/namespaces/{namespace}/batches", serve: s.postBatch, signable: true,
		id: "postBatch", summary: "Post up to a block's worth of blobs, to be committed together and in order",
		takes: content{mediaType: typeForm}, returns: content{typeJSON, client.ProvenBatch{}}, refusals: posts,
	}, {
		pattern: "POST /v1/namespaces/{namespace}/payloads", serve: s.postPayload,
		id: "postPayload", summary: "Post up to 16 MiB as one payload, and wait until all of it is committed",
		takes: blob, returns: content{typeJSON, client.ProvenPayload{}}, refusals: posts,
	}, {
		pattern: "POST /v1/namespaces/{namespace}/manifests", serve: s.postManifest, signable: true,
		id: "postManifest", summary: "Post the manifest of a payload that you have cut, beside its pieces, and wait until all of it is committed",
		query: []string{"epoch", "number"}, takes: blob, returns: content{typeJSON, client.Proven{}}, refusals: append(slices.Clip(appends), client.ErrStale),
	}, {
		pattern: "POST /v1/namespaces/{namespace}/epochs",
		id:      "openEpoch", summary: "Become the appender of an ordered namespace: fence every older one, and learn the next number",
		returns: content{typeJSON, client.Position{}}, refusals: posts,
	}, {
		pattern: "POST /v1/namespaces/{namespace}/records", signable: true,
		id: "postRecord", summary: "Save up to 16 MiB as the record with a number, and wait until it is committed",
		query: []string{"epoch", "number"}, takes: blob, returns: content{typeJSON, client.ProvenRecord{}}, refusals: appends,
	}, {
		pattern: "POST /v1/namespaces/{namespace}/pieces", serve: s.postBatch, signable: true,
		id: "postPieces", summary: "Post a batch of the pieces of a record that you have cut",
		takes: content{mediaType: typeForm}, returns: content{typeJSON, client.ProvenBatch{}}, refusals: posts,
	}, {
		pattern: "POST /v1/namespaces/{namespace}/openings", serve: s.postOpening, signable: true,
		id: "postOpening", summary: "Post an opening that you have made, whose body is 32 random bytes",
		query: []string{"epoch", "replaces"}, takes: blob, returns: content{typeJSON, client.Proven{}}, refusals: append(slices.Clip(posts), client.ErrFenced),
	}, {
		pattern: "GET /v1/namespaces/{namespace}/position",
		id:      "getPosition", summary: "Get an ordered namespace's epoch and next number, as of now",
		returns: content{typeJSON, client.Position{}}, refusals: []client.Code{client.ErrInvalid, client.ErrUnavailable},
	}, {
		pattern: "GET /v1/positions", serve: s.getPositions,
		id: "getPositions", summary: "Get this node's last block, and the positions of all ordered namespaces that it commits to",
		query: []string{"from", "stale"}, returns: content{typeJSON, client.ProvenPositions{}}, refusals: []client.Code{client.ErrInvalid, client.ErrUnavailable},
	}, {
		pattern: "GET /v1/namespaces/{namespace}/records",
		id:      "getRecords", summary: "Follow a namespace: one server-sent event for each record, or for each blob and whole payload, with its bytes",
		query: []string{"from", "from_height", "stale"}, returns: content{typeEvents, client.Record{}}, refusals: append(slices.Clip(heights), client.ErrStale),
	}, {
		pattern: "GET /v1/namespaces/{namespace}/records/{number}",
		id:      "getRecord", summary: "Read a record by its number; a read that fails on the way is cut off short of its Content-Length",
		query: []string{"stale"}, returns: blob, refusals: blobs,
	}, {
		pattern: "GET /v1/namespaces/{namespace}/records/{number}/receipt",
		id:      "getRecordReceipt", summary: "Get the receipt of the record with a number",
		query: []string{"stale"}, returns: content{typeJSON, client.RecordReceipt{}}, refusals: blobs,
	}, {
		pattern: "GET /v1/namespaces/{namespace}/blobs", serve: s.listBlobs,
		id: "listBlobs", summary: "List a namespace's receipts in chain order",
		query: []string{"from", "to", "stale"}, returns: content{typeJSON, client.Page{}}, refusals: heights,
	}, {
		pattern: "GET /v1/namespaces/{namespace}/blobs/latest", serve: s.listLatest,
		id: "listLatest", summary: "List a namespace's last 100 receipts, newest first",
		query: []string{"to", "before", "stale"}, returns: content{typeJSON, client.Latest{}}, refusals: heights,
	}, {
		pattern: "GET /v1/namespaces/{namespace}/sections", serve: s.getSections,
		id: "getSections", summary: "Get up to 256 blocks as a namespace's reader sees them, with one certificate for all",
		query: []string{"from", "to", "stale"}, returns: blob, refusals: heights,
	}, {
		pattern: "GET /v1/namespaces", serve: s.getNamespaces,
		id: "getNamespaces", summary: "Get the registry in force: namespaces with their writers and shares, the commons and revoked tickets",
		returns: content{typeJSON, client.Namespaces{}}, refusals: current,
	}, {
		pattern: "GET /v1/namespaces/{namespace}", serve: s.getNamespace,
		id: "getNamespace", summary: "Get a namespace's writers and share, and its usage as this node has counted it",
		returns: content{typeJSON, client.NamespaceStatus{}}, refusals: []client.Code{client.ErrInvalid, client.ErrUnavailable},
	}, {
		pattern: "GET /v1/namespaces/{namespace}/writers/{key}", serve: s.getWriter,
		id: "getWriter", summary: "Ask whether this node would take a key's signed posts, before giving it one",
		query: []string{"posts"}, returns: text, refusals: []client.Code{client.ErrInvalid, client.ErrForbidden, client.ErrUnavailable},
	}, {
		pattern: "POST /v1/registry", serve: s.postRegistry,
		id: "postRegistry", summary: "Post a new registry that the operator has signed, and wait until it is committed",
		takes: blob, returns: content{typeJSON, client.Proven{}},
		refusals: []client.Code{client.ErrInvalid, client.ErrForbidden, client.ErrStale, client.ErrTooLarge, client.ErrUnavailable, client.ErrPending},
	}, {
		pattern: "GET /v1/charter", serve: s.getCharter,
		id: "getCharter", summary: "Get the charter in force, any that is pending, and the open proposals with who has approved them",
		query: []string{"stale"}, returns: content{typeJSON, client.Charters{}}, refusals: []client.Code{client.ErrUnavailable},
	}, {
		pattern: "GET /v1/charter/links", serve: s.getLinks,
		id: "getCharterLinks", summary: "Get the encoded announcements of some charters that follow the one with a number, with their commits, each after its length as a u32",
		query: []string{"after", "stale"}, returns: blob, refusals: []client.Code{client.ErrInvalid, client.ErrUnavailable},
	}, {
		pattern: "POST /v1/charter", serve: s.postCharter,
		id: "postCharter", summary: "Post a signed proposal for a charter, approvals of one or a rotation of keys, and wait until it is on record",
		takes: blob, returns: content{typeJSON, client.Charters{}},
		refusals: []client.Code{client.ErrInvalid, client.ErrForbidden, client.ErrStale, client.ErrTooLarge, client.ErrUnavailable, client.ErrPending},
	}, {
		pattern: "POST /v1/resume", serve: s.postResume,
		id: "postResume", summary: "Give a validator the operator's signed order that rebooted validators go on without the missing ones",
		takes: blob, returns: content{typeJSON, client.Status{}}, refusals: []client.Code{client.ErrInvalid, client.ErrTooLarge},
	}, {
		pattern: "GET /v1/blobs/{commitment}", serve: s.getBlob,
		id: "getBlob", summary: "Read a blob by its commitment",
		returns: blob, refusals: blobs,
	}, {
		pattern: "GET /v1/blobs/of/block/{height}", serve: s.getSeveral,
		id: "getSeveral", summary: "Read up to 512 small blobs of one block, joined, with up to 128 KiB in all",
		query: []string{"height", "indexes", "stale"}, returns: blob, refusals: blobs,
	}, {
		pattern: "GET /v1/blobs/{commitment}/receipt", serve: s.getReceipt,
		id: "getReceipt", summary: "Get a blob's newest receipt, to settle a post that timed out",
		query: []string{"namespace"}, returns: content{typeJSON, client.Proven{}}, refusals: blobs,
	}, {
		pattern: "GET /v1/payloads/{commitment}", serve: s.getPayload,
		id: "getPayload", summary: "Read a payload by its manifest's commitment; a read that fails on the way is cut off short of its Content-Length",
		returns: blob, refusals: blobs,
	}, {
		pattern: "GET /v1/payloads/{commitment}/receipt", serve: s.getPayloadReceipt,
		id: "getPayloadReceipt", summary: "Get a payload's newest receipt, which says where to start verifying it",
		query: []string{"copy", "namespace", "pieces"}, returns: content{typeJSON, client.ProvenPayload{}}, refusals: blobs,
	}, {
		pattern: "GET /v1/blocks", serve: s.listBlocks,
		id: "listBlocks", summary: "Summarize the last 60 blocks of a range, with no signatures and no lists of blobs",
		query: []string{"from", "to", "totals", "stale"}, returns: content{typeJSON, client.Summaries{}}, refusals: heights,
	}, {
		pattern: "GET /v1/blocks/latest", serve: s.getLatest,
		id: "getLatest", summary: "Get the last committed block",
		query: []string{"blobs", "namespace", "stale"}, returns: content{typeJSON, client.Block{}}, refusals: current,
	}, {
		pattern: "GET /v1/testimony/{nonce}", serve: s.getTestimony,
		id: "getTestimony", summary: "Get the last committed block, with a quorum's signed word that there was no later one when the nonce was drawn",
		query: []string{"blobs"}, returns: content{typeJSON, client.Testimony{}}, refusals: []client.Code{client.ErrInvalid, client.ErrUnavailable},
	}, {
		pattern: "GET /v1/blocks/{height}", serve: s.getBlock,
		id: "getBlock", summary: "Get a block, with all that is needed to verify it against the genesis",
		query: []string{"blobs", "namespace", "lost", "stale"}, returns: content{typeJSON, client.Block{}}, refusals: heights,
	}, {
		pattern: "GET /v1/blocks/{height}/attestation", serve: s.getAttestation,
		id: "getAttestation", summary: "Get a quorum's BLS signature on a block, which a contract on Ethereum can check. That of a block which announces a charter never expires",
		query: []string{"stale"}, returns: content{typeJSON, client.Attestation{}}, refusals: blobs,
	}, {
		pattern: "GET /v1/endorsements", serve: s.getEndorsements,
		id: "getEndorsements", summary: "Get the validators' BLS signatures on the operator's orders, which a contract on Ethereum can check. They never expire",
		returns: content{typeJSON, client.Endorsements{}},
	}, {
		pattern: "GET /v1/blocks/{height}/headers", serve: s.getHeaders,
		id: "getHeaders", summary: "Get about 128 KiB of encoded brief headers from a height downward, each after its length as a u32, whether or not their blocks have expired",
		query: []string{"from", "toward", "stale"}, returns: blob, refusals: []client.Code{client.ErrInvalid, client.ErrUnavailable},
	}, {
		pattern: "GET /v1/blocks/{height}/blobs", serve: s.listBlobsOfBlock,
		id: "listBlobsOfBlock", summary: "List up to 100 of a block's receipts",
		query: []string{"start", "stale"}, returns: content{typeJSON, client.BlockPage{}}, refusals: heights,
	}, {
		pattern: "GET /v1/blocks/{height}/blobs/{index}", serve: s.getBlobAt,
		id: "getBlobAt", summary: "Read a blob by its place in the chain",
		query: []string{"stale"}, returns: blob, refusals: blobs,
	}, {
		pattern: "GET /v1/blocks/{height}/blobs/{index}/receipt", serve: s.getReceiptAt,
		id: "getReceiptAt", summary: "Get the receipt of the blob at a place in the chain",
		query: []string{"stale"}, returns: content{typeJSON, client.Proven{}}, refusals: blobs,
	}, {
		pattern: "GET /v1/blocks/{height}/traces", serve: s.getTraces,
		id: "getTraces", summary: "Get the 32 bytes that are kept for good of each of a block's blobs, whether or not it has expired",
		query: []string{"stale"}, returns: blob, refusals: []client.Code{client.ErrInvalid, client.ErrUnavailable},
	}, {
		pattern: "GET /v1/events", serve: s.getEvents,
		id: "getEvents", summary: "Follow the chain: one server-sent event a block, whose id is its height and hash",
		query: []string{"from", "blobs", "namespace", "lost", "stale"}, returns: content{typeEvents, client.Block{}}, refusals: append(slices.Clip(heights), client.ErrStale),
	}, {
		pattern: "GET /v1/status", serve: s.getStatus,
		id: "getStatus", summary: "See what this node is doing",
		returns: content{typeJSON, client.Status{}},
	}, {
		pattern: "GET /v1/peers", serve: s.getPeers,
		id: "getPeers", summary: "See which validators are up and which followers are connected, as far as this node knows",
		returns: content{typeJSON, client.Peers{}},
	}, {
		pattern: "GET /v1/genesis", serve: s.getGenesis,
		id: "getGenesis", summary: "Get the genesis that this node follows",
		returns: content{typeJSON, chain.Params{}},
	}, {
		pattern: "POST /altda/{namespace}/put",
		id:      "altDAPut", summary: "OP Stack Alt-DA: post a frame of up to 16 MiB and get its generic commitment",
		takes: blob, returns: blob, refusals: posts,
	}, {
		pattern: "GET /altda/{namespace}/get/{pointer}",
		id:      "altDAGet", summary: "OP Stack Alt-DA: read a frame by its generic commitment",
		returns: blob, refusals: blobs,
	}, {
		pattern: "POST /altda/{namespace}/restore/{pointer}",
		id:      "restorePointer", summary: "Have a pointer whose block was rolled back mean the frame that you have put again",
		returns: text, refusals: posts,
	}, {
		pattern: "POST /nitro/{namespace}",
		id:      "nitro", summary: "Arbitrum Nitro: the daprovider_* JSON-RPC methods for posting, syncing and disputes",
		query: []string{"fallback_after", "scope", "prover", "notes", "stale"}, takes: content{typeJSON, connector.RPCCall{}}, returns: content{typeJSON, connector.RPCReply{}},
		refusals: []client.Code{client.ErrInvalid, client.ErrUnauthorized, client.ErrForbidden, client.ErrUnavailable},
	}, {
		pattern: "POST /celestia/{namespace}",
		id:      "celestia", summary: "Celestia: the blob and header JSON-RPC methods that ev-node calls",
		query: []string{"stale"}, takes: content{typeJSON, connector.RPCCall{}}, returns: content{typeJSON, connector.RPCReply{}},
		refusals: []client.Code{client.ErrInvalid, client.ErrUnauthorized, client.ErrForbidden},
	}, {
		pattern: "POST /celestia/{namespace}/every/{duration}",
		id:      "celestiaEvery", summary: "Celestia: the same methods, with one height for each period of the chain's uptime",
		query: []string{"stale"}, takes: content{typeJSON, connector.RPCCall{}}, returns: content{typeJSON, connector.RPCReply{}},
		refusals: []client.Code{client.ErrInvalid, client.ErrUnauthorized, client.ErrForbidden},
	}, {
		pattern: "GET /livez", serve: s.getLive,
		id: "getLive", summary: "Succeeds while the node is up", returns: text,
	}, {
		pattern: "GET /readyz", serve: s.getReady,
		id: "getReady", summary: "Succeeds while the node is caught up, holds its whole window and can commit", returns: text, refusals: current,
	}, {
		pattern: "GET /metrics", serve: s.getMetrics,
		id: "getMetrics", summary: "Prometheus metrics", returns: text,
	}, {
		pattern: "GET /openapi.json", serve: s.getOpenAPI,
		id: "getOpenAPI", summary: "This description", returns: content{typeJSON, map[string]any{}},
	}}
}
