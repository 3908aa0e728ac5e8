// Package nitro speaks the daprovider JSON-RPC of Arbitrum Nitro, for posting and syncing.
package nitro

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"slices"

	"golang.org/x/crypto/sha3"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
)

// Nitro acts on the words of an error.
const (
	tooLarge = "message too large for current DA backend"     // makes the poster build a smaller batch
	fallback = "DA provider requests fallback to next writer" // makes it use its next provider, and after the last its parent chain
	// isEmpty makes a node count the batch as empty. Barge never says it: whether a pointer is
	// valid does not follow from its own bytes, so a node at the wrong chain would fork its rollup.
	isEmpty = "certificate validation failed"
)

const (
	headerSize   = 40 // of a sequencer message, before the certificate
	preimageType = 3  // of a certificate

	maxStoreCall = 2*chain.MaxPayloadSize + connector.MaxReadCall
)

var dialect = connector.Dialect{
	UnknownMethod: reply.Refuse(client.ErrInvalid, "Barge has the daprovider methods for posting and syncing, and none for fraud proofs or chunked stores."),
	Signals:       []string{tooLarge, fallback, isEmpty},
}

// Routes serves readers and posters at one URL.
func Routes(h *connector.Host) connector.Routes {
	return connector.Routes{"POST /nitro/{namespace}": func(w http.ResponseWriter, r *http.Request) error {
		return (&exchange{Exchange: connector.Exchange{Dialect: dialect, Host: h, W: w, R: r}}).serve()
	}}
}

type exchange struct {
	connector.Exchange
	namespace chain.Namespace
	isStore   bool
}

func (e *exchange) serve() (err error) {
	if e.namespace, err = reply.ParseNamespace(e.R.PathValue("namespace")); err != nil {
		return err
	}
	var after connector.Fallback
	if query := e.R.URL.Query(); query.Has("fallback_after") {
		if after, err = connector.ParseFallback(query.Get("fallback_after")); err != nil {
			return err
		}
	}
	if err = e.call(); err == nil {
		return nil
	}
	switch p := e.Host.Problem(err); {
	case p.Code == client.ErrTooLarge:
		return e.Refuse(p, tooLarge)
	case e.isStore && after.IsDue(e.Host, p):
		return e.Refuse(p, fallback)
	default:
		return e.Refuse(p, "")
	}
}

func (e *exchange) call() error {
	body, err := e.Peek()
	if err != nil {
		return err
	}
	if len(body) <= connector.MaxReadCall {
		call, err := e.Decode(body)
		if err != nil {
			return err
		}
		if call.Method != "daprovider_store" {
			return e.read(call)
		}
	}
	before := startOfBatch.Find(body)
	if before == nil {
		return errStoreCall
	}
	// If the id comes before the batch, as it usually does, a refusal can carry it.
	_, _ = e.Decode(slices.Concat(before, []byte(`"]}`)))
	e.isStore = true
	pointer, err := e.Host.Put(e.W, e.R, connector.Upload{Limit: maxStoreCall, Decode: func(body io.Reader, atMost int) (io.Reader, int) {
		return e.decodeStore(bufio.NewReader(body), before), atMost / 2
	}})
	if err != nil {
		return err
	}
	return e.Send(map[string]hexBytes{"serialized-da-cert": pointer})
}

// hexBytes is Ethereum's JSON for bytes.
type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode([]byte("0x"), b), nil }

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, bytes.TrimPrefix(text, []byte("0x")))
	return err
}

// bytesParam returns parameter i of a call that must have count of them.
func bytesParam(c connector.RPCCall, i, count int) (hexBytes, error) {
	var b hexBytes
	if len(c.Params) != count || json.Unmarshal(c.Params[i], &b) != nil {
		return nil, reply.Refuse(client.ErrInvalid, "This method takes %d parameters, and number %d is bytes in hex.", count, i+1)
	}
	return b, nil
}

var (
	startOfBatch = regexp.MustCompile(`(?s)^.*?"params"\s*:\s*\[\s*"(0x)?`)

	errStoreCall = reply.Refuse(client.ErrInvalid, "Only daprovider_store may be longer than %d bytes, and its 2 parameters are the batch in hex and a timeout.", connector.MaxReadCall)
)

// decodeStore takes what comes before the batch in the body, which is still unread. It decodes the batch as it arrives, and then
// the call around it, because a JSON decoder would hold the batch several times over.
// It ignores the timeout that Nitro asks for: the chain's retention decides.
func (e *exchange) decodeStore(body *bufio.Reader, before []byte) io.Reader {
	skip := func() error {
		_, err := body.Discard(len(before))
		return err
	}
	checkRest := func() error {
		after, err := io.ReadAll(io.LimitReader(body, connector.MaxReadCall+1))
		if err != nil {
			return err
		}
		call, err := e.Decode(slices.Concat(before, after))
		if err != nil {
			return err
		}
		if left, err := bytesParam(call, 0, 2); err != nil || len(left) > 0 || len(after) > connector.MaxReadCall || call.Method != "daprovider_store" {
			return errStoreCall
		}
		return nil
	}
	return io.MultiReader(connector.Step(skip), hex.NewDecoder(untilQuote{body}), connector.Step(checkRest))
}

// untilQuote reads the rest of a JSON string that has no escapes, and leaves its closing quote unread.
type untilQuote struct{ from *bufio.Reader }

func (q untilQuote) Read(p []byte) (int, error) {
	if _, err := q.from.Peek(1); err == io.EOF {
		return 0, io.ErrUnexpectedEOF
	} else if err != nil {
		return 0, err
	}
	next, _ := q.from.Peek(min(len(p), q.from.Buffered()))
	inside, _, closed := bytes.Cut(next, []byte{'"'})
	if closed && len(inside) == 0 {
		return 0, io.EOF
	}
	return q.from.Read(p[:len(inside)])
}

func (e *exchange) read(call connector.RPCCall) error {
	if err := e.BeginRead(); err != nil {
		return err
	}
	switch call.Method {
	case "daprovider_getSupportedHeaderBytes":
		return e.Send(map[string]hexBytes{"headerBytes": {connector.PointerKind}})
	case "daprovider_getMaxMessageSize":
		return e.Send(map[string]int{"maxSize": chain.MaxPayloadSize})
	case "daprovider_recoverPayload":
		return e.recover(call, true, false)
	case "daprovider_collectPreimages":
		return e.recover(call, false, true)
	case "daprovider_recoverPayloadAndPreimages":
		return e.recover(call, true, true)
	}
	return dialect.UnknownMethod
}

func (e *exchange) recover(call connector.RPCCall, payload, preimages bool) error {
	message, err := bytesParam(call, 2, 3)
	if err != nil {
		return err
	}
	certificate := message[min(headerSize, len(message)):]
	batch, err := e.Host.Follow(e.R.Context(), e.namespace, certificate)
	if err != nil {
		return err
	}
	out := e.Stream()
	writeBatch := func() error {
		out.Open()
		defer out.Close()
		return e.Host.Copy(e.R.Context(), out, batch)
	}
	out.Printf("{")
	if payload {
		out.Printf(`"Payload":`)
		err = writeBatch()
	}
	if payload && preimages {
		out.Printf(",")
	}
	if preimages && err == nil {
		keccak := sha3.NewLegacyKeccak256()
		keccak.Write(certificate)
		out.Printf(`"Preimages":{"%d":{"%#x":`, preimageType, keccak.Sum(nil))
		err = writeBatch()
		out.Printf("}}")
	}
	out.Printf("}")
	return out.End(err)
}
