// Mutants makes small changes to the chain, protocol and storage packages, and reports those that no test notices.
// Run it in the repository's root, which it does not change. See README.md.
//
// All the mutants are compiled into one set of test binaries, and a variable of the environment
// switches one on. Each test first runs with none, to find the mutants that would change a value
// in it. Each mutant then meets only those tests, until one fails or its budget is spent.
package main

import (
	"crypto/sha256"
	_ "embed"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/tools/go/packages"
)

var (
	mutated = []string{"./chain", "./internal/protocol/...", "./internal/storage/..."}
	// judges is the packages whose tests may kill a mutant, besides the mutated ones.
	judges = []string{"./internal/net/wire", "./internal/lab/sim", "./internal/lab/adversary", "./internal/lab/checker"}

	files   = flag.String("files", "", "a pattern for the files whose mutants are tried")
	except  = flag.String("except", "^$", "a pattern for the files whose mutants are not tried")
	sample  = flag.Uint("sample", 100, "the percentage of the mutants to try")
	from    = flag.Uint("from", 0, "the percentile at which the sample begins, so that two samples can have no mutant in common")
	again   = flag.String("again", "", "the output of a run on the same code: try only what that did not kill")
	budget  = flag.Duration("budget", 30*time.Second, "the CPU time of tests that one mutant may survive")
	slowest = flag.Duration("slowest", 20*time.Second, "the CPU time beyond which a test is left out")
	seeds   = flag.Int("seeds", 100, "how many of the simulator's seeds count as tests")
	workers = flag.Int("workers", runtime.GOMAXPROCS(0), "how many tests run at a time")
)

//go:embed hook/hook.go
var hookSource []byte

func main() {
	flag.Parse()
	scratch, err := os.MkdirTemp("", "mutants")
	check(err)
	defer os.RemoveAll(scratch)

	mutants, overlay := instrument(scratch)
	chosen := choose(mutants)
	all := slices.Concat(mutated, judges)
	output("go", append([]string{"test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", overlay, "-o", scratch + "/"}, all...)...)
	var tests []*test
	for _, p := range load(packages.NeedName|packages.NeedFiles, all) {
		tests = append(tests, testsOf(relative(p.Dir), filepath.Join(scratch, filepath.Base(p.Dir)+".test"), *seeds)...)
	}
	log.Printf("%d of %d mutants, %d tests", len(chosen), len(mutants), len(tests))
	each(tests, func(t *test) { t.measure(scratch, *slowest) })
	log.Print("the tests are measured")

	h := hunt{tests: tests, kills: map[kill]int{}, verdicts: map[string]int{}}
	each(chosen, h.try)
	for _, verdict := range slices.Sorted(maps.Keys(h.verdicts)) {
		log.Printf("%s: %d (%.1f%%)", verdict, h.verdicts[verdict], 100*float64(h.verdicts[verdict])/float64(len(chosen)))
	}
}

// instrument writes the rewritten files, and the overlay that has the compiler read them.
func instrument(scratch string) (mutants []mutant, overlay string) {
	replace := map[string]string{}
	write := func(name string, content []byte) string {
		path := filepath.Join(scratch, strings.ReplaceAll(name, "/", "-"))
		check(os.WriteFile(path, content, 0o600))
		return path
	}
	replace["internal/hook/hook.go"] = write("hook.go", hookSource)
	for _, p := range load(packages.LoadSyntax|packages.NeedModule, mutated) {
		if strings.HasSuffix(p.Name, "test") {
			continue // It only helps tests.
		}
		for _, file := range p.Syntax {
			name := relative(p.Fset.File(file.Pos()).Name())
			source, err := os.ReadFile(name)
			check(err)
			r := rewriter{files: p.Fset, info: p.TypesInfo, name: name, source: source, mutants: &mutants}
			replace[name] = write(name, r.rewrite(file, p.Module.Path+"/internal/hook"))
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replace})
	check(err)
	return mutants, write("overlay.json", encoded)
}

