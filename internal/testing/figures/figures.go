// Package figures measures what docs/benchmarks.md and the journal publish, and keeps the results.
//
// An Experiment starts grids of its own, loads them by running the commands of twinfs-test,
// and records figures. One that needs only mounts can be given those of any file system instead.
// Each experiment has a CSV file with a line for every figure of every run. Tables and plots are
// made from those files alone, so they show nothing that was not recorded.
// See journal/101-earlier-benchmarks.md.
package figures

import (
	"context"
	"io"
)

// An Experiment is a set of measurements that belong in one table.
type Experiment struct {
	Name  string
	About string
	// AnyMounts means that it can run on a Given file system.
	AnyMounts bool

	run  func(*trial)
	plot *chart // nil if it has none
}

// Experiments are all that are published.
var Experiments = []Experiment{
	{Name: "one-writer", AnyMounts: true, run: oneWriter, plot: &chart{figure: "p50, ms"},
		About: "One caller at a time, at the primary's site, at the other site, and at a centre that is a round trip from both."},
	{Name: "own-directories", AnyMounts: true, run: ownDirectories, plot: &chart{figure: "p99, ms", along: "files offered a second", unit: " a second"},
		About: "512 callers save small files at a fixed rate through two mounts at each site. Each mount fills its own directories."},
	{Name: "shared-directories", AnyMounts: true, run: sharedDirectories, plot: &chart{figure: "p99, ms", along: "files offered a second", unit: " a second"},
		About: "The same, but every mount saves into all 64 directories."},
	{Name: "own-for-long", AnyMounts: true, run: ownForLong,
		About: "Each mount fills its own directories for 30 s."},
	{Name: "shared-for-long", AnyMounts: true, run: sharedForLong,
		About: "All mounts fill shared directories for 60 s."},
	{Name: "one-site", AnyMounts: true, run: oneSite,
		About: "Shared directories, through four mounts at the primary's site."},
	{Name: "flat-out", AnyMounts: true, run: flatOut,
		About: "Small files as fast as they are taken."},
	{Name: "the-number", AnyMounts: true, run: theNumber,
		About: "The most small files a second that 1,024 writers at both sites save for 20 s, with p99 within 3 round trips; in shared directories, within 4."},
	{Name: "stream", AnyMounts: true, run: stream,
		About: "One file of 512 MiB at a centre, by dd: written, read for the first time, and read again 4 KiB at a time."},
	{Name: "software", AnyMounts: true, run: software,
		About: "Python starts at a centre with its library on the file system, and ls -lR lists that library, twice each."},
	{Name: "reread", AnyMounts: true, run: reread,
		About: "One reader lists, examines and reads 2,000 small files that were saved elsewhere, twice."},
	{Name: "large-file", AnyMounts: true, run: largeFile,
		About: "One file of 2 GiB, by dd, and appends to files of two sizes."},
	{Name: "programs", AnyMounts: true, run: programs,
		About: "cp -a, tar, rsync -a, git clone, unzip, zarr and rm -rf on 200 files of 4 KiB in five directories, and python -m venv."},
	{Name: "users-one-writer", run: usersOneWriter,
		About: "One caller at a centre, over real packets: as root and as an ordinary user, with tuned and default TCP, and with a pause of 0.5 s before each save."},
	{Name: "users-flat-out", run: usersFlatOut,
		About: "Likewise, with no pause: 1,024 callers save small files through four mounts and read them through four others, and one caller does so with 512 MiB."},
	{Name: "write-behind", run: writeBehind,
		About: "Through mounts with --write-behind: the same programs, publishing by rename, and rm -rf of 16,000 files in 1,640 directories."},
	{Name: "tools", run: tools,
		About: "twinfs cp and rm of 100,000 files. Earlier builds also have cp -r, tar and rsync of 100 through a mount."},
	{Name: "metadata", run: metadata,
		About: "The metadata servers alone, with nine reads in ten and no cache in the way."},
	{Name: "recalls", run: recalls,
		About: "Replacing a small file that 100 mounts at a centre have cached, and doing so while one of them is frozen."},
	{Name: "crowd", run: cachingCrowd,
		About: "What 10,000 active clients, with 1,000 directories cached in each, cost the primary."},
	{Name: "pauses", run: pauses,
		About: "The longest call during each fault, of programs that sync and read 160 KiB at both sites."},
	{Name: "faults-under-load", run: faultsUnderLoad,
		About: "A node or a site is killed while 10,000 small files a second are offered."},
	{Name: "site-dies-under-load", run: siteDiesUnderLoad,
		About: "Either site's servers are killed while both sites save 10,000 small files a second, each mount in its own directories. Every file is read back, and a call that fails ends the run."},
	{Name: "site-dies-flat-out", run: siteDiesFlatOut,
		About: "Either site's servers lose their disks while 1,024 writers save flat out. The run fails if a call does, if a file is not read back whole, or if a close takes over 2.5 s."},
	{Name: "site-outage", AnyMounts: true, run: siteOutage,
		About: "The primary's site dies and returns, while one program at the other saves and syncs small files, and another reads."},
	{Name: "hung-disks", run: hungDisks,
		About: "A node's disk hangs for 15 s while its process answers. One program saves and syncs files of 160 KiB, and another reads."},
	{Name: "storm", run: storm,
		About: "64 writers offer the link far more than it can carry, while a bystander saves 100 small files a second."},
	{Name: "catch-up", run: catchUp,
		About: "A site returns, and is sent the files that were saved while it was away."},
	{Name: "isolation", run: isolation,
		About: "One user's saves, on a quiet grid and then while another does her worst."},
	{Name: "burst", AnyMounts: true, run: burst,
		About: "1,024 writers save 200,000 files of 4 KiB through all mounts, each in its own directories."},
	{Name: "doubling", run: doubling, plot: &chart{figure: "small files a second", along: "stores at each site, and as many mounts", unit: " at each site"},
		About: "The rate of saves as stores and mounts double, on one machine. Each mount has 16 writers of small files, and then 2 of 16 MiB."},
	{Name: "many-stores", run: manyStores,
		About: "256 writers on a grid with 100 stores at each site, and on one with 3."},
	{Name: "idle-crowd", run: idleCrowd,
		About: "What 10,000 idle clients and 1,000 more stores cost the primary, and a failover."},
	{Name: "one-program", AnyMounts: true, run: oneProgram,
		About: "100 mounts at a centre start one Python program at the same moment, while one of its files is being replaced."},
	{Name: "soak", AnyMounts: true, run: soak, plot: &chart{figure: "p99 of saves, ms", along: "minutes", unit: " minutes"},
		About: "3,000 small files a second are saved, read back and removed for half an hour."},
	{Name: "many-files", run: manyFiles,
		About: "Rates, memory and restarts with a made-up namespace, and with one a hundredth of its size."},
	{Name: "long-outage", run: longOutage,
		About: "A site returns under load, having missed two fifths of a made-up namespace."},
	{Name: "catch-up-cost", run: goBenchmark("test/repair", "CatchUp", 1),
		About: "What a site's return costs after 100,000 files were overwritten, by its path and the size of the namespace."},
	{Name: "space", run: goBenchmark("test/repair", "CreateAndDelete", 1),
		About: "The disk that is in use after 200,000 files were saved, and four in five removed."},
	{Name: "full-store", run: goBenchmark("internal/store/disk", "FillAndRestart", 10_000_000),
		About: "A store with 10 million copies starts, with none of them in the kernel's cache."},
}

// A Rig is what experiments run on.
type Rig struct {
	Twinfs, TwinfsTest string // the programs
	// StartGrid runs `twinfs up` in a folder, and returns when the grid is ready.
	StartGrid func(dir string, flags ...string) (stop func(), err error)
	Scratch   string // the folder for the grids, which decides their disk
	Plots     string // the folder for plots of single runs
	Given     *Given // if set, no grid is started
	Namespace int    // how many files the made-up namespace has
	// Quick shrinks every load to a tenth. That tries the experiments out, and measures nothing.
	Quick    bool
	Progress io.Writer
}

// Run runs an experiment once. If it fails, it also returns the figures that it had by then.
func (r *Rig) Run(ctx context.Context, e Experiment) ([]Figure, error) {
	t := &trial{Rig: r, ctx: ctx}
	e.run(t)
	return t.figures, t.err
}
