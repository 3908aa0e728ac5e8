package store

import (
	"cmp"
	"context"
	"errors"
	"path"

	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
)

// AuditFiles is [Store.Audit] for the files without blobs. It names those that [Verify] would find damaged or missing, and those that
// it has proved. It passes over the large ones for which isProved is true. Of the small ones it names only the folder.
func (s *Store) AuditFiles(ctx context.Context, isProved func(name string) bool) (damaged, proved []string, err error) {
	bounds := s.Bounds()
	if bounds.Tip.Height == 0 {
		return nil, nil, nil
	}
	// A file that is not final may come to need more than it has been checked for.
	audit := func(name string, isFinal bool, check func() error) {
		if err = cmp.Or(err, ctx.Err()); err != nil || isProved(name) {
			return
		}
		switch failure := awaitingCharters(check()); {
		case errors.Is(failure, ErrDamaged), errors.Is(failure, ErrCorrupt):
			damaged = append(damaged, name)
		case failure != nil && !IsAbsent(failure):
			err = failure
		case failure == nil && isFinal:
			proved = append(proved, name)
		}
	}
	in := func(folder, file string) string { return path.Join(folder, s.fuse.FS.PathBase(file)) }

	tables, err := s.index.Tables()
	for _, table := range tables {
		audit(path.Join(indexFolder, table), true, func() error { return s.index.CheckTable(table) })
	}
	for n := uint64(0); n <= bounds.Tip.Height/catfile.EntriesPerFile; n++ {
		heights := Span{Low: max(1, n*catfile.EntriesPerFile), High: (n+1)*catfile.EntriesPerFile - 1}
		if heights.High <= bounds.Tip.Height && s.ledger.RequireHeaders(heights.Low, heights.High) == nil {
			for _, suffix := range []string{hdrfile.HeadersSuffix, hdrfile.RefsSuffix} {
				audit(in(hdrfile.HeadersDir, s.headerFiles.Path(n, suffix)), true, func() error { return s.headerFiles.CheckFile(n, suffix) })
			}
		}
		if heights.Low = max(heights.Low, bounds.Kept); heights.Low <= heights.High {
			audit(in(blobsFolder, s.catalog.Path(n)), heights.High <= s.ledger.State().Cataloged, func() error { return s.checkEntries(heights) })
		}
	}
	audit(hdrfile.HeadersDir, false, s.headerFiles.CheckDraft)
	audit(documentsDir, false, func() error { return cmp.Or(s.checkDocuments(bounds.Tip), s.checkReplacedDocuments(bounds)) })
	audit(positionsDir, false, func() error { return s.checkPositions(bounds.Tip.Height) })
	audit(reserveDir, false, s.checkReserve)
	audit(labelfile.Name, false, s.labels.Check)
	return damaged, proved, err
}

// checkEntries checks the catalog's entries of those of some blocks that have their certificates.
func (s *Store) checkEntries(heights Span) error {
	for height := heights.Low; height <= min(heights.High, s.Bounds().Tip.Height); height++ {
		_, err := s.ledger.Certificate(height)
		if err == nil {
			err = s.catalog.CheckEntry(height)
		} else if IsAbsent(err) || errors.Is(err, ErrDamaged) {
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}
