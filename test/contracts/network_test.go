package contracts

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/connector/nitro"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// rollup is a network of real processes, and the contracts of a rollup on it. It types the commands of docs/attestations.md.
type rollup struct {
	*harness.Network
	t                   *testing.T
	node                *devnet.Process
	namespace           chain.Namespace
	verifier, validator *contract
	era                 chain.Era // of an order that is not signed
}

func launch(t *testing.T) *rollup {
	compiled()
	n := harness.Start(t, harness.Size(4, 1), func(o *devnet.Options) { o.BlockInterval = 50 * time.Millisecond })
	r := &rollup{Network: n, t: t, node: n.Validators[0], namespace: "rollup"}
	r.deploy()
	return r
}

// firstBatch is the first of the rollup's that must be attested.
const firstBatch = 7

func (r *rollup) deploy() {
	r.verifier = deploy(r.t, newEVM(), "BargeVerifier", unhex(r.barge("contract", "start")))
	declared := unhex(r.barge("contract", "proof", r.Post(r.node, r.namespace, []byte(nitro.Declaration))[0].Commitment.String()))
	r.validator = deploy(r.t, r.verifier.evm, "BargeNitroValidator", r.verifier.address, string(r.namespace), uint64(firstBatch), declared, [32]byte{})
}

func (r *rollup) barge(args ...string) string {
	r.t.Helper()
	out, err := harness.Barge(r.t, append(args, "--settled-through", fmt.Sprint(r.era), "--node", r.node.API, "--genesis", filepath.Join(r.Dir, home.GenesisFile))...)
	r.Must(err)
	return out
}

func (r *rollup) operator() string { return filepath.Join(r.Dir, devnet.OperatorKeyFile) }

// remove returns once a charter without a validator is in force.
func (r *rollup) remove(leaver *devnet.Process) {
	r.amend("--remove", leaver.Name, "--operator-key", r.operator())
}

// amend does the same for any proposal.
func (r *rollup) amend(flags ...string) {
	id := regexp.MustCompile(`(?m)^[0-9a-f]{64}$`).FindString(r.barge(append([]string{"charter", "propose"}, flags...)...))
	for _, p := range r.Validators[:3] {
		r.barge("charter", "approve", id, "--home", string(p.Dir), "--yes")
	}
	r.Eventually("the charter is in force", func() error {
		shown, err := harness.Client(r.node).Charters(r.Context())
		if err == nil && (shown.InForce.Number == 0 || shown.Height < shown.InForce.FromHeight) {
			err = fmt.Errorf("the chain is at height %d", shown.Height)
		}
		return err
	})
}

// save posts a blob, and returns a check of what the verifier says of its proof.
func (r *rollup) save() (expect func(what string, want bool)) {
	data := harness.RandomBytes(1000)
	receipt := r.Post(r.node, "rollup", data)[0]
	var printed struct {
		Hex string
		chain.BlobRef
		Height uint64
	}
	r.Must(json.Unmarshal([]byte(r.barge("contract", "proof", receipt.Commitment.String(), "--json")), &printed))
	return func(what string, want bool) {
		r.t.Helper()
		r.verifier.expect(what, want, "verify", refOf(printed.BlobRef), printed.Height, unhex(printed.Hex))
		r.verifier.expect(what, want, "verifyData", "rollup", receipt.Height, data, unhex(printed.Hex))
	}
}

// provider makes the calls of Nitro's daclient, through the same library.
type provider struct {
	*rollup
	rpc *rpc.Client
}

func (r *rollup) dial(p *devnet.Process, query string) provider {
	return provider{r, must(rpc.Dial(p.API + "/nitro/" + string(r.namespace) + query))}
}

func (r *rollup) scoped(p *devnet.Process) provider {
	return r.dial(p, fmt.Sprintf("?scope=none,%#x&notes=disputes", r.validator.try("scope")))
}

