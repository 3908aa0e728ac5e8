package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
)

func init() { register(statusCommand) }

func statusCommand() *cobra.Command {
	var flags clientFlags
	var waits, awaitsOlder bool
	cmd := &cobra.Command{
		Use:     "status",
		GroupID: groupClient,
		Short:   "Show what nodes say about themselves",
		Long: `Status asks each node once. It exits with 0 if all are live and can read their cold folders, and otherwise with 5.
With --wait it asks until all are live and each validator votes, or until --timeout.`,
		Example: `  barge status
  barge status --node f000
  barge status --home alice --wait
  barge status --node http://10.0.0.1:7001,http://10.0.0.2:7001
  barge status --json | jq .height`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := flags.resolveNodes(); err != nil {
				return err
			}
			statuses, failures := askEach(cmd.Context(), &flags, client.Node.Status)
			for end := time.Now().Add(flags.timeout); waits && !areReady(statuses, awaitsOlder) && cmd.Context().Err() == nil && (flags.timeout == 0 || time.Now().Before(end)); {
				time.Sleep(askAgainAfter)
				statuses, failures = askEach(cmd.Context(), &flags, client.Node.Status)
			}
			for i, s := range statuses {
				if failures[i] != nil {
					failures[i] = fmt.Errorf("no status; %s: %w", checkTheNode, failures[i])
					continue
				}
				if err := flags.printLine(cmd, s, describeStatus(s)); err != nil {
					return err
				}
				if c, found := s.SilentFolder(); found && s.State == client.Filling {
					failures[i] = fmt.Errorf("%s cannot read the blobs in %s, which is %s", s.Name, c.Path, c.State)
				} else if s.State != client.Live {
					failures[i] = fmt.Errorf("%s is %s", s.Name, s.State)
				} else if waits && !isReady(s) {
					failures[i] = fmt.Errorf("%s does not vote", s.Name)
				} else if waits && !areReady(statuses[i:i+1], awaitsOlder) {
					failures[i] = fmt.Errorf("%s may yet get older blocks", s.Name)
				}
			}
			if err := errors.Join(failures...); err != nil {
				return exitError{exitTryAgain, err}
			}
			return nil
		},
	}
	flags.addUnverified(cmd)
	cmd.Flags().BoolVar(&waits, "wait", false, "ask until all are ready")
	cmd.Flags().BoolVar(&awaitsOlder, "older", false, "with --wait, also wait while a node that keeps old blobs may yet get some from a contact")
	cmd.Flags().DurationVar(&flags.timeout, "timeout", 10*time.Minute, "with --wait, give up after this long; 0 never does")
	return cmd
}

const askAgainAfter = 200 * time.Millisecond

func isReady(s client.Status) bool {
	return s.State == client.Live && (s.Voting || s.Role != "validator")
}

// areReady waits for a keeper's search only if it is told to, since any contact that is down keeps that open.
func areReady(statuses []client.Status, awaitsSearch bool) bool {
	return !slices.ContainsFunc(statuses, func(s client.Status) bool {
		return !isReady(s) || awaitsSearch && s.Older != nil && s.Older.Search != ""
	})
}

const checkTheNode = "check that the node runs, and that --node ($BARGE_NODE) is its api.listen"

// addUnverified adds the flags of a command that shows what nodes say of themselves.
func (f *clientFlags) addUnverified(cmd *cobra.Command) {
	f.add(cmd)
	cmd.Flag("genesis").Usage = "a test network's genesis `file`, to look up the names of its nodes ($BARGE_GENESIS)"
	dir := cmd.Flags().String("home", "", "ask the node whose `folder` this is")
	cmd.MarkFlagsMutuallyExclusive("home", "node")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		err := f.askHome(cmd, home.Dir(*dir))
		if err == nil && *dir != "" {
			f.askAsOwner(home.Dir(*dir))
		}
		return err
	}
}

// askEach asks all nodes at once.
func askEach[T any](ctx context.Context, f *clientFlags, ask func(client.Node, context.Context) (T, error)) ([]T, []error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answers, failures := make([]T, len(f.nodes)), make([]error, len(f.nodes))
	var wg sync.WaitGroup
	for i, node := range f.nodes {
		wg.Go(func() { answers[i], failures[i] = ask(f.node(node), ctx) })
	}
	wg.Wait()
	return answers, failures
}