// choose returns the mutants to try. The sample goes by a hash of each one's package and text,
// so a mutant stays in it or out of it when other lines are edited.
func choose(mutants []mutant) (chosen []mutant) {
	var earlier []byte
	if *again != "" {
		var err error
		earlier, err = os.ReadFile(*again)
		check(err)
	}
	killed := map[string]bool{}
	for line := range strings.Lines(string(earlier)) {
		if fields := strings.Split(line, "\t"); len(fields) > 2 && fields[0] == "killed" {
			killed[fields[1]+"\t"+fields[2]] = true
		}
	}
	wanted, unwanted := regexp.MustCompile(*files), regexp.MustCompile(*except)
	alike := map[string]int{}
	for _, m := range mutants {
		name := fmt.Sprintln(filepath.Dir(m.file), m.operator, m.code)
		alike[name]++
		hash := sha256.Sum256(fmt.Append(nil, name, alike[name]))
		percentile := uint(binary.BigEndian.Uint64(hash[:]) % 100)
		sampled := *from <= percentile && percentile < *from+*sample
		if sampled && !killed[m.place()] && wanted.MatchString(m.file) && !unwanted.MatchString(m.file) {
			chosen = append(chosen, m)
		}
	}
	return chosen
}

// hunt tries mutants, and learns which tests are good at which files.
type hunt struct {
	tests []*test

	mu       sync.Mutex
	kills    map[kill]int
	verdicts map[string]int
}

type kill struct {
	by   *test
	file string
}

// try prints a line for a mutant: killed, survived, hung, or unreached if it changes nothing in any test.
func (h *hunt) try(m mutant) {
	tests := h.likeliestFirst(m)
	verdict, note, spent := "unreached", "", time.Duration(0)
	var killer *test
	for i, t := range tests {
		if spent > *budget {
			break
		}
		limit, variable := 2*time.Second+5*t.cost, fmt.Sprint("MUTANT=", m.id)
		result, used := t.run(limit, variable)
		if result == failed {
			result, _ = t.run(limit, variable) // A test that watches real time may fail once by chance.
		}
		if result == failed || result == spun {
			verdict, note, killer = "killed", t.String(), t
			break
		}
		if spent += used; result == hung {
			verdict, note, spent = "hung", t.String(), spent+limit
		} else if verdict != "hung" {
			verdict, note = "survived", fmt.Sprintf("%d of %d tests", i+1, len(tests))
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.kills[kill{killer, m.file}]++
	h.verdicts[verdict]++
	fmt.Printf("%s\t%s\t%.120s\t%s\n", verdict, m.place(), m.code, note)
}

// likeliestFirst orders the tests that reach a mutant by their cost, which is discounted for
// the tests of its own package, and for those that have killed other mutants in its file.
func (h *hunt) likeliestFirst(m mutant) []*test {
	h.mu.Lock()
	defer h.mu.Unlock()
	price := func(t *test) int {
		odds := 1 + 2*h.kills[kill{t, m.file}]
		if t.dir == filepath.Dir(m.file) {
			odds *= 20
		}
		return int(t.cost) / odds
	}
	tests := slices.DeleteFunc(slices.Clone(h.tests), func(t *test) bool { return !t.reaches[m.id] })
	slices.SortStableFunc(tests, func(a, b *test) int { return price(a) - price(b) })
	return tests
}

func each[T any](items []T, do func(T)) {
	var group sync.WaitGroup
	places := make(chan struct{}, *workers)
	for _, item := range items {
		places <- struct{}{}
		group.Go(func() { do(item); <-places })
	}
	group.Wait()
}

func load(mode packages.LoadMode, patterns []string) []*packages.Package {
	loaded, err := packages.Load(&packages.Config{Mode: mode}, patterns...)
	check(err)
	if packages.PrintErrors(loaded) > 0 {
		os.Exit(1)
	}
	return loaded
}

func relative(path string) string {
	root, err := os.Getwd()
	check(err)
	path, err = filepath.Rel(root, path)
	check(err)
	return path
}

func output(name string, args ...string) string {
	cmd := exec.Command(name, args...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	check(err)
	return string(out)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
