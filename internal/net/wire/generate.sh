#!/bin/sh
# Regenerates the Go code for the .proto files here. Needs protoc.
# Servers embed no default methods, so that one which is missing or misnamed fails to compile.
set -eu
cd "$(dirname "$0")"
protoc \
	--plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" \
	--plugin=protoc-gen-go-grpc="$(go tool -n protoc-gen-go-grpc)" \
	--plugin=protoc-gen-go-vtproto="$(go tool -n protoc-gen-go-vtproto)" \
	--go_out=paths=source_relative:. \
	--go-grpc_out=paths=source_relative,require_unimplemented_servers=false:. \
	--go-vtproto_out=paths=source_relative,features=marshal+unmarshal+size+clone+equal:. \
	./*.proto
