// Package hpc runs the libraries that parallel jobs use, with ranks on mounts at both
// sites. The programs are in testdata, and check their own results.
package hpc

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/test/gridtest"
)

// python is the one for which Debian installs modules.
const python = "/usr/bin/python3"

func TestMain(m *testing.M) { gridtest.Main(m) }

// machines is one directory, as seen through several mounts. Neighbours are at different sites.
type machines []string

func TestParallelJobs(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	gridtest.Need(t, "mpirun", "mpicc", "pkg-config", python)
	need(t, python, "-c", "import mpi4py, numpy, h5py, zarr")
	need(t, "pkg-config", "hdf5-openmpi", "netcdf-mpi")
	hdf5, netCDF := compile(t, "hdf5.c", "hdf5-openmpi"), compile(t, "netcdf.c", "netcdf-mpi")

	// The link keeps its real delay, which is what a mount might be tempted to hide.
	g := gridtest.Start(t, "--mounts=2", "--stores=2")
	all := machines{g.Mount(gridtest.South), g.Mount(gridtest.North), g.Mount(gridtest.South + "-2"), g.Mount(gridtest.North + "-2")}

	for _, io := range []string{"ompio", "romio321"} {
		t.Run("MPI-IO with "+io, func(t *testing.T) { all.fresh(t).mpirun(t, io, python, source(t, "mpiio.py")) })
		for name, program := range map[string]string{"HDF5": hdf5, "netCDF-4": netCDF} {
			t.Run(name+" with "+io, func(t *testing.T) { all.fresh(t).writeAndOverwrite(t, io, program) })
		}
	}
	for _, script := range []string{"handover.py", "memmap.py", "chunks.py"} {
		t.Run(script, func(t *testing.T) { all.fresh(t).mpirun(t, "ompio", python, source(t, script)) })
	}
}

// writeAndOverwrite has a job write a new file, and others replace it with a smaller
// and a larger one. A lone process at each site reads each of them back.
func (m machines) writeAndOverwrite(t *testing.T, io, program string) {
	for _, run := range [][]string{{"1", "300", "collective"}, {"2", "100", "independent"}, {"3", "2000", "collective"}} {
		m.mpirun(t, io, append([]string{program, "write"}, run...)...)
		var readers errgroup.Group
		for i := range 2 {
			readers.Go(func() error {
				execute(t, m[i], append([]string{program, "check"}, run...)...)
				return nil
			})
		}
		readers.Wait()
		m = append(m[1:len(m):len(m)], m[0]) // rank 0 changes sites
	}
}

// fresh returns a new directory in this one.
func (m machines) fresh(t *testing.T) (inside machines) {
	dir, err := os.MkdirTemp(m[0], "")
	if err != nil {
		t.Fatal(err)
	}
	for _, mount := range m {
		inside = append(inside, filepath.Join(mount, filepath.Base(dir)))
	}
	return inside
}

// mpirun runs one rank in each directory, with io as the implementation of MPI-IO.
func (m machines) mpirun(t *testing.T, io string, command ...string) {
	t.Helper()
	args := []string{"mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
		"--mca", "mpi_yield_when_idle", "1", "--mca", "pml", "ob1", "--mca", "btl", "self,vader", "--mca", "io", io,
		// On one machine a shared file pointer would be kept in shared memory.
		"--mca", "sharedfp", "lockedfile"}
	for _, dir := range m {
		args = append(append(append(args, "-np", "1", "-wdir", dir), command...), ":")
	}
	if execute(t, "", args[:len(args)-1]...); t.Failed() {
		t.FailNow()
	}
}

func execute(t *testing.T, dir string, args ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*gridtest.Patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.WaitDelay = dir, gridtest.Patience
	cmd.Env = append(os.Environ(), "HDF5_USE_FILE_LOCKING=TRUE", "PYTHONDONTWRITEBYTECODE=1", "OPENBLAS_NUM_THREADS=1")
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that mpirun ends its ranks
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%s: %v\n%s", filepath.Base(args[0]), err, output)
	}
}

func need(t *testing.T, args ...string) {
	if output, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
		gridtest.Skip(t, "it needs `%s` to succeed: %s", strings.Join(args, " "), output)
	}
}

func source(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join("testdata", name))
	if err == nil {
		_, err = os.Stat(path) // which also tells `go test` to notice a change
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func compile(t *testing.T, name, library string) string {
	program := filepath.Join(t.TempDir(), strings.TrimSuffix(name, ".c"))
	// Debian's description of netcdf-mpi leaves out the folder of its headers.
	const script = `mpicc -Wall -o "$1" "$2" -I"$(pkg-config --variable=prefix "$3")/include" $(pkg-config --cflags --libs "$3")`
	if execute(t, "", "sh", "-c", script, "sh", program, source(t, name), library); t.Failed() {
		t.FailNow()
	}
	return program
}
