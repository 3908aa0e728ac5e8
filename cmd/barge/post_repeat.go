package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// slowestLink is the rate, in bytes a second, at which a record is given time to arrive.
const slowestLink = 256 << 10

// refuseRepeat fails if the log ends with the first files, as an earlier --take-over of them would have left it.
// Only the user knows whether they are to be saved again. The new epoch has fenced that earlier post, so its part of the log is final.
func refuseRepeat(ctx context.Context, cmd *cobra.Command, out *clientFlags, c *client.Client, ns chain.Namespace, at client.Position, files [][]byte) error {
	log := pastRecords{cmd: cmd, out: out, client: c, ns: ns, seen: map[uint64]pastRecord{0: {}}}
	sums := make([]chain.Hash, len(files))
	for i, data := range files {
		sums[i] = chain.Sum(data)
		log.patience = max(log.patience, askTimeout+time.Duration(len(data))*time.Second/slowestLink) // A longer record is none of the files.
	}
	for saved := min(uint64(len(files)), at.Next-1); saved > 0; saved-- {
		number, left := at.Next-saved, saved
		for left > 0 && log.read(ctx, number+left-1).sum == sums[left-1] {
			left--
		}
		isRepeat := left == 0 && log.read(ctx, number-1).epoch != log.read(ctx, number).epoch
		if log.failure != nil {
			return fmt.Errorf("%w\nEpoch %d is open, and nothing was posted, so this command can be repeated", log.failure, at.Epoch)
		} else if isRepeat {
			return usageErrorf("an earlier take-over has saved the first %d of these files, from record %d on, so nothing was posted. "+
				"To finish that post, give --epoch %d --number %[2]d in place of --take-over. To save the files again, give --epoch %[3]d --number %d", saved, number, at.Epoch, at.Next)
		}
	}
	return nil
}

// pastRecords reads each record of a log at most once.
type pastRecords struct {
	cmd      *cobra.Command
	out      *clientFlags
	client   *client.Client
	ns       chain.Namespace
	patience time.Duration // for one try

	seen    map[uint64]pastRecord
	failure error // if the chain has not answered
}

// pastRecord is zero for a record that cannot be had.
type pastRecord struct {
	epoch chain.Epoch
	sum   chain.Hash
}

// read gives up on a record that has expired, or that the nodes do not serve although the chain answers: a standby must be able to take over after any record.
// A stall says nothing about the record, so the last try begins only once a quorum has shown the position.
func (p *pastRecords) read(ctx context.Context, number uint64) pastRecord {
	if r, isSeen := p.seen[number]; isSeen {
		return r
	}
	err := p.try(ctx, number)
	if err != nil {
		if _, p.failure = step(ctx, p.out, func(ctx context.Context) (client.Position, error) { return p.client.Position(ctx, p.ns) }); p.failure == nil {
			err = p.try(ctx, number)
		}
	}
	if err != nil && p.failure == nil {
		p.cmd.PrintErrf("Record %d cannot be read, so it counts as none of these files: %v\n", number, err)
	}
	return p.seen[number]
}

func (p *pastRecords) try(ctx context.Context, number uint64) error {
	ctx, cancel := context.WithTimeout(ctx, p.patience)
	defer cancel()
	r, err := p.client.GetRecord(ctx, p.ns, number)
	if p.seen[number] = (pastRecord{}); err == nil {
		p.seen[number] = pastRecord{r.Epoch, chain.Sum(r.Data)}
	} else if !errors.Is(err, client.ErrExpired) && !errors.As(err, new(*client.ExpiredElsewhere)) {
		return err
	}
	return nil
}