// hosts returns a node and a proxy.
func (r *rollup) hosts() []provider {
	proxy := r.Proxy("proxy", r.Validators[:3], "--namespace", "rollup")
	r.Must(proxy.Start())
	r.Eventually("the proxy is ready", func() error {
		if status, body, err := harness.Get(proxy.API + "/readyz"); status != 200 {
			return fmt.Errorf("%s %v", body, err)
		}
		return nil
	})
	return []provider{r.scoped(r.node), r.scoped(proxy)}
}

func (p provider) store(batch []byte) []byte {
	p.t.Helper()
	var result map[string]hexutil.Bytes
	p.Must(p.rpc.Call(&result, "daprovider_store", hexutil.Bytes(batch), hexutil.Uint64(0)))
	return result["serialized-da-cert"]
}

// recover returns nil for a batch that Nitro would count as empty.
func (p provider) recover(number uint64, certificate []byte) ([]byte, error) {
	var result struct{ Payload []byte }
	err := p.rpc.Call(&result, "daprovider_recoverPayload", hexutil.Uint64(number), common.Hash{}, hexutil.Bytes(append(make([]byte, 40), certificate...)))
	if err != nil && strings.Contains(err.Error(), "certificate validation failed") {
		return nil, nil
	}
	return result.Payload, err
}

// enhanced is a proof as Nitro passes it to the contract.
func enhanced(certificate, proof []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(len(certificate))), certificate, proof)
}

func (p provider) prove(method string, args ...any) []byte {
	p.t.Helper()
	var result struct{ Proof hexutil.Bytes }
	p.Must(p.rpc.Call(&result, "daprovider_generate"+method+"Proof", args...))
	return result.Proof
}

// judge fails the test unless the host's read, its proof and the contract agree on a certificate.
func (p provider) judge(what string, certificate []byte) (batch []byte) {
	p.t.Helper()
	batch, err := p.recover(firstBatch, certificate)
	if err != nil {
		p.t.Fatalf("%s: %v", what, err)
	}
	proof := p.prove("CertificateValidity", hexutil.Bytes(certificate))
	if p.validator.expect(what, batch != nil, "validateCertificate", enhanced(certificate, proof)); (proof[0] != 0) != (batch != nil) {
		p.t.Errorf("%s: the proof claims %d", what, proof[0])
	}
	return batch
}

func (p provider) expect(what string, certificate, batch []byte) {
	p.t.Helper()
	if got := p.judge(what, certificate); !bytes.Equal(got, batch) {
		p.t.Errorf("%s: the batch has %d bytes, and is not the one of %d", what, len(got), len(batch))
	}
}

func TestTheContractsFollowANetworkThroughACharterAndAnOrder(t *testing.T) {
	t.Parallel()
	r := launch(t)
	hosts, keeper, batch := r.hosts(), r.Followers[0], []byte("a batch")
	kept, keptCertificate := r.save(), hosts[0].store(batch)
	kept("under the genesis", true)
	late := &rollup{Network: r.Network, t: t, node: r.node, namespace: "late"}
	earlyCertificate := late.dial(r.node, "?scope="+nitro.Scope(r.Genesis, late.namespace, 1, firstBatch).String()).store(batch)
	r.WaitBlocks(2, r.node, keeper)
	r.Must(keeper.Stop())

	r.remove(r.Validators[3])
	lost, lostCertificate := r.save(), hosts[1].store([]byte("to be given up"))
	lost("before the hand-over", false)
	r.validator.expect("a charter that it lacks proves nothing invalid", "Undecided", "validateCertificate", enhanced(lostCertificate, []byte{0}))
	r.verifier.expect("the first change", nil, "handOver", unhex(r.barge("contract", "handover", "1")))
	lost("after the hand-over", true)
	for _, host := range hosts {
		host.expect("under the second charter", lostCertificate, []byte("to be given up"))
	}

	r.Must(r.Validators.Stop())
	order := keeper.Dir.Path(home.OrderFile)
	must(harness.Barge(t, "order", "--home", string(keeper.Dir), "--operator-key", r.operator(), "--output", order))
	for _, p := range r.Validators {
		r.Must(os.RemoveAll(p.Dir.Store()))
	}
	r.Start(r.All...)
	r.WaitReady(r.All...)
	lost("until the contract has the order", true)
	r.verifier.expect("the order", nil, "obey", unhex(must(harness.Barge(t, "contract", "order", order))))
	lost("given up", false)
	kept("kept", true)
	r.save()("the new branch", true)
	hosts[0].expect("given up, while its charter's number is free", lostCertificate, nil)

	r.remove(r.Validators[2])
	r.verifier.expect("another charter of that number", nil, "handOver", unhex(r.barge("contract", "handover", "1")))
	for i, host := range hosts {
		host.expect("kept", keptCertificate, batch)
		host.expect("given up", lostCertificate, nil)
		host.expect("the new branch", host.store([]byte{byte(i)}), []byte{byte(i)})
	}

	late.deploy()
	r.verifier = late.verifier
	r.save()("at a contract that starts late", true)
	kept("before its start", false)
	host := late.scoped(r.node)
	host.expect("before its start", earlyCertificate, nil)
	host.expect("after it", host.store([]byte("later")), []byte("later"))
}

