package api

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"golang.org/x/crypto/sha3"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// Nitro acts on the words of an error. One phrase makes it count a batch as
// empty, so no message here repeats anything that a caller sent.
const (
	nitroTooLarge = "message too large for current DA backend" // makes the poster build a smaller batch

	nitroHeaderSize   = 40 // of a sequencer message, before the certificate
	nitroPreimageType = 3  // of a certificate

	maxReadCall  = 4 << 10
	maxStoreCall = 2*chain.MaxBlobSize + maxReadCall
)

// The error codes of JSON-RPC 2.0.
const (
	rpcUnknownMethod = -32601
	rpcInvalidParams = -32602
	rpcServerError   = -32000
)

type rpcCall struct {
	Version string            `json:"jsonrpc"`
	ID      json.RawMessage   `json:"id"`
	Method  string            `json:"method"`
	Params  []json.RawMessage `json:"params,omitempty"`
}

type rpcReply struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"`
	Result  any             `json:"result,omitempty"`
	Error   *rpcError       `json:"error,omitempty"`
}

type rpcError struct {
	Code    int             `json:"code"`
	Message string          `json:"message"`
	Data    *client.Problem `json:"data"`
}

// hexBytes is Ethereum's JSON for bytes.
type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode([]byte("0x"), b), nil }

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, bytes.TrimPrefix(text, []byte("0x")))
	return err
}

// bytesParam returns parameter i of a call that must have count of them.
func (c rpcCall) bytesParam(i, count int) (hexBytes, error) {
	var b hexBytes
	if len(c.Params) != count || json.Unmarshal(c.Params[i], &b) != nil {
		return nil, refuse(client.ErrInvalid, "This method takes %d parameters, and number %d is bytes in hex.", count, i+1)
	}
	return b, nil
}

var errUnknownMethod = refuse(client.ErrInvalid, "Barge has the daprovider methods for posting and syncing, and none for fraud proofs or chunked stores.")

// nitro serves readers and posters at one URL. A body too large for a read is
// treated as a post from the start, so strangers cannot spend the posters' memory.
func (s *server) nitro(w http.ResponseWriter, r *http.Request) error {
	if _, err := parseNamespace(r.PathValue("namespace")); err != nil {
		return err
	}
	reply := rpcReply{Version: "2.0"}
	err := s.nitroCall(w, r, &reply)
	if err == nil {
		return nil
	}
	problem := s.problemOf(err)
	reply.Result, reply.Error = nil, &rpcError{rpcServerError, problem.Error(), problem}
	switch {
	case problem == errUnknownMethod:
		reply.Error.Code = rpcUnknownMethod
	case problem.Code == client.ErrInvalid:
		reply.Error.Code = rpcInvalidParams
	case problem.Code == client.ErrTooLarge:
		reply.Error.Message = nitroTooLarge + ": " + problem.Detail
	case problem.Code == client.ErrUnauthorized, problem.Code == client.ErrForbidden:
		return problem // Access is a matter of HTTP, on every route.
	}
	return writeJSON(w, reply)
}

func (s *server) nitroCall(w http.ResponseWriter, r *http.Request, reply *rpcReply) error {
	connectionOf(r.Context()).rest()
	body, err := io.ReadAll(io.LimitReader(r.Body, maxReadCall+1))
	if err != nil {
		return unreadable(err)
	}
	answer := func(result any) error {
		reply.Result = result
		return writeJSON(w, reply)
	}
	if len(body) <= maxReadCall {
		call, err := decodeCall(bytes.NewReader(body), reply)
		if err != nil {
			return err
		}
		if call.Method != "daprovider_store" {
			return s.nitroRead(r, call, answer)
		}
	}
	r = r.Clone(r.Context())
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), r.Body))
	receipts, err := s.post(w, r, maxStoreCall, func(r *http.Request) ([]chain.Blob, error) { return readStoreCall(r.Body, reply) })
	if err != nil {
		return err
	}
	return answer(map[string]hexBytes{"serialized-da-cert": pointerTo(receipts[0])})
}

// decodeCall also gives the reply its id.
func decodeCall(body io.Reader, reply *rpcReply) (rpcCall, error) {
	var call rpcCall
	err := json.NewDecoder(body).Decode(&call)
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return call, unreadable(err)
	} else if err != nil {
		return call, refuse(client.ErrInvalid, "Send one JSON-RPC 2.0 call, with its parameters in a list.")
	}
	reply.ID = call.ID
	return call, nil
}

// readStoreCall ignores the timeout that Nitro asks for: the chain's retention decides.
func readStoreCall(body io.Reader, reply *rpcReply) ([]chain.Blob, error) {
	call, err := decodeCall(body, reply)
	if err != nil {
		return nil, err
	}
	if call.Method != "daprovider_store" {
		return nil, refuse(client.ErrInvalid, "Only daprovider_store may be longer than %d bytes.", maxReadCall)
	}
	data, err := call.bytesParam(0, 2)
	if err != nil {
		return nil, err
	}
	blob, err := newBlob(data)
	return []chain.Blob{blob}, err
}

func (s *server) nitroRead(r *http.Request, call rpcCall, answer func(result any) error) error {
	c := connectionOf(r.Context())
	c.chargeTo(c.caller, reading)
	if err := c.work(); err != nil {
		return err
	}
	switch call.Method {
	case "daprovider_getSupportedHeaderBytes":
		return answer(map[string]hexBytes{"headerBytes": {pointerKind}})
	case "daprovider_getMaxMessageSize":
		return answer(map[string]int{"maxSize": chain.MaxBlobSize})
	case "daprovider_recoverPayload":
		return s.nitroRecover(r, call, true, false, answer)
	case "daprovider_collectPreimages":
		return s.nitroRecover(r, call, false, true, answer)
	case "daprovider_recoverPayloadAndPreimages":
		return s.nitroRecover(r, call, true, true, answer)
	}
	return errUnknownMethod
}

func (s *server) nitroRecover(r *http.Request, call rpcCall, payload, preimages bool, answer func(result any) error) error {
	message, err := call.bytesParam(2, 3)
	if err != nil {
		return err
	}
	certificate := message[min(nitroHeaderSize, len(message)):]
	return s.followPointer(r, certificate, func(data []byte, _ chain.Hash, _ chain.Time) error {
		result := map[string]any{}
		if payload {
			result["Payload"] = data
		}
		if preimages {
			keccak := sha3.NewLegacyKeccak256()
			keccak.Write(certificate)
			key := "0x" + hex.EncodeToString(keccak.Sum(nil))
			result["Preimages"] = map[int]map[string][]byte{nitroPreimageType: {key: data}}
		}
		return answer(result)
	})
}
