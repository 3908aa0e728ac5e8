package api

import (
	"encoding/json"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

var (
	numberSchema = &huma.Schema{Type: huma.TypeInteger, Format: "int64", Minimum: new(0.0)}
	textSchema   = &huma.Schema{Type: huma.TypeString}
	bytesSchema  = &huma.Schema{Type: huma.TypeString, Format: "binary"}

	parameters = map[string]huma.Param{
		"namespace":   {Schema: &huma.Schema{Type: huma.TypeString, Pattern: "^[a-z0-9-]{1,32}$"}, Description: "Whose blobs, usually one rollup's"},
		"commitment":  {Schema: &huma.Schema{Type: huma.TypeString, Pattern: "^[0-9a-f]{64}$"}, Description: "The SHA-256 of the blob, or of the payload's manifest"},
		"key":         {Schema: &huma.Schema{Type: huma.TypeString, Pattern: "^[0-9a-f]{64}$"}, Description: "An Ed25519 public key"},
		"nonce":       {Schema: &huma.Schema{Type: huma.TypeString, Pattern: "^[0-9a-f]{64}$"}, Description: "32 random bytes, drawn for this request"},
		"pointer":     {Schema: &huma.Schema{Type: huma.TypeString, Pattern: "^0x0162(70|42[0-9a-f]{24}|50[0-9a-f]{88})?[0-9a-f]{80}$"}, Description: "What put returned, in hex"},
		"height":      {Schema: numberSchema, Description: "Heights start at 1"},
		"index":       {Schema: numberSchema, Description: "Indexes start at 0"},
		"from":        {Schema: numberSchema, Description: "The first height. 0 is the node's earliest. If absent, a list starts there and a stream with the next block. Headers go no lower than this. For records, the first number"},
		"from_height": {Schema: numberSchema, Description: "In place of from, for any namespace: the first height. 0 is the node's earliest"},
		"epoch":       {Schema: numberSchema, Description: "The one that the appender has opened, or that an opening begins"},
		"number":      {Schema: numberSchema, Description: "A record's. The first is 1"},
		"replaces":    {Schema: numberSchema, Description: "The epoch that an opening ends"},
		"posts":       {Schema: &huma.Schema{Type: huma.TypeString, Enum: []any{"blobs", "records"}}, Description: "Also asks whether the namespace takes that kind of post"},
		"after":       {Schema: numberSchema, Description: "The number of the newest charter that the reader has. If absent, 0: that of the genesis"},
		"to":          {Schema: numberSchema, Description: "The last height. If absent or 0, the latest"},
		"start":       {Schema: numberSchema, Description: "The first index. If absent, 0"},
		"indexes":     {Schema: &huma.Schema{Type: huma.TypeString}, Description: "The indexes of blobs in the block, separated by commas. If absent, 0"},
		"before":      {Schema: numberSchema, Description: "In the block at the last height, only blobs below this index count"},
		"totals":      {Schema: &huma.Schema{Type: huma.TypeString, Enum: []any{"true"}}, Description: "With true, the answer also adds up each namespace's blobs in its blocks"},
		"toward":      {Schema: &huma.Schema{Type: huma.TypeInteger}, Description: "Gives only the headers on the shortest path to this lower height. Each names the next as its parent or a landmark, and the last names that height's block"},
		"lost":        {Schema: &huma.Schema{Type: huma.TypeString, Enum: []any{"link"}}, Description: "With link, a block whose certificate the node has lost comes without one, and not as a 503. The next block that has one proves it by the hash chain"},
		"blobs":       {Schema: &huma.Schema{Type: huma.TypeString, Enum: []any{"none"}}, Description: "With none, a block lists no blobs. That is all that a receipt's path needs"},
		"pieces":      {Schema: &huma.Schema{Type: huma.TypeString, Enum: []any{"true"}}, Description: "With true, the answer also has the receipt of each piece"},
		"copy":        {Schema: &huma.Schema{Type: huma.TypeString, Enum: []any{"any"}}, Description: "With any, the receipt of any copy of the manifest will do, and it may be stale: a node gives one without a quorum's word"},
		"stale":       {Schema: &huma.Schema{Type: huma.TypeString, Enum: []any{"true", "false"}}, Description: "With true, the node answers without a quorum's word from the last 15 s, and may then give a block that the operator has given up. The latest block still needs a live node"},

		"scope":          {Schema: textSchema, Description: "The scope() of the rollup's BargeNitroValidator. With it, certificates are attested, have proofs, and can be declared invalid. After a move to a new contract, list each with commas, the oldest first. After a rollback, a store in a declared namespace needs it, or none if the rollup has no contract"},
		"prover":         {Schema: textSchema, Description: "Which of several scopes is that of the contract in the rollup's prover. If absent, a certificate on which they differ gets no proof of validity"},
		"notes":          {Schema: textSchema, Description: "A namespace that the caller may post to, in which a false certificate is dated. If absent, the rollup's own"},
		"duration":       {Schema: textSchema, Description: "The length of a height, from 100ms to 1m"},
		"fallback_after": {Schema: textSchema, Description: "A duration such as 5m. Once the server has run for so long with no new block, and cannot commit, a store gets the error that makes Nitro fall back. If absent, it never does"},

		client.HeaderAuthor:    {Schema: textSchema, Description: "Of a signed post, which needs no token: the writer's Ed25519 public key, in hex"},
		client.HeaderTime:      {Schema: numberSchema, Description: "Of a signed post: the elapsed_ms of a recent block"},
		client.HeaderBlobs:     {Schema: textSchema, Description: "Of a signed post: commitment:size of each blob, in order, with commas between"},
		client.HeaderFirstTry:  {Schema: &huma.Schema{Type: huma.TypeInteger, Format: "int32"}, Description: "Of a signed post, optional: how many milliseconds before its time it was first made, at most. It may be negative"},
		client.HeaderSignature: {Schema: textSchema, Description: "Of a signed post: the signature, in hex"},
	}
	wildcard = regexp.MustCompile(`{(\w+)}`)
)

func (s *server) getOpenAPI(w http.ResponseWriter, _ *http.Request) error {
	document, err := s.openAPI()
	if err != nil {
		return err
	}
	return write(w, typeJSON, document)
}

// describe derives the OpenAPI document from the routes and the Go types that they use.
func describe(routes []route) ([]byte, error) {
	schemas := huma.NewMapRegistry("#/components/schemas/", huma.DefaultSchemaNamer)
	schemas.RegisterTypeAlias(reflect.TypeFor[chain.Rate](), reflect.TypeFor[float64]())
	doc := &huma.OpenAPI{
		OpenAPI: "3.1.0",
		Info:    &huma.Info{Title: "Barge", Version: "1", Description: overview},
		Components: &huma.Components{Schemas: schemas, SecuritySchemes: map[string]*huma.SecurityScheme{
			"bearer": {Type: "http", Scheme: "bearer"},
			"basic":  {Type: "http", Scheme: "basic", Description: "The token is the password"},
		}},
	}
	for _, h := range headings {
		doc.Tags = append(doc.Tags, &huma.Tag{Name: h.name})
	}
	for _, r := range routes {
		doc.AddOperation(r.operation(schemas))
	}
	for _, schema := range schemas.Map() {
		schema.AdditionalProperties = nil // Fields may be added.
	}
	return json.Marshal(doc)
}

func (r route) operation(schemas huma.Registry) *huma.Operation {
	method, path, _ := strings.Cut(r.pattern, " ")
	op := &huma.Operation{
		Method: method, Path: path, OperationID: r.id, Summary: r.summary, Description: descriptions[r.id], Tags: []string{headingOf(path)},
		Responses: map[string]*huma.Response{"200": {Description: "OK", Content: r.returns.describe(schemas)}},
	}
	for _, match := range wildcard.FindAllStringSubmatch(path, -1) {
		op.Parameters = append(op.Parameters, parameter(match[1], "path"))
	}
	for _, name := range r.query {
		op.Parameters = append(op.Parameters, parameter(name, "query"))
	}
	if r.signable {
		for _, name := range []string{client.HeaderAuthor, client.HeaderTime, client.HeaderBlobs, client.HeaderFirstTry, client.HeaderSignature} {
			op.Parameters = append(op.Parameters, parameter(name, "header"))
		}
	}
	if method == http.MethodPost {
		if r.takes.mediaType != "" {
			op.RequestBody = &huma.RequestBody{Required: true, Content: r.takes.describe(schemas)}
		}
		op.Security = []map[string][]string{{"bearer": {}}, {"basic": {}}, {}}
	}
	for _, code := range append(slices.Clone(r.refusals), client.ErrOverloaded) {
		status, codes := strconv.Itoa(code.Status()), string(code)
		if other := op.Responses[status]; other != nil {
			codes = other.Description + " or " + codes
		}
		op.Responses[status] = &huma.Response{Description: codes, Content: content{typeProblem, client.Problem{}}.describe(schemas)}
	}
	return op
}

// headings divide the routes for a viewer. The first whose pattern matches a path applies.
var headings = []struct {
	name    string
	pattern *regexp.Regexp
}{
	{"Records", regexp.MustCompile(`^/v1/.*(records|epochs|openings|pieces|position)`)},
	{"Blobs", regexp.MustCompile(`^/v1/.*(blobs|batches|payloads)`)},
	{"Blocks", regexp.MustCompile(`^/v1/(blocks|events|testimony|genesis)`)},
	{"Namespaces", regexp.MustCompile(`^/v1/(namespaces|registry)`)},
	{"Rollups", regexp.MustCompile(`^/\w+/{namespace}`)},
	{"Node", regexp.MustCompile(``)},
}

func headingOf(path string) (name string) {
	for _, h := range slices.Backward(headings) {
		if h.pattern.MatchString(path) {
			name = h.name
		}
	}
	return name
}

func parameter(name, in string) *huma.Param {
	p := parameters[name]
	p.Name, p.In, p.Required = name, in, in == "path"
	return &p
}

func (c content) describe(schemas huma.Registry) map[string]*huma.MediaType {
	schema := &huma.Schema{Type: huma.TypeString}
	switch {
	case c.value != nil:
		schema = schemas.Schema(reflect.TypeOf(c.value), true, "")
	case c.mediaType == typeBytes:
		schema = bytesSchema
	case c.mediaType == typeForm:
		schema = &huma.Schema{Type: huma.TypeObject, Properties: map[string]*huma.Schema{
			"blob": {Type: huma.TypeArray, Items: bytesSchema, Description: "One part for each blob"},
		}}
	}
	return map[string]*huma.MediaType{c.mediaType: {Schema: schema}}
}
