// Parallel HDF5, with one file of contiguous datasets, and one in which two of them are chunked. See job.h.
#include <hdf5.h>

#include "job.h"

static void write_one(const char *path, int chunked, int rank) {
	hid_t access = H5Pcreate(H5P_FILE_ACCESS), transfer = H5Pcreate(H5P_DATASET_XFER);
	H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
	H5Pset_dxpl_mpio(transfer, collective ? H5FD_MPIO_COLLECTIVE : H5FD_MPIO_INDEPENDENT);
	hsize_t all[] = {RANKS * ROWS, columns}, mine[] = {ROWS, columns}, start[] = {rank * ROWS, 0};
	hid_t on_disk = H5Screate_simple(2, all, NULL), in_memory = H5Screate_simple(2, mine, NULL);
	H5Sselect_hyperslab(on_disk, H5S_SELECT_SET, start, NULL, mine, NULL);

	// The last dataset is added to the closed file, as by a job that restarts.
	hid_t file = H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access);
	for (int v = 0; v < VARIABLES; v++) {
		if (v == VARIABLES - 1) {
			REQUIRE(H5Fclose(file) >= 0);
			file = H5Fopen(path, H5F_ACC_RDWR, access);
		}
		REQUIRE(file >= 0);
		// The library fills every chunk with zeros, and does not sync before other ranks write over
		// them. Each rank has chunks of its own in one dataset, and shares them in the other.
		hid_t layout = H5Pcreate(H5P_DATASET_CREATE);
		hsize_t chunk[] = {v == 1 ? ROWS : 2 * ROWS, columns / 2};
		if (chunked && v > 0)
			H5Pset_chunk(layout, 2, chunk);
		hid_t set = H5Dcreate2(file, names[v], H5T_NATIVE_DOUBLE, on_disk, H5P_DEFAULT, layout, H5P_DEFAULT);
		REQUIRE(H5Dwrite(set, H5T_NATIVE_DOUBLE, in_memory, on_disk, transfer, rows(v, rank * ROWS, ROWS)) >= 0);
		REQUIRE(H5Dclose(set) >= 0);
	}
	REQUIRE(H5Fclose(file) >= 0);
	H5Pclose(access);
}

static void check_one(const char *path) {
	size_t size = sizeof(double) * RANKS * ROWS * columns;
	double *found = malloc(size);
	hid_t file = H5Fopen(path, H5F_ACC_RDONLY, H5P_DEFAULT);
	REQUIRE(file >= 0);
	for (int v = 0; v < VARIABLES; v++) {
		hid_t set = H5Dopen2(file, names[v], H5P_DEFAULT);
		REQUIRE(H5Dget_storage_size(set) == size);
		REQUIRE(H5Dread(set, H5T_NATIVE_DOUBLE, H5S_ALL, H5S_ALL, H5P_DEFAULT, found) >= 0);
		REQUIRE(memcmp(found, rows(v, 0, RANKS * ROWS), size) == 0);
	}
}

static void write_file(int rank) {
	write_one("data.h5", 0, rank);
	write_one("chunked.h5", 1, rank);
}

static void check_file(void) {
	check_one("data.h5");
	check_one("chunked.h5");
}
