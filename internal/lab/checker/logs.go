package checker

import (
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// LogConfig is the bounds of a search of one ordered namespace.
type LogConfig struct {
	Appenders int // that sign an opening, one after another or at once
	Records   int // that each signs
	Orders    int
}

// logPost is an opening or a record that an appender has signed. Anybody may keep it, and propose it at any time.
type logPost struct {
	appender int
	era      chain.Era // in which its appender began
	chain.Mark
}

// logWorld is one state of that search. Each block has one post, since the rule goes through a block's blobs one by one.
type logWorld struct {
	era       chain.Era
	committed []logPost
	signed    []logPost
	seen      []chain.Epoch // that the chain has had, also in blocks that were given up
	granted   []logPost     // the openings that were ever committed
	void      []logPost     // those of which the rule has said that they will never be ready
	steps     []string
}

// CheckLogs visits every state of an ordered namespace in which an appender may have read any position that the chain
// has ever had, the proposers commit whatever the real rule lets them, and an order gives up any blocks. It checks that
//
//   - the log has consecutive numbers, each from the appender of the last opening and of the present era;
//   - no two appenders are given one epoch;
//   - a post that was called void is never committed;
//   - an appender that has read the present position can open an epoch, and then append.
//
// It returns how many states there are, or a shortest way to a breach.
func CheckLogs(c LogConfig) (states int, err error) {
	visited, queue := map[string]bool{}, []logWorld{{seen: []chain.Epoch{0}}}
	for ; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		if err := w.check(); err != nil {
			return 0, fmt.Errorf("the order of a log is broken: %w, after %q", err, w.steps)
		}
		for _, next := range w.successors(c) {
			if name := fmt.Sprint(next.era, next.committed, next.signed, next.seen, next.granted, next.void); !visited[name] {
				visited[name], queue = true, append(queue, next)
			}
		}
	}
	return len(visited), nil
}

func (w logWorld) positions() chain.Positions { return chain.Positions{}.After(logRefs(w.committed)) }

func logRefs(posts []logPost) (refs []chain.BlobRef) {
	for _, post := range posts {
		refs = append(refs, chain.BlobRef{Namespace: namespace, Mark: post.Mark})
	}
	return refs
}

func added[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(slices.Clip(list), item)
}

func (w logWorld) successors(c LogConfig) (all []logWorld) {
	at, appenders := w.positions().Of(namespace), 0
	step := func(next logWorld, format string, args ...any) {
		next.steps = append(slices.Clip(w.steps), fmt.Sprintf(format, args...))
		next.void = slices.DeleteFunc(slices.Clone(next.signed), func(post logPost) bool {
			_, never := next.positions().Of(namespace).Judge(post.Mark, next.era)
			return never == nil && !slices.Contains(w.void, post)
		})
		all = append(all, next)
	}
	for _, post := range w.signed {
		appenders = max(appenders, post.appender+1)
		if ready, _ := at.Judge(post.Mark, w.era); ready {
			next := w
			if next.committed = append(slices.Clip(w.committed), post); post.IsOpening() {
				next.seen, next.granted = added(w.seen, post.Epoch), added(w.granted, post)
				for i := range uint64(c.Records) { // It signs them all at once, since the proposers choose when each arrives.
					next.signed = added(next.signed, logPost{post.appender, post.era, chain.Mark{Epoch: post.Epoch, Number: at.Next() + i}})
				}
			}
			step(next, "a block has %+v", post)
		}
	}
	for _, read := range w.seen {
		var era chain.Era // Whoever has read an epoch knows of its era.
		if i := slices.IndexFunc(w.granted, func(opening logPost) bool { return opening.Epoch == read }); i >= 0 {
			era = w.granted[i].era
		}
		for ; era <= w.era && appenders < c.Appenders; era++ {
			next := w
			next.signed = added(w.signed, logPost{appenders, era, chain.NewOpening(read, era, chain.Hash{}).Ref(namespace).Mark})
			step(next, "appender %d reads epoch %d in era %d", appenders, read, era)
		}
	}
	for kept := 0; kept <= len(w.committed) && int(w.era) < c.Orders; kept++ {
		next := w
		next.era, next.committed = w.era+1, w.committed[:kept]
		step(next, "an order keeps %d blocks", kept)
	}
	return all
}

func (w logWorld) check() error {
	var holder logPost
	var last uint64
	for _, post := range w.committed {
		if post.Number == 0 {
			holder = post
		} else if last++; post.Number != last || post.appender != holder.appender || holder.Epoch == 0 {
			return fmt.Errorf("record %d of the log is %+v, after the opening %+v", last, post, holder)
		}
	}
	for i, opening := range w.granted {
		if slices.ContainsFunc(w.granted[:i], func(other logPost) bool { return other.Epoch == opening.Epoch }) {
			return fmt.Errorf("two appenders have epoch %d", opening.Epoch)
		}
	}
	positions := w.positions()
	for _, post := range w.signed {
		if ready, _ := positions.Of(namespace).Judge(post.Mark, w.era); ready && post.era != w.era {
			return fmt.Errorf("the rollback has not fenced %+v", post)
		} else if ready && slices.Contains(w.void, post) {
			return fmt.Errorf("%+v was void, and is ready", post)
		}
	}
	cursor, opening := positions.Cursor(w.era), chain.NewOpening(holder.Epoch, w.era, chain.Hash{}).Ref(namespace)
	if !cursor.Take(opening) || !cursor.Take(chain.BlobRef{Namespace: namespace, Mark: chain.Mark{Epoch: opening.Epoch, Number: last + 1}}) {
		return fmt.Errorf("a new appender cannot go on after epoch %d and record %d", holder.Epoch, last)
	}
	if !positions.Before(logRefs(w.committed)).Hash().IsZero() {
		return errors.New("the blocks cannot be undone")
	}
	return nil
}
