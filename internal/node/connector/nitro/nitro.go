// Package nitro speaks the daprovider JSON-RPC of Arbitrum Nitro.
//
// A rollup whose URL has a [Scope] gets attested certificates (certificate.go), and proofs for its disputes (disputes.go).
// Any other gets pointers, until its namespace has the [Declaration].
package nitro

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
)

// Nitro acts on the words of an error.
const (
	tooLarge = "message too large for current DA backend"     // makes the poster build a smaller batch
	fallback = "DA provider requests fallback to next writer" // makes it use its next provider, and after the last its parent chain
	// isEmpty makes a node count the batch as empty. It is said only to a URL with the right scope,
	// and never of a pointer from before the scope's first batch: whether that is valid does not follow from its own bytes.
	isEmpty = "certificate validation failed"
)

const (
	headerSize   = 40 // of a sequencer message, before the certificate
	preimageType = 3  // of a certificate

	maxStoreCall = 2*chain.MaxPayloadSize + connector.MaxReadCall
	// maxReadCall has room for a false certificate that is several times as long as Nitro's inbox takes.
	maxReadCall = 1 << 20
)

var dialect = connector.Dialect{
	UnknownMethod: reply.Refuse(client.ErrInvalid, "Barge has the daprovider methods for posting, syncing and disputes, and none for chunked stores."),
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
	scopes    scopes          // nil if the URL has none
	provers   scopes          // those whose contract may be the one in the rollup's prover
	isBare    bool            // the URL says that the rollup began with no contract
	notes     chain.Namespace // in which a false certificate is dated
	isStore   bool
}

func (e *exchange) parseScope(query url.Values) (err error) {
	if !query.Has("scope") {
		return nil
	} else if len(slices.Compact(query["scope"])) > 1 { // Release 1.0.0 would go by the first alone.
		return reply.Refuse(client.ErrInvalid, "Give several scopes as one parameter, with commas between them.")
	}
	texts := strings.Split(query.Get("scope"), ",")
	if e.isBare = texts[0] == "none"; e.isBare {
		if texts = texts[1:]; len(texts) == 0 {
			return nil
		}
	}
	if e.scopes, err = parseScopes(e.Host.Genesis, e.namespace, texts); err != nil {
		return err
	}
	if e.provers = e.scopes; query.Has("prover") {
		i := slices.Index(texts, query.Get("prover"))
		if i < 0 {
			return reply.Refuse(client.ErrInvalid, "Give as prover one of the URL's scopes, written alike.")
		}
		e.provers = e.scopes[i:][:1]
	}
	e.notes, err = reply.ParseNamespace(cmp.Or(query.Get("notes"), string(e.namespace)))
	return err
}