func TestTheVerifierTakesAnOrderThatWasGivenWithoutTheOperatorsKey(t *testing.T) {
	t.Parallel()
	r := launch(t)
	keeper, kept := r.Followers[0], r.save()
	r.WaitBlocks(2, r.node, keeper)
	r.Must(keeper.Stop())
	lost := r.save()
	r.Must(r.Validators.Stop())

	file, order := must(harness.Barge(t, "order", "--home", string(keeper.Dir))), chain.Order{}
	file = regexp.MustCompile(`(?m)^\{.*$`).FindString(file)
	r.Must(json.Unmarshal([]byte(file), &order))
	for _, p := range r.All {
		r.Must(os.WriteFile(p.Dir.Path(home.OrderFile), []byte(file), 0o644))
	}
	for _, p := range r.Validators {
		r.Must(os.RemoveAll(p.Dir.Store()))
	}
	r.era = order.Era
	r.Start(r.All...)
	r.WaitReady(r.All...)
	since := r.save()

	key := filepath.Join(t.TempDir(), "new.key")
	r.Must(home.WriteKey(key, home.NewKey()))
	r.amend("--home", string(r.Validators[3].Dir), "--set", "operator="+strings.TrimSpace(r.barge("charter", "consent", "--operator-key", key)), "--set", "tickets=keep")
	r.verifier.expect("the charter of the new operator", nil, "handOver", unhex(r.barge("contract", "handover", "1")))
	since("an era without its order", false)
	signed := must(harness.Barge(t, "contract", "order", keeper.Dir.Path(home.OrderFile), "--operator-key", key, "--genesis", filepath.Join(r.Dir, home.GenesisFile)))
	r.verifier.expect("the order", nil, "obey", unhex(signed))
	lost("given up", false)
	kept("kept", true)
	since("the new branch", true)
	r.save()("under the new charter", true)
}

