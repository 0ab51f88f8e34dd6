package bulk

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The shape is made up, to be like research data: most directories and files are
// small, a few are huge, and a directory's files are numbered alike.

const maxDepth = 12

var (
	fields   = []string{"climate", "lattice-qcd", "genomics", "cosmology", "seismic", "fusion", "proteins", "ocean"}
	stages   = []string{"run", "ensemble_member", "output", "checkpoint", "analysis", "sample", "restart", "calibration-v"}
	patterns = []string{
		"%d.dat", "frame_%06d.tif", "rank%05d.ckpt", "slurm-48%05d.out", "snapshot_z0.5.%d.hdf5", "IMG_%04d.fits",
		"tas_day_historical_r1i1p1f1_gn_%08d.nc", "SRR77%05d_S1_L001_R1_001.fastq.gz", "conf.%d.lime", "part-%05d-c000.snappy.parquet",
	}
)

func pick(r *rand.Rand, words []string) string { return words[r.IntN(len(words))] }

func projectName(r *rand.Rand, n int) string { return fmt.Sprintf("%s-%04d", pick(r, fields), n) }

func folderName(r *rand.Rand, depth int, unique uint64) string {
	if depth == 2 {
		return fmt.Sprintf("20%02d-%02d-%02d_%d", 15+r.IntN(12), 1+r.IntN(12), 1+r.IntN(28), unique)
	}
	return fmt.Sprint(pick(r, stages), unique)
}

func filePattern(r *rand.Rand) string { return pick(r, patterns) }

// nextDepth says how much of the trail to the last directory the next one shares.
// It wanders about the middle of the range.
func nextDepth(r *rand.Rand, trail int) int {
	for trail > 1 && r.IntN(maxDepth) < trail {
		trail--
	}
	return trail
}

func logNormal(r *rand.Rand, median, sigma float64) float64 {
	return median * math.Exp(sigma*r.NormFloat64())
}

func folderSize(r *rand.Rand) int { return int(min(logNormal(r, 8, 2), projectFiles)) }

func fileSize(r *rand.Rand) uint64 {
	return 1 + uint64(min(logNormal(r, 64<<10, 3), wire.MaxBlob-1))
}