func describeStatus(s client.Status) string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "\n  %-9s %s", label, fmt.Sprintf(format, args...))
	}
	fmt.Fprintf(&b, "%s (%s) is %s", s.Name, s.Role, s.State)
	if s.Reason != "" {
		line("reason", "%s", s.Reason)
	}
	if len(s.Down) > 0 {
		line("down", "%s", strings.Join(s.Down, ", "))
	}
	if s.CannotCommit != "" {
		line("posts", "get 503, since %s", s.CannotCommit)
	}
	if s.NoRoom != "" {
		line("posts", "get 503, since %s", s.NoRoom)
	}
	if s.Height == 0 {
		line("height", "0: no block yet")
	} else {
		from := s.EarliestHeight
		if s.Filling != nil {
			from = max(from, s.Filling.WholeFrom)
		}
		line("height", "%d, sealed %v ago; holds blobs from %d", s.Height, time.Since(s.Time.Std()).Round(100*time.Millisecond), from)
	}
	if s.Rebuild != nil {
		line("rebuild", "of the index, to %d: %d heights left in the stage %q", s.Rebuild.Height, s.Rebuild.HeightsLeft, s.Rebuild.Stage)
	} else if s.Sync != nil && s.Sync.Target > s.Height {
		line("sync", "to %d at %.0f blocks/s, about %v left", s.Sync.Target, s.Sync.BlocksPerSecond, time.Duration(s.Sync.RemainingSeconds)*time.Second)
	}
	if f := s.Filling; f != nil && f.BlocksLeft+f.HeadersLeft > 0 {
		line("filling", "%d blocks (%.1f GB) and %d headers left", f.BlocksLeft, float64(f.BytesLeft)/1e9, f.HeadersLeft)
		if f.RemainingSeconds > 0 {
			fmt.Fprintf(&b, ", about %v", time.Duration(f.RemainingSeconds+1)*time.Second)
		}
	}
	if s.Unsearched > 0 {
		line("indexing", "%d expired blocks left; until then a blob that is not found gets 503", s.Unsearched)
	}
	if s.Repair != nil {
		line("repair", "%d blocks left to fetch again, and %d that every connected peer has pruned", s.Repair.Pending, s.Repair.Unavailable)
	}
	if s.Repair != nil && s.Repair.Lost > 0 {
		line("lost", "a part of %d blocks, which every peer lacks too: post their blobs again, or start a node that has them", s.Repair.Lost)
	}
	for _, c := range s.Cold {
		line("cold", "%s is %s: %d segments, %.1f GB free", c.Path, c.State, c.Files, float64(c.FreeBytes)/1e9)
	}
	if o := s.Older; o != nil {
		verdict := "no contact has them"
		if o.Stale {
			verdict = "its contacts must be asked again, so repeat 'barge status --home' on its machine until they have answered"
		}
		line("older", "lacks %d of the blocks from %d to %d; %s", o.Missing, o.From, o.Through, cmp.Or(o.Search, verdict))
	}
	if s.Copying != "" {
		line("copying", "%s", s.Copying)
	}
	if s.Wait != nil {
		line("missing", "%s, for whom %d validators wait", strings.Join(s.Wait.Missing, ", "), len(s.Wait.Starts))
	}
	line("round", "%d, proposed by %s", s.Round, s.Proposer)
	if s.RoundsPerSkip > 0 && s.Round >= s.RoundsPerSkip {
		fmt.Fprintf(&b, "; %d failed, and the rest were skipped, as is normal after many validators have started", s.Round%s.RoundsPerSkip)
	}
	if s.Role == "validator" {
		line("voting", "%t", s.Voting)
	} else if s.Upstream != "" {
		line("upstream", "%s", s.Upstream)
	}
	line("version", "%s", s.Version)
	line("key", "%s", s.Key.Printed())
	line("peers", "%d", s.Peers)
	line("waiting", "%d blobs posted here", s.PendingBlobs)
	if s.Role == "validator" { // A follower never proposes.
		fmt.Fprintf(&b, ", %d offers for its turns", s.Offers)
	}
	return b.String()
}
