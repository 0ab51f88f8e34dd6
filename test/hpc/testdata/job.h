// What the C jobs share. Each is run as one of
//
//	mpirun PROGRAM write VERSION COLUMNS collective|independent
//	PROGRAM check VERSION COLUMNS
//
// and writes or checks VARIABLES arrays, of which each rank has ROWS rows.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { RANKS = 4, ROWS = 25, VARIABLES = 3 };

static const char *names[VARIABLES] = {"pressure", "temperature", "salinity"};
static int version, columns, collective;

#define REQUIRE(condition) \
	do { \
		if (!(condition)) { \
			fprintf(stderr, "line %d: %s is false\n", __LINE__, #condition); \
			exit(1); \
		} \
	} while (0)

// rows returns some of a variable's rows. No value is zero, or the same in two versions.
static double *rows(int variable, int first, int count) {
	double *values = malloc(sizeof(double) * count * columns);
	for (int i = 0; i < count * columns; i++)
		values[i] = 1e9 * version + 1e7 * variable + first * columns + i;
	return values;
}

static void write_file(int rank);
static void check_file(void);

int main(int argc, char **argv) {
	REQUIRE(argc >= 4);
	version = atoi(argv[2]);
	columns = atoi(argv[3]);
	if (strcmp(argv[1], "check") == 0) {
		check_file();
		return 0;
	}
	collective = strcmp(argv[4], "collective") == 0;
	int rank, ranks;
	MPI_Init(&argc, &argv);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	MPI_Comm_size(MPI_COMM_WORLD, &ranks);
	REQUIRE(ranks == RANKS);
	write_file(rank);
	return MPI_Finalize();
}
