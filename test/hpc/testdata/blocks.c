// usage: blocks SIDE FILE DIR...
// Eight ranks write their blocks of a cube of doubles independently, each through one of the DIRs, and read a neighbour's.
#include <hdf5.h>
#include <stdlib.h>
#include <unistd.h>

static hsize_t whole, half;

// block selects a rank's part of the cube, and fills cells with its values.
static hid_t block(hid_t set, int rank, double *cells) {
	hsize_t at[3] = {rank / 4 * half, rank / 2 % 2 * half, rank % 2 * half}, count[3] = {half, half, half};
	for (size_t i = 0; i < half * half * half; i++)
		cells[i] = ((at[0] + i / half / half) * whole + at[1] + i / half % half) * whole + at[2] + i % half + 1;
	hid_t space = H5Dget_space(set);
	H5Sselect_hyperslab(space, H5S_SELECT_SET, at, NULL, count, NULL);
	return space;
}

int main(int argc, char **argv) {
	int rank;
	MPI_Init(&argc, &argv);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	if (argc < 4 || chdir(argv[3 + rank % (argc - 3)]) != 0) MPI_Abort(MPI_COMM_WORLD, 2);
	whole = atoi(argv[1]), half = whole / 2;
	size_t count = half * half * half;
	double *cells = malloc(sizeof *cells * count), *got = malloc(sizeof *got * count);
	hid_t access = H5Pcreate(H5P_FILE_ACCESS), memory = H5Screate_simple(3, (hsize_t[]){half, half, half}, NULL);
	H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);

	MPI_Barrier(MPI_COMM_WORLD);
	double began = MPI_Wtime();
	hid_t file = H5Fcreate(argv[2], H5F_ACC_TRUNC, H5P_DEFAULT, access), cube = H5Screate_simple(3, (hsize_t[]){whole, whole, whole}, NULL);
	hid_t set = H5Dcreate2(file, "cube", H5T_NATIVE_DOUBLE, cube, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
	int failed = H5Dwrite(set, H5T_NATIVE_DOUBLE, memory, block(set, rank, cells), H5P_DEFAULT, cells) < 0;
	failed |= H5Dclose(set) < 0 || H5Fclose(file) < 0;
	MPI_Barrier(MPI_COMM_WORLD);
	double written = MPI_Wtime();

	file = H5Fopen(argv[2], H5F_ACC_RDONLY, access), set = H5Dopen2(file, "cube", H5P_DEFAULT);
	failed |= H5Dread(set, H5T_NATIVE_DOUBLE, memory, block(set, (rank + 1) % 8, cells), H5P_DEFAULT, got) < 0;
	for (size_t i = 0; i < count; i++) failed |= got[i] != cells[i];
	H5Dclose(set), H5Fclose(file);
	MPI_Barrier(MPI_COMM_WORLD);
	if (rank == 0) printf("written in %.1f s, read in %.1f s\n", written - began, MPI_Wtime() - written);
	MPI_Finalize();
	return failed;
}
