package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/bench/report"
)

func benchReportCommand() *cobra.Command {
	var flags reportFlags
	cmd := &cobra.Command{
		Use:     "report FOLDER...",
		Short:   "Merge the records that the hosts of a run wrote",
		Long:    "Report finds every record in and below the folders, and reports on them as one run.",
		Example: "  barge bench report collected --out run1",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			records, err := loadRecords(dirs)
			if err != nil {
				return err
			}
			return flags.report(cmd, records)
		},
	}
	flags.add(cmd.Flags())
	return cmd
}

func benchPoolCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "pool FOLDER...",
		Short: "Show several runs side by side, and their posts taken together",
		Long: `Pool finds every record in and below the folders, and sorts them into runs, which
must have had the same flags but for the seed. It gives each run's figures, and those
of all their posts together. Three short runs can so make the 1000 posts of a p99.`,
		Example: "  barge bench pool run1 run2 run3",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			records, err := loadRecords(dirs)
			if err != nil {
				return err
			}
			pool, err := report.NewPool(records)
			if err != nil {
				return err
			}
			fmt.Fprint(cmd.OutOrStdout(), pool.Text())
			return failure(pool.Failures)
		},
	}
}

func benchCurveCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "curve BUILD=FOLDER...",
		Short: "Show the blobs that were saved against those that were offered",
		Long: `Curve finds the records of each build in and below its folder, and lists the runs
by their --rate, or by their --load in MB a second. A build may be named with several folders.`,
		Example: "  barge bench curve --out curve.svg new=collected/new old=collected/old",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			curve, err := loadCurve(args)
			if err != nil {
				return err
			}
			if fmt.Fprint(cmd.OutOrStdout(), curve.Text()); out != "" {
				if err := os.WriteFile(out, []byte(curve.Plot()), 0o644); err != nil {
					return err
				}
			}
			return failure(curve.Failures())
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "`file` for a plot, as SVG")
	return cmd
}

func loadCurve(args []string) (*report.Curve, error) {
	var builds []string
	dirs := map[string][]string{}
	for _, arg := range args {
		build, dir, ok := strings.Cut(arg, "=")
		if !ok {
			return nil, fmt.Errorf("write BUILD=FOLDER, not %q", arg)
		}
		if dirs[build] == nil {
			builds = append(builds, build)
		}
		dirs[build] = append(dirs[build], dir)
	}
	curve := &report.Curve{}
	for _, build := range builds {
		records, err := loadRecords(dirs[build])
		if err == nil {
			err = curve.Add(build, records)
		}
		if err != nil {
			return nil, err
		}
	}
	return curve, nil
}

// loadRecords reads every record in and below some folders.
func loadRecords(dirs []string) (records []*bench.Record, err error) {
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, bench.RecordSuffix) {
				return err
			}
			record, err := bench.LoadRecord(path)
			records = append(records, record)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}

// reportFlags say where a report goes.
type reportFlags struct {
	out  string
	json bool
}

func (f *reportFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.out, "out", "", "`folder` for the results: text, JSON and plots")
	flags.BoolVar(&f.json, "json", false, "print the report as JSON")
}

func (f *reportFlags) report(cmd *cobra.Command, records []*bench.Record) error {
	r, err := report.New(records)
	if err != nil {
		return err
	}
	if f.json {
		fmt.Fprint(cmd.OutOrStdout(), r.JSON())
	} else {
		fmt.Fprint(cmd.OutOrStdout(), r.Text())
	}
	if f.out != "" {
		if err := r.Write(f.out); err != nil {
			return err
		}
	}
	return failure(r.Failures)
}

func failure(failures []string) error {
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("the run failed: %s", failures[0])
}
