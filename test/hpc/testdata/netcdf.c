// Parallel netCDF-4, with variables of fixed size and no fill values. See job.h.
#include "job.h"

#include <netcdf.h>
#include <netcdf_par.h>

#define NC(call) REQUIRE((call) == NC_NOERR)

static void write_file(int rank) {
	int file, dimensions[2], variables[VARIABLES];
	NC(nc_create_par("data.nc", NC_NETCDF4 | NC_CLOBBER, MPI_COMM_WORLD, MPI_INFO_NULL, &file));
	NC(nc_put_att_int(file, NC_GLOBAL, "version", NC_INT, 1, &version));
	NC(nc_def_dim(file, "row", RANKS * ROWS, &dimensions[0]));
	NC(nc_def_dim(file, "column", columns, &dimensions[1]));
	for (int v = 0; v < VARIABLES; v++) {
		NC(nc_def_var(file, names[v], NC_DOUBLE, 2, dimensions, &variables[v]));
		NC(nc_def_var_fill(file, variables[v], NC_NOFILL, NULL));
	}
	NC(nc_enddef(file));
	size_t start[] = {rank * ROWS, 0}, count[] = {ROWS, columns};
	for (int v = 0; v < VARIABLES; v++) {
		NC(nc_var_par_access(file, variables[v], collective ? NC_COLLECTIVE : NC_INDEPENDENT));
		NC(nc_put_vara_double(file, variables[v], start, count, rows(v, rank * ROWS, ROWS)));
	}
	NC(nc_close(file));
}

static void check_file(void) {
	size_t size = sizeof(double) * RANKS * ROWS * columns, start[] = {0, 0}, count[] = {RANKS * ROWS, columns};
	double *found = malloc(size);
	int file, variable, found_version;
	NC(nc_open("data.nc", NC_NOWRITE, &file));
	NC(nc_get_att_int(file, NC_GLOBAL, "version", &found_version));
	REQUIRE(found_version == version);
	for (int v = 0; v < VARIABLES; v++) {
		NC(nc_inq_varid(file, names[v], &variable));
		NC(nc_get_vara_double(file, variable, start, count, found));
		REQUIRE(memcmp(found, rows(v, 0, RANKS * ROWS), size) == 0);
	}
}