func (e *exchange) serve() (err error) {
	if e.namespace, err = reply.ParseNamespace(e.R.PathValue("namespace")); err != nil {
		return err
	}
	if err := e.parseScope(e.R.URL.Query()); err != nil {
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
	verdict, isInvalid := errors.AsType[*invalid](err)
	if isInvalid {
		err = reply.Refuse(client.ErrInvalid, "The certificate is invalid for the chain %s and the namespace %s: %v.", e.Host.Genesis.ChainID, e.namespace, verdict)
	}
	switch p := e.Host.Problem(err); {
	case isInvalid && e.scopes != nil:
		return e.Refuse(p, isEmpty)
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
	isWhole := len(body) <= connector.MaxReadCall
	if !isWhole && takesCertificate.Match(body) {
		if body, err = e.readShortened(); err != nil {
			return err
		}
		isWhole = true
	}
	if isWhole {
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
	certificate, err := e.store(connector.Upload{Limit: maxStoreCall, Decode: func(body io.Reader, atMost int) (io.Reader, int) {
		return e.decodeStore(bufio.NewReader(body), before), atMost / 2
	}})
	if err != nil {
		return err
	}
	return e.Send(map[string]hexBytes{"serialized-da-cert": certificate})
}

// store gives a pointer only where no contract can exist, since a rollup that has one would skip it.
func (e *exchange) store(u connector.Upload) ([]byte, error) {
	if e.scopes != nil {
		return e.storeAttested(u)
	}
	isDeclared, settle := e.seekDeclaration()
	if isDeclared {
		return e.storeAttested(u)
	}
	// An order may have given the declaration up. The post's block shows one that a proxy has yet to learn of.
	lacksScope := func(era chain.Era) bool { return e.lacksScope() && (era > 0 || len(e.Host.Genesis.Orders()) > 0) }
	if lacksScope(0) {
		return nil, errNeedsScope
	}
	pointer, block, err := e.Host.Put(e.W, e.R, u)
	if err != nil {
		return nil, err
	}
	if era, _ := block.Era(); lacksScope(era) {
		return nil, errSavedWithoutScope
	}
	if isDeclared, err = settle(); isDeclared {
		return nil, reply.Refuse(client.ErrUnavailable, "The namespace %s takes attested certificates. Store the batch again, and add the contract's scope to the URL.", e.namespace)
	}
	return pointer, e.Host.AfterCommit(err)
}

// seekDeclaration is [connector.Backend.Seek] for the declaration, which counts only on a chain that has attestations.
// A proxy may learn that it has them only by the post that comes before settle.
func (e *exchange) seekDeclaration() (isKnown bool, settle func() (bool, error)) {
	attests := func() bool { return e.Host.Genesis.NewestCharter().Attests() }
	isKnown, ask := e.Host.Seek(e.R.Context(), e.namespace, chain.Sum([]byte(Declaration)))
	return isKnown && attests(), func() (bool, error) {
		if !attests() {
			return false, nil
		}
		return ask()
	}
}

// maxBatchSize goes by the kind of certificate that [exchange.store] would give. In doubt it names the size that both kinds take.
// The chain must carry that under a pending charter too, since a poster that is refused asks again and rebuilds at once.
func (e *exchange) maxBatchSize() int {
	carried := func(piece int) int {
		return piece * min(e.Host.Genesis.CharterInForce().AdvisedPieces(piece), e.Host.Genesis.NewestCharter().AdvisedPieces(piece))
	}
	if e.scopes == nil && e.isSurelyUndeclared() {
		return carried(chain.MaxBlobSize)
	}
	return min(carried(chain.NarrowPieceSize), carried(chain.MaxBlobSize)) - 1 // One more would get a zero added.
}

// sizeWithin keeps a chain that is down from holding up a poster, which asks for the size before it can fall back.
const sizeWithin = 3 * time.Second

func (e *exchange) isSurelyUndeclared() bool {
	_, settle := e.seekDeclaration()
	answer := make(chan bool, 1)
	go func() {
		isDeclared, err := settle()
		answer <- !isDeclared && err == nil
	}()
	select {
	case isUndeclared := <-answer:
		return isUndeclared
	case <-time.After(sizeWithin):
		return false
	}
}

var takesCertificate = regexp.MustCompile(`"method"\s*:\s*"daprovider_(recover|collect|generate)`)

// readShortened reads a call, and drops the end of any string that is too long to hold a valid certificate.
// That is still invalid, so a stranger cannot make the host hold more than the longest true one.
func (e *exchange) readShortened() (call []byte, _ error) {
	const longest = len("0x") + 2*(headerSize+maxCertificateSize+1)
	body := bufio.NewReader(io.LimitReader(e.R.Body, maxReadCall))
	for run := 0; len(call) <= longest+connector.MaxReadCall; {
		c, err := body.ReadByte()
		if err == io.EOF {
			return call, nil
		} else if err != nil {
			return nil, reply.Refuse(client.ErrOverloaded, "The body did not arrive whole and in time. Send it again.")
		}
		if run++; c == '"' {
			run = 0
		}
		if run <= longest {
			call = append(call, c)
		}
	}
	return nil, errStoreCall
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

// numberParam returns the first parameter of a call that has one.
func numberParam(c connector.RPCCall) (uint64, error) {
	var text string
	_ = json.Unmarshal(c.Params[0], &text) // If it is no string, it is no number either.
	number, err := strconv.ParseUint(text, 0, 64)
	if err != nil {
		return 0, reply.Refuse(client.ErrInvalid, "The first parameter is a number such as \"0x20\".")
	}
	return number, nil
}

var (
	startOfBatch = regexp.MustCompile(`(?s)^.*?"params"\s*:\s*\[\s*"(0x)?`)

	errStoreCall = reply.Refuse(client.ErrInvalid, "Besides a certificate, only daprovider_store may be longer than %d bytes, and its 2 parameters are the batch in hex and a timeout.", connector.MaxReadCall)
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
		return e.Send(map[string]int{"maxSize": e.maxBatchSize()})
	case "daprovider_generateCertificateValidityProof":
		return e.proveValidity(call)
	case "daprovider_generateReadPreimageProof":
		return e.proveRead(call)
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
	batch, err := e.follow(call, certificate)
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
		out.Printf(`"Preimages":{"%d":{"%#x":`, preimageType, keccak(certificate))
		err = writeBatch()
		out.Printf("}}")
	}
	out.Printf("}")
	return out.End(err)
}
