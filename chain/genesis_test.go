package chain_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestEachSettingOfAGenesisHasItsLimits(t *testing.T) {
	const ms = time.Millisecond
	type params = *chain.Params
	validators := func(count int) func(params) {
		return func(p params) {
			for p.Validators = nil; len(p.Validators) < count; {
				name := fmt.Sprint(len(p.Validators))
				p.Validators = append(p.Validators, chain.Validator{Name: name, Key: chaintest.Key(name).Public(), Power: 1})
			}
		}
	}
	for name, c := range map[string]struct {
		change func(params)
		reason string // empty if the genesis is valid
	}{
		"a chain id in capitals":    {func(p params) { p.ChainID = "Test" }, "chain_id"},
		"no time":                   {func(p params) { p.Time = 0 }, "time must"},
		"the shortest interval":     {func(p params) { p.BlockInterval.Duration = 10 * ms }, ""},
		"a shorter one":             {func(p params) { p.BlockInterval.Duration = 9 * ms }, "block_interval must"},
		"the longest interval":      {func(p params) { p.BlockInterval.Duration = time.Hour }, ""},
		"a longer one":              {func(p params) { p.BlockInterval.Duration = time.Hour + ms }, "block_interval must"},
		"blocks without room":       {func(p params) { p.MaxBlobs = 0 }, "max_blobs"},
		"blocks that are too large": {func(p params) { p.MaxBlobs = chain.MaxBlobsPerBlock + 1 }, "max_blobs"},
		"a window of one block":     {func(p params) { p.Retention = p.BlockInterval }, ""},
		"the tightest clocks":       {func(p params) { p.ClockBound.Duration = ms }, ""},
		"perfect clocks":            {func(p params) { p.ClockBound.Duration = 0 }, "clock_bound"},
		"the loosest clocks":        {func(p params) { p.ClockBound.Duration = time.Minute }, ""},
		"looser ones":               {func(p params) { p.ClockBound.Duration = time.Minute + ms }, "clock_bound"},
		"a fraction in two of them": {func(p params) { p.BlockInterval.Duration++; p.Retention.Duration++ }, "whole milliseconds"},
		"a fraction in two others":  {func(p params) { p.Retention.Duration++; p.ClockBound.Duration++ }, "whole milliseconds"},
		"no operator":               {func(p params) { p.Operator = chain.PublicKey{} }, "operator"},
		"no validator":              {validators(0), "validators"},
		"the most validators":       {validators(chain.MaxValidators), ""},
		"one more":                  {validators(chain.MaxValidators + 1), "validators"},
		"a name with a space":       {func(p params) { p.Validators[1].Name = "v 1" }, "validator name"},
		"a key off the curve":       {func(p params) { p.Validators[1].Key = chain.PublicKey{2} }, "not an Ed25519 key"},
		"one key twice":             {func(p params) { p.Validators[1].Key = p.Validators[0].Key }, "twice"},
		"the most power":            {func(p params) { p.Validators[1].Power = 1 << 40 }, ""},
		"more power":                {func(p params) { p.Validators[1].Power = 1<<40 + 1 }, "power"},
		"a later registry":          {func(p params) { p.FirstRegistry.Sequence = 1 }, "sequence number 0"},
		"a signed registry":         {func(p params) { p.FirstRegistry.Signature[0] = 1 }, "no signature"},
		"shares beyond the chain":   {func(p params) { p.FirstRegistry.Commons = chain.Commons(p.Rate() + 1) }, "registry: "},
	} {
		p := chaintest.New(2).Params
		p.Validators = slices.Clone(p.Validators)
		c.change(&p)
		if _, err := chain.NewGenesis(p); (err == nil) != (c.reason == "") || err != nil && !strings.Contains(err.Error(), c.reason) {
			t.Errorf("%s: got %v, want %q", name, err, c.reason)
		}
	}
}

func TestAMisspeltSettingIsNamed(t *testing.T) {
	file, err := json.Marshal(chaintest.New(1).Genesis)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := chain.ParseGenesis(slices.Concat([]byte(`{"max_blob":1,`), file[1:])); err == nil || !strings.Contains(err.Error(), `"max_blob"`) {
		t.Error(err)
	}
}