func TestEveryReadOfABatchIsProvedInOneTransaction(t *testing.T) {
	t.Parallel()
	const piece, machineProof = chain.NarrowPieceSize, 24 << 10 // what is left for Nitro's own part
	r := launch(t)
	hosts := r.hosts()
	var limit struct{ MaxSize int }
	r.Must(hosts[0].rpc.Call(&limit, "daprovider_getMaxMessageSize"))
	for i, size := range []int{1, 32, 1000, piece - 1, piece, piece + 1, chain.MaxBlobSize, 3*piece + 33, limit.MaxSize} {
		batch, writer, reader := harness.RandomBytes(size), hosts[i%2], hosts[1-i%2]
		certificate := writer.store(batch)
		if size%32 == 0 {
			batch = append(batch, 0)
		}
		reader.expect(fmt.Sprint(size, " bytes"), certificate, batch)
		t.Logf("%d bytes: a certificate of %d, judged for %d gas", size, len(certificate), r.validator.gas)
		hash, last := crypto.Keccak256Hash(certificate), len(batch)/32*32
		for _, offset := range []int{0, min(last, piece-32), min(last, piece), last} {
			proof := enhanced(certificate, reader.prove("ReadPreimage", hexutil.Uint64(offset), hexutil.Bytes(certificate)))
			what, at := fmt.Sprintf("offset %d of %d", offset, size), big.NewInt(int64(offset))
			r.validator.expect(what, batch[offset:min(offset+32, len(batch))], "validateReadPreimage", hash, at, proof)
			if len(proof) > maxTransactionSize-machineProof || r.validator.gas > maxTransactionGas/2 || offset == len(batch) {
				t.Errorf("%s: the proof has %d bytes, and takes %d gas", what, len(proof), r.validator.gas)
			} else if offset == 0 {
				t.Logf("a read takes %d gas", r.validator.gas)
			}
			r.validator.expect("another certificate", "FalseProof", "validateReadPreimage", common.Hash{}, at, proof)
			proof[len(proof)-1]++
			r.validator.expect("other bytes", "FalseProof", "validateReadPreimage", hash, at, proof)
		}
		if i := bytes.Index(certificate, []byte("barge/4/manifest")); i >= 0 && size < limit.MaxSize && r.barge("get", chain.Sum(certificate[i:]).String()) != string(batch) {
			t.Errorf("barge get reads other bytes of %d", size)
		}
	}
	if err := hosts[0].rpc.Call(nil, "daprovider_store", hexutil.Bytes(make([]byte, limit.MaxSize+1)), hexutil.Uint64(0)); !strings.Contains(fmt.Sprint(err), "message too large") {
		t.Errorf("one byte too many: %v", err)
	}
}

// forge makes the certificate of anything that has been saved.
func (r *rollup) forge(commitment chain.Hash, tail []byte) []byte {
	proof := unhex(r.barge("contract", "proof", commitment.String()))
	return slices.Concat(binary.BigEndian.AppendUint16([]byte("\x01BA"), uint16(len(proof))), proof, tail)
}

func TestABatchPosterCannotMakeADisputeThatNobodyCanSettle(t *testing.T) {
	t.Parallel()
	r := launch(t)
	host, plain := r.scoped(r.node), r.dial(r.node, "")
	ofBlob := func(ns chain.Namespace, data []byte) []byte {
		commitment := r.Post(r.node, ns, data)[0].Commitment
		return r.forge(commitment, binary.BigEndian.AppendUint32(commitment[:], uint32(len(data))))
	}
	genuine := ofBlob("rollup", []byte("batch"))
	host.expect("a true blob", genuine, []byte("batch"))
	host.expect("a blob that fits no transaction", ofBlob("rollup", harness.RandomBytes(chain.NarrowPieceSize+1)), nil)
	host.expect("a batch whose last read is empty", ofBlob("rollup", harness.RandomBytes(64)), nil)
	foreign := ofBlob("other", []byte("batch"))
	host.expect("another namespace", foreign, nil)
	wide := must(harness.Client(r.node).PostPayload(r.Context(), "rollup", harness.RandomBytes(chain.MaxBlobSize+1))).Commitment
	host.expect("pieces that fit no transaction", r.forge(wide, r.Read(r.node, wide)), nil)
	host.expect("the longest that Nitro's inbox takes", append(slices.Clone(genuine), make([]byte, 117_000)...), nil)

	// Only a dating of the very certificate shows that its charter is made up.
	future, another := slices.Clone(genuine), slices.Clone(genuine)
	future[5+55], another[5+55] = 1, 2
	host.expect("a charter that is made up", future, nil)
	dating := host.prove("CertificateValidity", hexutil.Bytes(future))
	r.validator.expect("another's dating", "Undecided", "validateCertificate", enhanced(another, dating))
	r.validator.expect("a dating of a true certificate", true, "validateCertificate", enhanced(genuine, dating))

	put := must(http.Post(r.node.API+"/altda/rollup/put", "", strings.NewReader("old"))) // Nitro's route issues no pointer here.
	defer put.Body.Close()
	pointer := must(io.ReadAll(put.Body))
	if batch, err := host.recover(firstBatch-1, pointer); string(batch) != "old" {
		t.Errorf("a pointer gives %q: %v", batch, err)
	}
	host.expect("a pointer where the rollup takes none", pointer, nil)
	if batch, err := plain.recover(firstBatch, pointer); string(batch) != "old" {
		t.Errorf("without a scope a pointer gives %q: %v", batch, err)
	}
	if batch, err := plain.recover(firstBatch, genuine); string(batch) != "batch" {
		t.Errorf("without a scope a true certificate gives %q: %v", batch, err)
	}
	pointer[len(pointer)-1]++
	host.expect("a false pointer", pointer, nil)
	host.expect("a false short pointer", slices.Concat(pointer[:2], pointer[15:]), nil)
	otherBatch := r.validator.try("scope").([32]byte)
	otherBatch[15] = 0
	for what, c := range map[string]struct {
		provider
		certificate []byte
	}{
		"a false, old pointer":  {host, pointer},
		"another first batch":   {r.dial(r.node, fmt.Sprintf("?scope=none,%#x", otherBatch)), pointer},
		"a URL with no scope":   {plain, foreign},
		"another chain's scope": {r.dial(r.node, "?scope="+chain.Hash{7: 1}.String()), foreign},
	} {
		if _, err := c.recover(firstBatch-1, c.certificate); err == nil {
			t.Errorf("%s makes Nitro go on", what)
		}
	}
}

func TestTheContractAndTheHostsJudgeDamagedCertificatesAlike(t *testing.T) {
	t.Parallel()
	r := launch(t)
	hosts, dice := r.hosts(), rand.New(rand.NewPCG(43, 0))
	batches := [][]byte{harness.RandomBytes(999), harness.RandomBytes(4*chain.NarrowPieceSize + 1)}
	genuine := [][]byte{hosts[0].store(batches[0]), hosts[1].store(batches[1])}
	damages := []func(c []byte, at int) []byte{
		func(c []byte, at int) []byte { c[at] ^= 1 << dice.IntN(8); return c },
		func(c []byte, at int) []byte { c[at] = []byte{0, 1, 0x80, 0xff}[dice.IntN(4)]; return c },
		func(c []byte, at int) []byte { clear(c[at:min(len(c), at+1+dice.IntN(200))]); return c },
		func(c []byte, at int) []byte { return c[:at] },
		func(c []byte, at int) []byte { return slices.Delete(c, at, at+1) },
		func(c []byte, at int) []byte { return slices.Insert(c, at+1, make([]byte, 1+dice.IntN(32))...) },
		func(c []byte, at int) []byte { return append(c[:at], genuine[1][at:]...) },
	}
	valid, cases := 0, 0
	for i, certificate := range genuine {
		for at := range certificate { // Each byte has a bit flipped, and one other damage.
			for _, kind := range []int{0, 1 + dice.IntN(len(damages)-1)} {
				what, host := fmt.Sprintf("damage %d at byte %d of certificate %d", kind, at, i), hosts[dice.IntN(2)]
				damaged := damages[kind](slices.Clone(certificate), at)
				// Another charter takes a quorum's word, of which a node gets one a second.
				if field := at - 5; field >= 48 && field < 88 && dice.IntN(12) > 0 {
					continue
				}
				cases++
				if batch := host.judge(what, damaged); batch != nil {
					if valid++; !slices.ContainsFunc(batches, func(b []byte) bool { return bytes.Equal(b, batch) }) {
						t.Errorf("%s gives a batch that nobody has stored", what)
					}
				}
			}
		}
	}
	if t.Logf("%d of %d are still valid", valid, cases); valid == 0 || valid > cases/10 {
		t.Error("so one of the verdicts is hardly tried")
	}
}
